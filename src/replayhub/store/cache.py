"""A bounded cache of segment files.

A cached file never counts as a copy, so it needs no fsync, and only a known last copy is exempt from eviction. A file
is trusted only while this process has verified it recently and its size and change time are unchanged. That does not
cover a block that changes on the disk, so every reader hashes the bytes that it gets (R7).
"""

import asyncio
import contextlib
import itertools
import logging
from collections import Counter, OrderedDict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass

from replayhub.concurrency import KeyedLock, Signal, get_time
from replayhub.errors import ReplayHubError, UnavailableError
from replayhub.store.decoded_memory import MemoryHandle
from replayhub.store.files import SegmentFiles
from replayhub.store.incoming import IncomingSegment
from replayhub.store.small_segments import VerifiedFile, verify_stored
from replayhub.store.volume import SHARDS, DiskError, FileStatus, Volume

logger = logging.getLogger(__name__)

MAX_ENTRY_COUNT = 100_000
MIN_FREE_BYTES = 500 * 10**6  # The health checks require it. The cache leaves it free, beside the catalog's reserve.
FREE_SPACE_CHECK_INTERVAL_SECONDS = 5.0
RESERVED_INODE_COUNT = 256  # For the files and directories of concurrent transfers, each of which reclaims space first.
MIN_FREE_INODE_COUNT = 64  # Unread entries are evicted only for this part of the reserve.
EVICTION_CANDIDATE_COUNT = 16
DELETION_BATCH_SIZE = 256
VERIFICATION_LIFETIME_SECONDS = 3600.0


@dataclass(slots=True)
class CacheEntry:
    status: FileStatus
    trusted_until: float
    xxh3: str | None  # Of the bytes that were verified.
    memory: MemoryHandle | None = None  # Of the decoded bytes. A site's `get_trusted_entry` updates it.


class SegmentCache:
    def __init__(
        self, files: SegmentFiles, get_capacity_bytes: Callable[[], int], check_not_pruned: Callable[[str], None]
    ) -> None:
        self.files = files
        self.get_capacity_bytes = get_capacity_bytes
        self.find_readers: Callable[[str], set[str]] = lambda _segment_id: set()  # Who has yet to read an entry.
        self.may_be_last_copy: Callable[[str], bool] = lambda _segment_id: False
        self.used_bytes = 0
        self.shares_disk = True  # An eviction frees space for replicas or the outbox.
        self._volume = files.volume
        self._check_not_pruned = check_not_pruned
        self._entries: OrderedDict[str, CacheEntry] = OrderedDict()  # Least recently used first.
        self._pin_counts: Counter[str] = Counter()
        self._discarded: dict[str, None] = {}  # Files whose deletion is outstanding.
        self._has_discarded = Signal()
        self._locks = KeyedLock()

    def __len__(self) -> int:
        return len(self._entries)

    def __contains__(self, segment_id: str) -> bool:
        return segment_id in self._entries

    async def load_entries(self) -> None:
        """Index the files of an earlier process as unverified, and discard the pruned ones."""
        shards = await self.files.run_blocking(lambda: list(map(self._list_shard, SHARDS)))
        for segment_ids in filter(None, shards):
            async with self._locks.hold(*segment_ids):
                for segment_id in segment_ids:
                    if segment_id not in self._entries and segment_id not in self._discarded:
                        with contextlib.suppress(ReplayHubError):
                            self._insert_entry(segment_id, verified_xxh3=None)
            await self.reclaim_space(0)
            await asyncio.sleep(0)

    def _list_shard(self, shard: str) -> list[str]:
        try:
            return self._volume.list_ids(shard)
        except DiskError as error:
            logger.warning("Cannot list the directory cache/%s. %s", shard, error)
            return []

    def list_recent_ids(self, max_count: int) -> list[str]:
        return list(itertools.islice(reversed(self._entries), max_count))

    def is_ready(self, segment_id: str) -> bool:
        """Return whether the file can be served as it is, and if so mark it as recently used."""
        entry = self._entries.get(segment_id)
        if entry is None or entry.trusted_until <= get_time() or entry.status != self._volume.get_status(segment_id):
            return False
        self._entries.move_to_end(segment_id)
        return True

    def get_trusted_entry(self, segment_id: str) -> CacheEntry | None:
        entry = self._entries.get(segment_id)
        return entry if entry and entry.trusted_until > get_time() else None

    async def verify_entry(self, segment_id: str, *, should_decompress: bool = False) -> bool:
        """Hash a cached file, and discard it if it is damaged. Return whether it is now ready."""
        async with self._locks.hold(segment_id):
            if segment_id not in self._entries:
                return False
            try:
                verifier = await self.files.hash_file(segment_id, should_decompress=should_decompress)
            except DiskError:  # It may be the last copy. It stays unverified until it is readable, replaced or evicted.
                if entry := self._entries.get(segment_id):
                    entry.trusted_until = 0.0
                return False
            if verifier and segment_id in self._entries:
                self._insert_entry(segment_id, verified_xxh3=verifier.get_xxh3())
                return True
            self.discard([segment_id])
            return False

    @contextlib.contextmanager
    def pin(self, segment_id: str) -> Iterator[None]:
        """Exempt a segment from eviction, but not from `discard`, between its download and its use."""
        self._pin_counts[segment_id] += 1
        try:
            yield
        finally:
            self._pin_counts[segment_id] -= 1
            if not self._pin_counts[segment_id]:
                del self._pin_counts[segment_id]

    @contextlib.asynccontextmanager
    async def create_incoming(self, segment_id: str, size: int) -> AsyncIterator[IncomingSegment]:
        await self.reclaim_space(size)
        async with self.files.create_incoming(segment_id, size) as incoming:
            yield incoming

    async def insert(self, incoming: IncomingSegment) -> None:
        async with self._locks.hold(incoming.id):
            try:
                await incoming.publish()
            except BaseException:
                self._discard_file(incoming.id)  # A cancelled rename still completes.
                raise
            self._insert_entry(incoming.id, verified_xxh3=incoming.get_xxh3())

    async def insert_small_files(self, contents: Mapping[str, bytes]) -> dict[str, ReplayHubError]:
        """Verify (R7) and insert stored files by ID, in one blocking call. Return the errors of the others."""
        size = sum(map(self._get_cached_size, contents.values()))
        await self.reclaim_space(size)
        async with self._locks.hold(*contents):
            try:
                outcomes = await self.files.write_small_files(contents, size, self._verify_small_file)
            except asyncio.CancelledError:  # The renames still complete.
                for segment_id in contents:
                    self._discard_file(segment_id)
                raise
            errors = {key: outcome for key, outcome in outcomes.items() if isinstance(outcome, ReplayHubError)}
            for segment_id, outcome in outcomes.items():
                if isinstance(outcome, str):
                    try:
                        self._insert_entry(segment_id, verified_xxh3=outcome)
                    except ReplayHubError as error:
                        errors[segment_id] = error
        return errors

    def _get_cached_size(self, stored_file: bytes) -> int:
        return len(stored_file)

    def _verify_small_file(self, segment_id: str, stored_file: bytes) -> VerifiedFile:
        return verify_stored(segment_id, stored_file)

    async def move_in(self, segment_id: str, source: Volume) -> None:
        """Take over a file that `source` no longer needs."""
        async with self._locks.hold(segment_id):
            try:
                await self.files.run_blocking(lambda: source.move_file(segment_id, self._volume))
            finally:  # A cancelled move still completes.
                with contextlib.suppress(ReplayHubError):
                    self._insert_entry(segment_id, verified_xxh3=None)

    def discard(self, segment_ids: Iterable[str]) -> None:
        """Stop serving `segment_ids` now. Their files are deleted in the background."""
        for segment_id in segment_ids:
            if segment_id in self._entries:
                self._discard_file(segment_id)

    def get_usable_bytes(self) -> int:
        """Return the capacity, or the size to which the cache can grow on its disk if that is less."""
        disk_bytes = self.used_bytes + self.files.incoming_bytes + self.files.get_spare_bytes() - MIN_FREE_BYTES
        return min(self.get_capacity_bytes(), disk_bytes)

    def has_space_for(self, size: int, readers: set[str]) -> bool:
        """Return False if `size` bytes would displace only entries that all `readers` must then download again."""
        if self._get_excess_bytes(size) <= 0 and not self._get_inode_shortfall():
            return True
        return any(not others or readers - others for _, others in self._generate_eviction_candidates())

    async def reclaim_space(self, size: int, extra_disk_bytes: int = 0) -> None:
        """Evict entries until `size` bytes fit in the cache, and `extra_disk_bytes` more on the durable volume."""
        excess_bytes = self._get_excess_bytes(size, extra_disk_bytes)
        if excess_bytes <= 0 and not size and not self.shares_disk and not self._get_inode_shortfall():
            return  # The caller needs nothing from the cache's disk, which may be stalled.
        max_entry_count = min(MAX_ENTRY_COUNT, len(self._entries) - self._get_inode_shortfall())
        while (excess_bytes > 0 or len(self._entries) > max_entry_count) and (
            candidates := list(self._generate_eviction_candidates())
        ):
            victim, readers = min(candidates, key=lambda candidate: len(candidate[1]))
            missing_count = len(self._entries) - max_entry_count
            if readers and excess_bytes <= 0 and RESERVED_INODE_COUNT - missing_count >= MIN_FREE_INODE_COUNT:
                break
            excess_bytes -= self._entries[victim].status.size
            self._discard_file(victim)
        await self._delete_batch()

    async def release_disk_space(self) -> None:
        """Evict the entries that no agent has yet to read, if other files have left less than MIN_FREE_BYTES."""
        missing_bytes = MIN_FREE_BYTES - self.files.get_spare_bytes() if self._entries else 0
        while missing_bytes > 0 and (
            victim := next((key for key, readers in self._generate_eviction_candidates() if not readers), None)
        ):
            missing_bytes -= self._entries[victim].status.size
            self._discard_file(victim)

    async def delete_discarded(self) -> None:
        """Wait for discarded files, and delete one batch of them."""
        await self._has_discarded.wait_until(lambda: self._discarded)
        if errors := await self._delete_batch():
            raise DiskError(f"Cannot delete the cached segment {min(errors)}. {errors[min(errors)]}")

    async def _delete_batch(self) -> dict[str, UnavailableError]:
        batch, errors = list(itertools.islice(self._discarded, DELETION_BATCH_SIZE)), {}
        async with self._locks.hold(*batch):
            # No promise counts a cached file. An open file or memory map keeps its bytes after the unlink.
            if batch := [segment_id for segment_id in batch if segment_id in self._discarded]:
                errors = await self.files.delete_each(batch)
            for segment_id in batch:
                self._discarded.pop(segment_id, None)
            self._discarded.update(dict.fromkeys(errors))  # At the end of the queue, so that they block no others.
        return errors

    def _get_excess_bytes(self, size: int, extra_disk_bytes: int = 0) -> int:
        over_capacity = self.used_bytes + self.files.incoming_bytes + size - self.get_capacity_bytes()
        over_disk = size + self.shares_disk * extra_disk_bytes + MIN_FREE_BYTES - self.files.get_spare_bytes()
        return max(over_capacity, over_disk, len(self._entries) - MAX_ENTRY_COUNT)

    def _get_inode_shortfall(self) -> int:
        free_count = self._volume.get_free_inode_count()
        return 0 if free_count is None else max(0, RESERVED_INODE_COUNT - free_count)

    def _generate_eviction_candidates(self) -> Iterator[tuple[str, set[str]]]:
        """Yield the least recently used entries with their readers, up to the first that has none."""
        for segment_id in self._list_evictable_ids():
            yield segment_id, (readers := self.find_readers(segment_id))
            if not readers:
                return
            self._entries.move_to_end(segment_id)  # Otherwise, unread entries would hide all later ones.

    def _list_evictable_ids(self) -> list[str]:
        """R5: a segment without a known replica cannot be downloaded again, so it stays even above the capacity."""
        evictable_ids: list[str] = []
        exempt_ids: list[str] = []
        for segment_id in self._entries:
            if len(evictable_ids) == EVICTION_CANDIDATE_COUNT:
                break
            if segment_id not in self._pin_counts:
                (exempt_ids if self.may_be_last_copy(segment_id) else evictable_ids).append(segment_id)
        for segment_id in exempt_ids:
            self._entries.move_to_end(segment_id)  # The next eviction need not examine it again.
        return evictable_ids

    def _insert_entry(self, segment_id: str, *, verified_xxh3: str | None) -> None:
        try:
            self._check_not_pruned(segment_id)  # R8: a prune may have taken effect during the transfer.
        except ReplayHubError:
            self._discard_file(segment_id)
            raise
        self._remove_entry(segment_id)
        self._discarded.pop(segment_id, None)
        self.files.clear_deletion_failure([segment_id])
        if status := self._volume.get_status(segment_id):
            lifetime_seconds = VERIFICATION_LIFETIME_SECONDS if verified_xxh3 else 0.0
            self._entries[segment_id] = CacheEntry(status, get_time() + lifetime_seconds, verified_xxh3)
            self.used_bytes += status.size

    def _remove_entry(self, segment_id: str) -> None:
        if entry := self._entries.pop(segment_id, None):
            self.used_bytes -= entry.status.size

    def _discard_file(self, segment_id: str) -> None:
        self._remove_entry(segment_id)
        self._discarded[segment_id] = None
        self._has_discarded.notify()
