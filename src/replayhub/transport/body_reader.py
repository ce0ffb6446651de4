"""Reads a request body from Granian in batches, because waking the event loop costs more than copying a chunk."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

from replayhub.errors import UnreachableError
from replayhub.store.blocks import BLOCK_BYTES

BATCH_BYTES = BLOCK_BYTES
BATCH_SECONDS = 0.01


class BodyReader:
    """Granian's thread collects one batch while the event loop consumes the previous one."""

    def __init__(self, protocol: Any, length: float) -> None:
        self.unread_bytes = length  # Infinite for a chunked body, until it ends.
        self._reader = protocol.reader()._inner  # Granian's wrapper hides the callback interface.
        self._batches: asyncio.Queue[list[bytes]] = asyncio.Queue()  # An empty batch reports a read error.
        self._loop = asyncio.get_running_loop()
        self._abort_handles: list[Callable[[], None]] = []

    async def read_batch(self, timeout_seconds: float) -> list[bytes]:
        """Return the next chunks. `unread_bytes` must not be 0."""
        if not self._abort_handles:
            self._start_batch(1)  # The first chunk may be enough for a refusal.
        try:
            async with asyncio.timeout(timeout_seconds):
                chunks = await self._batches.get()
        except TimeoutError:
            chunks = []
        if not chunks:
            self.close()
            raise UnreachableError("The request body stopped before its end.")
        self.unread_bytes = self.unread_bytes - sum(map(len, chunks)) if chunks[-1] else 0
        if self.unread_bytes:
            self._start_batch(min(BATCH_BYTES, self.unread_bytes))
        return chunks

    def close(self) -> None:
        self.unread_bytes = 0
        for abort_read in self._abort_handles:
            abort_read()

    def _start_batch(self, min_bytes: float) -> None:
        self._abort_handles = []
        self._extend_batch([], min_bytes, time.monotonic() + BATCH_SECONDS)

    def _extend_batch(self, chunks: list[bytes], missing_bytes: float, end_time: float) -> None:
        def receive_chunk(chunk: bytes, is_last: bool) -> None:  # Runs in Granian's thread. The last chunk is empty.
            chunks.append(chunk)
            if is_last or len(chunk) >= missing_bytes or time.monotonic() >= end_time or not self.unread_bytes:
                self._deliver_batch(chunks)
            else:
                self._extend_batch(chunks, missing_bytes - len(chunk), end_time)

        self._abort_handles.append(self._reader.read(receive_chunk, lambda: self._deliver_batch([])))
        if not self.unread_bytes:  # The event loop closed the reader before this thread had stored the handle.
            self.close()

    def _deliver_batch(self, chunks: list[bytes]) -> None:
        self._loop.call_soon_threadsafe(self._batches.put_nowait, chunks)
