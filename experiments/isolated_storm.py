"""Runs the storm with 8 cores reserved for the hubs and the timed uploads. See journal/download-scheduling.md."""

import os
from multiprocessing.context import SpawnProcess
from unittest.mock import patch

from benchmarks.peers.store import restrict_cores
from benchmarks.scale.__main__ import run_benchmark
from replayhub.deployment.local_network import LocalNode

RESERVED_CORE_COUNT = 8


def run_isolated():
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= RESERVED_CORE_COUNT:
        raise SystemExit(f"This needs more than {RESERVED_CORE_COUNT} cores, but has {len(cores)}.")
    on_reserved_cores = restrict_cores(cores[:RESERVED_CORE_COUNT])
    start_functions = {"hub": on_reserved_cores(LocalNode.start), "site": LocalNode.start}
    with (
        patch.object(LocalNode, "start", lambda node: start_functions[node.role](node)),
        patch.object(SpawnProcess, "start", on_reserved_cores(SpawnProcess.start)),  # Only the upload probe is spawned.
        restrict_cores(cores[RESERVED_CORE_COUNT:]),
    ):
        run_benchmark()


if __name__ == "__main__":
    run_isolated()
