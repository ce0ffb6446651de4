"""Nodes and commands work with symbolic links in their paths, and with a slow name server."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from tests.harness import get_sorted_ids, publish_saved, pull_segments

SLOW_LOOKUP_PROGRAM = """
import socket, time
from replayhub.cli import main
look_up = socket.getaddrinfo
socket.getaddrinfo = lambda *arguments: time.sleep(5.1) or look_up(*arguments)
main()
"""


def test_nodes_restart_in_directories_behind_symbolic_links(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"))
    for node in (network.hubs[0], network.sites[0]):
        node.kill()
        node.directory.symlink_to(node.directory.rename(node.directory.with_suffix(".moved")))
        node.start()
    for node in network.nodes.values():
        node.wait_until_ready()
        assert "is empty, damaged or a copy" not in node.log_path.read_text()
    segment_ids += publish_saved(network.open_agent("producer"))
    assert get_sorted_ids(pull_segments(network.open_agent("learner"), 2)) == sorted(segment_ids)


def test_commands_work_if_each_lookup_takes_as_long_as_a_silent_name_server(start_network):
    def run_command(arguments):
        command = [sys.executable, "-c", SLOW_LOOKUP_PROGRAM, *arguments, "--kit", network.admin_kit]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    network = start_network(2, 1)
    network.wait_until_listed(segment_ids := publish_saved(network.open_agent("producer"), 2))
    commands = [["status"], ["list"], ["doctor"], ["prune", segment_ids[0], "--yes", "--reason", "test"]]
    with ThreadPoolExecutor(len(commands)) as executor:
        assert not any("No response" in output for output in executor.map(run_command, commands))
    network.wait_until_listed(segment_ids[1:])
