"""Runs the command line in a child process."""

import subprocess
import sys


def run_cli(*arguments, expected_exit_code=0, input_text="", timeout_seconds=120):
    """Return the CompletedProcess of `replayhub *arguments`. `expected_exit_code=None` accepts any exit code."""
    command = [sys.executable, "-m", "replayhub", *map(str, arguments)]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=timeout_seconds)
    details = f"{command[3:]} exited with {result.returncode}:\n{result.stdout}\n{result.stderr}"
    assert "Traceback" not in result.stderr, details
    assert expected_exit_code in (None, result.returncode), details
    return result
