"""Bounds the outstanding bytes of one direction of a node's link, and of its route to each peer.

Both windows follow the *delay* of completed ranges: their duration, without the round trip and without the time for
which the peer waited for the bytes. A failed, cancelled or overdue range is no sample.
"""

import math
from dataclasses import dataclass, field

BLOCK_BYTES = 64 * 1024  # The smallest range: 0.5 s at 1 Mbit/s.
RANGE_BYTES = 2 * 1024 * 1024  # The largest range. With 1 MiB, a hub needs 12% more CPU.
INITIAL_RANGE_BYTES = 256 * 1024  # Also the size of a probe.
MIN_REQUEST_COUNT = 6  # A window is split into this many ranges, because packet loss limits each connection.
MAX_REQUEST_COUNT = 16  # For each route. Beyond it, small files accumulate into batches.
MAX_ROUTE_BYTES = MAX_REQUEST_COUNT * RANGE_BYTES
MAX_LINK_BYTES = 2 * MAX_ROUTE_BYTES  # Bounds the memory for received ranges.
TARGET_DELAY_SECONDS = 0.2  # The queue that an urgent range may find. A window holds this much of the measured rate.
MIN_TIMEOUT_SECONDS = 0.5  # With the repetition of the range, a fault then adds less than 1 s.
REFUSAL_SECONDS = 0.35  # A sender should refuse a range that it cannot start by then, before the timeout repeats it.
TIMEOUT_FACTOR = 2.5  # Applies on links so slow that even the smallest window exceeds TARGET_DELAY_SECONDS.
RETRY_SECONDS = 0.25  # The pause after a failure, and the first interval between probes.
SLOW_START_FACTOR = 3
REFUSAL_FACTOR = 0.7  # The multiplicative decrease of CUBIC.
MAX_PROBE_INTERVAL_SECONDS = 60.0  # Probes then repeat under 0.5% of the bytes on a busy link.


@dataclass(eq=False, slots=True)
class Route:
    """One direction between this node and one peer. `window_bytes` is proportional to its measured rate."""

    peer: str
    round_trip_seconds: float = 0.0
    # Only a sample lowers it. The link's window provides the slow start.
    window_bytes: float = field(default_factory=lambda: MAX_ROUTE_BYTES)
    slow_start_bytes: float = math.inf  # A probe fits into a shaper's burst, so its rate is trusted only gradually.
    outstanding_bytes: int = 0
    request_count: int = 0
    is_measured: bool = False
    is_saturated: bool = False  # The latest sample found a queue, so the window is more than a lower bound.
    is_suspect: bool = False  # It failed or lost a race. It gets only probes, unless a transfer has no other peer.
    probe_time: float = -math.inf  # The earliest time of the next probe.
    retry_time: float = -math.inf  # The earliest time of the next request.
    backoff_seconds: float = RETRY_SECONDS
    progress_time: float = -math.inf  # Of the latest sample.
    penalty_end_time: float = -math.inf  # A relay that sent damaged bytes stays suspect until then.

    def has_room(self, now: float) -> bool:
        is_open = self.outstanding_bytes < min(self.window_bytes, self.slow_start_bytes)
        return is_open and self.request_count < MAX_REQUEST_COUNT and now >= self.retry_time

    def record_sample(self, now: float, outstanding_bytes: int, delay_seconds: float) -> None:
        """By Little's law, the rate is `outstanding_bytes` / `delay_seconds`. A short delay gives a lower bound."""
        estimate = outstanding_bytes * TARGET_DELAY_SECONDS / delay_seconds
        self.is_saturated = self.is_measured and delay_seconds >= TARGET_DELAY_SECONDS / 2
        if self.is_measured and not self.is_saturated:
            estimate = max(estimate, self.window_bytes)
        elif self.is_measured:
            estimate = math.sqrt(estimate * min(self.window_bytes, self.slow_start_bytes))
        self.slow_start_bytes = max(self.slow_start_bytes, SLOW_START_FACTOR * outstanding_bytes)
        self.window_bytes = min(MAX_ROUTE_BYTES, max(BLOCK_BYTES, estimate))
        self.is_measured, self.progress_time = True, now
        if not self.is_suspect:
            self.probe_time = now + MAX_PROBE_INTERVAL_SECONDS

    def record_refusal(self, now: float, outstanding_bytes: int) -> None:
        self.window_bytes = max(BLOCK_BYTES, min(self.window_bytes, outstanding_bytes * REFUSAL_FACTOR))
        self.is_measured = True
        if not self.request_count:
            self.retry_time = now + RETRY_SECONDS

    def mark_suspect(self, now: float) -> None:
        if not self.is_suspect:
            self.is_suspect, self.is_measured = True, False
            self.probe_time = now + self.backoff_seconds

    def record_probe(self, now: float) -> None:
        self.is_measured = False  # The probe's sample replaces the old ones.
        self.slow_start_bytes = max(self.window_bytes, SLOW_START_FACTOR * INITIAL_RANGE_BYTES)
        self.backoff_seconds = min(MAX_PROBE_INTERVAL_SECONDS, 2 * self.backoff_seconds)
        self.probe_time = now + (self.backoff_seconds if self.is_suspect else MAX_PROBE_INTERVAL_SECONDS)

    def clear_suspicion(self) -> None:
        self.is_suspect, self.backoff_seconds = False, RETRY_SECONDS


@dataclass(eq=False, slots=True)
class Link:
    """One direction of this node's link. `rate_limit` is in bytes per second."""

    rate_limit: float = math.inf
    window_bytes: float = field(default_factory=lambda: MIN_REQUEST_COUNT * INITIAL_RANGE_BYTES)
    outstanding_bytes: int = 0
    delay_seconds: float = 0.0  # A moving average over all routes.
    commit_seconds: float = 0.0  # A moving average too.
    send_time: float = -math.inf  # The earliest time at which `rate_limit` allows a request.
    routes: dict[str, Route] = field(default_factory=dict)

    def get_route(self, peer: str, round_trip_seconds: float) -> Route:
        route = self.routes.setdefault(peer, Route(peer))
        route.round_trip_seconds = round_trip_seconds
        return route

    def has_room(self, now: float) -> bool:
        return self.outstanding_bytes < self.window_bytes and now >= self.send_time

    @property
    def is_at_min_window(self) -> bool:
        return self.window_bytes <= MIN_REQUEST_COUNT * BLOCK_BYTES

    def reset_window(self) -> None:
        self.window_bytes = MIN_REQUEST_COUNT * BLOCK_BYTES

    def get_range_bytes(self) -> float:
        return min(RANGE_BYTES, self.window_bytes / MIN_REQUEST_COUNT, self.rate_limit * TARGET_DELAY_SECONDS)

    def get_timeout_seconds(self) -> float:
        return max(MIN_TIMEOUT_SECONDS, TIMEOUT_FACTOR * self.delay_seconds)

    def get_commit_timeout_seconds(self) -> float:
        return max(self.get_timeout_seconds(), TIMEOUT_FACTOR * self.commit_seconds)

    def estimate_drain_seconds(self) -> float:
        """Return how long the outstanding bytes take at the highest rate measured so far, or else at a low one."""
        window_bytes = max((route.window_bytes for route in self.routes.values() if route.is_measured), default=0)
        return self.outstanding_bytes / max(BLOCK_BYTES, window_bytes) * TARGET_DELAY_SECONDS

    def record_commit(self, seconds: float) -> None:
        self.commit_seconds = max(seconds, (self.commit_seconds + seconds) / 2)

    def record_request(self, now: float, byte_count: int) -> None:
        self.outstanding_bytes += byte_count
        if self.rate_limit < math.inf:  # The credit lets a late timer catch up, and small files form batches.
            self.send_time = max(self.send_time, now - TARGET_DELAY_SECONDS) + byte_count / self.rate_limit

    def record_sample(self, byte_count: int, outstanding_bytes: int, delay_seconds: float) -> None:
        """Scale the window by TARGET_DELAY_SECONDS / `delay_seconds` for each window of samples, but at most triple it.

        A sample counts by its bytes, so a slow peer, which gets few bytes, hardly lowers the window.
        """
        share = min(1.0, byte_count / outstanding_bytes)
        self.delay_seconds += share * (delay_seconds - self.delay_seconds)
        gain = min(2.0, TARGET_DELAY_SECONDS / delay_seconds - 1)
        if gain < 0 or 2 * outstanding_bytes >= self.window_bytes:  # An unused window does not grow.
            window_bytes = self.window_bytes + gain * byte_count
            self.window_bytes = min(MAX_LINK_BYTES, max(MIN_REQUEST_COUNT * BLOCK_BYTES, window_bytes))
