from tests.faults.checker import find_violations
from tests.faults.history import load_history
from tests.faults.runner import run_fault_test


def test_promises_hold_under_faults(tmp_path):
    history = load_history(run_fault_test(tmp_path, seed=1, duration_seconds=40))
    assert find_violations(history) == {}
    assert {"fault", "saved", "delivery", "complete_pull", "read"} <= {event.kind for event in history.events}
