"""Asks other hubs about their copies, and answers their questions."""

from collections.abc import Callable, Iterable, Mapping, Sequence

from replayhub.catalog.records import Add
from replayhub.concurrency import gather_all, get_time
from replayhub.hub.replicas.index import LOST, UNAVAILABLE, Replica, ReplicaState
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.rebalancing import MoveQueue
from replayhub.hub.replication.repair_plan import HubAvailability
from replayhub.hub.replication.upload_reserve import compute_upload_reserve
from replayhub.node.base import Node
from replayhub.node.links import HubLink, call_each
from replayhub.node.placement import COPY_COUNT, Placement
from replayhub.transport.messages.admin import VerifyCopies
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.replication import (
    AcquireReplicas,
    Holdings,
    ReadSmallReplicas,
    ReportSettled,
    SurveyReplicas,
    VouchForReplicas,
)
from replayhub.transport.messages.sync import HubState
from replayhub.transport.service import Principal

DISK_FAULT_RETRY_SECONDS = 10.0
SURVEY_BATCH_SIZE = 512
FAILED_ATTEMPT_COUNT = 2  # One failure is often a busy source, and no reason to copy to another hub.
SURVEY_TIMEOUT_SECONDS = 5.0
VOUCH_TIMEOUT_SECONDS = 30.0
REQUEST_FAILURE_LIFETIME_SECONDS = 60.0
HASH_BATCH_BYTES = 256 * 10**6
MIN_HASH_COST_BYTES = 10**6  # What a smaller file counts towards a batch, because of its seek.


class Survey:
    """The answers about some segments, by hub name. This hub's own answer is among them."""

    def __init__(
        self, segment_ids: list[str], answers: Mapping[str, Holdings], peer_names: Iterable[str], members: Placement
    ) -> None:
        self.states = {name: answer.hub for name, answer in answers.items()}
        silent_names = set(peer_names) - answers.keys()
        # No hub that answered reaches any that did not. Otherwise those are only slow, or cut off from this one.
        self.are_silent_hubs_down = all(silent_names.issubset(hub.unreachable_hubs) for hub in self.states.values())
        # A hub that is not ready may have files for which it has no rows yet.
        self.is_complete = not silent_names and all(hub.is_ready for hub in self.states.values())
        self.holders = _group_by_segment(segment_ids, answers.values(), lambda answer: answer.held_ids)
        self.retiring = _group_by_segment(segment_ids, answers.values(), lambda answer: answer.retiring_ids)
        self.offloading = _group_by_segment(segment_ids, answers.values(), lambda answer: answer.offloading_ids)
        self.congested = {name for name, answer in answers.items() if answer.is_congested}
        self._caching = _group_by_segment(segment_ids, answers.values(), lambda answer: answer.cached_ids)
        self._failing = _group_by_segment(segment_ids, answers.values(), lambda answer: answer.failed_ids)
        self._answers = answers
        self._members = members

    def count_replicas(self, segment_id: str) -> int:
        return len(self.holders[segment_id]) + len(self.retiring[segment_id])

    def count_ready_holders(self, segment_id: str, excluded_name: str | None) -> int:
        """A hub that is not ready serves no site, and its rows may describe an old state of its disk."""
        return sum(
            hub.is_ready and name in self.holders[segment_id]
            for name, hub in self.states.items()
            if name != excluded_name
        )

    def has_source(self, segment_id: str) -> bool:
        return bool(self.count_replicas(segment_id) or self._caching[segment_id])

    def find_accepting(self, replica: Replica) -> set[str]:
        """Return the hubs that have space for `replica`, and are not failing to obtain it."""
        names = {name for name, item in self._answers.items() if item.hub.is_accepting and self._fits(replica, item)}
        return names - self._failing[replica.id]

    def _fits(self, replica: Replica, answer: Holdings) -> bool:
        remaining_bytes = answer.spare_bytes - replica.size
        if not 0 <= remaining_bytes < answer.upload_reserve_bytes:
            return remaining_bytes >= 0
        return not self.count_replicas(replica.id) or answer.hub.name in self._members.select_homes(replica.id)

    def get_availability(self, replica: Replica, placement: Placement) -> HubAvailability:
        return HubAvailability(
            self.holders[replica.id],
            self.retiring[replica.id],
            self.find_accepting(replica),
            placement.weights.keys() - self.states.keys(),
            self.are_connected,
            self.congested,
            self.offloading[replica.id],
        )

    def are_connected(self, first_name: str, second_name: str) -> bool:
        """Return whether each of two hubs that answered can dial the other."""
        first, second = self.states[first_name], self.states[second_name]
        return first_name not in second.unreachable_hubs and second_name not in first.unreachable_hubs


class Surveyor:
    def __init__(self, node: Node, replicas: ReplicaStore, moves: MoveQueue, get_state: Callable[[], HubState]) -> None:
        self.is_congested = False  # `Offloader` sets this and `offloading_ids`.
        self.offloading_ids: set[str] = set()
        self._node = node
        self._moves = moves
        self._retry_times: dict[str, float] = {}  # By the IDs whose row was deleted after a disk fault.
        self._replicas = replicas
        self._index = replicas.index
        self._get_state = get_state
        self._is_partition_partial = False  # According to the latest survey.
        self._request_failure_times: dict[str, list[float]] = {}  # By hub, of its latest consecutive AcquireReplicas.

    async def survey_hubs(
        self, segment_ids: list[str], *, should_recheck: bool = False, should_open_files: bool = False
    ) -> Survey:
        if should_open_files:
            await self._replicas.verify_unopenable(self._index.get_replicas(segment_ids))
        request = SurveyReplicas(segment_ids, should_recheck, should_open_files)
        survey = await self.survey_links(self._node.links.list_reachable(), request)
        self._is_partition_partial = not survey.are_silent_hubs_down
        return survey

    async def survey_links(self, links: list[HubLink], request: SurveyReplicas) -> Survey:
        """The hubs that are not among `links` count as silent."""
        segment_ids = request.ids
        responses = await _fetch_holdings(links, request, SURVEY_TIMEOUT_SECONDS)
        for name in filter(self._is_failing_requests, responses):
            responses[name].failed_ids = segment_ids
        responses[self._node.name] = self._describe_holdings(segment_ids)
        members = Placement.from_settings(self._node.catalog.settings)
        return Survey(segment_ids, responses, (link.name for link in self._node.links), members)

    def get_upload_reserve_bytes(self) -> int:
        return compute_upload_reserve(
            self._node.catalog, self._replicas, self._node.links, is_partition_partial=self._is_partition_partial
        )

    def _is_failing_requests(self, hub_name: str) -> bool:
        """A hub that cannot commit still answers surveys, and has no row in which to count its own failures."""
        times = self._request_failure_times.get(hub_name, [])
        return len(times) >= FAILED_ATTEMPT_COUNT and get_time() - times[-1] < REQUEST_FAILURE_LIFETIME_SECONDS

    def _describe_holdings(self, segment_ids: list[str]) -> Holdings:
        held_ids = self._replicas.list_held(segment_ids)
        others = self._index.get_replicas(sorted(set(segment_ids).difference(held_ids)))
        missing = [replica for replica in others if replica.state == ReplicaState.MISSING]
        retiring = [replica for replica in others if replica.state == ReplicaState.HELD]
        failed_ids = [replica.id for replica in missing if _is_failing(replica)]
        return Holdings(
            self._get_state(),
            held_ids,
            retiring_ids=[replica.id for replica in retiring if self._replicas.has_file(replica)],
            cached_ids=[segment_id for segment_id in segment_ids if segment_id in self._node.cache],
            failed_ids=segment_ids if self._replicas.is_disk_stalled else failed_ids,
            spare_bytes=self._replicas.get_spare_bytes(),
            upload_reserve_bytes=self.get_upload_reserve_bytes(),
            is_congested=self.is_congested,
            offloading_ids=[segment_id for segment_id in segment_ids if segment_id in self.offloading_ids],
        )

    async def request_acquisitions(self, requests: Iterable[tuple[str, AcquireReplicas]]) -> None:
        """Send each request to the named hub. After a failure, the next check repeats it or selects another hub."""

        async def send_request(hub_name: str, request: AcquireReplicas) -> None:
            links = [link for link in self._node.links if link.name == hub_name]
            if await call_each(links, request, SURVEY_TIMEOUT_SECONDS):
                self._request_failure_times.pop(hub_name, None)
            elif any(link.is_up for link in links):  # An outage is subject to `repair_delay` instead.
                times = [*self._request_failure_times.get(hub_name, []), get_time()]
                self._request_failure_times[hub_name] = times[-FAILED_ATTEMPT_COUNT:]

        await gather_all(*(send_request(*item) for item in requests))

    async def collect_vouches(
        self, hub_names: Sequence[str], segment_ids: list[str], nonce: int = 0
    ) -> dict[str, set[str]]:
        """Return, for each ID, those of `hub_names` that vouch for it now."""
        sessions = {link: link.session for link in self._node.links if link.name in hub_names}
        responses = await _fetch_holdings(sessions, VouchForReplicas(segment_ids, nonce), VOUCH_TIMEOUT_SECONDS)
        # R12: the vouch of a hub that has restarted since it was asked may describe a disk that it no longer has.
        current = [responses.get(link.name) for link, session in sessions.items() if link.session == session]
        vouches = [holdings for holdings in current if holdings and holdings.nonce == nonce]
        return _group_by_segment(segment_ids, vouches, lambda answer: answer.held_ids if answer.hub.is_ready else [])

    async def verify_first_batch(self, adds: Iterable[Add]) -> dict[str, bool]:
        """Return, for as many of `adds` as fill HASH_BATCH_BYTES, whether a ready hub has hashed an intact replica."""
        results: dict[str, bool] = {}
        batch_bytes = 0
        for add in adds:
            results[add.id] = False
            batch_bytes += max(add.stored_size, MIN_HASH_COST_BYTES)
            if batch_bytes >= HASH_BATCH_BYTES:
                break
        for _ in range(2):  # One round can miss a copy that is moving.
            if segment_ids := [segment_id for segment_id, is_intact in results.items() if not is_intact]:
                request = VouchForReplicas(segment_ids, 0, should_hash_retiring=True)
                responses = await _fetch_holdings(self._node.links.list_reachable(), request, VOUCH_TIMEOUT_SECONDS)
                for answer in [*responses.values(), await self._hash_holdings(request)]:
                    if answer.hub.is_ready:
                        results.update(dict.fromkeys(results.keys() & (answer.held_ids + answer.retiring_ids), True))
        return results

    async def _hash_holdings(self, request: VouchForReplicas) -> Holdings:
        candidate_ids = self._describe_holdings(request.ids).retiring_ids if request.should_hash_retiring else []
        retiring_ids = [item for item in candidate_ids if await self._replicas.verify_replica(item, from_disk=True)]
        held_ids = await self._replicas.vouch_for_replicas(request.ids)
        return Holdings(self._get_state(), held_ids, request.nonce, retiring_ids)

    async def handle_survey(self, _principal: Principal, request: SurveyReplicas) -> Holdings:
        if request.should_open_files:
            await self._replicas.verify_unopenable(self._index.get_replicas(request.ids))
        holdings = self._describe_holdings(request.ids)
        if request.should_recheck:
            await self._index.schedule_checks(holdings.held_ids)
        return holdings

    async def handle_vouch(self, principal: Principal, request: VouchForReplicas) -> Holdings:
        # The requester is about to evict, so this hub must not go on counting it as a partner.
        replicas = self._index.get_replicas(request.ids)
        await self._index.schedule_checks(item.id for item in replicas if item.partner == principal.name or item.due)
        return await self._hash_holdings(request)

    def defer_acquisitions(self, segment_ids: Iterable[str]) -> None:
        """Ignore requests for `segment_ids` for a while, unless they lack copies. The holders repeat them."""
        self._retry_times = {key: time for key, time in self._retry_times.items() if time > get_time()}
        self._retry_times.update(dict.fromkeys(segment_ids, get_time() + DISK_FAULT_RETRY_SECONDS))

    def _is_deferred(self, segment_id: str) -> bool:
        return segment_id in self._retry_times and self._retry_times[segment_id] > get_time()

    async def handle_acquire(self, _principal: Principal, request: AcquireReplicas) -> Empty:
        if self._replicas.is_active:
            is_surplus = request.copy_count >= COPY_COUNT
            segments = [item for item in request.segments if not (is_surplus and self._is_deferred(item.id))]
            await self._index.insert_missing(segments, request.copy_count)
            self._moves.enqueue_moves(request.deferrable)
            # The requester saw no copy here, so a row that claims one may have lost its file.
            replicas = self._index.get_replicas(upload.id for upload in request.segments + request.deferrable)
            held = [replica for replica in replicas if replica.state == ReplicaState.HELD]
            await self._index.schedule_checks(replica.id for replica in held if not self._replicas.has_file(replica))
            # The requester knows of a source.
            await self._index.schedule_checks(
                (item.id for item in replicas if item.partner in (UNAVAILABLE, LOST)), request.copy_count
            )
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

    async def handle_verify_copies(self, _principal: Principal, request: VerifyCopies) -> dict[str, bool]:
        adds = self._node.catalog.look_up(request.ids).adds
        unlisted = {segment_id: False for segment_id in request.ids if segment_id not in adds}
        return unlisted | await self.verify_first_batch(next(iter(item.values())) for item in adds.values())


def _is_failing(missing: Replica) -> bool:
    """Return whether this hub has repeatedly failed to obtain a replica, although there was a source."""
    return missing.attempt_count >= FAILED_ATTEMPT_COUNT and missing.partner not in (UNAVAILABLE, LOST)


async def _fetch_holdings(
    links: Iterable[HubLink], request: SurveyReplicas | VouchForReplicas, timeout_seconds: float
) -> dict[str, Holdings]:
    """An answer that names another hub, or a segment that is not in `request`, counts as no answer."""
    requested_ids = set(request.ids)
    return {
        name: answer
        for name, answer in (await call_each(links, request, timeout_seconds)).items()
        if answer.hub.name == name and requested_ids.issuperset(answer.list_ids())
    }


def _group_by_segment(
    segment_ids: list[str], answers: Iterable[Holdings], select_ids: Callable[[Holdings], list[str]]
) -> dict[str, set[str]]:
    """Return, for each of `segment_ids`, the names of the hubs that have it among their `select_ids`."""
    hub_names: dict[str, set[str]] = {segment_id: set() for segment_id in segment_ids}
    for answer in answers:
        for segment_id in select_ids(answer):
            hub_names[segment_id].add(answer.hub.name)
    return hub_names
