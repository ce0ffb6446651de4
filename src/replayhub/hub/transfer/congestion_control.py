"""Finds the highest download rate that builds no queue in front of uploads (R18).

As in TCP Vegas, the signal is a round trip's excess over its minimum. A ping to a peer passes the same event loop and
link as an upload, and no client's own link, so a slow client cannot lower the rate.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import Callable

from replayhub.concurrency import gather_all, get_time
from replayhub.node.links import HubLink, call_each
from replayhub.transport.chunk_scheduler import ChunkScheduler
from replayhub.transport.messages.sync import Ping

PROBE_INTERVAL_SECONDS = 0.04
PROBE_TIMEOUT_SECONDS = 1.0
PROBE = Ping(padding=bytes(32 * 1024))  # A fair queue, such as fq_codel, would let a single packet skip the backlog.
PROBED_PEER_COUNT = 3  # A delay counts only if all of them show it. Otherwise it is a peer's own.
ROUND_TRIP_SAMPLE_COUNT = 1024
TARGET_DELAY_SECONDS = 0.01
MIN_QUEUED_BYTES = 2_000_000  # Downloads may always queue this much, so a delay with another cause cannot stop them.
DRAIN_SECONDS = 0.1  # The rate lets the present queue drain in about this time.
GAIN = 0.02
MIN_ERROR = -3.0
SLOW_START_GAIN = 0.25
SLOW_START_COUNT = 60  # After this many increases in succession, the estimate is far too low.
MIN_UTILIZATION = 0.8


class DownloadRateController:
    def __init__(self, scheduler: ChunkScheduler, list_peers: Callable[[], list[HubLink]]) -> None:
        self._scheduler = scheduler
        self._list_peers = list_peers
        self._round_trips: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=ROUND_TRIP_SAMPLE_COUNT))
        self._capacity = scheduler.bytes_per_second  # The estimate of what other traffic leaves to downloads.
        self._increase_count = SLOW_START_COUNT
        self._last_delay_seconds = 0.0

    async def adjust_rate(self) -> None:
        """Wait until downloads are paced, measure one interval, and set the rate of the next."""
        scheduler = self._scheduler
        await scheduler.wait_for_contention()
        start_time, start_bytes = get_time(), scheduler.granted_bytes
        delays = await gather_all(*map(self._measure_delay, self._list_peers()[:PROBED_PEER_COUNT]))
        await asyncio.sleep(start_time + PROBE_INTERVAL_SECONDS - get_time())
        sent_rate = (scheduler.granted_bytes - start_bytes) / (get_time() - start_time)
        delay_seconds = min((delay for delay in delays if delay is not None), default=0.0)
        # One late reply is jitter. A queue delays two in succession.
        queue_seconds, self._last_delay_seconds = min(delay_seconds, self._last_delay_seconds), delay_seconds
        # 1 with an empty queue, 0 at the target, and negative above it.
        error = 1 - min(queue_seconds / TARGET_DELAY_SECONDS, queue_seconds * sent_rate / MIN_QUEUED_BYTES)
        if error < 0:
            self._increase_count = 0
            self._capacity *= 1 + GAIN * max(MIN_ERROR, error)
        elif sent_rate >= MIN_UTILIZATION * scheduler.bytes_per_second:  # An unused rate is untested.
            self._increase_count += 1
            self._capacity *= 1 + error * (SLOW_START_GAIN if self._increase_count > SLOW_START_COUNT else GAIN)
        scheduler.bytes_per_second = self._capacity / (1 + delay_seconds / DRAIN_SECONDS)

    async def _measure_delay(self, link: HubLink) -> float | None:
        round_trips, start_time = self._round_trips[link.name], get_time()
        if await call_each([link], PROBE, PROBE_TIMEOUT_SECONDS):
            round_trips.append(get_time() - start_time)
            return round_trips[-1] - min(round_trips)
        return PROBE_TIMEOUT_SECONDS if get_time() - start_time > PROBE_TIMEOUT_SECONDS / 2 else None  # Or a refusal.
