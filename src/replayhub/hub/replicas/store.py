"""The only code that creates, vouches for or deletes a replica file (R5, R6, R7)."""

import contextlib
import logging
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator, Mapping

import msgspec

from replayhub.catalog.settings import HubMember
from replayhub.catalog.view import CatalogDamagedError
from replayhub.concurrency import KeyedLock, gather_all, get_time
from replayhub.errors import InvalidRequestError, ReplayHubError, StorageFullError, UnavailableError
from replayhub.hub.replicas.index import Replica, ReplicaIndex, ReplicaState
from replayhub.hub.replicas.unreadable_files import UnreadableFiles
from replayhub.hub.retention.overcommit import is_overrun_allowed
from replayhub.node.base import Node
from replayhub.node.download_state import DownloadDestination
from replayhub.node.fetcher import TYPICAL_SEGMENT_BYTES
from replayhub.segment.header import SegmentHeader, validate_size
from replayhub.store import small_segments
from replayhub.store.chunks import UPLOAD_CHUNK_BYTES, ChunkReader, create_chunk_reader
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk, DiskError
from replayhub.transfer.events import Priority
from replayhub.transport.messages.base import Upload

logger = logging.getLogger(__name__)

DELETION_BATCH_SIZE = 256
VERIFICATION_BATCH_SIZE = 32
REQUEST_SIZE_LIFETIME_SECONDS = 3.0
DISK_STALL_SECONDS = 30.0


class ReplicaStore:
    def __init__(self, node: Node, storage_cap: int | None) -> None:
        self.index = ReplicaIndex(node.database)
        self._node = node
        self._files = node.durable_files
        self._volume = node.durable_files.volume
        self._locks = KeyedLock()
        self._storage_cap = storage_cap
        self._reserved_bytes = 0
        self._is_overrun_reserved = False
        self._last_deletion_time = get_time()
        self._last_requested_bytes = 1
        self._last_request_time = 0.0
        self._eviction_marks: dict[str, int] = {}  # Nonces by segment ID. In memory only, so a restart voids them.
        self._abandoned_files = UnreadableFiles(node.database)
        node.catalog.prune_listeners.extend([self._abandoned_files.restore_pruned_rows, self.index.mark_pruned])

    @property
    def is_active(self) -> bool:
        member = self._node.catalog.settings.get(HubMember, self._node.name)
        return member is not None and member.state == "active"

    @property
    def is_accepting(self) -> bool:
        # The size expires, because a hub that is not accepting gets no smaller request that would replace it.
        is_recent = get_time() - self._last_request_time < REQUEST_SIZE_LIFETIME_SECONDS
        expected_bytes = min(self._last_requested_bytes, TYPICAL_SEGMENT_BYTES) if is_recent else 1
        # A hub above its cap accepts too while no prune is due, because only further saves lead to one.
        return self.is_active and (self.get_spare_bytes() >= expected_bytes or self._may_exceed_cap(expected_bytes))

    @property
    def is_empty(self) -> bool:
        """Whether this hub holds no replica and is receiving none."""
        return not self.index.list_groups() and not self._reserved_bytes

    @property
    def is_disk_stalled(self) -> bool:
        runners = [self._node.database.runner]
        for files in (self._files, self._node.cache.files):  # An acquisition may read the cache, or wait for its space.
            runners += files.run_blocking, files.incoming_runner
        return any(runner.get_backlog_seconds() > DISK_STALL_SECONDS for runner in runners)

    def get_bytes_under_cap(self) -> int | None:
        """Return what replicas leave of `storage_cap`. The cache may use it until a replica needs it."""
        if self._storage_cap is None:
            return None
        return self._storage_cap - self.index.get_stored_bytes() - self._reserved_bytes

    def _get_spare_disk_bytes(self) -> int:
        cache = self._node.cache
        return self._files.get_spare_bytes() + (cache.used_bytes if cache.shares_disk else 0)

    def get_spare_bytes(self, replaced_bytes: int = 0) -> int:
        disk_bytes, cap_bytes = self._get_spare_disk_bytes(), self.get_bytes_under_cap()
        return disk_bytes if cap_bytes is None else min(disk_bytes, cap_bytes + replaced_bytes)

    def _may_exceed_cap(self, size: int) -> bool:
        if self._storage_cap is None or self._is_overrun_reserved or size > self._get_spare_disk_bytes():
            return False
        stored_bytes = self.index.get_stored_bytes()
        return is_overrun_allowed(self._node, self._storage_cap, stored_bytes, size, self._last_deletion_time)

    def can_store_only_above_cap(self, upload: Upload) -> bool:
        """Return whether `upload` may exceed the cap, and would not fit even if all transfers in progress failed."""
        spare_bytes = self.get_spare_bytes(self._get_replaced_bytes(upload.id) + self._reserved_bytes)
        return upload.size > spare_bytes and self._may_exceed_cap(upload.size)

    def _get_replaced_bytes(self, segment_id: str) -> int:
        """A sender that missed the response repeats the upload, which replaces the file that the cap counts already."""
        return sum(row.size for row in self.index.get_replicas([segment_id]) if row.state == ReplicaState.HELD)

    def _check_space(self, size: int, replaced_bytes: int = 0, *, is_overrun: bool = False) -> None:
        self._check_active()
        # A repeated upload needs no further space, so it must not make this hub decline its own second copy.
        self._last_requested_bytes, self._last_request_time = max(1, size - replaced_bytes), get_time()
        if not (self._may_exceed_cap(size) if is_overrun else size <= self.get_spare_bytes(replaced_bytes)):
            # R10: a full hub refuses. It never prunes to admit a transfer.
            raise StorageFullError(f"Hub {self._node.name} has no space for {size} bytes on its disk or under its cap.")

    @contextlib.asynccontextmanager
    async def _reserve_space(
        self, size: int, replaced_bytes: int = 0, *, is_overrun: bool = False
    ) -> AsyncIterator[None]:
        self._check_space(size, replaced_bytes, is_overrun=is_overrun)
        self._reserved_bytes += size
        self._is_overrun_reserved |= is_overrun
        try:
            await self._node.cache.reclaim_space(0, extra_disk_bytes=size)
            yield
        finally:
            self._reserved_bytes -= size
            if is_overrun:
                self._is_overrun_reserved = False

    def _check_active(self) -> None:
        if not self.is_active:
            raise UnavailableError(f"Hub {self._node.name} is leaving, and accepts no replicas.")

    @contextlib.asynccontextmanager
    async def create_incoming(self, upload: Upload, *, is_overrun: bool = False) -> AsyncIterator[IncomingSegment]:
        validate_size(upload.size)
        self._node.catalog.check_not_pruned(upload.id)
        async with (
            self._reserve_space(upload.size, self._get_replaced_bytes(upload.id), is_overrun=is_overrun),
            self._files.create_incoming(upload.id, upload.size) as incoming,
        ):
            yield incoming

    async def store_replica(self, incoming: IncomingSegment, upload: Upload, chunks: AsyncIterable[Chunk]) -> None:
        """Store a replica. Returning vouches for it.

        The file was verified, and it, its name and its row are synced. It replaced any older file, so a re-upload
        repairs damage.
        """
        await self.receive_replica(incoming, chunks)
        await self.publish_replica(incoming, upload)

    async def receive_replica(self, incoming: IncomingSegment, chunks: AsyncIterable[Chunk]) -> None:
        # P1, R7: a checksum from a site proves nothing, so each hub of a save hashes the decoded bytes itself.
        await gather_all(incoming.receive(chunks), self._files.verify_while_arriving(incoming))

    async def publish_replica(self, incoming: IncomingSegment, upload: Upload) -> None:
        # If the rename fails, the row must not make an older, unusable file of that name count as a copy.
        async with self._node.verify_on_disk_error(upload.id), self._locks.hold(upload.id):
            self._node.catalog.check_not_pruned(upload.id)  # R8
            self._check_active()  # R13
            if self.index.get_state(upload.id) == ReplicaState.MISSING:
                await incoming.publish_durably()  # The row has the metadata, and keeps its count of failed attempts.
                await self.index.insert_held([upload])
            else:
                await incoming.publish_durably(self.index.insert_held([upload]))
            self._finish_storing([upload.id])

    async def store_small_replicas(self, contents: Mapping[Replica, bytes]) -> list[str]:
        """Turn missing replicas into held ones, with the guarantees of `store_replica`. Return the stored IDs.

        Their rows exist already, so each file has its metadata before it is named.
        """
        segment_ids = [replica.id for replica in contents]
        async with self._reserve_space(sum(map(len, contents.values()))), self._locks.hold(*segment_ids):
            prunes = self._node.catalog.look_up(segment_ids).prunes  # R8
            self._check_active()  # R13
            live = {replica.id: content for replica, content in contents.items() if replica.id not in prunes}
            stored_ids = await self._files.run_blocking(lambda: small_segments.write_intact(self._volume, live))
            await self.index.insert_held(
                item._replace(size=len(live[item.id])).get_upload() for item in contents if item.id in stored_ids
            )
            self._finish_storing(stored_ids)
        return stored_ids

    def _finish_storing(self, segment_ids: list[str]) -> None:
        """Call under the locks of new replicas, once their files, names and rows are synced."""
        # R6: these copies are about to be counted, so no vouch that was collected earlier may delete them.
        self._clear_eviction_marks(segment_ids)
        self._node.cache.discard(segment_ids)  # The replica serves every read from now on.

    def _clear_eviction_marks(self, segment_ids: list[str]) -> None:
        for segment_id in segment_ids:
            self._eviction_marks.pop(segment_id, None)

    @contextlib.contextmanager
    def open_replica(self, segment_id: str) -> Iterator[ChunkReader]:
        if (file := self._volume.open_file(segment_id)) is None:
            raise UnavailableError(f"The replica of {segment_id} is missing.")
        with contextlib.closing(file):
            yield create_chunk_reader(file, self._files.run_blocking, UPLOAD_CHUNK_BYTES)

    async def read_small_replicas(self, segment_ids: list[str]) -> dict[str, bytes]:
        """Return the verified contents of those of `segment_ids` that have a small, intact file."""
        return await self._files.run_blocking(lambda: small_segments.read_intact(self._volume, segment_ids))

    async def try_acquisition(self, replica: Upload, priority: Priority = Priority.RESTORATION) -> bool:
        try:
            await self.acquire_replica(replica, priority)
        except ReplayHubError as error:
            logger.info("Cannot obtain a replica of %s yet: %s", replica.id, error)
            return False
        return True

    async def acquire_replica(self, replica: Upload, priority: Priority) -> None:
        """Obtain and store a replica, from its file if that is readable again, the cache or a peer."""
        if await self._revalidate_file(replica):
            return
        self._check_space(replica.size)
        if self._files.get_creation_error():  # A download would repeat it only after a peer has begun to send.
            async with self._files.create_incoming(replica.id, replica.size):
                pass
        destination = DownloadDestination(
            lambda size: self.create_incoming(msgspec.structs.replace(replica, size=size)),
            lambda incoming: self.publish_replica(incoming, msgspec.structs.replace(replica, size=incoming.size)),
        )
        await self._node.fetcher.wait_for_download(replica.id)
        if self._should_prefer_download(replica):
            with contextlib.suppress(ReplayHubError):
                await self._node.fetcher.download_segment(replica.id, replica.size, destination, priority)
                return
        if not await self._copy_cached_file(replica.id, destination):
            await self._node.fetcher.download_segment(replica.id, replica.size, destination, priority)

    def _should_prefer_download(self, replica: Upload) -> bool:
        """A cached file cannot be evicted while it is copied, so the cap must hold both files unless it is the last."""
        cache, bytes_under_cap = self._node.cache, self.get_bytes_under_cap()
        exceeds_cap = bytes_under_cap is not None and bytes_under_cap < 2 * replica.size
        return exceeds_cap and replica.id in cache and not cache.may_be_last_copy(replica.id)

    async def _revalidate_file(self, replica: Upload) -> bool:
        """Count the file of a missing replica again if it is intact. A full or leaving hub can do this too."""
        async with self._locks.hold(replica.id):
            if self.index.get_state(replica.id) != ReplicaState.MISSING or self._files.is_absent(replica.id):
                return False
            # This raises for an unusable directory, in which a download could not be stored either.
            await self._files.run_blocking(lambda: self._volume.sync_names([replica.id]))
            try:
                await self._files.run_blocking(lambda: self._volume.sync_file(replica.id))
                # The file may be one that matches its checksum and failed to decode, if its quarantine failed too.
                header = await self._files.verify_file(replica.id, from_disk=True, should_decompress=True)
                size = self._files.get_size(replica.id) or 0
            except DiskError:
                return False
            if header:  # P2: the file and its name are synced, and the bytes that were hashed came from the disk.
                self._node.catalog.check_not_pruned(replica.id)  # R8
                await self.index.insert_held([msgspec.structs.replace(replica, size=size)])
                self._finish_storing([replica.id])
            return header is not None

    async def _copy_cached_file(self, segment_id: str, destination: DownloadDestination) -> bool:
        """A cached file is copied, not renamed: if its writeback has ever failed, a later fsync would still succeed."""
        cache = self._node.cache
        with cache.pin(segment_id):  # It may be the last copy, and its eviction frees no space while it is open.
            try:
                if segment_id not in cache or not (file := cache.files.volume.open_file(segment_id)):
                    cache.discard([segment_id])
                    return False
                with contextlib.closing(file):
                    async with destination.create_incoming(file.size) as incoming:
                        await incoming.receive(create_chunk_reader(file, cache.files.run_blocking)(0, file.size))  # R7
                        await destination.publish(incoming)
            except (InvalidRequestError, UnavailableError) as error:
                logger.info("Cannot store the cached copy of %s as a replica: %s", segment_id, error)
                await cache.verify_entry(segment_id)
                return False
        return True

    async def adopt_files(self, shard: str) -> None:
        """Give rows to files that have none.

        R5: absence from the database is no reason to delete a file.
        """
        file_ids = set(await self._files.run_blocking(lambda: self._volume.list_ids(shard)))
        row_ids = self.index.list_ids(shard)
        async with self._locks.hold(*(orphan_ids := sorted(file_ids.difference(row_ids)))):
            statuses = {orphan_id: self._volume.get_status(orphan_id) for orphan_id in self._list_unindexed(orphan_ids)}
            await self.index.insert_held(Upload(item, status.size) for item, status in statuses.items() if status)

    def _list_unindexed(self, segment_ids: list[str]) -> list[str]:
        return sorted(set(segment_ids) - {replica.id for replica in self.index.get_replicas(segment_ids)})

    def has_file(self, replica: Replica) -> bool:
        status = self._volume.get_status(replica.id)
        return status is not None and status.size == replica.size

    def can_open_file(self, replica: Replica) -> bool:
        """Like `has_file`, but slower, and also false for a file that cannot be opened."""
        try:
            return self._files.get_size(replica.id) == replica.size
        except DiskError:
            return False

    async def verify_unopenable(self, replicas: list[Replica]) -> None:
        """Stop counting those of `replicas` whose file is missing, truncated or inaccessible."""
        held = [replica for replica in replicas if replica.state == ReplicaState.HELD]
        suspect_ids = await self._node.environment.run_blocking(
            lambda: [replica.id for replica in held if not self.can_open_file(replica)]
        )
        await gather_all(*map(self.verify_replica, suspect_ids))

    async def detect_missing_file(self, segment_id: str) -> None:
        if self._volume.get_status(segment_id) is None and self.index.get_state(segment_id) == ReplicaState.HELD:
            await self.verify_replica(segment_id)

    def list_held(self, segment_ids: Iterable[str]) -> list[str]:
        """Return the IDs that this hub holds and does not intend to evict. Their files are not hashed."""
        if not self.is_active:
            return []
        return [
            replica.id
            for replica in self.index.get_replicas(segment_ids)
            if replica.state == ReplicaState.HELD and replica.id not in self._eviction_marks and self.has_file(replica)
        ]

    async def vouch_for_replicas(self, segment_ids: Iterable[str]) -> list[str]:
        verified_ids = await self._verify_from_disk(self.list_held(segment_ids))
        errors = await self._files.sync_each_name(verified_ids)
        # R6: a marked replica is never vouched for, so two hubs that evict concurrently cannot count each other.
        return self.list_held(segment_id for segment_id in verified_ids if segment_id not in errors)

    async def _verify_from_disk(self, segment_ids: list[str]) -> list[str]:
        """Return the IDs of the good replicas. Small ones share a thread call, and the others follow one by one."""
        intact_ids: set[str] = set()
        replicas = self.index.get_replicas(segment_ids)
        small_ids = [item.id for item in replicas if item.size <= small_segments.MAX_SMALL_SEGMENT_BYTES]
        for start in range(0, len(small_ids), VERIFICATION_BATCH_SIZE):
            async with self._locks.hold(*(batch := small_ids[start : start + VERIFICATION_BATCH_SIZE])):
                intact_ids.update(await self.read_small_replicas(batch))
        return [item for item in segment_ids if item in intact_ids or await self.verify_replica(item, from_disk=True)]

    async def verify_replica(
        self, segment_id: str, *, from_disk: bool = False, should_decompress: bool = False
    ) -> SegmentHeader | None:
        """Hash a replica, and return its header if it is good. Otherwise schedule its repair."""
        async with self._locks.hold(segment_id):
            if self.index.get_state(segment_id) != ReplicaState.HELD and not self._volume.get_status(segment_id):
                return None
            try:
                header = await self._files.verify_file(
                    segment_id, from_disk=from_disk, should_decompress=should_decompress
                )
                if header:
                    await self._correct_size(segment_id)
                    return header
                # A crash during an upload or an eviction also leaves a row without a file. Neither counted as a copy.
                logger.warning("The replica of %s is missing or damaged, and will be fetched again.", segment_id)
                await self._files.quarantine_file(segment_id)
            except (DiskError, StorageFullError) as error:
                # R5: this may be the last good copy. It stops counting, but stays until a verified file replaces it.
                logger.warning("The replica of %s is unreadable, and will be fetched again. %s", segment_id, error)
            # A missing replica keeps its back-off, and a pruned one stays queued for deletion.
            if self.index.get_state(segment_id) == ReplicaState.HELD:
                await self.index.set_state([segment_id], ReplicaState.MISSING)
            return None

    async def _correct_size(self, segment_id: str) -> None:
        """A crash while another stored file replaces a replica can leave the row of one with the file of the other."""
        status = self._volume.get_status(segment_id)
        for replica in self.index.get_replicas([segment_id]):
            if status and replica.state == ReplicaState.HELD and replica.size != status.size:
                await self.index.insert_held([replica._replace(size=status.size).get_upload()])

    @contextlib.contextmanager
    def mark_for_eviction(self, segment_ids: list[str]) -> Iterator[int]:
        """Stop vouching for `segment_ids`, and yield the nonce that other hubs' vouches must echo."""
        nonce = self._node.environment.create_nonce()
        self._eviction_marks.update(dict.fromkeys(segment_ids, nonce))
        try:
            yield nonce
        finally:
            self._clear_eviction_marks(segment_ids)

    async def evict_replicas(self, segment_ids: list[str], nonce: int) -> None:
        """Demote replicas to the cache. The caller holds two other hubs' vouches for each, which echo `nonce`."""
        async with self._locks.hold(*segment_ids):
            # R6: this copy has counted for nothing since the mark, and two unmarked copies were verified after it.
            # Either of those can go only after two further vouches, none of which can be this hub's.
            still_marked = [segment_id for segment_id in segment_ids if self._eviction_marks.get(segment_id) == nonce]
            moved_ids = []
            for segment_id in still_marked:
                try:
                    await self._node.cache.move_in(segment_id, self._volume)
                    moved_ids.append(segment_id)
                except UnavailableError as error:
                    logger.warning("Cannot evict the surplus replica of %s. %s", segment_id, error)
            await self._delete_rows(moved_ids)
        await self._node.cache.reclaim_space(0)

    async def _delete_rows(self, segment_ids: list[str]) -> None:
        await self.index.delete_rows(segment_ids)
        if segment_ids:
            self._last_deletion_time = get_time()

    async def abandon_missing(self, segment_ids: list[str]) -> None:
        """Stop trying to obtain replicas. Only rows are deleted, and none that has a good file by now."""
        async with self._locks.hold(*segment_ids):
            file_ids = [segment_id for segment_id in segment_ids if not self._files.is_absent(segment_id)]
            await self._abandoned_files.delete_missing_rows(segment_ids, file_ids)

    async def exclude_pruned(self, replicas: list[Replica]) -> list[Replica]:
        """Return the `replicas` that are not pruned, and queue the deletion of the others."""
        replicas = await self._defer_damaged_records(replicas)
        prunes = self._node.catalog.look_up(replica.id for replica in replicas).prunes
        await self.index.set_state(prunes, ReplicaState.PRUNED)
        return [replica for replica in replicas if replica.id not in prunes]

    async def _defer_damaged_records(self, due: list[Replica]) -> list[Replica]:
        """Return the `due` replicas whose catalog rows are intact. The others are retried later, and block none."""

        def can_look_up(replicas: list[Replica]) -> bool:
            try:
                self._node.catalog.look_up(replica.id for replica in replicas)
            except CatalogDamagedError:
                return False
            return True

        if not self._node.catalog.damaged_positions or can_look_up(due):
            return due
        damaged = {replica.id: replica for replica in due if not can_look_up([replica])}
        await self.index.record_attempts(settled=[], unsettled=damaged.values())
        return [replica for replica in due if replica.id not in damaged]

    async def delete_pruned(self) -> None:
        """Wait for pruned replicas, and delete one batch of them."""
        due = await self.index.wait_for_due(ReplicaState.PRUNED, DELETION_BATCH_SIZE)
        due = await self._defer_damaged_records(due)
        due_ids = [replica.id for replica in due]
        async with self._locks.hold(*due_ids):
            # R5: the row only queues the work. A checksummed prune record in effect is what allows the deletion, and
            # a prune is never undone.
            pruned_ids = list(self._node.catalog.look_up(due_ids).prunes)
            errors = await self._files.delete_each(pruned_ids)
            errors |= await self._files.sync_each_name(item for item in pruned_ids if item not in errors)
            await self._delete_rows([segment_id for segment_id in pruned_ids if segment_id not in errors])
            if errors:
                logger.warning("Cannot delete the pruned replica of %s. %s", *next(iter(errors.items())))
                await self.index.record_attempts(settled=[], unsettled=[item for item in due if item.id in errors])
            await self.index.set_state(sorted(set(due_ids).difference(pruned_ids)), ReplicaState.HELD)
