"""Streams segments into and out of a volume in bounded memory, and verifies them."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable

from replayhub.concurrency import BlockingRunner, Signal, cancel_tasks, gather_all
from replayhub.errors import InvalidRequestError, StorageFullError, UnavailableError
from replayhub.segment.header import SegmentHeader
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.volume import Chunk, ReadableFile, TemporaryFile, Volume

READ_CHUNK_BYTES = 256 * 1024
WRITE_BATCH_BYTES = 1024 * 1024
VERIFY_CHUNK_BYTES = 2 * 1024 * 1024
CATALOG_RESERVE_BYTES = 64 * 1024 * 1024
"""Segments never take the last free bytes of a disk, so that the catalog can still sync and prune."""


class SegmentFiles:
    def __init__(self, volume: Volume, run_blocking: BlockingRunner) -> None:
        self.volume = volume
        self.run_blocking = run_blocking
        self.incoming_bytes = 0

    def get_spare_bytes(self) -> int:
        return self.volume.get_free_bytes() - self.incoming_bytes - CATALOG_RESERVE_BYTES

    @contextlib.asynccontextmanager
    async def create_incoming(self, segment_id: str, size: int) -> AsyncIterator["IncomingSegment"]:
        """Reserve space for a transfer. Unless it is published, its bytes are discarded on exit."""
        verifier = SegmentVerifier(segment_id, size)
        if size > (spare_bytes := self.get_spare_bytes()):
            raise StorageFullError(
                f"The segment needs {size} bytes, but the disk has {max(0, spare_bytes)} to spare. Free disk space."
            )
        self.incoming_bytes += size
        created: list[TemporaryFile] = []  # Filled by the thread, so that a cancelled creation is cleaned up too.
        try:
            await self.run_blocking(lambda: created.append(self.volume.create_temporary_file()))
            yield IncomingSegment(self, created[0], verifier, segment_id, size)
        finally:
            self.incoming_bytes -= size
            if created:
                await self.run_blocking(created[0].close)

    async def read_chunks(self, file: ReadableFile, start: int, stop: int) -> AsyncGenerator[Chunk, None]:
        while start < stop:
            length = min(READ_CHUNK_BYTES, stop - start)
            chunk = file.read_cached(start, length) or await self.run_blocking(
                functools.partial(file.read, start, length)
            )
            if not chunk:
                raise UnavailableError(f"The segment file ends at byte {start}; expected {stop} bytes.")
            start += len(chunk)
            yield chunk

    async def verify_file(self, segment_id: str) -> SegmentHeader | None:
        """Hash the stored file. Return its header, or None if it is missing, unreadable or damaged."""
        file = self.volume.open_file(segment_id)
        if file is None:
            return None

        def hash_chunk(offset: int) -> None:
            verifier.update(file.read(offset, VERIFY_CHUNK_BYTES))

        try:
            verifier = SegmentVerifier(segment_id, file.size)
            for offset in range(0, file.size, VERIFY_CHUNK_BYTES):
                await self.run_blocking(functools.partial(hash_chunk, offset))
            return verifier.finish()
        except (InvalidRequestError, UnavailableError):
            return None
        finally:
            file.close()


class IncomingSegment:
    """One transfer into a temporary file. R7: the file gets its name only after its hash was verified."""

    def __init__(
        self, files: SegmentFiles, file: TemporaryFile, verifier: SegmentVerifier, segment_id: str, size: int
    ) -> None:
        self.id = segment_id
        self.size = size
        self._files = files
        self._file = file
        self._verifier = verifier
        self._written_bytes = 0
        self._progress = Signal()

    @property
    def is_received(self) -> bool:
        return self._written_bytes == self.size

    def get_header(self) -> SegmentHeader:
        """Return the header of the received segment. Raise InvalidSegmentError unless it is complete and correct."""
        return self._verifier.finish()

    async def receive(self, chunks: AsyncIterable[Chunk]) -> None:
        """Write and verify `chunks`. One batch is hashed and written while the next one arrives."""
        batch: list[Chunk] = []
        batch_bytes = 0
        write: asyncio.Task[None] | None = None
        try:
            async for chunk in chunks:
                batch.append(chunk)
                batch_bytes += len(chunk)
                if batch_bytes >= WRITE_BATCH_BYTES:
                    if write:
                        await write
                    write = asyncio.create_task(self._write_batch(batch))
                    batch, batch_bytes = [], 0
            if write:
                await write
        finally:
            if write:
                await cancel_tasks([write])
        await self._write_batch(batch)
        self._verifier.finish()

    async def _write_batch(self, batch: list[Chunk]) -> None:
        def hash_and_append() -> None:
            data = b"".join(batch)  # One copy costs less than reacquiring the GIL twice for each small chunk.
            self._verifier.update(data)
            self._file.append(data)

        await self._files.run_blocking(hash_and_append)
        self._written_bytes += sum(map(len, batch))
        self._progress.notify()

    async def follow_chunks(self) -> AsyncGenerator[Chunk, None]:
        """Yield the bytes from the start as they arrive. A slow reader does not slow the transfer."""
        offset = 0
        while offset < self.size:
            while self._written_bytes == offset:
                await self._progress.wait()
            async for chunk in self._files.read_chunks(self._file, offset, self._written_bytes):
                offset += len(chunk)
                yield chunk

    async def publish(self) -> None:
        """Make the verified file visible. It may not survive a power loss."""
        await self._files.run_blocking(lambda: self._file.publish(self.id))

    async def publish_durably(self, metadata_write: Awaitable[None]) -> None:
        """Make the verified file visible and durable.

        `metadata_write` commits while the file syncs and before it is named, so a named file always has its metadata.
        """

        def publish_and_sync() -> None:
            self._file.publish(self.id)
            self._files.volume.sync_names([self.id])

        await gather_all(self._files.run_blocking(self._file.sync), metadata_write)
        await self._files.run_blocking(publish_and_sync)
