from replayhub.segment.stored_file import MAGIC
from tests.faults.checker import find_violations
from tests.faults.history import load_history
from tests.faults.runner import run_fault_test


def test_promises_hold_under_faults(tmp_path):
    history = load_history(run_fault_test(tmp_path, seed=1, duration_seconds=40))
    assert find_violations(history) == {}
    assert {"fault", "saved", "delivery", "complete_pull", "read"} <= {event.kind for event in history.events}


def test_promises_hold_for_compressible_segments(tmp_path):
    scenarios = ["crash", "bit_rot", "hub_wipe"]
    history = load_history(run_fault_test(tmp_path, 1, 15, scenarios, max_segment_bytes=2_000_000))
    assert find_violations(history) == {}
    replica_paths = tmp_path.glob("network/hub-*/data/segments/??/*")
    assert {path.read_bytes().startswith(MAGIC) for path in replica_paths} == {False, True}
