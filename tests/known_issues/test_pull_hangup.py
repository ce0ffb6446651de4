"""A `pull` whose terminal closes leaves no hidden copy of a segment."""

import subprocess
import sys

import pytest

from tests.cli.test_terminated_pull import PROGRAM
from tests.harness import publish_saved

# Under nohup, the test's process would inherit an ignored SIGHUP.
HANGUP_PROGRAM = "import signal; signal.signal(signal.SIGHUP, signal.SIG_DFL)" + PROGRAM.replace("SIGTERM", "SIGHUP")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RS4: SIGHUP skips the deletion of the temporary file")
def test_sighup_during_a_write_leaves_no_temporary_file(start_network, tmp_path):
    network = start_network(2, 1)
    network.wait_until_listed(publish_saved(network.open_agent("producer")))
    options = "--agent=learner", f"--kit={network.get_agent_kit()}", f"--output={tmp_path}"
    subprocess.run([sys.executable, "-c", HANGUP_PROGRAM, "pull", *options])
    assert list(tmp_path.glob(".*.partial")) == []
