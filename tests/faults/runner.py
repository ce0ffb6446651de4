"""Runs the load and the fault scenarios on a local network of real processes."""

import itertools
import time

from tests.faults.history import Recorder
from tests.faults.injector import SCENARIOS, Injector
from tests.faults.learner import TASKS
from tests.faults.workload import Workload
from tests.harness import Network

HUB_COUNT = 4
SITE_COUNT = 2
SEGMENT_BYTES = 10_000
MIN_MIXED_SEGMENT_BYTES = 30_000  # Just below the size from which sites compress.
RETAINED_SEGMENT_COUNT = 100
STORAGE_CAP_SEGMENT_COUNT = 150
CAP_FILL_SEGMENT_COUNT = 220  # The caps retain about 200, so they prune from the first fault on.


def run_fault_test(
    directory, seed, duration_seconds, scenarios=SCENARIOS, use_storage_cap=False, max_segment_bytes=None
):
    """Start scenarios in a seeded order for `duration_seconds`, and return the path of the history."""
    history_path, hub_config = directory / "history.jsonl", {"repair_delay": "2s"}
    recorder = Recorder(history_path)
    segment_bytes = MIN_MIXED_SEGMENT_BYTES if max_segment_bytes else SEGMENT_BYTES
    if use_storage_cap:
        cap_bytes = STORAGE_CAP_SEGMENT_COUNT * segment_bytes
        hub_config["storage_cap"] = f"{cap_bytes} B"
        recorder.record_event("storage_cap", size=cap_bytes, count=HUB_COUNT)
        scenarios = [name for name in scenarios if name != "hub_replacement"]  # It would change each cap's headroom.
    network = Network(
        directory / "network",
        HUB_COUNT,
        SITE_COUNT,
        hub_config=hub_config,
        site_config={"prefetch_tasks": list(TASKS[:-1])},  # The last task is downloaded on demand.
        use_proxy=True,
    )
    workload = Workload(network.directory, recorder, seed, segment_bytes, max_segment_bytes)
    with workload.record_failure(), network:
        network.start_nodes()
        injector = Injector(network, workload)
        workload.start_clients(round_seconds=0.4)
        workload.start_thread(0.2, injector.scanner.record_replica_counts)
        if use_storage_cap:
            injector.save_segments(CAP_FILL_SEGMENT_COUNT)
        else:
            workload.start_thread(0.5, workload.prune_oldest, workload.create_random("prune"), RETAINED_SEGMENT_COUNT)
        names = itertools.cycle(workload.create_random("order").sample(scenarios, len(scenarios)))
        end_time = time.monotonic() + duration_seconds
        try:
            while time.monotonic() < end_time:
                injector.run_scenario(next(names))
        finally:
            workload.stop_clients()
        workload.record_final_state()
    return history_path
