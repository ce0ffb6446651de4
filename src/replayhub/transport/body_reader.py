"""Reads a request body from Granian in batches, because waking the event loop costs more than copying a chunk."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

from replayhub.errors import UnreachableError
from replayhub.store.blocks import BLOCK_BYTES, allocate_block
from replayhub.store.volume import Chunk

BATCH_BYTES = BLOCK_BYTES
BATCH_SECONDS = 0.01
RANGE_BATCH_SECONDS = 0.25  # A hub uses a range only once it is complete, so earlier batches only show progress.


class BodyReader:
    """Granian's thread collects one batch while the event loop consumes the previous one."""

    def __init__(self, protocol: Any, length: float) -> None:
        self.unread_bytes = length  # Infinite for a chunked body, until it ends.
        self.received_bytes = 0
        self._reader = protocol.reader()._inner  # Granian's wrapper hides the callback interface.
        self._batches: asyncio.Queue[list[Chunk]] = asyncio.Queue()  # An empty batch reports a read error.
        self._loop = asyncio.get_running_loop()
        self._abort_handles: list[Callable[[], None]] = []
        self._first_batch_bytes: float = 1  # The first chunk may be enough for a refusal.
        self._batch_seconds = BATCH_SECONDS
        self._uses_block = False
        self._block: memoryview | None = None
        self._block_offset = 0

    def expect_range(self, start: int, file_size: int) -> None:
        """Call before the first read of an upload's range. Only the one at offset 0 can cause a refusal.

        A range that is one block of its file is collected in a memory block, which the transfer adopts without a copy.
        Granian's chunks are then freed at once, so glibc's heap does not grow. Each batch but the last is `[b""]`.
        """
        length = self.unread_bytes
        self._batch_seconds = RANGE_BATCH_SECONDS
        self._first_batch_bytes = min(BATCH_BYTES, length) if start else 1
        is_file_block = start % BLOCK_BYTES == 0 and length == min(BLOCK_BYTES, file_size - start)
        self._uses_block = is_file_block and length > BLOCK_BYTES / 2  # The hub's limits count only `length`.

    async def read_batch(self, timeout_seconds: float) -> list[Chunk]:
        """Return the next chunks. `unread_bytes` must not be 0."""
        if not self._abort_handles:
            self._block = allocate_block() if self._uses_block else None
            self._start_batch(self._first_batch_bytes)
        try:
            async with asyncio.timeout(timeout_seconds):
                chunks = await self._batches.get()
        except TimeoutError:
            chunks = []
        if not chunks:
            self.close()
            raise UnreachableError("The request body stopped before its end.")
        self.received_bytes += (byte_count := sum(map(len, chunks)))
        self.unread_bytes = self.unread_bytes - byte_count if chunks[-1] else 0
        if self.unread_bytes:
            self._start_batch(min(BATCH_BYTES, self.unread_bytes))
        if self._block is None:
            return chunks
        if self.unread_bytes:
            return [b""]
        block, self._block = self._block[: self.received_bytes], None
        return [block]

    def close(self) -> None:
        self.unread_bytes = 0
        for abort_read in self._abort_handles:
            abort_read()

    def _start_batch(self, min_bytes: float) -> None:
        self._abort_handles = []
        self._extend_batch([], min_bytes, time.monotonic() + self._batch_seconds)

    def _extend_batch(self, chunks: list[Chunk], missing_bytes: float, end_time: float) -> None:
        def receive_chunk(chunk: bytes, is_last: bool) -> None:  # Runs in Granian's thread. The last chunk is empty.
            chunks.append(self._store_chunk(chunk))
            if is_last or len(chunk) >= missing_bytes or time.monotonic() >= end_time or not self.unread_bytes:
                self._deliver_batch(chunks)
            else:
                self._extend_batch(chunks, missing_bytes - len(chunk), end_time)

        self._abort_handles.append(self._reader.read(receive_chunk, lambda: self._deliver_batch([])))
        if not self.unread_bytes:  # The event loop closed the reader before this thread had stored the handle.
            self.close()

    def _store_chunk(self, chunk: bytes) -> Chunk:
        if self._block is None:
            return chunk
        part = self._block[self._block_offset : self._block_offset + len(chunk)]
        part[:] = chunk  # The HTTP parser ends the body at its Content-Length.
        self._block_offset += len(chunk)
        return part

    def _deliver_batch(self, chunks: list[Chunk]) -> None:
        self._loop.call_soon_threadsafe(self._batches.put_nowait, chunks)
