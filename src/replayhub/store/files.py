"""Streams segments into and out of a volume in bounded memory, and verifies them."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable, Callable, Iterator

from replayhub.concurrency import BlockingRunner, Signal, defer_cancellation, gather_all
from replayhub.errors import InvalidRequestError, StorageFullError, UnavailableError
from replayhub.segment.header import SegmentHeader
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.volume import Chunk, ReadableFile, TemporaryFile, Volume

READ_CHUNK_BYTES = 256 * 1024
UPLOAD_CHUNK_BYTES = 2 * 1024 * 1024  # Each costs a round trip between the event loop and the HTTP client's threads.
WRITE_BATCH_BYTES = 1024 * 1024
VERIFY_CHUNK_BYTES = 2 * 1024 * 1024
CATALOG_RESERVE_BYTES = 64 * 1024 * 1024
"""Segments never take the last free bytes of a disk, so that the catalog can still sync and prune."""

ChunkReader = Callable[[int, int], AsyncGenerator[Chunk, None]]  # From a start offset to an exclusive stop offset.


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
            with contextlib.closing(IncomingSegment(self, created[0], verifier, segment_id, size)) as incoming:
                yield incoming
        finally:
            self.incoming_bytes -= size
            if created:
                await self.run_blocking(created[0].close)

    async def read_chunks(
        self, file: ReadableFile, start: int, stop: int, chunk_bytes: int = READ_CHUNK_BYTES
    ) -> AsyncGenerator[Chunk, None]:
        while start < stop:
            length = min(chunk_bytes, stop - start)
            chunk = file.read_cached(start, length) or await self.run_blocking(
                functools.partial(file.read, start, length)
            )
            if not chunk:
                raise UnavailableError(f"The segment file ends at byte {start}; expected {stop} bytes.")
            start += len(chunk)
            yield chunk

    async def verify_file(self, segment_id: str, *, from_disk: bool = False) -> SegmentHeader | None:
        """Hash the stored file. Return its header, or None if it is missing, unreadable or damaged."""
        file = self.volume.open_uncached(segment_id) if from_disk else self.volume.open_file(segment_id)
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
        self.received_bytes = 0
        self._files = files
        self._file = file
        self._verifier = verifier
        self._batch: list[Chunk] = []  # Received, and not written yet.
        self._batch_offset = 0
        self._written_bytes = 0
        self._readable_bytes = 0
        self._is_closed = False
        self._progress = Signal()

    @property
    def is_resumable(self) -> bool:
        """Whether bytes are missing and no write has failed."""
        return self._written_bytes == self._batch_offset and self.received_bytes < self.size

    def close(self) -> None:
        self._is_closed = True
        self._progress.notify()

    async def wait_until_closed(self) -> None:
        await self._progress.wait_until(lambda: self._is_closed)

    def get_header(self) -> SegmentHeader:
        """Return the header of the received segment. Raise InvalidSegmentError unless it is complete and correct."""
        return self._verifier.finish()

    async def receive(self, chunks: AsyncIterable[Chunk]) -> None:
        """Write and verify `chunks`. One batch is hashed and written while the next one arrives.

        After an interruption, another call may continue at `received_bytes` if `is_resumable`.
        """
        write: asyncio.Task[None] | None = None
        try:
            async for chunk in chunks:
                self._batch.append(chunk)
                self.received_bytes += len(chunk)
                if self.received_bytes - self._batch_offset >= WRITE_BATCH_BYTES:
                    if write:
                        await defer_cancellation(write)
                    write = self._start_write(retained_bytes=self.received_bytes % WRITE_BATCH_BYTES)
        finally:
            if write:
                await defer_cancellation(write)
        await defer_cancellation(self._start_write(retained_bytes=0))
        self._verifier.finish()

    def _start_write(self, retained_bytes: int) -> "asyncio.Task[None]":
        """Write the batch except for its last `retained_bytes`, which are in its last chunk.

        Linux caches aligned writes in large folios, which makes each later read, mapping and `mincore` cheaper.
        """
        batch, self._batch = self._batch, []
        if retained_bytes:
            last_chunk = memoryview(batch[-1])
            batch[-1], self._batch = last_chunk[:-retained_bytes], [last_chunk[-retained_bytes:]]
        self._batch_offset = self.received_bytes - retained_bytes
        return asyncio.create_task(self._write_batch(batch, stop=self._batch_offset))

    async def _write_batch(self, batch: list[Chunk], stop: int) -> None:
        def hash_and_append() -> None:
            data = b"".join(batch)  # One copy costs less than reacquiring the GIL twice for each small chunk.
            self._verifier.update(data)
            self._file.append(data)

        await self._files.run_blocking(hash_and_append)
        self._written_bytes = stop
        if stop == self.size:
            self._verifier.finish()  # R7: a follower gets the last bytes only if the whole segment is correct.
        if self._verifier.header:
            self._readable_bytes = stop
            self._progress.notify()

    async def wait_until_readable(self, offset: int) -> None:
        """Wait for the byte at `offset`. None is readable before the header has been validated."""
        await self._progress.wait_until(lambda: offset < self._readable_bytes or self._is_closed)
        if offset >= self._readable_bytes:
            raise UnavailableError(f"The transfer of segment {self.id} was aborted at byte {self._readable_bytes}.")

    @contextlib.contextmanager
    def open_follower(self, chunk_bytes: int = READ_CHUNK_BYTES) -> Iterator[ChunkReader]:
        """Read the bytes as they arrive. A follower does not slow the transfer, and may outlive it."""

        async def follow_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
            while start < stop:
                await self.wait_until_readable(start)
                async for chunk in self._files.read_chunks(file, start, min(stop, self._readable_bytes), chunk_bytes):
                    start += len(chunk)
                    yield chunk

        if self._is_closed:
            raise UnavailableError(f"The transfer of segment {self.id} has ended.")
        with contextlib.closing(self._file.duplicate()) as file:
            yield follow_chunks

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
