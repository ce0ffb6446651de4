"""Injects faults into a local network under load, and checks the recorded history against the promises."""

import argparse
import contextlib
import io
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from tests.faults.injector import SCENARIOS
from tests.faults.report import report_history
from tests.faults.runner import run_fault_test


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="Fixes the faults and the requests, but not their timing.")
    parser.add_argument("--duration", type=float, default=120, help="Seconds for which new faults start.")
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="Repeatable. The default is all.")
    parser.add_argument("--storage-cap", action="store_true", help="Storage caps prune, instead of the operator.")
    parser.add_argument("--max-segment-bytes", type=int, help="Mix sizes up to this, most of them compressible.")
    parser.add_argument("--output", type=Path, help="A new directory for the history, and the nodes' logs and data.")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stop the nodes too.
    directory = options.output or Path(tempfile.mkdtemp(prefix="replayhub-faults-"))
    directory.mkdir(parents=True, exist_ok=not options.output)
    with contextlib.redirect_stdout(io.StringIO()):  # The harness prints the nodes' logs, which stay in `directory`.
        path = run_fault_test(
            directory,
            options.seed,
            options.duration,
            options.scenario or SCENARIOS,
            options.storage_cap,
            options.max_segment_bytes,
        )
    exit_code = report_history(path)
    if exit_code or options.output:
        print(f"The history and the logs are in {directory}.")
    else:
        shutil.rmtree(directory)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
