"""Measures for how long a catalog has been unable to store the records that it receives."""

import contextlib
import math
from collections.abc import Iterator

from replayhub.concurrency import get_time
from replayhub.errors import StorageFullError

FAILURE_LIFETIME_SECONDS = 30.0  # Peers repeat their records within seconds. After this long, none offers them.


class MergeMonitor:
    def __init__(self) -> None:
        self._first_failure_time = self._last_failure_time = -math.inf

    @contextlib.contextmanager
    def observe_merge(self) -> Iterator[None]:
        try:
            yield
        except StorageFullError:
            if not self._is_failing():
                self._first_failure_time = get_time()
            self._last_failure_time = get_time()
            raise
        self._last_failure_time = -math.inf

    def _is_failing(self) -> bool:
        return get_time() - self._last_failure_time < FAILURE_LIFETIME_SECONDS

    def get_failure_seconds(self) -> float:
        """Return for how long every merge has failed for lack of space."""
        return self._last_failure_time - self._first_failure_time if self._is_failing() else 0.0
