"""Shares a hub's event loop and link between downloads, and keeps downloads from delaying other work (R18)."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NoReturn

from replayhub.concurrency import Signal, get_time
from replayhub.store.volume import Chunk
from replayhub.transport.service import SegmentSource

CHUNKS_PER_ITERATION = 4
MAX_PAUSED_FRACTION = 0.2
MAX_PAUSE_SECONDS = 1.0


class ChunkScheduler:
    """Each chunk of a download needs a turn. Clients get turns in rotation, however many downloads they have.

    A turn is not held while the chunk is written, so a stalled reader delays nobody. Few turns are granted in each
    iteration of the event loop, which keeps iterations short for sync and every other request. While `is_congested`,
    uploads pause all downloads, which frees the link too. A token bucket bounds those pauses, so neither slow nor
    continuous uploads can starve downloads.
    """

    def __init__(self, is_congested: Callable[[], bool]) -> None:
        self._is_congested = is_congested
        self._queues: dict[str, deque[asyncio.Future[None]]] = {}
        self._upload_count = 0
        self._queued = Signal()
        self._upload_ended = Signal()
        self._pause_budget_seconds = MAX_PAUSE_SECONDS
        self._refill_time = get_time()

    def schedule_download(self, client: str, source: SegmentSource) -> SegmentSource:
        async def read_chunks(start: int, stop: int) -> AsyncIterator[Chunk]:
            await self._wait_for_turn(client)
            async for chunk in source.read_chunks(start, stop):
                yield chunk
                if (start := start + len(chunk)) < stop:
                    await self._wait_for_turn(client)

        return source._replace(read_chunks=read_chunks)

    @contextlib.contextmanager
    def prioritize_upload(self) -> Iterator[None]:
        self._upload_count += 1
        try:
            yield
        finally:
            self._upload_count -= 1
            self._upload_ended.notify()

    async def _wait_for_turn(self, client: str) -> None:
        if self._is_congested():
            turn = asyncio.get_running_loop().create_future()
            self._queues.setdefault(client, deque()).append(turn)
            self._queued.notify()
            await turn

    async def grant_turns(self) -> NoReturn:
        while True:
            await self._queued.wait_until(lambda: self._queues)
            if self._upload_count:
                await self._pause_for_uploads()
            for _ in range(min(CHUNKS_PER_ITERATION, len(self._queues))):
                queue = self._queues.pop(client := next(iter(self._queues)))
                if queue:
                    self._queues[client] = queue  # Even if it empties, so that the client keeps its rank as it writes.
                    if not (turn := queue.popleft()).cancelled():
                        turn.set_result(None)
            await asyncio.sleep(0)

    async def _pause_for_uploads(self) -> None:
        start_time = get_time()
        refill_seconds = (start_time - self._refill_time) * MAX_PAUSED_FRACTION
        self._pause_budget_seconds = min(MAX_PAUSE_SECONDS, self._pause_budget_seconds + refill_seconds)
        self._refill_time = start_time
        if self._pause_budget_seconds >= MAX_PAUSE_SECONDS / 10:  # A shorter pause would not drain the socket buffers.
            await self._upload_ended.wait_until(lambda: not self._upload_count, self._pause_budget_seconds)
            self._pause_budget_seconds -= get_time() - start_time
