"""Bounds the outstanding bytes of one direction of a node's link, and of its route to each peer.

Both windows follow the *delay* of completed ranges: their duration, without the round trip and without the time for
which the range waited at the peer. A failed, cancelled or overdue range is no sample.

A wait at the peer lowers only the number of requests. If it made ranges smaller, a busy hub would get more requests for
the same bytes, and become busier (journal/full-size-transfers.md).
"""

import math
from dataclasses import dataclass, field

from replayhub.transfer.foreign_delay import ForeignDelay

BLOCK_BYTES = 64 * 1024  # The smallest range: 0.5 s at 1 Mbit/s.
RANGE_BYTES = 2 * 1024 * 1024  # The usual range. With 1 MiB, a hub needs 12% more CPU.
LONG_RANGE_BYTES = 2 * RANGE_BYTES  # For downloads on fast links. It saves a sixth of a busy hub's event loop.
INITIAL_RANGE_BYTES = 256 * 1024  # Also the size of a probe.
MIN_REQUEST_COUNT = 6  # A window is split into this many ranges, because packet loss limits each connection.
FAST_RANGE_SECONDS = 0.04  # If one connection carries RANGE_BYTES this fast, more of them cost more than they gain.
MAX_REQUEST_COUNT = 16  # For each route. Beyond it, small files accumulate into batches.
MAX_ROUTE_BYTES = MAX_REQUEST_COUNT * RANGE_BYTES
MAX_LINK_BYTES = 2 * MAX_ROUTE_BYTES  # Bounds the memory for received ranges.
TARGET_DELAY_SECONDS = 0.2  # The queue that an urgent range may find. A window holds this much of the measured rate.
# The target while requests or answers queue behind other traffic: at a hub, and for uploads beside downloads. Even a
# tiny range then takes 0.25 s, so the usual target would empty the window.
LONG_TARGET_DELAY_SECONDS = 0.6
MIN_TIMEOUT_SECONDS = 0.5  # With the repetition of the range, a fault then adds less than 1 s.
REFUSAL_SECONDS = 0.35  # A sender should refuse a range that it cannot start by then, before the timeout repeats it.
TIMEOUT_FACTOR = 2.5  # Applies on links so slow that even the smallest window exceeds TARGET_DELAY_SECONDS.
# An upload's race repeats bytes, so a link that becomes three times slower starts none, even with one range too many.
UPLOAD_TIMEOUT_FACTOR = 4.4
PEAK_FACTOR = 1.3  # Under load, delays have a long tail, and each lost race closes connections.
RETRY_SECONDS = 0.25  # The pause after a failure, and the first interval between probes.
BACKLOG_TRANSFER_COUNT = 3  # With fewer large downloads, a node stays with a hub that is neither busy nor overdue.
SLOW_START_FACTOR = 3
NEGLIGIBLE_RATE_FACTOR = 8
TARGET_WAIT_SECONDS = 0.15  # A queue at the peer that keeps its link full, and rarely ends in a refusal.
MAX_PROBE_INTERVAL_SECONDS = 60.0  # Probes then repeat under 0.5% of the bytes on a busy link.
FAST_LINK_BYTES_PER_SECOND = 125e6
MAX_WEIGHT_FACTOR = 4


def compute_weight_factor(link_bytes_per_second: float) -> int:
    """Return the factor by which a site asks a busy peer to raise its share.

    A fast link soon makes up for lost time, and a slow one does not, so equal shares would make the slow sites' rounds
    the longest. Their links bound what the others lose. A site that underestimates its link gets the share with which
    it corrects the estimate (journal/final-figures.md).
    """
    ratio = FAST_LINK_BYTES_PER_SECOND / max(1.0, link_bytes_per_second)
    return max(1, min(MAX_WEIGHT_FACTOR, round(ratio**2)))


@dataclass(eq=False, slots=True)
class Route:
    """One direction between this node and one peer. `window_bytes` is proportional to its measured rate."""

    peer: str
    target_seconds: float = TARGET_DELAY_SECONDS
    round_trip_seconds: float = 0.0
    # Only a sample lowers it. The link's window provides the slow start.
    window_bytes: float = field(default_factory=lambda: MAX_ROUTE_BYTES)
    slow_start_bytes: float = math.inf  # A probe fits into a shaper's burst, so its rate is trusted only gradually.
    outstanding_bytes: int = 0
    request_count: int = 0
    request_limit: float = MAX_REQUEST_COUNT
    wait_seconds: float = 0.0  # The longest recent wait at the peer.
    connection_bytes_per_second: float = 0.0  # The highest recent rate of one uploaded range, with its round trip.
    file_bytes_per_second: float = 0.0  # The highest recent rate of a medium upload, over all of its connections.
    is_measured: bool = False
    is_saturated: bool = False  # The latest sample found a queue, so the window is more than a lower bound.
    saturation_time: float = -math.inf
    is_suspect: bool = False  # It failed or lost a race. It gets only probes, unless a transfer has no other peer.
    probe_time: float = -math.inf  # The earliest time of the next probe.
    retry_time: float = -math.inf  # The earliest time of the next request.
    backoff_seconds: float = RETRY_SECONDS
    progress_time: float = -math.inf  # Of the latest sample.
    answered_start_time: float = -math.inf  # The latest start of a range that has completed.
    penalty_end_time: float = -math.inf  # A relay that sent damaged bytes stays suspect until then.

    @property
    def bytes_per_second(self) -> float:
        return self.window_bytes / self.target_seconds

    @property
    def was_saturated(self) -> bool:
        """Whether a sample of the last second of progress found a queue. Single samples alternate."""
        return self.is_measured and self.progress_time < self.saturation_time + 1

    @property
    def is_slow(self) -> bool:
        """Below 84 Mbit/s. At a higher rate, a probe is too short to show that another peer is four times faster."""
        return self.bytes_per_second * TARGET_DELAY_SECONDS < RANGE_BYTES

    @property
    def is_busy(self) -> bool:
        """Whether this node's recent ranges have waited at the peer."""
        return self.wait_seconds > TARGET_WAIT_SECONDS / 4

    def allows_full_ranges(self, *, is_medium_upload: bool) -> bool:
        """Return whether an upload should use full ranges. The window follows a slowdown sooner than the rates do.

        The short ranges of a medium upload mostly measure the cost of a request, so its total rate counts too.
        """
        is_open = min(self.window_bytes, self.slow_start_bytes) >= MIN_REQUEST_COUNT * RANGE_BYTES
        rate = max(self.connection_bytes_per_second, self.file_bytes_per_second if is_medium_upload else 0.0)
        return is_open and rate * FAST_RANGE_SECONDS >= RANGE_BYTES

    def is_negligible(self, max_window_bytes: float) -> bool:
        """Return whether this peer would add little to the rate of the fastest one, and only delay a file's end."""
        return NEGLIGIBLE_RATE_FACTOR * self.window_bytes < max_window_bytes

    def has_room(self, now: float, *, is_relay_fill: bool = False) -> bool:
        """A hub serves a relay's own ranges first, so the waits of others do not limit them."""
        request_limit = MAX_REQUEST_COUNT if is_relay_fill else self.request_limit
        # Even the smallest window has room for a second range, which keeps a slow link busy during a round trip.
        is_open = self.outstanding_bytes < max(2 * BLOCK_BYTES, min(self.window_bytes, self.slow_start_bytes))
        return is_open and self.request_count + 1 <= request_limit and now >= self.retry_time

    def record_sample(
        self, now: float, min_bytes: int, max_bytes: int, delay_seconds: float, *, is_shared: bool
    ) -> None:
        """Between `min_bytes` and `max_bytes` passed in `delay_seconds`. A window within these two rates stays.

        Both are only lower bounds if the delay is short, or `is_shared` with the other routes.
        """
        scale = self.target_seconds / delay_seconds
        estimate = max(min_bytes * scale, min(self.window_bytes, max_bytes * scale))
        self.is_saturated = self.is_measured and delay_seconds >= self.target_seconds / 2 and not is_shared
        if self.is_measured and not self.is_saturated:
            estimate = max(estimate, self.window_bytes)
        elif self.is_measured:
            estimate = math.sqrt(estimate * min(self.window_bytes, self.slow_start_bytes))
        self.slow_start_bytes = max(self.slow_start_bytes, SLOW_START_FACTOR * min_bytes)
        self.window_bytes = min(MAX_ROUTE_BYTES, max(BLOCK_BYTES, estimate))
        if self.is_saturated:  # A later burst of the shaper must not open the window at once.
            self.saturation_time = now
            self.slow_start_bytes = SLOW_START_FACTOR * self.window_bytes
        self.is_measured, self.progress_time = True, now
        if not self.is_suspect:
            self.probe_time = now + MAX_PROBE_INTERVAL_SECONDS

    def record_connection_rate(self, bytes_per_second: float) -> None:
        self.connection_bytes_per_second = max(bytes_per_second, 0.8 * self.connection_bytes_per_second)

    def record_file_rate(self, bytes_per_second: float) -> None:
        self.file_bytes_per_second = max(bytes_per_second, 0.8 * self.file_bytes_per_second)

    def record_wait(self, wait_seconds: float) -> None:
        """Add up to one request after a short wait, and remove up to one after a long one."""
        change = max(-1.0, 1 - wait_seconds / TARGET_WAIT_SECONDS)
        step = change / 2 if wait_seconds > TARGET_WAIT_SECONDS / 4 else change
        self.request_limit = min(MAX_REQUEST_COUNT, max(1.0, self.request_limit + step))
        self.wait_seconds = min(REFUSAL_SECONDS, max(wait_seconds, 0.8 * self.wait_seconds))

    def record_refusal(self, now: float) -> None:
        """A refused request is not replaced."""
        self.request_limit = max(1.0, min(self.request_limit, self.request_count))
        self.wait_seconds = REFUSAL_SECONDS
        if not self.request_count:
            self.retry_time = now + RETRY_SECONDS

    def mark_suspect(self, now: float) -> None:
        if not self.is_suspect:
            self.is_suspect, self.is_measured = True, False
            self.connection_bytes_per_second = self.file_bytes_per_second = 0.0
            self.probe_time = now + self.backoff_seconds

    def record_probe(self, now: float) -> None:
        self.is_measured = False  # The probe's sample replaces the old ones.
        self.slow_start_bytes = max(self.window_bytes, SLOW_START_FACTOR * INITIAL_RANGE_BYTES)
        self.backoff_seconds = min(MAX_PROBE_INTERVAL_SECONDS, 2 * self.backoff_seconds)
        self.probe_time = now + (self.backoff_seconds if self.is_suspect else MAX_PROBE_INTERVAL_SECONDS)

    def clear_suspicion(self) -> None:
        self.is_suspect, self.backoff_seconds = False, RETRY_SECONDS


def get_max_window_bytes(routes: list[Route]) -> float:
    """A busy peer does not count, because its window excludes the waits."""
    return max((route.window_bytes for route in routes if route.is_measured and not route.is_busy), default=0.0)


@dataclass(eq=False, slots=True)
class Link:
    """One direction of this node's link. `rate_limit` is in bytes per second."""

    rate_limit: float = math.inf
    target_seconds: float = TARGET_DELAY_SECONDS
    window_bytes: float = field(default_factory=lambda: MIN_REQUEST_COUNT * INITIAL_RANGE_BYTES)
    outstanding_bytes: int = 0
    delay_seconds: float = 0.0  # A moving average over all routes.
    peak_delay_seconds: float = 0.0  # The longest recent one.
    foreign_delay: ForeignDelay = field(default_factory=ForeignDelay)
    commit_seconds: float = 0.0  # A moving average.
    send_time: float = -math.inf  # The earliest time at which `rate_limit` allows a request.
    exploration_time: float = -math.inf  # The earliest time of a probe of an alternative to a slow hub.
    large_transfer_count: int = 0
    overtaking_bytes: int = 0  # Of the small files that were assigned first since the latest range of a large file.
    routes: dict[str, Route] = field(default_factory=dict)

    def get_route(self, peer: str, round_trip_seconds: float) -> Route:
        route = self.routes.setdefault(peer, Route(peer, self.target_seconds))
        route.round_trip_seconds = round_trip_seconds
        return route

    def set_target(self, seconds: float) -> None:
        """Keep the routes' measured rates. The link's own window follows within a few samples."""
        for route in self.routes.values():
            route.window_bytes = min(MAX_ROUTE_BYTES, max(BLOCK_BYTES, route.bytes_per_second * seconds))
            route.target_seconds = seconds
        self.target_seconds = seconds

    def has_room(self, now: float) -> bool:
        return self.outstanding_bytes < self.window_bytes and now >= self.send_time

    @property
    def is_measured(self) -> bool:
        return self.delay_seconds > 0

    @property
    def has_backlog(self) -> bool:
        return self.large_transfer_count >= BACKLOG_TRANSFER_COUNT

    @property
    def expects_foreign_delay(self) -> bool:
        return self.target_seconds > TARGET_DELAY_SECONDS or self.foreign_delay.seconds > 0

    @property
    def is_at_min_window(self) -> bool:
        return self.window_bytes <= MIN_REQUEST_COUNT * BLOCK_BYTES

    def is_cause_of_delay(self, route_bytes: int, link_bytes: int, delay_seconds: float) -> bool:
        """Return whether a range met a full window, mostly of other routes, and took no longer than theirs."""
        is_full = link_bytes >= max(2 * route_bytes, 0.75 * self.window_bytes)
        return is_full and delay_seconds < 1.5 * self.delay_seconds

    def reset_window(self) -> None:
        self.window_bytes = MIN_REQUEST_COUNT * BLOCK_BYTES

    def get_range_bytes(self, route: Route | None = None, max_bytes: int = RANGE_BYTES) -> float:
        """A slow route gets smaller ranges. A busy peer's are at most halved, because each request costs it time."""
        byte_count = min(max_bytes, self.window_bytes / MIN_REQUEST_COUNT, self.rate_limit * TARGET_DELAY_SECONDS)
        if route is None:
            return byte_count
        return min(
            byte_count, max(min(route.window_bytes, route.slow_start_bytes) / 3, byte_count / 2 if route.is_busy else 0)
        )

    def get_timeout_seconds(self) -> float:
        return max(MIN_TIMEOUT_SECONDS, TIMEOUT_FACTOR * self.delay_seconds, PEAK_FACTOR * self.peak_delay_seconds)

    def get_upload_timeout_seconds(self) -> float:
        return max(self.get_timeout_seconds(), UPLOAD_TIMEOUT_FACTOR * min(self.delay_seconds, self.target_seconds))

    def get_commit_timeout_seconds(self) -> float:
        return max(self.get_timeout_seconds(), TIMEOUT_FACTOR * self.commit_seconds)

    def estimate_drain_seconds(self) -> float:
        """Return how long the outstanding bytes take at the highest rate measured so far, or else at a low one."""
        window_bytes = max((route.window_bytes for route in self.routes.values() if route.is_measured), default=0)
        return self.outstanding_bytes / max(BLOCK_BYTES, window_bytes) * self.target_seconds

    def record_peak(self, window_share: float, delay_seconds: float) -> None:
        self.peak_delay_seconds = max(delay_seconds, self.peak_delay_seconds * (1 - window_share / 4))

    def record_exploration(self, now: float) -> None:
        """Allow two at once, and then one in each interval, however many hubs there are."""
        interval_seconds = MAX_PROBE_INTERVAL_SECONDS / 2
        self.exploration_time = max(self.exploration_time, now - interval_seconds) + interval_seconds

    def record_commit(self, seconds: float) -> None:
        self.commit_seconds = max(seconds, (self.commit_seconds + seconds) / 2)

    def record_request(self, now: float, byte_count: int) -> None:
        self.outstanding_bytes += byte_count
        if self.rate_limit < math.inf:  # The credit lets a late timer catch up, and small files form batches.
            self.send_time = max(self.send_time, now - TARGET_DELAY_SECONDS) + byte_count / self.rate_limit

    def record_delay(self, window_share: float, delay_seconds: float) -> None:
        self.delay_seconds += (window_share if self.is_measured else 1.0) * (delay_seconds - self.delay_seconds)

    def adjust_window(self, byte_count: int, outstanding_bytes: int, delay_seconds: float) -> None:
        """Scale the window by `target_seconds` / `delay_seconds` for each window of samples, but at most triple it.

        A sample counts by its bytes, so a slow peer, which gets few bytes, hardly lowers the window. An unused window
        grows only within the measured rate, until it no longer splits a file of a few MB into many requests.
        """
        ratio = self.target_seconds / delay_seconds
        unused_bytes = min(MIN_REQUEST_COUNT * min(RANGE_BYTES, outstanding_bytes), ratio * outstanding_bytes)
        if ratio < 1 or self.window_bytes <= max(2 * outstanding_bytes, unused_bytes):
            window_bytes = self.window_bytes + min(2.0, ratio - 1) * byte_count
            self.window_bytes = min(MAX_LINK_BYTES, max(MIN_REQUEST_COUNT * BLOCK_BYTES, window_bytes))
