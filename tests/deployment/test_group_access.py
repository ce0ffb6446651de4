"""Agents that run as another Unix user than their site."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.harness import Network, publish_saved

UNPRIVILEGED_ID = 65_534
AGENT_SCRIPT = """
import os, pathlib, sys
import replayhub

with replayhub.Agent("group-" + sys.argv[2], kit=sys.argv[1]) as agent:
    os.setgroups([])
    os.setgid(int(sys.argv[2]))
    os.setuid(int(sys.argv[3]))
    [segment] = agent.pull(timeout=60)
    print(segment.id, segment.id in pathlib.Path("/proc/self/maps").read_text())
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can start an agent as another user.")
def test_only_agents_in_the_group_of_the_site_map_its_files():
    # The parents of pytest's tmp_path admit only their owner.
    with tempfile.TemporaryDirectory() as directory, Network(Path(directory, "network"), 2, 1) as network:
        Path(directory).chmod(0o711)
        network.start_nodes()
        [segment_id] = publish_saved(network.open_agent("publisher"), size_bytes=1_000_000)
        network.wait_until_listed([segment_id])

        for group_id, is_mapped in ((os.getegid(), True), (UNPRIVILEGED_ID, False)):
            command = [sys.executable, "-c", AGENT_SCRIPT, network.get_agent_kit(), str(group_id), str(UNPRIVILEGED_ID)]
            assert subprocess.check_output(command, text=True).split() == [segment_id, str(is_mapped)]
