"""Shares the space of a volume and a bounded amount of memory among transfers, and verifies and deletes its files."""

import contextlib
import functools
import math
from collections.abc import AsyncIterator, Iterable

from replayhub.concurrency import BlockingRunner, TimedRunner
from replayhub.errors import InvalidRequestError, StorageFullError
from replayhub.segment.header import SegmentHeader
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.blocks import BLOCK_BYTES, SHARED_BLOCK_COUNT
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import DiskError, TemporaryFile, Volume

MAX_TRANSFER_BLOCK_COUNT = 8
CATALOG_RESERVE_BYTES = 64 * 1024 * 1024
"""Segments never take the last free bytes of a disk, so that the catalog can still sync and prune."""


class SegmentFiles:
    def __init__(self, volume: Volume, run_blocking: BlockingRunner) -> None:
        self.volume = volume
        self.run_blocking = run_blocking
        self.incoming_bytes = 0
        self.incoming_ids: list[str] = []  # One item for each open transfer.
        self.incoming_runner = TimedRunner(run_blocking)  # Its calls are short: one block, or one sync.

    def _get_block_allowance(self) -> int:
        """Return how many blocks of memory each incoming segment may hold now."""
        return min(MAX_TRANSFER_BLOCK_COUNT, math.ceil(SHARED_BLOCK_COUNT / len(self.incoming_ids)))

    def get_spare_bytes(self) -> int:
        return self.volume.get_free_bytes() - self.incoming_bytes - CATALOG_RESERVE_BYTES

    @contextlib.asynccontextmanager
    async def create_incoming(self, segment_id: str, size: int) -> AsyncIterator[IncomingSegment]:
        """Reserve space for a transfer. Unless it is published, its bytes are discarded on exit."""
        verifier = SegmentVerifier(segment_id, size)
        if size > (spare_bytes := self.get_spare_bytes()):
            raise StorageFullError(
                f"The segment needs {size} bytes, but the disk has {max(0, spare_bytes)} to spare. Free disk space."
            )
        self.incoming_bytes += size
        self.incoming_ids.append(segment_id)
        created: list[TemporaryFile] = []  # Filled by the thread, so that a cancelled creation is cleaned up too.
        try:
            await self.incoming_runner(lambda: created.append(self.volume.create_temporary_file()))
            incoming = IncomingSegment(
                verifier, self.volume, created[0], self.incoming_runner, self._get_block_allowance
            )
            with contextlib.closing(incoming):
                yield incoming
        finally:
            self.incoming_bytes -= size
            self.incoming_ids.remove(segment_id)
            if created:
                await self.run_blocking(created[0].close)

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
