"""Asks other hubs about their copies, and answers their questions."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from replayhub.hub.moves import MoveQueue
from replayhub.hub.replica_index import ReplicaState
from replayhub.hub.replicas import ReplicaStore
from replayhub.node.base import Node
from replayhub.node.links import call_each
from replayhub.transport.messages.admin import CheckPage, CountCopies
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.replication import (
    AcquireReplicas,
    Holdings,
    ReadSmallReplicas,
    ReportSettled,
    SurveyReplicas,
    VouchForReplicas,
)
from replayhub.transport.messages.status import ListSegments
from replayhub.transport.messages.sync import HubState
from replayhub.transport.service import Principal

SURVEY_TIMEOUT_SECONDS = 5.0
VOUCH_TIMEOUT_SECONDS = 30.0


class Survey(NamedTuple):
    states: dict[str, HubState]  # Of the hubs that answered, this one included.
    holders: dict[str, set[str]]  # Hub names by segment ID.


class Surveyor:
    def __init__(self, node: Node, replicas: ReplicaStore, moves: MoveQueue, get_state: Callable[[], HubState]) -> None:
        self._node = node
        self._moves = moves
        self._replicas = replicas
        self._index = replicas.index
        self._get_state = get_state

    async def survey_hubs(self, segment_ids: list[str], *, should_recheck: bool = False) -> Survey:
        request = SurveyReplicas(segment_ids, should_recheck)
        responses = await call_each(self._node.links.list_reachable(), request, SURVEY_TIMEOUT_SECONDS)
        responses[self._node.name] = Holdings(self._get_state(), self._replicas.list_held(segment_ids))
        states = {name: holdings.hub for name, holdings in responses.items()}
        return Survey(states, _group_by_segment(segment_ids, list(responses.values())))

    async def collect_vouches(
        self, hub_names: Sequence[str], segment_ids: list[str], nonce: int = 0
    ) -> dict[str, set[str]]:
        """Return, for each ID, those of `hub_names` that vouch for it now."""
        sessions = {link: link.session for link in self._node.links if link.name in hub_names}
        responses = await call_each(sessions, VouchForReplicas(segment_ids, nonce), VOUCH_TIMEOUT_SECONDS)
        # R12: the vouch of a hub that has restarted since it was asked may describe a disk that it no longer has.
        current = [responses.get(link.name) for link, session in sessions.items() if link.session == session]
        return _group_by_segment(
            segment_ids, [holdings for holdings in current if holdings and holdings.nonce == nonce]
        )

    async def handle_survey(self, _principal: Principal, request: SurveyReplicas) -> Holdings:
        held_ids = self._replicas.list_held(request.ids)
        if request.should_recheck:
            await self._index.schedule_checks(held_ids)
        return Holdings(self._get_state(), held_ids)

    async def handle_vouch(self, principal: Principal, request: VouchForReplicas) -> Holdings:
        # The requester is about to evict, so this hub must not go on counting it as a partner.
        replicas = self._index.get_replicas(request.ids)
        await self._index.schedule_checks(item.id for item in replicas if item.partner == principal.name or item.due)
        return Holdings(self._get_state(), await self._replicas.vouch_for_replicas(request.ids), request.nonce)

    async def handle_acquire(self, _principal: Principal, request: AcquireReplicas) -> Empty:
        if self._replicas.is_active:
            await self._index.insert_missing(request.segments)
            self._moves.enqueue_moves(request.deferrable)
            # The requester saw no copy here, so a row that claims one may have lost its file.
            replicas = self._index.get_replicas(upload.id for upload in request.segments + request.deferrable)
            held = [replica for replica in replicas if replica.state == ReplicaState.HELD]
            await self._index.schedule_checks(replica.id for replica in held if not self._replicas.has_file(replica))
        return Empty()

    async def handle_read_small(self, _principal: Principal, request: ReadSmallReplicas) -> dict[str, bytes]:
        contents = await self._replicas.read_small_replicas(request.ids)
        prunes = self._node.catalog.look_up(contents).prunes  # R8
        return {segment_id: content for segment_id, content in contents.items() if segment_id not in prunes}

    async def handle_settled_report(self, _principal: Principal, request: ReportSettled) -> Empty:
        await self._index.schedule_checks(
            replica.id for replica in self._index.get_replicas(request.ids) if replica.due
        )
        return Empty()

    async def handle_count_copies(self, _principal: Principal, request: CountCopies) -> CheckPage:
        page = self._node.list_segments(ListSegments(page_token=request.page_token))
        faulty_ids = [segment.id for segment in page.segments]
        for should_recheck in (False, request.excluded_hub is None):  # One survey can miss a copy that is moving.
            if faulty_ids:
                holders = (await self.survey_hubs(faulty_ids, should_recheck=should_recheck)).holders
                counts = {segment_id: len(names - {request.excluded_hub}) for segment_id, names in holders.items()}
                deficient_ids = [segment_id for segment_id, count in counts.items() if count < request.required_count]
                faulty_ids = list(self._node.catalog.look_up(deficient_ids).adds)
        await self._index.schedule_checks(faulty_ids)
        return CheckPage(len(page.segments), len(faulty_ids), page.next_page_token, faulty_ids)


def _group_by_segment(segment_ids: list[str], responses: list[Holdings]) -> dict[str, set[str]]:
    holders: dict[str, set[str]] = {segment_id: set() for segment_id in segment_ids}
    for holdings in responses:
        for segment_id in holdings.held_ids:
            holders[segment_id].add(holdings.hub.name)
    return holders
