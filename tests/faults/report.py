"""Checks a recorded history and prints the result: `python -m tests.faults.report HISTORY`."""

import sys
from collections import Counter
from pathlib import Path

from tests.faults.checker import find_violations
from tests.faults.history import load_history


def report_history(path):
    """Return the exit code."""
    history = load_history(path)
    print("Events:", dict(Counter(event.kind for event in history.events)))
    print("Faults:", dict(Counter(event.detail for event in history.select_events("fault"))))
    violations = find_violations(history)
    for check_name, messages in violations.items():
        print(f"{check_name}: {len(messages)} violations", *messages[:3], sep="\n  ")
    print("FAILED" if violations else "No violation.")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(report_history(Path(sys.argv[1])))
