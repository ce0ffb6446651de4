"""Checks the replicas that this hub holds, and starts the work that keeps two copies of each at its homes (P2).

A check waits for no transfer and no vouch. Those run in `restoration`, `moves`, `eviction` and `upload_completion`.
"""

import asyncio
import contextlib

from replayhub.concurrency import gather_all
from replayhub.hub.replicas.index import NO_PARTNER, UNCHECKED_PARTNER, Replica, ReplicaState
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.eviction import Evictor
from replayhub.hub.replication.repair_plan import plan_repair
from replayhub.hub.replication.replica_query import SURVEY_BATCH_SIZE, SURVEY_TIMEOUT_SECONDS, Survey, Surveyor
from replayhub.hub.replication.topology import Topology
from replayhub.hub.replication.upload_completion import UploadCompleter
from replayhub.node.base import Node
from replayhub.node.links import HubLink, call_each
from replayhub.node.placement import COPY_COUNT, get_cap_bytes
from replayhub.store.small_segments import MAX_SMALL_SEGMENT_BYTES
from replayhub.transport.messages.replication import AcquireReplicas, ReportSettled, SurveyReplicas

MIN_DEFERRABLE_BYTES = MAX_SMALL_SEGMENT_BYTES + 1  # Smaller replicas move at once, in batches.
TOPOLOGY_INTERVAL_SECONDS = 0.5
CHECK_INTERVAL_SECONDS = 0.3  # A check calls every peer, however few replicas it covers.


class Repairer:
    def __init__(
        self,
        node: Node,
        replicas: ReplicaStore,
        surveyor: Surveyor,
        topology: Topology,
        evictor: Evictor,
        completer: UploadCompleter,
    ) -> None:
        self._node = node
        self._replicas = replicas
        self._index = replicas.index
        self._surveyor = surveyor
        self._topology = topology
        self._evictor = evictor
        self._completer = completer

    async def check_held_replicas(self) -> None:
        """Take one step for a batch of due replicas. A sweep runs only between batches, so it misses none of them."""
        await self._topology.apply_changes()
        due: list[Replica] = []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0 if self._topology.is_sweeping else TOPOLOGY_INTERVAL_SECONDS):
                due = await self._index.wait_for_due(ReplicaState.HELD, SURVEY_BATCH_SIZE)
        async with self._index.pacer.pace_batch(len(due)):
            replicas = await self._check_batch(due)
        has_backlog = len(due) == SURVEY_BATCH_SIZE or self._topology.is_sweeping
        if replicas and not has_backlog and self._has_space_for_batch(replicas):
            await asyncio.sleep(CHECK_INTERVAL_SECONDS * self._node.links.get_pacing_factor())

    async def _check_batch(self, due: list[Replica]) -> list[Replica]:
        """Return those of `due` that are live and have a file."""
        replicas = []
        for replica in await self._replicas.exclude_pruned(due):
            if self._replicas.has_file(replica):
                replicas.append(replica)
            else:
                await self._replicas.verify_replica(replica.id)
        if replicas and (doubtful := await self._check_at_homes(replicas)):
            await self._execute_plans(doubtful, await self._surveyor.survey_hubs([item.id for item in doubtful]))
        return replicas

    async def _check_at_homes(self, replicas: list[Replica]) -> list[Replica]:
        """Take the step of those `replicas` that concern only their homes. Return those that need a full survey."""
        placement, reachable = self._topology.get_placement(), self._node.links.list_reachable()
        homes = {replica.id: set(placement.select_homes(replica.id)) for replica in replicas}
        names = set().union(*homes.values())
        links = [link for link in reachable if link.name in names]
        # With a cut link among the reachable hubs, a plan depends on every holder. A full hub needs prompt evictions.
        unreachable_names = self._node.links.list_unreachable_names()
        is_mesh = all(link.state and link.state.unreachable_hubs == unreachable_names for link in reachable)
        if 2 * len(links) >= len(reachable) or not is_mesh or not self._has_space_for_batch(replicas):
            return replicas
        survey = await self._surveyor.survey_links(links, SurveyReplicas(list(homes)))
        clear, new, doubtful = [], [], []
        for replica in replicas:
            holders = survey.holders[replica.id]
            usable = (holders | (survey.find_accepting(replica) - survey.congested)) - survey.offloading[replica.id]
            if len(holders) >= COPY_COUNT and homes[replica.id] <= usable:
                clear.append(replica)
            elif (
                replica.partner == UNCHECKED_PARTNER
                and not replica.attempt_count
                and self._node.name in homes[replica.id]
            ):
                new.append(replica)  # The hub that received the upload is probably moving it to the other home.
            else:
                doubtful.append(replica)
        if clear:
            await self._execute_plans(clear, survey)
        await self._index.record_attempts(settled=[], unsettled=new)
        return doubtful

    def _has_space_for_batch(self, replicas: list[Replica]) -> bool:
        """Near its cap, a hub must evict surplus replicas promptly, or it refuses uploads because of them."""
        spare_bytes = self._replicas.get_bytes_under_cap()
        return spare_bytes is None or spare_bytes > SURVEY_BATCH_SIZE * max(replica.size for replica in replicas)

    async def _execute_plans(self, replicas: list[Replica], survey: Survey) -> None:
        own_name, placement = self._node.name, self._topology.get_placement()
        own_copy = {own_name} if self._replicas.is_active else set()  # The survey omits it during its eviction.
        listed = self._node.catalog.look_up(replica.id for replica in replicas).adds
        may_defer = self._replicas.is_accepting and self._has_space_for_batch(replicas)
        requests: dict[tuple[str, int], AcquireReplicas] = {}  # By acquirer and copy count.
        settled: list[Replica] = []
        unsettled: list[Replica] = []
        for replica in replicas:
            ranking, is_listed = placement.rank_hubs(replica.id), replica.id in listed
            hubs, holders = survey.get_availability(replica, placement), survey.holders[replica.id] | own_copy
            plan = plan_repair(own_name, ranking, replica.partner, hubs._replace(holders=holders))
            # A first upload sends its own second copy. A saved segment must not wait for a duplicate, which may stall.
            if is_listed or replica.id not in self._node.durable_files.incoming_ids:
                copy_count = min(survey.count_replicas(replica.id), COPY_COUNT)
                is_deferrable = plan.is_move and may_defer and replica.size >= MIN_DEFERRABLE_BYTES
                for name in plan.acquirers:
                    request = requests.setdefault((name, copy_count), AcquireReplicas([], [], copy_count))
                    (request.deferrable if is_deferrable else request.segments).append(replica.get_upload())
            if is_listed or replica.id in self._completer.blocked:
                self._evictor.set_vouchers(replica.id, plan.vouchers)
            if not is_listed and self._node.is_ready:  # Before that, a missing add has probably yet to arrive.
                full_links = [] if hubs.accepting - {own_name} else self._list_capped_links()
                self._completer.enqueue_if_overdue(replica, holders - {own_name}, full_links)
            outcome = settled if plan.is_settled and is_listed else unsettled
            outcome.append(self._update_partner(replica, ranking, survey))
        await self._surveyor.request_acquisitions((name, request) for (name, _), request in requests.items())
        await self._index.record_attempts(settled, unsettled)
        # A report reschedules a row that is being checked. Reporting that row too would livelock its two holders.
        settled_ids = [item.id for item in self._index.get_replicas(item.id for item in settled) if item.due is None]
        await gather_all(*(self._report_settled(link, settled_ids, survey) for link in self._node.links))

    def _list_capped_links(self) -> list[HubLink]:
        settings = self._node.catalog.settings
        return [link for link in self._node.links.list_reachable() if get_cap_bytes(settings, link.name)]

    def _update_partner(self, replica: Replica, ranking: list[str], survey: Survey) -> Replica:
        for name in ranking:
            if name != self._node.name and name in survey.holders[replica.id]:
                return replica._replace(partner=name, partner_generation=survey.states[name].disk.generation)
        is_disproved = replica.partner in {UNCHECKED_PARTNER, *survey.states}
        return replica._replace(partner=NO_PARTNER) if is_disproved else replica

    async def _report_settled(self, link: HubLink, settled_ids: list[str], survey: Survey) -> None:
        if segment_ids := [item for item in settled_ids if link.name in survey.holders[item]]:
            await call_each([link], ReportSettled(segment_ids), SURVEY_TIMEOUT_SECONDS)
