"""Tells a slow hub from a slow link, by comparing each transfer's progress with this node's recent throughput."""

import contextlib
import math
import statistics
from collections import deque
from collections.abc import Iterator

from replayhub.concurrency import get_time
from replayhub.node.links import HubLink

CHECK_INTERVAL_SECONDS = 0.05
STALL_SECONDS = 0.5
SLOWDOWN_FACTOR = 3
BUFFERED_BYTES = 4 * 1024 * 1024  # Socket buffers make progress visible only in steps of up to about this size.
INITIAL_BYTES_PER_SECOND = 500e3  # Pessimistic: a needless hedge costs most on the slowest links.
MIN_SAMPLE_BYTES = 1_000_000  # Smaller transfers measure latency.
SAMPLE_COUNT = 9
SLOW_TRANSFER_SECONDS = 5.0
SATURATION_SECONDS = 30.0  # On a slow link, a send buffer can hide an upload's progress for this long.


class ThroughputMonitor:
    def __init__(self, prior: "ThroughputMonitor | None" = None) -> None:
        self.active_count = 0
        self._prior = prior  # Supplies the samples until this monitor has its own.
        self._samples: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._saturation_end_time = -math.inf

    def is_saturated(self) -> bool:
        """Return whether a slow transfer has progressed recently. A stalled one does not occupy the link."""
        return get_time() < self._saturation_end_time

    def record_slow_progress(self) -> None:
        (self._prior or self)._saturation_end_time = get_time() + SATURATION_SECONDS

    def get_samples(self) -> deque[float]:
        """Return the seconds per byte of the latest transfers."""
        return self._prior.get_samples() if self._prior and not self._samples else self._samples

    def estimate_seconds(self, byte_count: int) -> float:
        """Return the usual duration of a transfer. It follows a slowdown at once, and a recovery gradually."""
        samples = self.get_samples() or [1 / INITIAL_BYTES_PER_SECOND]
        return byte_count * max(statistics.median(samples), samples[-1])

    @contextlib.contextmanager
    def track_transfer(self, link: HubLink, size: int) -> Iterator["ProgressDeadline"]:
        """Yield the deadline of a transfer, which becomes a sample unless it raises."""
        self.active_count += 1
        deadline = ProgressDeadline(self, link, size)
        try:
            yield deadline
        finally:
            self.active_count -= 1
        self.record_sample(deadline)

    def record_sample(self, deadline: "ProgressDeadline") -> None:
        if deadline.transferred_bytes >= MIN_SAMPLE_BYTES:
            self._samples.append((get_time() - deadline.start_time) / deadline.transferred_bytes)


class ProgressDeadline:
    """Expires when a transfer stalls, or stays SLOWDOWN_FACTOR times slower than usual.

    Each concurrent transfer adds one to the factor, because it shares the link.
    """

    def __init__(self, monitor: ThroughputMonitor, link: HubLink, size: int) -> None:
        self._monitor = monitor
        self._link = link
        self._size = size
        self.start_time = get_time()
        self.transferred_bytes = 0
        self._end_time = math.inf
        self.record_progress(0)

    @property
    def is_expired(self) -> bool:
        return get_time() > self._end_time

    @property
    def is_overdue(self) -> bool:
        # A failed sync counts only while the deadline is a guess: on a saturated link, syncs with good hubs time out.
        return self.is_expired or not (self._link.is_up or self._monitor.get_samples())

    def record_progress(self, byte_count: int) -> None:
        self.transferred_bytes += byte_count
        if get_time() - self.start_time > SLOW_TRANSFER_SECONDS:
            self._monitor.record_slow_progress()
        stall_time = get_time() + STALL_SECONDS + self._get_allowed_seconds(min(self._size, BUFFERED_BYTES))
        if self.transferred_bytes < self._size:
            self._end_time = min(stall_time, self._end_time + self._get_allowed_seconds(byte_count))
        else:  # A hub answers only after its own transfer to a second hub, which it may have to repeat.
            self._end_time = stall_time + self._monitor.estimate_seconds(self._size)

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        remaining_seconds, self._end_time = self._end_time - get_time(), math.inf
        try:
            yield
        finally:
            self._end_time = get_time() + remaining_seconds

    def _get_allowed_seconds(self, byte_count: int) -> float:
        return (SLOWDOWN_FACTOR + self._monitor.active_count - 1) * self._monitor.estimate_seconds(byte_count)
