"""Counts the copies of every live segment, for `verify` and `hub check-stop`.

A page is a range of IDs, so each hub reads its replica rows in order, and this one its ID index. Only a segment that
this comparison leaves in doubt costs a read of its record, and a survey.
"""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable

from replayhub.catalog.records import Kind
from replayhub.catalog.rows import PREFIX_DIGIT_COUNT, format_prefix
from replayhub.catalog.view import CatalogView
from replayhub.concurrency import gather_all
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.replica_query import SURVEY_TIMEOUT_SECONDS, Surveyor
from replayhub.node.base import parse_page_token
from replayhub.node.follower import REQUEST_START_SECONDS
from replayhub.node.links import HubLinks, call_each
from replayhub.transport.messages.admin import CheckPage, CountCopies
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.replication import Holdings, ListHeldReplicas
from replayhub.transport.messages.sync import HubState
from replayhub.transport.service import Principal

PAGE_ENTRY_COUNT = 3072  # On average. The segments beyond MAX_BATCH_ID_COUNT at one hub are surveyed.


class CopyCounter:
    def __init__(
        self,
        catalog: CatalogView,
        links: HubLinks,
        replicas: ReplicaStore,
        surveyor: Surveyor,
        get_state: Callable[[], HubState],
    ) -> None:
        self._catalog = catalog
        self._links = links
        self._replicas = replicas
        self._surveyor = surveyor
        self._get_state = get_state

    async def handle_list_held(self, _principal: Principal, request: ListHeldReplicas) -> Holdings:
        return await self._list_held(request)

    async def _list_held(self, request: ListHeldReplicas) -> Holdings:
        replicas = self._replicas.index.list_range(request.first_id, request.last_id, MAX_BATCH_ID_COUNT)
        if request.should_open_files:
            await self._replicas.verify_unopenable(replicas)
        return Holdings(self._get_state(), self._replicas.list_held(replica.id for replica in replicas))

    async def handle_count_copies(self, _principal: Principal, request: CountCopies) -> CheckPage:
        catalog = self._catalog
        prefixes, next_offset = catalog.get_prefix_page(
            parse_page_token(request.page_token or "0:0")[1], PAGE_ENTRY_COUNT
        )
        if not prefixes:
            return CheckPage(0, 0, None)
        covered = {segment_id[:PREFIX_DIGIT_COUNT] for segment_id in await self._list_covered_ids(prefixes, request)}
        entries = catalog.id_index.read_entries(prefixes)
        entries = [entry for entry in entries if catalog.get_kind_at(entry[1]) == Kind.ADD]
        # A replica stands for a listed segment only if no other add has the same prefix.
        entry_counts = Counter([prefix for prefix, _ in entries])
        positions = [
            position for prefix, position in entries if entry_counts[prefix] > 1 or format_prefix(prefix) not in covered
        ]
        doubtful_ids = iter(segment_ids := sorted({add.id for add in catalog.read_adds(positions).values()}))
        faulty_ids = []
        while batch := list(itertools.islice(doubtful_ids, MAX_BATCH_ID_COUNT)):
            faulty_ids += await self._find_deficient_ids(batch, request)
        await self._replicas.index.schedule_checks(faulty_ids)
        checked_count = len(entries) - len(positions) + len(segment_ids)
        return CheckPage(
            checked_count, len(faulty_ids), None if next_offset is None else f"0:{next_offset}", faulty_ids
        )

    async def _list_covered_ids(self, prefixes: range, request: CountCopies) -> list[str]:
        """Return the IDs within `prefixes` that `required_count` ready hubs hold."""
        first_id, last_id = format_prefix(prefixes[0]).ljust(64, "0"), format_prefix(prefixes[-1]).ljust(64, "f")
        query = ListHeldReplicas(first_id, last_id, should_open_files=request.excluded_hub is not None)

        async def list_own() -> dict[str, Holdings]:
            await asyncio.sleep(REQUEST_START_SECONDS)
            holdings = await self._list_held(query)
            return {holdings.hub.name: holdings}

        others, own = await gather_all(
            call_each(self._links.list_reachable(), query, SURVEY_TIMEOUT_SECONDS), list_own()
        )
        counts: Counter[str] = Counter()
        for name, answer in (others | own).items():
            if answer.hub.name == name != request.excluded_hub and answer.hub.is_ready:
                counts.update(set(answer.held_ids))
        return [segment_id for segment_id, count in counts.items() if count >= request.required_count]

    async def _find_deficient_ids(self, segment_ids: list[str], request: CountCopies) -> list[str]:
        for should_recheck in (False, request.excluded_hub is None):  # One survey can miss a copy that is moving.
            if segment_ids:
                survey = await self._surveyor.survey_hubs(
                    segment_ids, should_recheck=should_recheck, should_open_files=request.excluded_hub is not None
                )
                counts = {item: survey.count_ready_holders(item, request.excluded_hub) for item in segment_ids}
                deficient_ids = [segment_id for segment_id, count in counts.items() if count < request.required_count]
                segment_ids = list(self._catalog.look_up(deficient_ids).adds)
        return segment_ids
