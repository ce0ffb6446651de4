"""Lists the verified bytes that an interrupted upload left without an add (R5)."""

import contextlib
import logging
from collections.abc import Sequence, Set

import msgspec

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import Transaction
from replayhub.concurrency import Signal, map_concurrently
from replayhub.errors import ReplayHubError, SchemaMismatchError, SegmentPrunedError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.replicas.index import Replica
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.replica_query import SURVEY_BATCH_SIZE, Surveyor
from replayhub.names import is_publisher
from replayhub.node.links import HubLink
from replayhub.node.range_uploader import OutgoingFile, RangeUploader
from replayhub.node.schemas import check_schema
from replayhub.segment.header import SegmentHeader

logger = logging.getLogger(__name__)

COMPLETION_CONCURRENCY = 8
MIN_ATTEMPT_COUNT = 5  # About seven seconds, by which an upload that is still running has created its own add.


class UploadCompleter:
    """Its state is only in memory: a replica stays due until its segment is listed.

    A replica is *blocked* if its publisher is unknown, because no recall would select its add, or if the schemas refuse
    it. It is kept and repaired like any other, until a publication lists it, the schemas change or its ID is pruned.
    """

    def __init__(
        self,
        catalog: Catalog,
        replicas: ReplicaStore,
        surveyor: Surveyor,
        author: RecordWriter,
        uploader: RangeUploader,
    ) -> None:
        self.blocked: dict[str, tuple[str, SegmentHeader | None]] = {}  # By ID: the site, and any refused header.
        self._catalog = catalog
        self._replicas = replicas
        self._surveyor = surveyor
        self._author = author
        self._uploader = uploader
        self._queue: dict[str, tuple[Replica, list[str], Sequence[HubLink]]] = {}
        self._queued = Signal()
        catalog.add_listeners.append(lambda transaction, adds: self._unblock_ids(transaction, [add.id for add in adds]))
        catalog.prune_listeners.append(self._unblock_ids)

    def group_blocked_ids(self, max_group_size: int) -> dict[str, list[str]]:
        """Return the first blocked IDs of each site."""
        groups: dict[str, list[str]] = {}
        for segment_id, (site, _) in self.blocked.items():
            if len(group := groups.setdefault(site, [])) < max_group_size:
                group.append(segment_id)
        return groups

    def enqueue_if_overdue(
        self, unlisted: Replica, other_holders: Set[str], full_links: Sequence[HubLink] = ()
    ) -> None:
        """`full_links` are the hubs that may take a second copy above their caps, if none has space for it."""
        _, header = self.blocked.get(unlisted.id, (None, None))
        if unlisted.attempt_count < MIN_ATTEMPT_COUNT or self._block_if_refused(unlisted, header):
            return
        if (other_holders or full_links) and len(self._queue) < SURVEY_BATCH_SIZE:
            self._queue[unlisted.id] = unlisted, sorted(other_holders), full_links
            self._queued.notify()

    async def complete_next_batch(self) -> None:
        await self._queued.wait_until(lambda: self._queue)
        batch, self._queue = self._queue, {}
        await map_concurrently(lambda item: self._try_completion(*item), batch.values(), COMPLETION_CONCURRENCY)

    async def _try_completion(self, replica: Replica, other_holders: list[str], full_links: Sequence[HubLink]) -> None:
        try:
            if other_holders:
                await self._complete_upload(replica, other_holders)
            else:
                await self._send_second_copy(replica, full_links)
        except ReplayHubError as error:  # The replica stays due, so its next check queues it again.
            logger.warning("Completing the upload of %s failed and will be retried: %s", replica.id, error)

    async def _send_second_copy(self, replica: Replica, links: Sequence[HubLink]) -> None:
        """Repair exceeds no cap, so single copies that fill the transit space would never be listed or pruned (R10)."""
        header = await self._replicas.verify_replica(replica.id)
        if header and not self._block_if_refused(replica, header):
            second_copy = msgspec.structs.replace(replica.get_upload(), is_replica=True)
            with self._replicas.open_replica(replica.id) as read_chunks:
                await self._uploader.upload_file(
                    OutgoingFile(second_copy, read_chunks, lambda: list(links), header.size)
                )
            await self._replicas.index.schedule_checks([replica.id])

    async def _complete_upload(self, replica: Replica, other_holders: list[str]) -> None:
        vouchers = await self._surveyor.collect_vouches(other_holders, [replica.id])
        if vouchers[replica.id] and (header := await self._replicas.verify_replica(replica.id)):
            with contextlib.suppress(SegmentPrunedError):  # R4: this copy and another one were verified just now.
                if self._catalog.get_add(replica.id) is None and self._block_if_refused(replica, header):
                    return
                await self._author.publish_add(replica.get_upload(), header)
            await self._replicas.index.schedule_checks([replica.id])

    def _block_if_refused(self, unlisted: Replica, header: SegmentHeader | None) -> bool:
        if reason := self._find_refusal_reason(unlisted, header):
            if unlisted.id not in self.blocked:
                logger.warning("The replica of %s is kept, but not listed. %s", unlisted.id, reason)
            self.blocked[unlisted.id] = unlisted.site, header
        return reason is not None

    def _find_refusal_reason(self, unlisted: Replica, header: SegmentHeader | None) -> str | None:
        if not is_publisher(unlisted.site, unlisted.agent):
            return "The site that published it is unknown."
        try:
            if header:
                check_schema(self._catalog.settings, header)
        except SchemaMismatchError as error:
            return str(error)
        return None

    def _unblock_ids(self, transaction: Transaction, segment_ids: list[str]) -> None:
        def remove_ids() -> None:
            for segment_id in segment_ids:
                self.blocked.pop(segment_id, None)

        transaction.on_commit(remove_ids)
