"""The durable queue of segments that are not saved yet, and the record of what this site's agents published."""

import contextlib
import logging
from collections.abc import AsyncIterable, AsyncIterator, Iterable
from dataclasses import dataclass, field

from replayhub.catalog.database import ID_IN_LIST, Transaction, encode_list
from replayhub.concurrency import KeyedLock, Signal
from replayhub.errors import LimitExceededError, OutboxFullError, StorageFullError
from replayhub.node.base import Node
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import SHARDS, Chunk, DiskError
from replayhub.transport.messages.agent import Flush, GetReceipts, PublicationStatus
from replayhub.transport.messages.base import Upload, UploadResult
from replayhub.transport.service import Principal

logger = logging.getLogger(__name__)

MAX_ENTRY_COUNT = 100_000
FULL_WAIT_SECONDS = 1.0
UNKNOWN_AGENT = "unknown"  # For a file whose row was lost. Any agent may have published it.

_SCHEMA = """
CREATE TABLE IF NOT EXISTS publications (
    id BLOB, agent TEXT, status TEXT NOT NULL, time REAL NOT NULL, PRIMARY KEY (id, agent)) WITHOUT ROWID;
"""


@dataclass
class OutboxEntry:
    upload: Upload
    time: float
    agent_names: set[str] = field(default_factory=set)
    status: PublicationStatus = "queued"  # Another status means that its removal has begun.
    last_error: str | None = None


class Outbox:
    """The files in the durable volume are the queue. Rows only attribute them to agents and remember outcomes."""

    def __init__(self, node: Node, capacity_bytes: int) -> None:
        node.database.create_tables(_SCHEMA)
        self.entries: dict[str, OutboxEntry] = {}
        self.arrivals: dict[IncomingSegment, Upload] = {}  # Publications in progress, until the uploader takes them.
        self.used_bytes = 0
        self.changed = Signal()
        self._node = node
        self._database = node.database
        self._files = node.durable_files
        self._capacity_bytes = capacity_bytes
        self._locks = KeyedLock()
        self._pruned_ids: list[str] = []
        node.catalog.prune_listeners.append(self._apply_prunes)
        self._load_entries()

    def _load_entries(self) -> None:
        volume, publications = self._files.volume, []
        for segment_id in (segment_id for shard in SHARDS for segment_id in volume.list_ids(shard)):
            if status := volume.get_status(segment_id):
                rows = self._database.query("SELECT time, agent FROM publications WHERE id = unhex(?)", segment_id)
                for time, agent_name in rows or [(self._node.environment.get_wall_time(), UNKNOWN_AGENT)]:
                    publications.append((time, Upload(segment_id, status.size, agent_name)))
        for time, upload in sorted(publications, key=lambda publication: publication[0]):
            self._insert_entry(upload, time)

    def _insert_entry(self, upload: Upload, time: float) -> None:
        previous = self.entries.get(upload.id)
        self.used_bytes += upload.size - (previous.upload.size if previous else 0)
        entry = self.entries.setdefault(upload.id, OutboxEntry(upload, time))
        entry.upload = upload
        entry.agent_names.add(upload.agent)
        self.changed.notify()

    async def enqueue(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        self._node.catalog.check_not_pruned(upload.id)
        await self._node.cache.reclaim_space(0, extra_disk_bytes=upload.size)
        await self._wait_for_space(upload.size)
        time = self._node.environment.get_wall_time()
        sql = "INSERT OR REPLACE INTO publications VALUES (unhex(?), ?, 'queued', ?)"
        try:
            async with self._announce_arrival(upload) as incoming:
                await incoming.receive(chunks)
                async with self._locks.hold(upload.id):
                    await incoming.publish_durably(self._database.execute(sql, upload.id, upload.agent, time))
                    self._insert_entry(upload, time)
        except StorageFullError as error:
            raise OutboxFullError(f"The outbox of {self._node.name} has no space. {error}") from error
        # The verified file and its name are synced, and every start queues all such files again.
        return UploadResult("queued")

    @contextlib.asynccontextmanager
    async def _announce_arrival(self, upload: Upload) -> AsyncIterator[IncomingSegment]:
        async with self._files.create_incoming(upload.id, upload.size) as incoming:
            self.arrivals[incoming] = upload
            self.changed.notify()
            try:
                yield incoming
            finally:
                self.arrivals.pop(incoming, None)

    async def _wait_for_space(self, size: int) -> None:
        if size > self._capacity_bytes:
            raise LimitExceededError(f"The segment has {size} bytes, but outbox_size is {self._capacity_bytes} bytes.")

        def has_space() -> bool:
            needed_bytes = self.used_bytes + self._files.incoming_bytes + size
            return needed_bytes <= self._capacity_bytes and len(self.entries) < MAX_ENTRY_COUNT

        if not await self.changed.wait_until(has_space, FULL_WAIT_SECONDS):
            raise OutboxFullError(
                f"The outbox of {self._node.name} holds {len(self.entries)} unsaved segments with {self.used_bytes} of "
                f"{self._capacity_bytes} bytes. Check 'replayhub status' for unreachable hubs, or raise outbox_size."
            )

    async def complete_entry(self, segment_id: str, status: PublicationStatus) -> None:
        """Remove an entry that a hub reported as "saved", or that a prune in effect made "pruned"."""
        async with self._locks.hold(segment_id):
            if segment_id not in self.entries:
                return
            # P1: the outcome is durable on two hubs, so a receipt need not wait for this site's record of it.
            self.entries[segment_id].status = status
            self.changed.notify()
            await self._database.execute("UPDATE publications SET status = ? WHERE id = unhex(?)", status, segment_id)
            # P1: the site's duty ends only here. Two hubs hold the segment, or it must never be held again.
            if status == "saved":
                await self._node.cache.move_in(segment_id, self._files.volume)
            else:
                await self._files.run_blocking(lambda: self._files.volume.delete_files([segment_id]))
            self._remove_entry(segment_id)
        await self._node.cache.reclaim_space(0)

    async def quarantine_if_damaged(self, segment_id: str) -> None:
        async with self._locks.hold(segment_id):
            with contextlib.suppress(DiskError):  # P1: this is the only copy, so an unreadable file stays queued.
                if segment_id in self.entries and not await self._files.verify_file(segment_id):
                    logger.error("The outbox file of %s is damaged. Its agent must publish it again.", segment_id)
                    await self._files.run_blocking(lambda: self._files.volume.quarantine_file(segment_id))
                    self._remove_entry(segment_id)

    async def discard_entry(self, segment_id: str) -> bool:
        """Delete an entry, and return whether it existed."""

        def delete_durably() -> None:
            self._files.volume.delete_files([segment_id])
            self._files.volume.sync_names([segment_id])

        async with self._locks.hold(segment_id):
            if segment_id not in self.entries:
                return False
            # The site's own user withdraws the publication. The deletion is synced, so no restart queues it again.
            await self._files.run_blocking(delete_durably)
            self._remove_entry(segment_id)
            return True

    def _remove_entry(self, segment_id: str) -> None:
        self.used_bytes -= self.entries.pop(segment_id).upload.size
        self.changed.notify()

    def _apply_prunes(self, transaction: Transaction, segment_ids: list[str]) -> None:
        def queue_deletions() -> None:
            self._pruned_ids += filter(self.entries.__contains__, segment_ids)
            self.changed.notify()

        # The prune record answers receipts from now on. If the process ends before it deletes a file, the next one
        # queues that file again, and its uploader finds the prune.
        transaction.execute(f"DELETE FROM publications WHERE {ID_IN_LIST}", encode_list(segment_ids))
        transaction.on_commit(queue_deletions)

    async def delete_pruned(self) -> None:
        """Wait for a pruned entry, and remove it."""
        await self.changed.wait_until(lambda: self._pruned_ids)
        await self.complete_entry(self._pruned_ids.pop(), "pruned")

    def find_published(self, agent_name: str, segment_ids: Iterable[str]) -> set[str]:
        sql = f"SELECT id FROM publications WHERE {ID_IN_LIST} AND agent = ?"
        return {digest.hex() for (digest,) in self._database.query(sql, encode_list(segment_ids), agent_name)}

    def find_first_publication(self, segment_id: str) -> tuple[str, float] | None:
        """Return the agent that first published a segment at this site, and the time."""
        sql = "SELECT agent, time FROM publications WHERE id = unhex(?) ORDER BY time LIMIT 1"
        return next(iter(self._database.query(sql, segment_id)), None)

    async def handle_get_receipts(self, _principal: Principal, request: GetReceipts) -> list[PublicationStatus]:
        def get_entry_statuses() -> dict[str, PublicationStatus]:
            return {segment_id: self.entries[segment_id].status for segment_id in self.entries.keys() & request.ids}

        await self.changed.wait_until(lambda: "queued" not in get_entry_statuses().values(), request.wait_seconds)
        lookup = self._node.catalog.look_up(request.ids)
        sql = f"SELECT lower(hex(id)), status FROM publications WHERE {ID_IN_LIST} AND status != 'queued'"
        statuses: dict[str, PublicationStatus] = dict.fromkeys(lookup.adds, "saved")
        statuses.update(self._database.query(sql, encode_list(request.ids)))
        statuses.update(get_entry_statuses())
        statuses.update(dict.fromkeys(lookup.prunes, "pruned"))
        return [statuses.get(segment_id, "unknown") for segment_id in request.ids]

    async def handle_flush(self, _principal: Principal, request: Flush) -> int:
        def count_queued() -> int:
            agent_names = {request.agent, UNKNOWN_AGENT}
            return sum(not agent_names.isdisjoint(entry.agent_names) for entry in self.entries.values())

        await self.changed.wait_until(lambda: count_queued() == 0, request.wait_seconds)
        return count_queued()
