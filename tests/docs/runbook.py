"""Runs the `sh` blocks of docs/runbook.md on a network of real processes, all on this host."""

import functools
import os
import re
import shlex
import shutil
import subprocess
import sys

from tests.docs.pages import ROOT, group_by_anchor, list_commands

COMMANDS_BY_ANCHOR = {
    anchor: [line for token in tokens if token.info == "sh" for line in list_commands(token)]
    for anchor, tokens in group_by_anchor(ROOT / "docs/runbook.md").items()
}
NODE_NAMES = {"north": "hub-1", "south": "hub-2", "west": "hub-3", "st-marys": "site-1"}
SHELL_FUNCTIONS = f"""
replayhub() {{ {shlex.quote(sys.executable)} -m replayhub "$@"; }}
scp() {{ cp "$@"; }}
"""


class Runbook:
    """The directory of `network`, whose nodes have not run yet, serves as /var/lib/replayhub of every host."""

    def __init__(self, network, working_directory):
        self.network = network
        self.working_directory = working_directory
        self._get_address = functools.cache(lambda _documented_address: network.allocate_address())
        shutil.copytree(network.directory, working_directory / "network")
        (working_directory / "hosts").symlink_to(network.directory)
        (working_directory / "backup").mkdir()

    def run_section(self, anchor):
        """Run each command once, and answer its question with yes. Each must exit with 0."""
        assert COMMANDS_BY_ANCHOR[anchor]
        for line in map(self._localize_command, COMMANDS_BY_ANCHOR[anchor]):
            if match := re.fullmatch(r"systemctl (start|stop|restart|enable --now) replayhub-(hub|site)@(\S+)", line):
                self._control_unit(*match.groups())
            else:
                self._run_shell(line)

    def _localize_command(self, line):
        for pattern, replacement in [
            (r"root@[\w.]+:|sudo -u replayhub |/opt/replayhub/bin/", ""),
            (r"[\w.-]+\.example\.org:\d+", lambda match: self._get_address(match[0])),
            ("/var/lib/replayhub", "hosts"),
            ("/mnt/backup", "backup"),
            ("replayhub: ", f"{os.getuid()} "),
            ("|".join(NODE_NAMES), lambda match: NODE_NAMES[match[0]]),
        ]:
            line = re.sub(pattern, replacement, line)
        return line

    def _control_unit(self, action, role, name):
        nodes = self.network.nodes
        node = nodes.get(name) or self.network.register_node(self.network.directory / name / f"{role}.toml")
        assert node.role == role
        if action in {"stop", "restart"}:
            node.stop()
        if action != "stop" and not node.is_running:
            node.channel = node.create_channel()  # A rebuilt site has a new kit.
            node.start()

    def _run_shell(self, line):
        script = "\n".join([SHELL_FUNCTIONS, *COMMANDS_BY_ANCHOR["runbook"], line])
        result = subprocess.run(
            ["timeout", "120", "sh", "-ec", script],
            cwd=self.working_directory,
            input="y\n",
            capture_output=True,
            text=True,
        )
        assert result.returncode == 0, f"{line} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}"
