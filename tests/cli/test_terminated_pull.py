"""A terminated `pull` leaves no hidden copy of a segment."""

import signal
import subprocess
import sys

from tests.harness import publish_saved, run_cli

PROGRAM = """
import os, signal
from replayhub.cli import main
os.fsync = lambda _descriptor: signal.raise_signal(signal.SIGTERM)
main()
"""
# Under nohup, the test's process would inherit an ignored SIGHUP.
HANGUP_PROGRAM = "import signal; signal.signal(signal.SIGHUP, signal.SIG_DFL)" + PROGRAM.replace("SIGTERM", "SIGHUP")


def test_sigterm_during_a_write_leaves_no_temporary_file(start_network, tmp_path):
    network, output_directory = start_network(2, 1), tmp_path / "output"
    network.wait_until_listed(publish_saved(network.open_agent("producer")))
    output_directory.mkdir()
    arguments = ["pull", "--agent", "learner", "--kit", network.get_agent_kit(), "--output", output_directory]
    result = subprocess.run([sys.executable, "-c", PROGRAM, *arguments])
    assert list(output_directory.iterdir()) == []
    assert result.returncode == 128 + signal.SIGTERM


def test_sighup_during_a_write_leaves_no_temporary_file(start_network, tmp_path):
    network = start_network(2, 1)
    network.wait_until_listed(publish_saved(network.open_agent("producer")))
    options = "--agent=learner", f"--kit={network.get_agent_kit()}", f"--output={tmp_path}"
    subprocess.run([sys.executable, "-c", HANGUP_PROGRAM, "pull", *options])
    assert list(tmp_path.glob(".*.partial")) == []


def test_repeat_after_sigkill_leaves_only_whole_segments(start_network, tmp_path):
    network, output_directory = start_network(2, 1), tmp_path / "output"
    network.wait_until_listed(segment_ids := publish_saved(network.open_agent("producer")))
    output_directory.mkdir()
    arguments = ["pull", "--agent", "learner", "--kit", network.get_agent_kit(), "--output", output_directory]
    subprocess.run([sys.executable, "-c", PROGRAM.replace("SIGTERM", "SIGKILL"), *arguments])
    assert [path.suffix for path in output_directory.iterdir()] == [".partial"]
    run_cli(*arguments)
    assert [path.stem for path in output_directory.iterdir()] == segment_ids
