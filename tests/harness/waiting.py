"""Polls for a condition."""

import time

from replayhub.errors import UnavailableError

TIMEOUT_SECONDS = 60.0


def wait_until(condition, timeout_seconds=TIMEOUT_SECONDS):
    """Return the first true result of `condition`. An UnavailableError counts as a false result."""
    __tracebackhide__ = True
    end_time = time.monotonic() + timeout_seconds
    while True:
        try:
            if result := condition():
                return result
        except UnavailableError as error:
            result = error
        if time.monotonic() > end_time:
            raise AssertionError(f"The condition is still {result!r} after {timeout_seconds:g} s.")
        time.sleep(0.05)
