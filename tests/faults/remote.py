"""Loads a network that runs elsewhere while something else injects the faults, and records the history.

Run `python -m tests.faults.remote DIRECTORY HISTORY`, with the directory that `replayhub init` wrote. The load prunes,
so use a network made for the test. End all faults and send SIGTERM: it records the final state and checks the history.
"""

import argparse
import signal
import sys
import threading
from pathlib import Path

from tests.faults.history import Recorder
from tests.faults.report import report_history
from tests.faults.workload import Workload


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("history", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--segment-megabytes", type=int, default=40)
    parser.add_argument("--retained-count", type=int, default=80, help="Older segments are read and then pruned.")
    options = parser.parse_args()
    stop_requested = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_requested.set())
    workload = Workload(options.directory, Recorder(options.history), options.seed, options.segment_megabytes * 10**6)
    workload.start_clients(round_seconds=0.3)
    workload.start_thread(0.3, workload.prune_oldest, workload.create_random("prune"), options.retained_count)
    stop_requested.wait()
    with workload.record_failure():
        workload.record_final_state()
    return report_history(options.history)


if __name__ == "__main__":
    sys.exit(main())
