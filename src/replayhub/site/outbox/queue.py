"""The durable queue of segments that are not saved yet, and the record of what this site's agents published."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterable, AsyncIterator, Iterable
from functools import partial

from replayhub.catalog.database import Transaction
from replayhub.concurrency import KeyedLock, Signal, gather_all
from replayhub.errors import LimitExceededError, OutboxFullError, ReplayHubError, StorageFullError, UnavailableError
from replayhub.node.base import Node
from replayhub.segment.header import validate_size
from replayhub.site.outbox import rows
from replayhub.site.outbox.entry import OutboxEntry
from replayhub.site.outbox.loading import merge_stored_state
from replayhub.site.outbox.publication_records import UNRECORDED_AGENT, Publication, PublicationRecords
from replayhub.site.outbox.receipt_log import FIRST_RECEIPT_ID, ReceiptLog
from replayhub.site.outbox.unpruned_discards import UnprunedDiscards
from replayhub.site.reports.reporter import DISCARDS_KEY
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import QUARANTINE, SHARDS, Chunk, DiskError, FileStatus
from replayhub.transport.messages.agent import PublicationStatus
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, Upload, UploadResult
from replayhub.transport.messages.replication import Discard

logger = logging.getLogger(__name__)

MAX_ENTRY_COUNT = 100_000
FULL_WAIT_SECONDS = 1.0
MAX_REPEAT_COUNT = 16  # Records of one segment by one agent. A backup with only an evicted one is blocked, not deleted.
HAS_RECORDS_KEY = "has_publication_records"


class Outbox:
    """The files in the durable volume are the queue. `publications` attributes them to agents and holds outcomes.

    Each file also has a row in `unsaved_segments` and a record for each publication, and either reveals its loss. A
    segment without an intact file is *lost* until it is published again, saved from elsewhere, pruned, discarded or
    acknowledged. One that may precede a discard is *blocked*: it is neither uploaded nor deleted.
    """

    def __init__(self, node: Node, capacity_bytes: int) -> None:
        node.database.create_tables(rows.SCHEMA)
        self.entries: dict[str, OutboxEntry] = {}
        self.lost_entries: dict[str, OutboxEntry] = {}
        self.arrivals: dict[IncomingSegment, Upload] = {}  # Publications in progress, until the uploader takes them.
        self.listing_errors: dict[str, str] = {}  # By shard, until this process has listed it.
        self.used_bytes = 0
        self._repeat_bytes = 0  # The part of `used_bytes` in entries with `is_repeat`.
        self.changed = Signal()
        self._node = node
        self._database = node.database
        self._files = node.durable_files
        self.capacity_bytes = capacity_bytes
        self._locks = KeyedLock()
        self.load_error: str | None = None  # While it is set, the outbox has no entry and refuses requests.
        self.records = PublicationRecords(self._files, node.database)
        self.unpruned_discards = UnprunedDiscards(node.database)
        self.receipts = ReceiptLog(node.database)
        self._incomplete_ids: list[str] = []  # Loaded entries that lack a record or a row.
        self._upgraded_times: dict[str, float] = {}  # The modification time for each file of an earlier release.
        self._pruned_ids: list[str] = []
        node.catalog.prune_listeners.append(self._apply_prunes)
        self.load_entries()

    def check_loaded(self) -> None:
        if self.load_error:
            raise UnavailableError(f"{self._node.name} cannot load its outbox. {self.load_error}")

    def load_entries(self) -> None:
        """Load all entries, or set `load_error`: without the records, no file may be uploaded or deleted."""
        database_discards = self._database.get_value(DISCARDS_KEY, list[Discard]) or []
        try:
            self.records.load_discards(database_discards)
            recorded = self.records.read_publications()
        except DiskError as error:
            if self.load_error != str(error):
                logger.error("The outbox cannot be loaded, and will be retried. %s", error)
            self.load_error = str(error)
        else:
            self._insert_loaded_entries(recorded, set(database_discards))
            self.load_error = None

    def _insert_loaded_entries(self, recorded: dict[str, list[Publication]], database_discards: set[Discard]) -> None:
        file_ids = {segment_id for shard in SHARDS for segment_id in self._list_shard(shard, self.listing_errors)}
        loaded = merge_stored_state(
            self._node.environment,
            self.records,
            recorded,
            database_discards,
            {*file_ids, *self._list_shard(QUARANTINE, self.listing_errors)},
            is_upgrade=not self._database.get_value(HAS_RECORDS_KEY, bool),
            is_recovering=self._node.disk.is_recovering,
        )
        self._incomplete_ids += loaded.incomplete_ids
        self._upgraded_times |= loaded.upgraded_times
        repeated_ids = self.receipts.list_unsaved_ids()
        for entry in sorted(loaded.entries, key=lambda entry: entry.time):
            self._insert_entry(entry.upload, entry.publications, is_repeat=entry.upload.id in repeated_ids)
            if entry.upload.id not in file_ids and entry.upload.id[:2] not in self.listing_errors:
                self._mark_lost(entry.upload.id)

    def _list_shard(self, shard: str, errors: dict[str, str]) -> list[str]:
        try:
            return self._files.volume.list_ids(shard)
        except DiskError as error:
            errors[shard] = f"The directory data/segments/{shard} cannot be listed. {error}"
            return []

    async def retry_listing(self, shard: str) -> list[str]:
        """List a shard of `listing_errors` again. Queue the files without a record or row, and return their IDs."""
        errors: dict[str, str] = {}
        segment_ids = await self._files.run_blocking(lambda: self._list_shard(shard, errors))
        if not errors:
            del self.listing_errors[shard]
        known_ids, queued_ids = {*self.entries, *self.lost_entries, *self._files.incoming_ids}, []
        for segment_id in segment_ids:
            if segment_id not in known_ids and (status := self._files.volume.get_status(segment_id)):
                upload, time = Upload(segment_id, status.size, UNRECORDED_AGENT), self._node.environment.get_wall_time()
                entry = OutboxEntry(upload, time, rows.read_publications(self._database, segment_id))
                self._insert_entry(upload, entry.publications)
                self._incomplete_ids.append(segment_id)
                queued_ids.append(segment_id)
        return queued_ids

    async def store_loaded_entries(self) -> None:
        """Write the rows that a restored database lacks, and the records of files that were found without one."""
        self.check_loaded()
        while self._upgraded_times:
            segment_id, time = self._upgraded_times.popitem()
            async with self._locks.hold(segment_id):
                # P1: the directory was not restored, so the latest publication wrote the file, unless it is discarded.
                publications = self.list_publications([segment_id])
                if not any(item.is_from_this_process or self.records.is_discarded(item) for item in publications):
                    with contextlib.suppress(ReplayHubError):  # A restore then holds the file instead of deleting it.
                        await self._files.run_blocking(partial(self._files.volume.set_modified_time, segment_id, time))
        while segment_ids := self._incomplete_ids[:MAX_BATCH_ID_COUNT]:
            async with self._locks.hold(*segment_ids):
                publications = self.list_publications(segment_ids)
                await self._insert_rows([item for item in publications if item.agent != UNRECORDED_AGENT])
                await self.records.store_publications(publications)
            del self._incomplete_ids[: len(segment_ids)]
        if not self._database.get_value(HAS_RECORDS_KEY, bool):
            await self._database.set_value(HAS_RECORDS_KEY, value=True)

    async def _insert_rows(self, publications: list[Publication]) -> None:
        values = [(item.segment_id, item.agent, item.time) for item in publications]
        await self._database.write(lambda transaction: transaction.execute_many(rows.INSERT_PUBLICATION, values))

    def list_publications(self, segment_ids: Iterable[str]) -> list[Publication]:
        """Return the publications of those `segment_ids` that are queued or lost."""
        entries = (self.entries.get(key) or self.lost_entries.get(key) for key in segment_ids)
        return [publication for entry in entries if entry for publication in entry.publications]

    @contextlib.asynccontextmanager
    async def lock_publications(self, segment_ids: list[str]) -> AsyncIterator[list[Publication]]:
        """Yield the publications of `segment_ids`, and delay any further one until the block ends."""
        async with self._locks.hold(*segment_ids):
            yield self.list_publications(segment_ids)

    def is_blocked(self, segment_id: str) -> bool:
        entry = self.entries.get(segment_id)
        return entry is not None and not any(map(self.records.follows_all_discards, entry.publications))

    def _insert_entry(
        self,
        upload: Upload,
        new_publications: list[Publication],
        verified_status: FileStatus | None = None,
        *,
        is_repeat: bool = False,
    ) -> None:
        previous, publications = self.entries.get(upload.id), self.list_publications([upload.id]) + new_publications
        added_bytes = upload.size - (previous.upload.size if previous else 0)
        entry = previous or OutboxEntry(upload, publications[0].time, publications, is_repeat=is_repeat)
        self.entries[upload.id] = entry
        self.used_bytes += added_bytes
        self._repeat_bytes += added_bytes * entry.is_repeat
        entry.upload, entry.status = upload, "queued"
        entry.is_unreadable, entry.verified_status = False, verified_status
        entry.set_publications(publications)
        self.lost_entries.pop(upload.id, None)
        self.changed.notify()

    async def enqueue(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        """Queue a segment, even a listed one: its replicas may be damaged, which only an upload rules out (R4)."""
        self._node.catalog.check_not_pruned(upload.id)
        self.check_loaded()
        size = validate_size(upload.size)  # Before the cache evicts anything for it.
        if size > self.capacity_bytes:
            raise LimitExceededError(f"The segment has {size} bytes, but outbox_size is {self.capacity_bytes} bytes.")
        cache = self._node.cache
        # If even an empty cache leaves too little space, `create_incoming` refuses the segment without an eviction.
        await cache.reclaim_space(0, size if size <= self._files.get_spare_bytes() + cache.used_bytes else 0)
        await self._wait_for_space(upload.id, size, is_repeat=self._was_saved(upload.id))
        time, was_saved = self._node.environment.get_wall_time(), self._was_saved(upload.id)
        try:
            async with self._announce_arrival(upload) as incoming:
                await incoming.receive(chunks)
                async with self._locks.hold(upload.id):
                    # An add that has arrived meanwhile may be from this publication's own upload, so it is ignored.
                    was_saved = was_saved or self._has_outcome(upload.id)
                    receipt_id = await self._store_publication(incoming, upload, time, was_saved=was_saved)
        except StorageFullError as error:
            raise OutboxFullError(f"The outbox of {self._node.name} has no space. {error}") from error
        # The verified file and its name are synced, and every start queues all such files again.
        return UploadResult("queued", receipt_id)

    def _was_saved(self, segment_id: str) -> bool:
        is_listed = bool(self._node.catalog.look_up([segment_id], skip_damaged_adds=True).adds)
        return is_listed or self._has_outcome(segment_id)

    def _has_outcome(self, segment_id: str) -> bool:
        return rows.has_status(self._database, segment_id, "saved") or self.receipts.has_rows(segment_id)

    async def _store_publication(
        self, incoming: IncomingSegment, upload: Upload, time: float, *, was_saved: bool
    ) -> str:
        """Return the ID of the publication's receipt."""

        def record_unsaved(transaction: Transaction) -> None:
            transaction.execute(rows.INSERT_UNSAVED, upload.id, upload.size)
            self.unpruned_discards.delete_rows(transaction, [upload.id])
            if was_saved:
                transaction.execute(rows.INVALIDATE_OUTCOME, upload.id)

        nonces = self.records.get_discard_nonces(upload.id)
        publication = Publication(upload.id, upload.agent, time, nonces, is_from_this_process=True)
        repeats = [item for item in self.list_publications([upload.id]) if item.agent == upload.agent]
        while self.records.is_discarded(publication) or publication.file_name in {item.file_name for item in repeats}:
            publication.time += 1e-6  # The wall clock has repeated a value.
        if len(repeats) >= MAX_REPEAT_COUNT:  # The first record attributes the segment, so it stays.
            await self._remove_publications(self.entries.get(upload.id) or self.lost_entries[upload.id], repeats[1:2])
        # An unchecked disk may lack a discard.
        modified_time = publication.get_modified_time(may_follow_discard=bool(nonces) or not self._node.is_ready)
        if was_saved:
            is_first_saved = self.get_statuses([upload.id], skip_damaged_adds=True) == ["saved"]
            await self.receipts.record_repeat(upload.id, publication.receipt_id, is_first_saved=is_first_saved)
        try:
            await incoming.publish_durably(self._insert_rows([publication]))
            # These report a missing file as a loss, so they are written after its name and before its receipt.
            await gather_all(
                self.records.store_publications([publication]),
                self._database.write(record_unsaved),
                self._files.run_blocking(lambda: self._files.volume.set_modified_time(upload.id, modified_time)),
            )
        except (UnavailableError, asyncio.CancelledError):
            if upload.id not in self.entries and self._files.volume.get_status(upload.id):
                # The next start would queue it, so a recall must find it.
                self._insert_entry(upload, [publication], is_repeat=was_saved)
            elif entry := self.entries.get(upload.id):
                entry.set_publications([*entry.publications, publication])  # Its record may exist.
            raise
        self._insert_entry(upload, [publication], self._files.volume.get_status(upload.id), is_repeat=was_saved)
        return publication.receipt_id if was_saved else FIRST_RECEIPT_ID

    async def _remove_publications(self, entry: OutboxEntry, publications: list[Publication]) -> None:
        await self.records.delete_publications(publications)
        entry.set_publications([item for item in entry.publications if item not in publications])

    @contextlib.asynccontextmanager
    async def _announce_arrival(self, upload: Upload) -> AsyncIterator[IncomingSegment]:
        async with self._files.create_incoming(upload.id, upload.size) as incoming:
            self.arrivals[incoming] = upload
            self.changed.notify()
            try:
                yield incoming
            finally:
                self.arrivals.pop(incoming, None)

    async def _wait_for_space(self, segment_id: str, size: int, *, is_repeat: bool) -> None:
        """Repeats of saved segments have `capacity_bytes` of their own, so that they displace no new segment."""

        def count_entries() -> int:
            return len(self.entries) + len(self.lost_entries)

        def has_space() -> bool:
            if segment_id in self.entries:  # A repeat replaces the file.
                return True
            used_bytes = self._repeat_bytes if is_repeat else self.used_bytes - self._repeat_bytes
            needed_bytes = used_bytes + self._files.incoming_bytes + size
            return needed_bytes <= self.capacity_bytes and count_entries() < MAX_ENTRY_COUNT

        if not await self.changed.wait_until(has_space, FULL_WAIT_SECONDS):
            raise OutboxFullError(
                f"The outbox of {self._node.name} holds {count_entries()} unsaved segments with {self.used_bytes} of "
                f"{self.capacity_bytes} bytes. Check 'replayhub status' for unreachable hubs, or raise outbox_size."
            )

    async def complete_entry(self, segment_id: str, status: PublicationStatus) -> None:
        """Remove an entry that a hub reported as "saved", or that a prune in effect made "pruned"."""

        def record_outcome(transaction: Transaction) -> None:
            rows.record_outcome(transaction, segment_id, status)
            if status == "saved":
                loaded_ids = [item.receipt_id for item in publications if not item.is_from_this_process]
                self.receipts.record_upload(transaction, segment_id, loaded_ids)

        async with self._locks.hold(segment_id):
            if segment_id not in self.entries:
                return
            # P1: the outcome is durable on two hubs, so a receipt need not wait for this site's record of it.
            self.entries[segment_id].status = status
            self.changed.notify()
            publications = self.entries[segment_id].publications
            await gather_all(self._database.write(record_outcome), self.records.delete_publications(publications))
            # P1: the site's duty ends only here. Two hubs hold the segment, or it must never be held again.
            if status == "saved":
                with contextlib.suppress(UnavailableError):  # The cache can download it instead.
                    await self._node.cache.move_in(segment_id, self._files.volume)
            await self._files.run_blocking(lambda: self._files.volume.delete_files([segment_id]))
            self._remove_entry(segment_id)
        await self._node.cache.reclaim_space(0)

    async def quarantine_if_damaged(self, segment_id: str) -> None:
        """Hash the file of a queued entry, and record whether it is intact, unreadable or lost."""
        volume = self._files.volume
        async with self._locks.hold(segment_id):
            entry, status = self.entries.get(segment_id), volume.get_status(segment_id)
            if entry is None or entry.status != "queued":
                return
            try:
                header = await self._files.verify_file(segment_id)
            except DiskError as error:  # P1: this is the only copy, so an unreadable file stays queued.
                entry.is_unreadable, entry.verified_status, entry.last_error = True, None, str(error)
                return
            if header is None:
                with contextlib.suppress(UnavailableError):  # The next start finds the damage again.
                    await self._files.run_blocking(lambda: volume.quarantine_file(segment_id))
                self._mark_lost(segment_id)
            elif status:
                self._insert_entry(Upload(segment_id, status.size, entry.upload.agent), [], status)
            with contextlib.suppress(StorageFullError):  # A file that was found at the start may have no row yet.
                await self._database.execute(rows.INSERT_UNSAVED, segment_id, entry.upload.size)

    async def requeue_if_present(self, segment_id: str) -> None:
        """Queue a lost entry again if its file has returned, unless that is damaged."""
        async with self._locks.hold(segment_id):
            if segment_id not in self.lost_entries or not self._files.volume.get_status(segment_id):
                return
            with contextlib.suppress(DiskError):  # P1: an unreadable file may be the only copy, so it is queued too.
                if await self._files.verify_file(segment_id) is None:
                    return
            entry = self.lost_entries[segment_id]
            self._insert_entry(entry.upload, [], is_repeat=entry.is_repeat)

    def _mark_lost(self, segment_id: str) -> None:
        logger.error("The outbox file of %s is damaged or missing. Its agent must publish it again.", segment_id)
        self.lost_entries[segment_id] = self.entries[segment_id]
        self._remove_entry(segment_id)

    async def resolve_losses(self, segment_ids: list[str]) -> None:
        """Forget those of the lost `segment_ids` that are pruned, or were saved only after their publication."""
        lookup = self._node.catalog.look_up(segment_ids)
        for segment_id in [*lookup.adds, *lookup.prunes]:
            if segment_id in lookup.prunes or not rows.has_status(self._database, segment_id, "unknown"):
                await self.forget_loss(segment_id)

    async def forget_loss(self, segment_id: str) -> bool:
        """Stop reporting a segment as lost, and return whether it was."""
        async with self._locks.hold(segment_id):
            if segment_id not in self.lost_entries:
                return False
            await self._delete_durably(segment_id)  # Any file of a lost entry has failed verification.
            del self.lost_entries[segment_id]
            return True

    async def remove_discarded(self, segment_id: str, *, is_requested: bool) -> bool:
        """Remove the discarded publications of a queued or lost entry, and return whether that deleted the entry.

        `is_requested` means that the user is discarding the present file. Otherwise, a stored discard is repeated.
        """
        async with self._locks.hold(segment_id):
            entry = self.entries.get(segment_id) or self.lost_entries.get(segment_id)
            if entry is None:
                return False
            if not is_requested and all(map(self.records.is_discarded, entry.publications)):
                await self._record_unmatched_file(entry)
            discarded = list(filter(self.records.is_discarded, entry.publications))
            if discarded != entry.publications:
                await self._remove_publications(entry, discarded)
                return False
            # P1: each receipt has a record, and the site's own user has withdrawn every one of them by name.
            await self._delete_durably(segment_id)
            if not self.lost_entries.pop(segment_id, None):
                self._remove_entry(segment_id)
            return True

    async def _record_unmatched_file(self, entry: OutboxEntry) -> None:
        """Add a publication of unknown order if none of `entry` wrote its file, which may follow the discard (P1)."""
        status = self._files.volume.get_status(entry.upload.id)
        if status is None and not self._files.is_absent(entry.upload.id):
            time = self._node.environment.get_wall_time()
        elif status and not any(item.matches_file(status.modified_time) for item in entry.publications):
            time = abs(status.modified_time)
        else:
            return
        publication = Publication(entry.upload.id, UNRECORDED_AGENT, time)
        with contextlib.suppress(StorageFullError):  # The next start compares the file again.
            await self.records.store_publications([publication])
        entry.set_publications([*entry.publications, publication])

    async def _delete_durably(self, segment_id: str) -> None:
        def delete_and_sync() -> None:
            self._files.volume.delete_files([segment_id])
            self._files.volume.sync_names([segment_id])

        await self._files.run_blocking(delete_and_sync)
        await self._database.execute(rows.DELETE_UNSAVED, segment_id)
        await self.records.delete_publications(self.list_publications([segment_id]))

    def _remove_entry(self, segment_id: str) -> None:
        entry = self.entries.pop(segment_id)
        self.used_bytes -= entry.upload.size
        self._repeat_bytes -= entry.upload.size * entry.is_repeat
        self.changed.notify()

    def _apply_prunes(self, transaction: Transaction, segment_ids: list[str]) -> None:
        def queue_deletions() -> None:
            self._pruned_ids += filter(self.entries.__contains__, segment_ids)
            self.changed.notify()

        # The prune record answers receipts from now on. If the process ends before it deletes a file, the next one
        # queues that file again, and its uploader finds the prune.
        rows.delete_publications(transaction, segment_ids)
        self.receipts.delete_rows(transaction, segment_ids)
        self.unpruned_discards.delete_rows(transaction, segment_ids)
        transaction.on_commit(queue_deletions)

    async def delete_pruned(self) -> None:
        """Wait for a pruned entry, and remove it."""
        await self.changed.wait_until(lambda: self._pruned_ids)
        await self.complete_entry(self._pruned_ids.pop(), "pruned")

    def get_statuses(self, segment_ids: list[str], *, skip_damaged_adds: bool = False) -> list[PublicationStatus]:
        """Return the status of the latest known publication of each segment."""
        lookup = self._node.catalog.look_up(segment_ids, skip_damaged_adds=skip_damaged_adds)
        statuses: dict[str, PublicationStatus] = dict.fromkeys(lookup.adds, "saved")
        statuses.update(rows.read_outcomes(self._database, segment_ids))
        statuses.update({key: self.entries[key].status for key in self.entries.keys() & segment_ids})
        statuses.update(dict.fromkeys(lookup.prunes, "pruned"))
        return [statuses.get(segment_id, "unknown") for segment_id in segment_ids]
