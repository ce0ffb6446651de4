"""Sizes the window of a `SendScheduler`, so that downloads fill the link and queue little in front of uploads (R18).

Slow acknowledgements alone cannot tell a full link from slow clients. A ping to a hub can, because it passes this
node's link and event loop, and no client's link. So the window shrinks only while pings are delayed. They are noisy,
so it always holds a round trip at the highest rate that the link has recently delivered (journal/send-window.md).
"""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable

from replayhub.concurrency import gather_all, get_time
from replayhub.node.links import HubLink, call_each
from replayhub.transport.messages.sync import Ping
from replayhub.transport.send_scheduler import MAX_WINDOW_BYTES, MIN_WINDOW_BYTES, SLOW_LINK_WINDOW_BYTES, SendScheduler

PROBE_INTERVAL_SECONDS = 0.06
PROBE_TIMEOUT_SECONDS = 0.5
# A fair queue, such as fq_codel, would let a single packet skip the backlog. This fits TCP's initial window.
PROBE = Ping(padding=bytes(12_000))
PROBED_PEER_COUNT = 3  # A delay counts only if all of them show it. Otherwise it is a peer's own.
ROUND_TRIP_SAMPLE_COUNT = 1024
AVERAGED_INTERVAL_COUNT = 8
RATE_SAMPLE_COUNT = 512  # At least 30 s with a backlog. Idle time does not count.
TARGET_DELAY_SECONDS = 0.006  # BBR queues about one round trip, so a full link with near clients shows little more.
JITTER_FRACTION = 0.15  # Of the round trip. It adds to the target.
MIN_QUEUE_SECONDS = 0.02  # What the smallest window holds beyond a round trip.
FULL_RATE_FRACTION = 0.95  # Below this part of its highest rate, the link is not full, so a delay is not its queue.
FOREIGN_DELAY_SECONDS = 0.05  # What the smallest window then holds instead.
# A relay's full downlink delays probes and acknowledgements alike. And it refuses ranges during its own saves.
RELAY_QUEUE_SECONDS = 0.12
LONG_QUEUE_SECONDS = 0.1  # Beyond the smallest window's queue, it shows that the link has become slower.
MAX_STALL_SECONDS = 1.5  # A shorter delay may be a stall of this host, so the measured rates still count.
MIN_SLOWDOWN_FACTOR = 3  # After a smaller fall of the rate, the old samples are left to expire.
SLOW_LINK_SECONDS = 30.0  # For how long SLOW_LINK_WINDOW_BYTES applies after a slow upload.
INCREASE_FACTOR = 1.4  # With no delay. It falls to 1 at the target.
DECREASE_FACTOR = 0.88


class WindowController:
    def __init__(
        self,
        scheduler: SendScheduler,
        list_peers: Callable[[], list[HubLink]],
        min_queue_seconds: float = MIN_QUEUE_SECONDS,
        is_upload_slow: Callable[[], bool] = lambda: False,
    ) -> None:
        self._scheduler = scheduler
        self._list_peers = list_peers
        self._min_queue_seconds = min_queue_seconds
        self._round_trips: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=ROUND_TRIP_SAMPLE_COUNT))
        self._deliveries: deque[tuple[float, float]] = deque(maxlen=AVERAGED_INTERVAL_COUNT)  # Bytes and seconds.
        self._rates: deque[float] = deque(maxlen=RATE_SAMPLE_COUNT)
        self._is_upload_slow = is_upload_slow
        self._slow_upload_time = -math.inf
        self._rate_window_bytes = 0.0  # The smallest window that the highest recent rate allows.
        self._last_delay_seconds = 0.0
        self._long_queue_seconds = 0.0  # For how long each condition has held. Idle time does not count.
        self._slow_seconds = 0.0

    async def adjust_window(self) -> None:
        """Wait until responses have a backlog, measure one interval, and set the window of the next."""
        scheduler = self._scheduler
        await scheduler.wait_for_backlog(
            lambda: min(scheduler.window_bytes, 2 * min(MIN_WINDOW_BYTES, self._get_min_window_bytes()))
        )
        start_time, start_bytes, blocked_count = get_time(), scheduler.delivered_bytes, scheduler.blocked_count
        delay_seconds = await self._measure_queue_delay()
        await asyncio.sleep(start_time + PROBE_INTERVAL_SECONDS - get_time())
        backlog_bytes, interval_seconds = scheduler.measure_backlog(), get_time() - start_time
        self._deliveries.append((interval_bytes := scheduler.delivered_bytes - start_bytes, interval_seconds))
        latest_rate = interval_bytes / interval_seconds
        delivered_bytes, seconds = map(sum, zip(*self._deliveries, strict=True))
        rate = delivered_bytes / seconds
        # The farthest peer stands for a remote client.
        round_trip_seconds = max((link.round_trip_seconds for link in self._list_peers()), default=0.0)
        target_seconds = TARGET_DELAY_SECONDS + JITTER_FRACTION * round_trip_seconds
        # One late reply is jitter. A queue delays two in succession.
        queue_seconds, self._last_delay_seconds = min(delay_seconds, self._last_delay_seconds), delay_seconds
        window_bytes = scheduler.window_bytes
        is_long = queue_seconds > self._min_queue_seconds + LONG_QUEUE_SECONDS
        self._long_queue_seconds = self._long_queue_seconds + interval_seconds if is_long else 0.0
        is_queued = queue_seconds > target_seconds and backlog_bytes > 2 * latest_rate * (
            round_trip_seconds + target_seconds
        )
        is_slow = is_queued and MIN_SLOWDOWN_FACTOR * latest_rate < max(self._rates, default=0)
        self._slow_seconds = self._slow_seconds + interval_seconds if is_slow else 0.0
        if self._slow_seconds > MAX_STALL_SECONDS:  # The link has become slower.
            self._rates.clear()
            self._deliveries.clear()
            window_bytes, rate = 0, latest_rate
        elif self._long_queue_seconds > MAX_STALL_SECONDS:
            window_bytes *= DECREASE_FACTOR * LONG_QUEUE_SECONDS / queue_seconds
        elif queue_seconds > target_seconds:
            window_bytes *= DECREASE_FACTOR
        elif scheduler.blocked_count > blocked_count:  # An unused window does not grow.
            window_bytes *= INCREASE_FACTOR ** max(0.0, 1 - delay_seconds / target_seconds)
        self._rates.append(rate)
        max_rate = max(self._rates)
        full_rate = FULL_RATE_FRACTION * max_rate * (1 - scheduler.get_upload_fraction())  # `rate` excludes uploads.
        slack_seconds = FOREIGN_DELAY_SECONDS if rate < full_rate else 0.0
        self._rate_window_bytes = max_rate * (round_trip_seconds + max(self._min_queue_seconds, slack_seconds))
        scheduler.window_bytes = min(MAX_WINDOW_BYTES, max(self._get_min_window_bytes(), window_bytes))

    def _get_min_window_bytes(self) -> float:
        """MIN_WINDOW_BYTES overflows a slow link's buffer, and the packet loss starves second copies.

        A low rate alone does not show a slow link, because the clients may be slow (journal/overload.md).
        """
        if self._is_upload_slow():
            self._slow_upload_time = get_time()
        is_link_slow = get_time() < self._slow_upload_time + SLOW_LINK_SECONDS
        return max(self._rate_window_bytes, SLOW_LINK_WINDOW_BYTES if is_link_slow else MIN_WINDOW_BYTES)

    async def _measure_queue_delay(self) -> float:
        delays = await gather_all(*map(self._measure_delay, self._list_peers()[:PROBED_PEER_COUNT]))
        return min((delay for delay in delays if delay is not None), default=0.0)

    async def _measure_delay(self, link: HubLink) -> float | None:
        round_trips, start_time = self._round_trips[link.name], get_time()
        if await call_each([link], PROBE, PROBE_TIMEOUT_SECONDS):
            round_trips.append(get_time() - start_time)
            # The first probes already meet a backlog. The link's own samples are from before it.
            return round_trips[-1] - min(*round_trips, link.round_trip_seconds or round_trips[-1])
        return PROBE_TIMEOUT_SECONDS if get_time() - start_time > PROBE_TIMEOUT_SECONDS / 2 else None  # Or a refusal.
