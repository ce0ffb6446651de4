"""Streams segments into and out of a volume in bounded memory, and verifies them."""

import asyncio
import contextlib
import functools
import math
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable, Callable, Iterable, Iterator

from replayhub.concurrency import BlockingRunner, Signal, defer_cancellation, gather_all, get_time
from replayhub.errors import InvalidRequestError, StorageFullError, UnavailableError
from replayhub.segment.header import SegmentHeader
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.blocks import BLOCK_BYTES, SHARED_BLOCK_COUNT, BlockWriter, get_block_stop
from replayhub.store.volume import Chunk, DiskError, ReadableFile, TemporaryFile, Volume

READ_CHUNK_BYTES = 256 * 1024
UPLOAD_CHUNK_BYTES = BLOCK_BYTES  # Each costs a round trip between the event loop and the HTTP client's threads.
MAX_TRANSFER_BLOCK_COUNT = 8
MAX_BATCH_SECONDS = 0.05  # On a slow link, followers do not wait for a full block.
CATALOG_RESERVE_BYTES = 64 * 1024 * 1024
"""Segments never take the last free bytes of a disk, so that the catalog can still sync and prune."""

ChunkReader = Callable[[int, int], AsyncGenerator[Chunk, None]]  # From a start offset to an exclusive stop offset.


class SegmentFiles:
    def __init__(self, volume: Volume, run_blocking: BlockingRunner) -> None:
        self.volume = volume
        self.run_blocking = run_blocking
        self.incoming_bytes = 0
        self._incoming_count = 0

    def get_block_allowance(self) -> int:
        """Return how many blocks of memory each incoming segment may hold now."""
        return min(MAX_TRANSFER_BLOCK_COUNT, math.ceil(SHARED_BLOCK_COUNT / self._incoming_count))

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
        self._incoming_count += 1
        created: list[TemporaryFile] = []  # Filled by the thread, so that a cancelled creation is cleaned up too.
        try:
            await self.run_blocking(lambda: created.append(self.volume.create_temporary_file()))
            with contextlib.closing(IncomingSegment(self, created[0], verifier, segment_id, size)) as incoming:
                yield incoming
        finally:
            self.incoming_bytes -= size
            self._incoming_count -= 1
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
        """Hash a file. Return its header, or None if it is missing or damaged. Raise DiskError if it is unreadable."""
        file = self.volume.open_uncached(segment_id) if from_disk else self.volume.open_file(segment_id)
        if file is None:
            return None

        def hash_chunk(offset: int) -> None:
            verifier.update(file.read(offset, BLOCK_BYTES))

        try:
            verifier = SegmentVerifier(segment_id, file.size)
            for offset in range(0, file.size, BLOCK_BYTES):
                await self.run_blocking(functools.partial(hash_chunk, offset))
            return verifier.finish()
        except InvalidRequestError:
            return None
        finally:
            file.close()

    async def is_usable(self, segment_id: str, *, from_disk: bool = False) -> bool:
        """Return whether the file can be read now, and has the right hash."""
        try:
            return await self.verify_file(segment_id, from_disk=from_disk) is not None
        except DiskError:
            return False

    async def delete_each(self, segment_ids: Iterable[str]) -> dict[str, DiskError]:
        """Delete the files that can be deleted, and return the errors of the others by ID."""
        errors = {}

        def delete_files() -> None:
            for segment_id in segment_ids:
                try:
                    self.volume.delete_files([segment_id])
                except DiskError as error:
                    errors[segment_id] = error

        await self.run_blocking(delete_files)
        return errors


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
        self._writer = BlockWriter(file, size, files.run_blocking, files.get_block_allowance)
        self._batch: list[memoryview] = []  # Received, and not in a block yet.
        self._batch_offset = 0
        self._batch_deadline = -math.inf
        self._hashing: asyncio.Task[None] | None = None
        self._readable_bytes = 0
        self._is_closed = False
        self._progress = Signal()

    @property
    def is_resumable(self) -> bool:
        """Whether bytes are missing and no write has failed."""
        return self.received_bytes < self.size and not self._writer.has_failed

    def close(self) -> None:
        self._is_closed = True
        self._writer.release_blocks()
        if self._writer.has_failed:
            self._readable_bytes = 0  # The file has a hole.
        self._progress.notify()

    async def wait_until_closed(self) -> None:
        await self._progress.wait_until(lambda: self._is_closed)

    def get_header(self) -> SegmentHeader:
        """Return the header of the received segment. Raise InvalidSegmentError unless it is complete and correct."""
        return self._verifier.finish()

    async def receive(self, chunks: AsyncIterable[Chunk]) -> None:
        """Verify and write `chunks`. Receiving, hashing, writing and the followers' reads all overlap.

        After an interruption, another call may continue at `received_bytes` if `is_resumable`.
        """
        try:
            await self._submit_batch()
            async for chunk in chunks:
                self._verifier.check_length(self.received_bytes + len(chunk))
                remainder = memoryview(chunk)
                while remainder:
                    block_stop = min(self.size, get_block_stop(self.received_bytes))
                    self._batch.append(part := remainder[: block_stop - self.received_bytes])
                    self.received_bytes += len(part)
                    remainder = remainder[len(part) :]
                    if self.received_bytes == block_stop or get_time() >= self._batch_deadline:
                        await self._submit_batch()
        finally:
            await defer_cancellation(asyncio.create_task(self._drain_pipeline()))
        self._verifier.finish()

    async def _submit_batch(self) -> None:
        if self._batch:
            if self._hashing:
                await asyncio.shield(self._hashing)
            view = await self._writer.reserve_range(self._batch_offset, self.received_bytes)
            self._hashing = asyncio.create_task(self._hash_batch(self._batch, view, self._batch_offset))
            self._batch, self._batch_offset = [], self.received_bytes
            self._batch_deadline = get_time() + MAX_BATCH_SECONDS

    async def _hash_batch(self, batch: list[memoryview], view: memoryview, start: int) -> None:
        def copy_and_hash() -> None:
            unfilled = view
            for part in batch:
                unfilled[: len(part)], unfilled = part, unfilled[len(part) :]
            self._verifier.update(view)

        await self._files.run_blocking(copy_and_hash)
        self._writer.commit_range(start, stop := start + len(view))
        if stop == self.size:
            self._verifier.finish()  # R7: a follower gets the last bytes only if the whole segment is correct.
        if self._verifier.header:
            self._readable_bytes = stop
            self._progress.notify()

    async def _drain_pipeline(self) -> None:
        try:
            if self._hashing:
                await self._hashing
        finally:
            await self._writer.wait_for_writes()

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
                end = min(stop, self._readable_bytes, get_block_stop(start), start + chunk_bytes)
                if (chunk := self._writer.read_range(start, end)) is not None:
                    yield chunk
                else:
                    async for chunk in self._files.read_chunks(file, start, end, chunk_bytes):
                        yield chunk
                start = end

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
