"""Obtains the replicas that this hub should hold, fewest copies first, and finds out which segments are lost (P2).

A missing replica's row only names a candidate. Each batch is derived from the hubs that are present when it starts, and
ends when they change, so no request outlasts its cause.
"""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import AsyncIterator

from replayhub.concurrency import Signal, gather_all, map_concurrently
from replayhub.errors import ReplayHubError
from replayhub.hub.replicas.index import LOST, NO_PARTNER, UNAVAILABLE, UNCHECKED_PARTNER, Replica, ReplicaState
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.rebalancing import IDLE_SECONDS, MoveQueue
from replayhub.hub.replication.repair_plan import is_surplus
from replayhub.hub.replication.replica_query import SURVEY_BATCH_SIZE, SURVEY_TIMEOUT_SECONDS, Survey, Surveyor
from replayhub.hub.replication.topology import Topology
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.node.placement import COPY_COUNT, Placement
from replayhub.store.small_segments import MAX_SMALL_SEGMENT_BYTES
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.replication import MAX_SMALL_REPLICA_COUNT, AcquireReplicas, ReadSmallReplicas

logger = logging.getLogger(__name__)

ACQUISITION_BATCH_SIZE = 64
ACQUISITION_CONCURRENCY = 8
ACQUISITION_CONCURRENCY_DURING_UPLOADS = 2
LOST_BATCH_PAUSE_SECONDS = 0.5


class Rereplicator:
    def __init__(
        self, node: Node, replicas: ReplicaStore, surveyor: Surveyor, topology: Topology, moves: MoveQueue
    ) -> None:
        self._node = node
        self._replicas = replicas
        self._index = replicas.index
        self._surveyor = surveyor
        self._topology = topology
        self._moves = moves
        self._acquisition_count = 0
        self._acquisition_ended = Signal()
        self._replicated_ids: set[str] = set()  # Those of the current batch for which its survey found a replica.
        node.cache.may_be_last_copy = self._lacks_known_replica

    def _lacks_known_replica(self, segment_id: str) -> bool:
        if segment_id in self._replicated_ids:
            return False  # R5: another hub holds a replica, so the cached file is not the last copy.
        rows = self._index.get_replicas([segment_id])
        return any(row.state == ReplicaState.MISSING and row.partner in (NO_PARTNER, UNAVAILABLE, LOST) for row in rows)

    async def acquire_missing_replicas(self) -> None:
        due = await self._index.wait_for_due(ReplicaState.MISSING, SURVEY_BATCH_SIZE)
        try:
            await self._acquire_batch(due)
        finally:
            self._replicated_ids = set()

    async def _acquire_batch(self, due: list[Replica]) -> None:
        view, reachable_links = self._topology.get_view(), set(self._node.links.list_reachable())

        def is_current() -> bool:
            # A peer may request copies for an outage that ends before it changes this hub's own view.
            return view == self._topology.get_view() and reachable_links.issuperset(self._node.links.list_reachable())

        # The pace of a backlog of large transfers is that of the link.
        quick_count = sum(item.size <= MAX_SMALL_SEGMENT_BYTES or item.partner in (UNAVAILABLE, LOST) for item in due)
        async with self._index.pacer.pace_batch(quick_count):
            due = await self._select_needed(await self._replicas.exclude_pruned(due), Placement(view.weights))
            acquired_ids = await self._acquire_small_replicas(due)
        replicas = [replica for replica in due if replica.id not in acquired_ids][:ACQUISITION_BATCH_SIZE]
        failed: list[Replica] = []

        async def acquire_replica(replica: Replica) -> None:
            async with self._hold_transfer_slot():
                # After a change of the hubs, the row stays due for the next batch.
                if is_current() and not await self._replicas.try_acquisition(replica.get_upload()):
                    failed.append(replica)

        await map_concurrently(acquire_replica, replicas, ACQUISITION_CONCURRENCY)
        if failed:
            # With `should_recheck`, the holders look for another hub.
            survey = await self._surveyor.survey_hubs([replica.id for replica in failed], should_recheck=True)
            await self._delegate_cached(failed, survey)
            await self._record_failures(failed, survey)

    def _find_excess_ids(self, replicas: list[Replica]) -> set[str]:
        """Return the IDs of the requested copies for other homes that would take the space reserved for uploads."""
        if not (reserve_bytes := self._surveyor.get_upload_reserve_bytes()):
            return set()
        members, excess_ids = Placement.from_settings(self._node.catalog.settings), set()
        spare_bytes = self._replicas.get_spare_bytes() - reserve_bytes
        for replica in replicas:
            is_optional = replica.size > spare_bytes and replica.partner == UNCHECKED_PARTNER
            if is_optional and self._node.name not in members.select_homes(replica.id):
                excess_ids.add(replica.id)
            else:
                spare_bytes -= replica.size
        return excess_ids

    async def _select_needed(self, replicas: list[Replica], placement: Placement) -> list[Replica]:
        """Return the `replicas` to transfer now. Only a home that knows of a holder needs no survey."""
        own_name, excess_ids = self._node.name, self._find_excess_ids(replicas)
        doubtful = [
            item
            for item in replicas
            if item.partner != UNCHECKED_PARTNER
            or item.id in excess_ids
            or own_name not in placement.select_homes(item.id)
        ]
        if not doubtful:
            return replicas
        survey = await self._surveyor.survey_hubs([replica.id for replica in doubtful])
        self._replicated_ids = {replica.id for replica in doubtful if survey.count_replicas(replica.id)}

        def is_futile(replica: Replica) -> bool:
            if len(survey.holders[replica.id]) < COPY_COUNT:
                return not survey.has_source(replica.id)
            ranking, hubs = placement.rank_hubs(replica.id), survey.get_availability(replica, placement)
            return replica.partner == UNAVAILABLE or is_surplus(own_name, ranking, hubs)

        # The size proves nothing: a file from a backup may be another stored file of the segment than the row's.
        absent = [replica for replica in doubtful if not self._node.durable_files.volume.get_status(replica.id)]
        futile = {replica.id: replica for replica in absent if is_futile(replica)}
        await self._record_failures(list(futile.values()), survey)
        # P2: each has a holder, which reports the shortfall and repeats its request at a hub that has space.
        refused_ids = excess_ids & self._replicated_ids & {replica.id for replica in absent}
        await self._replicas.abandon_missing(sorted(refused_ids))
        lost_count = sum(replica.partner == LOST for replica in futile.values())
        if lost_count == SURVEY_BATCH_SIZE and self._moves.has_recent_upload():
            # R18: any hub's restart makes all lost rows due, and an upload's commits would wait behind their batches.
            await asyncio.sleep(LOST_BATCH_PAUSE_SECONDS)
        return [replica for replica in replicas if replica.id not in futile and replica.id not in refused_ids]

    async def _delegate_cached(self, failed: list[Replica], survey: Survey) -> None:
        """Ask another hub to store each segment that is only in a cache, because it has no holder that would ask."""
        uploads: defaultdict[str, list[Upload]] = defaultdict(list)
        for replica in failed:
            if survey.has_source(replica.id) and not survey.count_replicas(replica.id):
                accepting = survey.find_accepting(replica)
                if names := [link.name for link in self._node.list_sources(replica.id) if link.name in accepting]:
                    uploads[names[0]].append(replica.get_upload())
        await self._surveyor.request_acquisitions(
            (name, AcquireReplicas(batch, copy_count=0)) for name, batch in uploads.items()
        )

    async def _record_failures(self, failed: list[Replica], survey: Survey) -> None:
        listed = self._node.catalog.look_up(replica.id for replica in failed).adds

        def is_obsolete(replica: Replica) -> bool:
            # Two other hubs hold the segment, or no hub listed it; in that case any holder still completes the upload.
            # A silent hub may have an add that has yet to arrive, and may still count on this replica.
            if len(survey.holders[replica.id]) >= COPY_COUNT or (replica.id not in listed and survey.is_complete):
                return True
            # R13: a leaving hub without a file has nothing to hand over. The homes' census keeps track of the segment.
            return not self._replicas.is_active and self._node.durable_files.is_absent(replica.id)

        retried = [item._replace(partner=_classify_failure(item, survey)) for item in failed if not is_obsolete(item)]
        known_lost_ids = {replica.id for replica in failed if replica.partner == LOST}
        if lost_ids := [item.id for item in retried if item.partner == LOST and item.id not in known_lost_ids]:
            logger.error("No hub has a copy of these segments, so they are lost: %s", " ".join(lost_ids))
        obsolete_ids, files = [replica.id for replica in failed if is_obsolete(replica)], self._node.durable_files
        # The back-off ends with the row, and the holders would request a new one at once.
        self._surveyor.defer_acquisitions(
            item for item in obsolete_ids if files.get_creation_error() or not files.is_absent(item)
        )
        await self._replicas.abandon_missing(obsolete_ids)
        await self._index.record_attempts(settled=[], unsettled=retried)

    @contextlib.asynccontextmanager
    async def _hold_transfer_slot(self) -> AsyncIterator[None]:
        """R18: TCP shares a link by connection, so repair uses fewer of them while this hub receives uploads."""
        while self._acquisition_count >= ACQUISITION_CONCURRENCY_DURING_UPLOADS and self._moves.has_recent_upload():
            await self._acquisition_ended.wait(IDLE_SECONDS)
        self._acquisition_count += 1
        try:
            yield
        finally:
            self._acquisition_count -= 1
            self._acquisition_ended.notify()

    async def _acquire_small_replicas(self, replicas: list[Replica]) -> set[str]:
        """Obtain the small ones of `replicas` in batches, each from its best source only. Return the acquired IDs."""
        by_source: defaultdict[HubLink, list[Replica]] = defaultdict(list)
        for replica in replicas:
            if replica.size <= MAX_SMALL_SEGMENT_BYTES and (links := self._node.list_sources(replica.id)):
                by_source[links[0]].append(replica)
        acquired_ids: set[str] = set()

        async def acquire_from(link: HubLink, batch: list[Replica]) -> None:
            with contextlib.suppress(ReplayHubError):  # Single transfers follow, with failover and a logged cause.
                contents = await link.channel.call(
                    ReadSmallReplicas([item.id for item in batch]), SURVEY_TIMEOUT_SECONDS
                )
                if received := {replica: contents[replica.id] for replica in batch if replica.id in contents}:
                    acquired_ids.update(await self._replicas.store_small_replicas(received))

        await gather_all(
            *(
                acquire_from(link, group[start : start + MAX_SMALL_REPLICA_COUNT])
                for link, group in by_source.items()
                if len(group) > 1 and self._replicas.is_accepting and not self._node.durable_files.get_creation_error()
                for start in range(0, len(group), MAX_SMALL_REPLICA_COUNT)
            )
        )
        return acquired_ids


def _classify_failure(replica: Replica, survey: Survey) -> str:
    """Return the new `partner` of a missing replica. One survey can miss a copy that is moving, so a loss takes two."""
    if survey.count_replicas(replica.id):
        return UNCHECKED_PARTNER  # Its holder reports the shortfall.
    if survey.has_source(replica.id):
        return NO_PARTNER
    return LOST if replica.partner == LOST or (replica.partner == UNAVAILABLE and survey.is_complete) else UNAVAILABLE
