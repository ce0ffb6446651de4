"""Shares a hub's link and event loop between downloads, and keeps downloads from delaying other work (R18)."""

import asyncio
import contextlib
import heapq
import random
from collections import deque
from collections.abc import AsyncGenerator, Callable, Iterator
from typing import NamedTuple, NoReturn

from replayhub.concurrency import Signal, get_time
from replayhub.store.chunks import READ_CHUNK_BYTES
from replayhub.store.volume import Chunk
from replayhub.transport.service import SegmentSource

CONGESTED_DOWNLOAD_COUNT = 32  # More than the prefetching of a hub's own sites keeps in progress.
COMPETING_DOWNLOAD_COUNT = 4  # Against fewer, TCP alone leaves an upload a large share.
RECENT_START_SECONDS = 1.0
CONTENTION_HOLD_SECONDS = 2.0  # A short interval without pacing would fill the socket buffers ahead of the next upload.
INITIAL_BYTES_PER_SECOND = 25e6
MAX_BURST_SECONDS = 0.01
MAX_CREDIT_BYTES = 64_000_000
TURNS_PER_ITERATION = 4
UPLOAD_PAUSE_SECONDS = 0.2  # An upload that takes longer is limited by its link, not by this hub's CPU.
MAX_PAUSED_FRACTION = 0.2
MAX_PAUSE_SECONDS = 1.0
COST_FACTOR_RANGE = (0.75, 1.25)  # With equal costs, all downloads would end together and the next requests collide.


class _Turn(NamedTuple):
    byte_count: int
    cost_bytes: int
    granted: "asyncio.Future[None]"


class ChunkScheduler:
    """Under contention, paces all downloads together at `bytes_per_second`, and serves the least-served client next.

    Below the link's capacity, the backlog waits here and not in socket buffers, where it would take memory, delay
    uploads and be shared by TCP. A turn is not held while its bytes are written, so a stalled reader delays nobody.
    """

    def __init__(self, count_downloads: Callable[[], int], generator: random.Random) -> None:
        self.bytes_per_second = INITIAL_BYTES_PER_SECOND
        self.granted_bytes = 0
        self._count_downloads = count_downloads
        self._generator = generator
        self._start_times: deque[float] = deque(maxlen=CONGESTED_DOWNLOAD_COUNT)
        self._upload_count = 0
        self._contention_end_time = 0.0
        self._queues: dict[str, deque[_Turn]] = {}
        self._served_bytes: dict[str, int] = {}
        self._ranking: list[tuple[int, str]] = []  # A heap of the served bytes and name of each client in `_queues`.
        self._fair_share_bytes = 0  # The served bytes of a client that was always waiting.
        self._queued = Signal()
        self._upload_ended = Signal()
        self._pause_budget_seconds = MAX_PAUSE_SECONDS
        self._pause_end_time = 0.0
        self._refill_time = get_time()

    def schedule_download(self, client: str, source: SegmentSource) -> SegmentSource:
        async def read_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
            cost_factor = self._generator.uniform(*COST_FACTOR_RANGE)
            granted_stop = start + await self._wait_for_chunk_turn(client, stop - start, cost_factor)
            async for chunk in source.read_chunks(start, stop):
                yield chunk
                start += len(chunk)
                while granted_stop <= start < stop:
                    granted_stop += await self._wait_for_chunk_turn(client, stop - granted_stop, cost_factor)

        async def locate_range(start: int, stop: int) -> str | None:
            path = await source.locate_range(start, stop)
            if path is None or not self._is_contended():
                return path
            # A located range is sent all at once, in one turn. At a rate that would make this a longer burst than any
            # other, it is streamed in chunks instead, which at such a rate costs the event loop little.
            if stop - start > self.bytes_per_second * MAX_BURST_SECONDS:
                return None
            await self._wait_for_turn(client, stop - start, self._generator.uniform(*COST_FACTOR_RANGE))
            return await source.locate_range(start, stop)  # The file may have been renamed or deleted meanwhile.

        self._start_times.append(get_time())
        return source._replace(read_chunks=read_chunks, locate_range=locate_range)

    @contextlib.contextmanager
    def prioritize_upload(self) -> Iterator[None]:
        self._upload_count += 1
        if self._count_downloads() >= CONGESTED_DOWNLOAD_COUNT:
            self._pause_end_time = get_time() + UPLOAD_PAUSE_SECONDS
        try:
            yield
        finally:
            self._upload_count -= 1
            self._upload_ended.notify()

    async def wait_for_contention(self) -> None:
        await self._queued.wait_until(lambda: self._queues)

    def _is_contended(self) -> bool:
        # A download that fits in the socket buffers ends here before its bytes are sent, so recent ones count too.
        count = COMPETING_DOWNLOAD_COUNT if self._upload_count else CONGESTED_DOWNLOAD_COUNT
        has_recent = len(self._start_times) >= count and get_time() - self._start_times[-count] < RECENT_START_SECONDS
        if has_recent or self._count_downloads() >= count:
            self._contention_end_time = get_time() + CONTENTION_HOLD_SECONDS
        return get_time() < self._contention_end_time

    async def _wait_for_chunk_turn(self, client: str, remaining_bytes: int, cost_factor: float) -> int:
        """Return how many bytes the download may send."""
        byte_count = min(READ_CHUNK_BYTES, remaining_bytes)
        if self._is_contended():
            await self._wait_for_turn(client, byte_count, cost_factor)
        return byte_count

    async def _wait_for_turn(self, client: str, byte_count: int, cost_factor: float) -> None:
        if client not in self._queues:
            # A client that waited for a disk or a peer catches up, but one that was idle cannot exclude the others.
            served_bytes = max(self._served_bytes.get(client, 0), self._fair_share_bytes - MAX_CREDIT_BYTES)
            heapq.heappush(self._ranking, (served_bytes, client))
        turn = _Turn(byte_count, round(byte_count * cost_factor), asyncio.get_running_loop().create_future())
        self._queues.setdefault(client, deque()).append(turn)
        self._queued.notify()
        await turn.granted

    async def grant_turns(self) -> NoReturn:
        due_time = 0.0
        while True:
            await self.wait_for_contention()
            if self._upload_count and get_time() < self._pause_end_time:
                await self._pause_for_uploads()
            due_time = max(due_time, get_time() - MAX_BURST_SECONDS)
            for _ in range(TURNS_PER_ITERATION):  # Few, which keeps iterations short for every other request.
                due_time += self._grant_turn() / self.bytes_per_second
                if not self._queues or due_time > get_time():
                    break
            await asyncio.sleep(due_time - get_time())

    async def _pause_for_uploads(self) -> None:
        """Leave the event loop to uploads. A token bucket keeps slow or continuous ones from starving downloads."""
        start_time = get_time()
        refill_seconds = (start_time - self._refill_time) * MAX_PAUSED_FRACTION
        self._pause_budget_seconds = min(MAX_PAUSE_SECONDS, self._pause_budget_seconds + refill_seconds)
        self._refill_time = start_time
        if self._pause_budget_seconds >= MAX_PAUSE_SECONDS / 10:
            pause_seconds = min(self._pause_budget_seconds, self._pause_end_time - start_time)
            await self._upload_ended.wait_until(lambda: not self._upload_count, pause_seconds)
            self._pause_budget_seconds -= get_time() - start_time

    def _grant_turn(self) -> int:
        served_bytes, client = heapq.heappop(self._ranking)
        self._fair_share_bytes = max(self._fair_share_bytes, served_bytes)
        turn = self._queues[client].popleft()
        self._served_bytes[client] = served_bytes + turn.cost_bytes
        if self._queues[client]:
            heapq.heappush(self._ranking, (self._served_bytes[client], client))
        else:
            del self._queues[client]
        if not turn.granted.cancelled():
            turn.granted.set_result(None)
        self.granted_bytes += turn.byte_count
        return turn.byte_count
