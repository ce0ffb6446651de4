"""Keeps two copies of every segment that this hub holds, and moves them to their homes (P2)."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence

from replayhub.concurrency import Signal, gather_all, map_concurrently
from replayhub.errors import ReplayHubError, SegmentPrunedError
from replayhub.hub.author import RecordAuthor
from replayhub.hub.moves import IDLE_SECONDS, MoveQueue
from replayhub.hub.repair_plan import HubAvailability, plan_repair
from replayhub.hub.replica_index import UNCHECKED_PARTNER, Replica, ReplicaState, split_by_size
from replayhub.hub.replicas import ReplicaStore
from replayhub.hub.survey import SURVEY_TIMEOUT_SECONDS, Survey, Surveyor
from replayhub.hub.topology import Topology
from replayhub.node.base import Node
from replayhub.node.links import HubLink, call_each
from replayhub.node.placement import COPY_COUNT
from replayhub.store.small_segments import MAX_SMALL_SEGMENT_BYTES
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.replication import (
    MAX_SMALL_REPLICA_COUNT,
    AcquireReplicas,
    ReadSmallReplicas,
    ReportSettled,
)

CHECK_BATCH_SIZE = 512
ACQUISITION_BATCH_SIZE = 64
ACQUISITION_CONCURRENCY = 8
ACQUISITION_CONCURRENCY_DURING_UPLOADS = 2
MIN_DEFERRABLE_BYTES = MAX_SMALL_SEGMENT_BYTES + 1  # Smaller replicas move at once, in batches.
TOPOLOGY_INTERVAL_SECONDS = 0.5
CHECK_INTERVAL_SECONDS = 0.3  # A check calls every peer, however few replicas it covers.
UPLOAD_COMPLETION_ATTEMPT = 5  # About seven seconds, by which an upload that is still running has created its own add.


class Repairer:
    def __init__(
        self,
        node: Node,
        replicas: ReplicaStore,
        surveyor: Surveyor,
        topology: Topology,
        author: RecordAuthor,
        moves: MoveQueue,
    ) -> None:
        self._node = node
        self._replicas = replicas
        self._index = replicas.index
        self._surveyor = surveyor
        self._topology = topology
        self._author = author
        self._moves = moves
        self._acquisition_count = 0
        self._acquisition_ended = Signal()

    async def check_held_replicas(self) -> None:
        """Take one step for a batch of due replicas. A sweep runs only between batches, so it misses none of them."""
        await self._topology.apply_changes()
        due: list[Replica] = []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(TOPOLOGY_INTERVAL_SECONDS):
                due = await self._index.wait_for_due(ReplicaState.HELD, CHECK_BATCH_SIZE)
        replicas = []
        for replica in await self._exclude_pruned(due):
            if self._replicas.has_file(replica):
                replicas.append(replica)
            elif header := await self._replicas.verify_replica(replica.id):
                await self._index.insert_held([replica._replace(size=header.size).get_upload()])
        if replicas:
            survey = await self._surveyor.survey_hubs([replica.id for replica in replicas])
            if self._node.is_ready:  # Otherwise, a missing add is more likely one that has yet to arrive.
                await self._complete_uploads(replicas, survey)
            await self._execute_plans(replicas, survey)
            if len(due) < CHECK_BATCH_SIZE and self._has_space_for_batch(replicas):
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    def _has_space_for_batch(self, replicas: list[Replica]) -> bool:
        """Near its cap, a hub must evict surplus replicas promptly, or it refuses uploads because of them."""
        spare_bytes = self._replicas.get_bytes_under_cap()
        return spare_bytes is None or spare_bytes > CHECK_BATCH_SIZE * max(replica.size for replica in replicas)

    async def acquire_missing_replicas(self) -> None:
        due = await self._index.wait_for_due(ReplicaState.MISSING, CHECK_BATCH_SIZE)
        due = await self._exclude_pruned(due)
        acquired_ids = await self._acquire_small_replicas(due)
        replicas = [replica for replica in due if replica.id not in acquired_ids][:ACQUISITION_BATCH_SIZE]
        uploads = [replica.get_upload() for replica in replicas]
        outcomes = await map_concurrently(self._try_acquisition, uploads, ACQUISITION_CONCURRENCY)
        failed = [replica for replica, is_acquired in zip(replicas, outcomes, strict=True) if not is_acquired]
        if not failed:
            return
        failed_ids = [replica.id for replica in failed]
        survey = await self._surveyor.survey_hubs(failed_ids, should_recheck=True)  # Holders look for another hub.
        listed = self._node.catalog.look_up(failed_ids).adds
        # Two other hubs hold the segment, or no hub listed it; in that case any holder still completes the upload.
        await self._replicas.abandon_missing(
            [item for item in failed_ids if len(survey.holders[item]) >= COPY_COUNT or item not in listed]
        )
        await self._index.record_attempts(settled=[], unsettled=failed)

    async def _try_acquisition(self, replica: Upload) -> bool:
        """R18: TCP shares a link by connection, so repair uses fewer of them while this hub receives uploads."""
        while self._acquisition_count >= ACQUISITION_CONCURRENCY_DURING_UPLOADS and self._moves.has_recent_upload():
            await self._acquisition_ended.wait(IDLE_SECONDS)
        self._acquisition_count += 1
        try:
            return await self._replicas.try_acquisition(replica)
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
                if len(group) > 1 and self._replicas.is_accepting
                for start in range(0, len(group), MAX_SMALL_REPLICA_COUNT)
            )
        )
        return acquired_ids

    async def _exclude_pruned(self, replicas: list[Replica]) -> list[Replica]:
        prunes = self._node.catalog.look_up(replica.id for replica in replicas).prunes
        await self._index.set_state(prunes, ReplicaState.PRUNED)
        return [replica for replica in replicas if replica.id not in prunes]

    async def _complete_uploads(self, replicas: list[Replica], survey: Survey) -> None:
        """R5: list the verified bytes that an interrupted upload left without an add."""

        async def complete_upload(replica: Replica) -> None:
            other_holders = sorted(survey.holders[replica.id] - {self._node.name})
            vouchers = await self._surveyor.collect_vouches(other_holders, [replica.id])
            if vouchers[replica.id] and (header := await self._replicas.verify_replica(replica.id)):
                with contextlib.suppress(SegmentPrunedError):  # R4: this copy and another one were verified just now.
                    await self._author.publish_add(replica.get_upload(), header)

        listed = self._node.catalog.look_up(replica.id for replica in replicas).adds
        overdue = [
            item for item in replicas if item.id not in listed and item.attempt_count >= UPLOAD_COMPLETION_ATTEMPT
        ]
        await map_concurrently(complete_upload, overdue, ACQUISITION_CONCURRENCY)

    async def _execute_plans(self, replicas: list[Replica], survey: Survey) -> None:
        own_name, placement = self._node.name, self._topology.get_placement()
        accepting = {name for name, state in survey.states.items() if state.is_accepting}
        availability = HubAvailability(accepting, awaited=placement.weights.keys() - survey.states.keys())
        listed = self._node.catalog.look_up(replica.id for replica in replicas).adds
        may_defer = self._replicas.is_accepting and self._has_space_for_batch(replicas)
        deferrable_ids: set[str] = set()
        acquisitions: defaultdict[str, list[Replica]] = defaultdict(list)
        evictions: defaultdict[tuple[str, ...], list[Replica]] = defaultdict(list)
        settled: list[Replica] = []
        unsettled: list[Replica] = []
        for replica in replicas:
            ranking, holders = placement.rank_hubs(replica.id), survey.holders[replica.id]
            plan = plan_repair(own_name, ranking, holders, replica.partner, availability)
            # A first upload sends its own second copy. A saved segment must not wait for a duplicate, which may stall.
            if replica.id in listed or replica.id not in self._node.durable_files.incoming_ids:
                for name in plan.acquirers:
                    acquisitions[name].append(replica)
            if plan.is_move and may_defer and replica.size >= MIN_DEFERRABLE_BYTES:
                deferrable_ids.add(replica.id)
            if plan.vouchers and replica.id in listed:
                evictions[tuple(sorted(plan.vouchers))].append(replica)
            outcome = settled if plan.is_settled and replica.id in listed else unsettled
            outcome.append(self._update_partner(replica, ranking, survey))
        await gather_all(
            *(self._request_acquisitions(name, batch, deferrable_ids) for name, batch in acquisitions.items()),
            *(self._evict_surplus(vouchers, batch) for vouchers, batch in evictions.items()),
        )
        await self._index.record_attempts(settled, unsettled)
        # A report reschedules a row that is being checked. Reporting that row too would livelock its two holders.
        settled_ids = [item.id for item in self._index.get_replicas(item.id for item in settled) if item.due is None]
        await gather_all(*(self._report_settled(link, settled_ids, survey) for link in self._node.links))

    def _update_partner(self, replica: Replica, ranking: list[str], survey: Survey) -> Replica:
        for name in ranking:
            if name != self._node.name and name in survey.holders[replica.id]:
                return replica._replace(partner=name, partner_generation=survey.states[name].disk.generation)
        return replica._replace(partner="") if replica.partner in {UNCHECKED_PARTNER, *survey.states} else replica

    async def _request_acquisitions(self, hub_name: str, replicas: list[Replica], deferrable_ids: set[str]) -> None:
        request = AcquireReplicas(
            segments=[replica.get_upload() for replica in replicas if replica.id not in deferrable_ids],
            deferrable=[replica.get_upload() for replica in replicas if replica.id in deferrable_ids],
        )
        await call_each((link for link in self._node.links if link.name == hub_name), request)

    async def _report_settled(self, link: HubLink, settled_ids: list[str], survey: Survey) -> None:
        if segment_ids := [item for item in settled_ids if link.name in survey.holders[item]]:
            await call_each([link], ReportSettled(segment_ids))

    async def _evict_surplus(self, voucher_names: Sequence[str], replicas: list[Replica]) -> None:
        for segment_ids in split_by_size(replicas):
            with self._replicas.mark_for_eviction(segment_ids) as nonce:
                vouchers = await self._surveyor.collect_vouches(voucher_names, segment_ids, nonce)
                vouched_ids = [item for item in segment_ids if len(vouchers[item]) >= COPY_COUNT]
                await self._replicas.evict_replicas(vouched_ids, nonce)
