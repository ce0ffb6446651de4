"""Reads a range of a file in chunks, without blocking the event loop."""

import contextlib
import functools
from collections.abc import AsyncGenerator, Awaitable, Callable

from replayhub.concurrency import BlockingRunner
from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.volume import Chunk, DiskError, ReadableFile

READ_CHUNK_BYTES = 256 * 1024
UPLOAD_CHUNK_BYTES = BLOCK_BYTES  # Each costs a round trip between the event loop and the HTTP client's threads.

ChunkReader = Callable[[int, int], AsyncGenerator[Chunk, None]]  # From a start offset to an exclusive stop offset.
RangeLocator = Callable[[int, int], Awaitable[str | None]]  # Returns the path of a file that has the range in memory.
RangePreparer = Callable[[int, int], Awaitable[float]]  # Waits for a range, and returns for how many seconds.


def read_chunk(file: ReadableFile, offset: int, length: int) -> Chunk:
    """Return between 1 and `length` bytes, or raise DiskError."""
    if chunk := file.read(offset, length):
        return chunk
    raise DiskError(f"The segment file ends at byte {offset}; expected at least {offset + length} bytes.")


def create_chunk_reader(
    file: ReadableFile, run_blocking: BlockingRunner, chunk_bytes: int = READ_CHUNK_BYTES
) -> ChunkReader:
    async def read_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
        while start < stop:
            length = min(chunk_bytes, stop - start)
            read_from_disk = functools.partial(read_chunk, file, start, length)
            chunk = file.read_cached(start, length) or await run_blocking(read_from_disk)
            start += len(chunk)
            yield chunk

    return read_chunks


def create_range_locator(file: ReadableFile, run_blocking: BlockingRunner) -> RangeLocator:
    """A range that is not in memory, as of a new replica, is loaded by one read in a thread. That raises DiskError."""

    async def locate_range(start: int, stop: int) -> str | None:
        if path := file.get_cached_path(start, stop):
            return path
        await run_blocking(lambda: len(read_chunk(file, start, stop - start)))
        return file.get_cached_path(start, stop)

    return locate_range


async def read_range(read_chunks: ChunkReader, start: int, stop: int) -> bytes:
    async with contextlib.aclosing(read_chunks(start, stop)) as chunks:
        return b"".join([chunk async for chunk in chunks])
