"""Exponential backoff for each outbox entry whose upload has failed."""

import math
import random
from dataclasses import dataclass

from replayhub.concurrency import Signal, get_time

FIRST_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 3.0
RETRY_SECONDS_PER_ENTRY = 0.75  # Raises the maximum for many entries, so that their total retry rate is bounded.


def compute_backoff(failure_count: int, max_seconds: float = MAX_RETRY_SECONDS) -> float:
    return min(max_seconds, FIRST_RETRY_SECONDS * 2.0 ** min(failure_count - 1, 32)) if failure_count else 0.0


@dataclass
class _Failure:
    count: int
    time: float
    jitter: float
    min_delay_seconds: float  # Infinite while a worker retries the entry.


class RetrySchedule:
    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._failures: dict[str, _Failure] = {}
        self._changed = Signal()

    def __contains__(self, segment_id: str) -> bool:
        return segment_id in self._failures

    def record_failure(self, segment_id: str, min_delay_seconds: float) -> None:
        count = self._failures[segment_id].count + 1 if segment_id in self._failures else 1
        self._failures[segment_id] = _Failure(count, get_time(), self._generator.uniform(0.5, 1.0), min_delay_seconds)
        self._changed.notify()

    def remove_entry(self, segment_id: str) -> None:
        if self._failures.pop(segment_id, None):
            self._changed.notify()

    async def take_due(self) -> str:
        """Wait for an entry that is due. The caller ends its attempt with `record_failure` or `remove_entry`."""
        while True:
            await self._changed.wait_until(lambda: self._failures)
            segment_id = min(self._failures, key=self._get_due_time)
            remaining_seconds = self._get_due_time(segment_id) - get_time()
            if remaining_seconds < FIRST_RETRY_SECONDS / 100:  # Timers have a finite resolution.
                self._failures[segment_id].min_delay_seconds = math.inf
                return segment_id
            await self._changed.wait(min(remaining_seconds, MAX_RETRY_SECONDS))

    def _get_due_time(self, segment_id: str) -> float:
        failure = self._failures[segment_id]
        max_seconds = max(MAX_RETRY_SECONDS, RETRY_SECONDS_PER_ENTRY * len(self._failures))
        return failure.time + max(
            failure.min_delay_seconds, compute_backoff(failure.count, max_seconds) * failure.jitter
        )
