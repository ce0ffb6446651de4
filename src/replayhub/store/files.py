"""Shares the space of a volume and a bounded amount of memory among transfers, and verifies and deletes its files."""

import asyncio
import contextlib
import functools
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Container, Iterable, Iterator, Mapping

from replayhub.concurrency import BlockingRunner, TimedRunner, get_time
from replayhub.errors import (
    InvalidRequestError,
    InvalidSegmentError,
    ReplayHubError,
    StorageFullError,
    UnavailableError,
)
from replayhub.segment.header import SegmentHeader
from replayhub.segment.stored_file import MAX_PREAMBLE_BYTES, decode_stored_header
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.blocks import BLOCK_BYTES, SHARED_BLOCK_COUNT
from replayhub.store.chunks import UPLOAD_CHUNK_BYTES, ChunkReader, create_chunk_reader, read_chunk
from replayhub.store.decompression import verify_decompressed
from replayhub.store.deferred_file import MAX_DEFERRED_FILE_BYTES, DeferredFile
from replayhub.store.incoming import IncomingSegment
from replayhub.store.small_segments import VerifiedFile
from replayhub.store.volume import DiskError, FileStatus, ReadableFile, TemporaryFile, Volume

MAX_TRANSFER_BLOCK_COUNT = 8
MAX_DECOMPRESSION_COUNT = 4  # Each holds a window of up to 128 MiB, and waits for no peer.
MAX_EARLY_DECOMPRESSION_COUNT = 2  # In addition. These follow an upload, so a slow sender can occupy them.
CREATION_FAILURE_LIFETIME_SECONDS = 60.0  # An idle node makes no further attempt that would clear the failure.
CATALOG_RESERVE_BYTES = 64 * 1024 * 1024
"""Segments never take the last free bytes of a disk, so that the catalog can still sync and prune."""


class SegmentFiles:
    """`verifier_type` decides whether a file of the volume may be compressed."""

    def __init__(
        self, volume: Volume, run_blocking: BlockingRunner, verifier_type: type[SegmentVerifier] = SegmentVerifier
    ) -> None:
        self.volume = volume
        self.decompression_slots = asyncio.Semaphore(MAX_DECOMPRESSION_COUNT)
        self._early_decompression_slots = asyncio.Semaphore(MAX_EARLY_DECOMPRESSION_COUNT)
        self._verifier_type = verifier_type
        self.run_blocking = TimedRunner(run_blocking)
        self.incoming_bytes = 0
        self.incoming_ids: list[str] = []  # One item for each open transfer.
        self.incoming_runner = TimedRunner(run_blocking)  # Its calls are short: one block, or one sync.
        self._creation_failure: tuple[float, str] | None = None  # The time and error, if the last creation failed.
        self._deletion_failure: tuple[str, str] | None = None  # The ID and error of one file, until its retry succeeds.
        self._damaged_statuses: dict[str, FileStatus] = {}  # Of the damaged files that could not be quarantined.

    def get_creation_error(self) -> str | None:
        """Return the error of the last creation of a file, if that failed recently."""
        if self._creation_failure is None:
            return None
        failure_time, message = self._creation_failure
        return message if get_time() - failure_time < CREATION_FAILURE_LIFETIME_SECONDS else None

    def list_faults(self, directory_name: str) -> list[str]:
        """Return a sentence for each kind of write that is failing."""
        faults = []
        if message := self.get_creation_error():
            faults.append(f"It cannot create files in {directory_name}. {message}")
        if self._deletion_failure:
            segment_id, message = self._deletion_failure
            faults.append(f"It cannot delete {segment_id} in {directory_name}. {message}")
        return faults

    def clear_deletion_failure(self, segment_ids: Container[str]) -> None:
        """Call when the files of `segment_ids` no longer await deletion."""
        if self._deletion_failure and self._deletion_failure[0] in segment_ids:
            self._deletion_failure = None

    def _get_block_allowance(self) -> int:
        """Return how many blocks of memory each incoming segment may hold now."""
        return min(MAX_TRANSFER_BLOCK_COUNT, math.ceil(SHARED_BLOCK_COUNT / len(self.incoming_ids)))

    def get_spare_bytes(self) -> int:
        return self.volume.get_free_bytes() - self.incoming_bytes - CATALOG_RESERVE_BYTES

    def check_space(self, size: int) -> None:
        if size > (spare_bytes := self.get_spare_bytes()):
            raise StorageFullError(
                f"The segment needs {size} bytes, but the disk has {max(0, spare_bytes)} to spare. Free disk space."
            )

    @contextlib.asynccontextmanager
    async def create_temporary_file(self) -> AsyncIterator[TemporaryFile]:
        created: list[TemporaryFile] = []  # Filled by the thread, so that a cancelled creation is cleaned up too.
        try:
            await self.incoming_runner(lambda: created.append(self.volume.create_temporary_file()))
            self._creation_failure = None
            yield created[0]
        except (DiskError, StorageFullError) as error:  # Free bytes do not show a lack of inodes or of quota.
            if not created:
                self._creation_failure = get_time(), str(error)
            raise
        finally:
            if created:
                await self.run_blocking(created[0].close)

    @contextlib.asynccontextmanager
    async def _create_deferred_file(self, size: int) -> AsyncIterator[TemporaryFile]:
        deferred = DeferredFile(self.volume, size)
        try:
            yield deferred
        finally:
            if deferred.creation_error:
                self._creation_failure = get_time(), deferred.creation_error
            if deferred.file:
                await self.run_blocking(deferred.close)

    @contextlib.asynccontextmanager
    async def create_incoming(self, segment_id: str, size: int) -> AsyncIterator[IncomingSegment]:
        """Reserve space for a transfer. Unless it is published, its bytes are discarded on exit."""
        verifier = self._verifier_type(segment_id, size)
        self.check_space(size)
        with contextlib.ExitStack() as reservation:
            reservation.enter_context(self._reserve_transfer(segment_id, size))
            # After a failure, a transfer is refused before its bytes are received, and forwarded.
            is_deferred = size <= MAX_DEFERRED_FILE_BYTES and not self._creation_failure
            async with self._create_deferred_file(size) if is_deferred else self.create_temporary_file() as file:
                incoming = IncomingSegment(verifier, self.volume, file, self.incoming_runner, self._get_block_allowance)
                with reservation, contextlib.closing(incoming):  # Released first: a published file is counted already.
                    yield incoming

    @contextlib.contextmanager
    def _reserve_transfer(self, segment_id: str, size: int) -> Iterator[None]:
        self.incoming_bytes += size
        self.incoming_ids.append(segment_id)
        try:
            yield
        finally:
            self.incoming_bytes -= size
            self.incoming_ids.remove(segment_id)

    async def write_small_files(
        self, contents: Mapping[str, bytes], size: int, verify: Callable[[str, bytes], VerifiedFile]
    ) -> dict[str, str | ReplayHubError]:
        """Write what `verify` returns, `size` bytes in all, without a sync. Return each file's XXH3 hash or error."""

        def write_file(segment_id: str) -> str | ReplayHubError:
            try:
                verified = verify(segment_id, contents[segment_id])
            except InvalidRequestError as error:
                return InvalidSegmentError(str(error))
            file = None
            try:
                with contextlib.closing(file := self.volume.create_temporary_file()):
                    file.write(0, verified.content)
                    file.publish(segment_id)
            except UnavailableError as error:
                creation_errors.extend([] if file else [str(error)])
                return error
            return verified.xxh3

        self.check_space(size)
        creation_errors: list[str] = []
        self.incoming_bytes += size
        try:
            outcomes = await self.incoming_runner(lambda: {key: write_file(key) for key in contents})
        finally:
            self.incoming_bytes -= size
        self._creation_failure = (get_time(), creation_errors[-1]) if creation_errors else None
        return outcomes

    async def verify_decompressed(
        self, segment_id: str, header: SegmentHeader, read_chunks: ChunkReader, stored_size: int
    ) -> None:
        """Raise InvalidSegmentError if a complete stored file is compressed, and does not decode to its segment."""
        if stored_size != header.size:
            async with self.decompression_slots, contextlib.aclosing(read_chunks(0, stored_size)) as chunks:
                await verify_decompressed(segment_id, header, chunks, self.run_blocking)

    async def verify_while_arriving(self, incoming: IncomingSegment) -> None:
        """Like `verify_decompressed`, but start with the first bytes, unless other uploads are doing so."""
        if (header := await incoming.wait_for_header()).size == incoming.size:
            return
        with incoming.open_follower(UPLOAD_CHUNK_BYTES) as read_chunks:
            if self._early_decompression_slots.locked():
                await incoming.wait_until_readable(incoming.size - 1)
                await self.verify_decompressed(incoming.id, header, read_chunks, incoming.size)
            else:
                async with (
                    self._early_decompression_slots,
                    contextlib.aclosing(read_chunks(0, incoming.size)) as chunks,
                ):
                    await verify_decompressed(incoming.id, header, chunks, self.run_blocking)

    async def verify_file(
        self, segment_id: str, *, from_disk: bool = False, should_decompress: bool = False
    ) -> SegmentHeader | None:
        """Hash a file. Return its header, or None if it is missing or damaged. Raise DiskError if it is unreadable."""
        verifier = await self.hash_file(segment_id, from_disk=from_disk, should_decompress=should_decompress)
        return verifier.finish() if verifier else None

    async def hash_file(
        self, segment_id: str, *, from_disk: bool = False, should_decompress: bool = False
    ) -> SegmentVerifier | None:
        """Like `verify_file`, but return the finished verifier."""
        file = self.volume.open_uncached(segment_id) if from_disk else self.volume.open_file(segment_id)
        if file is None:
            return None

        def hash_chunk(offset: int) -> int:
            if from_disk and offset == 0:
                file.drop_cached_pages()
            verifier.update(chunk := read_chunk(file, offset, min(BLOCK_BYTES, file.size - offset)))
            return len(chunk)

        try:
            verifier, offset = self._verifier_type(segment_id, file.size), 0
            while offset < file.size:  # Only bytes that were read can prove damage, so a short read skips none.
                offset += await self.run_blocking(functools.partial(hash_chunk, offset))
            header = verifier.finish()
            if should_decompress:
                read_chunks = create_chunk_reader(file, self.run_blocking, BLOCK_BYTES)
                await self.verify_decompressed(segment_id, header, read_chunks, file.size)
        except InvalidRequestError:
            return None
        finally:
            file.close()
        self._damaged_statuses.pop(segment_id, None)
        return verifier

    async def quarantine_file(self, segment_id: str) -> None:
        """Move a file that failed verification. If that raises, `is_known_damaged` is true until the file changes."""
        if status := self.volume.get_status(segment_id):
            self._damaged_statuses[segment_id] = status
        await self.run_blocking(lambda: self.volume.quarantine_file(segment_id))
        self._damaged_statuses.pop(segment_id, None)

    def is_known_damaged(self, segment_id: str) -> bool:
        status = self._damaged_statuses.get(segment_id)
        return status is not None and status == self.volume.get_status(segment_id)

    def has_servable_file(self, segment_id: str) -> bool:
        return self.volume.get_status(segment_id) is not None and not self.is_known_damaged(segment_id)

    def open_servable_file(self, segment_id: str) -> ReadableFile | None:
        return None if self.is_known_damaged(segment_id) else self.volume.open_file(segment_id)

    def read_header(self, segment_id: str) -> SegmentHeader | None:
        """Block to read the unverified header of a file. Return None if it is missing, unreadable or invalid."""
        with contextlib.suppress(ReplayHubError):
            if file := self.volume.open_file(segment_id):
                with contextlib.closing(file):
                    return decode_stored_header(bytes(file.read(0, MAX_PREAMBLE_BYTES)))
        return None

    def get_size(self, segment_id: str) -> int | None:
        """Return the size of a file, or None if it is missing. Raise DiskError if it cannot be opened."""
        if file := self.volume.open_file(segment_id):
            with contextlib.closing(file):
                return file.size
        return None

    def is_absent(self, segment_id: str) -> bool:
        """Return whether the disk confirms that there is no such file. An error confirms nothing."""
        try:
            return self.get_size(segment_id) is None
        except DiskError:
            return False

    async def delete_each(self, segment_ids: Collection[str]) -> dict[str, UnavailableError]:
        """Delete the files that can be deleted, and return the errors of the others by ID."""
        errors = await self._collect_errors(self.volume.delete_files, [[segment_id] for segment_id in segment_ids])
        self.clear_deletion_failure(segment_ids)
        if errors and not self._deletion_failure:
            self._deletion_failure = min(errors), str(errors[min(errors)])
        return errors

    async def sync_each_name(self, segment_ids: Iterable[str]) -> dict[str, UnavailableError]:
        """Sync the names whose directory can be synced, and return the errors of the others by ID."""
        by_shard = defaultdict(list)
        for segment_id in segment_ids:
            by_shard[segment_id[:2]].append(segment_id)
        return await self._collect_errors(self.volume.sync_names, by_shard.values())

    async def _collect_errors(
        self, operation: Callable[[list[str]], None], batches: Iterable[list[str]]
    ) -> dict[str, UnavailableError]:
        errors: dict[str, UnavailableError] = {}

        def apply_operation() -> None:
            for segment_ids in batches:
                try:
                    operation(segment_ids)
                except UnavailableError as error:
                    errors.update(dict.fromkeys(segment_ids, error))

        await self.run_blocking(apply_operation)
        return errors
