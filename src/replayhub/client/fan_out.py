"""Runs one blocking operation for several hubs at once."""

import math
import queue
import threading
from collections.abc import Callable, Collection
from typing import Generic, NamedTuple, TypeVar

from replayhub.client.connection import Deadline
from replayhub.errors import ReplayHubError, UnreachableError

T = TypeVar("T")

STRAGGLER_TIMEOUT_SECONDS = 0.3
LOOKUP_TIMEOUT_SECONDS = 15.0  # glibc asks up to three name servers, and waits 5 s for each.


class Outcomes(NamedTuple, Generic[T]):
    """Every hub name is a key of exactly one of the two maps, which are sorted by name."""

    results: dict[str, T]
    errors: dict[str, ReplayHubError]


def probe_each(
    hub_names: Collection[str],
    probe: Callable[[str], T],
    timeout_seconds: float,
    is_sufficient: Callable[[T], bool] = lambda _result: False,
) -> Outcomes[T]:
    """Run probes whose sockets have the timeout `timeout_seconds`, which does not apply to the lookup of a name."""
    return run_for_each(hub_names, probe, timeout_seconds + LOOKUP_TIMEOUT_SECONDS, is_sufficient)


def run_for_each(
    hub_names: Collection[str],
    operation: Callable[[str], T],
    timeout_seconds: float,
    is_sufficient: Callable[[T], bool] = lambda _result: False,
) -> Outcomes[T]:
    """Wait for all operations, but only STRAGGLER_TIMEOUT_SECONDS longer once one result `is_sufficient`.

    The threads are daemons, unlike those of an executor, so a frozen hub cannot delay the exit of the process.
    """
    completed: queue.SimpleQueue[tuple[str, T | Exception]] = queue.SimpleQueue()

    def run_operation(name: str) -> None:
        try:
            completed.put((name, operation(name)))
        except Exception as error:
            completed.put((name, error))

    for name in hub_names:
        threading.Thread(target=run_operation, args=(name,), daemon=True).start()
    deadline, results = Deadline(timeout_seconds), {}
    timeout_error: ReplayHubError = UnreachableError(f"No response within {timeout_seconds:g} s.")
    errors = dict.fromkeys(sorted(hub_names), timeout_error)
    for _ in hub_names:
        wait_seconds = deadline.remaining_seconds
        try:
            name, outcome = completed.get(timeout=None if math.isinf(wait_seconds) else wait_seconds)
        except queue.Empty:
            break
        if isinstance(outcome, ReplayHubError):
            errors[name] = outcome
        elif isinstance(outcome, Exception):
            raise outcome
        else:
            results[name] = outcome
            del errors[name]
            if is_sufficient(outcome):
                deadline = Deadline(min(deadline.remaining_seconds, STRAGGLER_TIMEOUT_SECONDS))
    return Outcomes({name: results[name] for name in sorted(results)}, errors)
