"""Requests that list, prune or audit the catalog."""

import asyncio
import contextlib
from collections.abc import Callable

from replayhub.catalog.database import DatabaseDamagedError
from replayhub.catalog.records import Dot, Kind
from replayhub.catalog.vectors import covers
from replayhub.hub.catalog.anti_entropy import AntiEntropy
from replayhub.hub.catalog.catch_up import CatchUp
from replayhub.hub.catalog.read_barrier import catch_up_with_members, list_incomplete_hubs
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.node import audit
from replayhub.node.base import Node, parse_page_token
from replayhub.transport.messages.admin import (
    AuditCatalog,
    CatchUpCatalog,
    CheckPage,
    GetPrunePropagation,
    LookUpSegments,
    Propagation,
    PruneSegments,
    ScrubCatalog,
    SegmentLookup,
)
from replayhub.transport.messages.status import ListSegments, SegmentEntry, SegmentPage
from replayhub.transport.messages.sync import GetRangeHashes, GetRecords, RecordsResponse
from replayhub.transport.service import Principal

INDEX_PASS = -1  # In a page token, instead of a stream.
SCRUB_PAGE_COUNT = 1024  # Database pages per request. A checkpoint can wait for them.
# An upload's commit can wait behind one window of a prune, whose IDs each rewrite about two pages. A save takes several
# round trips between hubs anyway, so a window has as many IDs as a hub applies in about one.
MIN_PRUNE_WINDOW_SIZE = 128
MAX_PRUNE_WINDOW_SIZE = 2048
PRUNED_IDS_PER_SECOND = 18_000


class CatalogRequests:
    def __init__(
        self, node: Node, author: RecordWriter, sync: AntiEntropy, catch_up: CatchUp, check_may_list: Callable[[], None]
    ) -> None:
        self._catch_up = catch_up
        self._check_may_list = check_may_list
        self._node = node
        self._catalog = node.catalog
        self._author = author
        self._sync = sync
        self._has_checkpoint = False
        self._bulk_prune_lock = asyncio.Lock()

    async def handle_list(self, _principal: Principal, request: ListSegments) -> SegmentPage:
        self._check_may_list()
        node, page = self._node, self._node.list_segments(request)
        if node.disk.is_recovering or not self._catch_up.is_complete:
            page.absent_hubs = [link.name for link in node.links if not link.completed_sync]
        return page

    async def handle_look_up(self, _principal: Principal, request: LookUpSegments) -> SegmentLookup:
        lookup = self._catalog.look_up(request.ids)
        entries = [SegmentEntry.from_add(next(iter(adds.values()))) for adds in lookup.adds.values()]
        return SegmentLookup(entries, list(lookup.prunes))

    async def handle_catch_up(self, _principal: Principal, _request: CatchUpCatalog) -> list[str]:
        node = self._node
        return await catch_up_with_members(node, lambda name: not list_incomplete_hubs(node, self._catch_up, name))

    async def handle_prune(self, principal: Principal, request: PruneSegments) -> Dot | None:
        round_trip_seconds = min((link.round_trip_seconds for link in self._node.links.list_reachable()), default=0.0)
        window_size = min(
            max(int(round_trip_seconds * PRUNED_IDS_PER_SECOND), MIN_PRUNE_WINDOW_SIZE), MAX_PRUNE_WINDOW_SIZE
        )
        # Near its peers, a hub has no round trips to fill, and concurrent batches would only delay uploads.
        is_serial = len(request.ids) > window_size and window_size < MAX_PRUNE_WINDOW_SIZE // 2
        async with self._bulk_prune_lock if is_serial else contextlib.nullcontext():
            # R2: this returns only once each ID has a prune in effect, which is on two hubs.
            return await self._author.publish_prunes(request.ids, principal.name, request.reason, window_size)

    async def handle_get_propagation(self, _principal: Principal, _request: GetPrunePropagation) -> Propagation:
        prune_heads, site_heads = self._catalog.get_heads(Kind.PRUNE), self._sync.site_heads
        site_names = self._catalog.settings.list_site_names()
        return Propagation(
            lagging_hubs=[link.name for link in self._node.links if not covers(link.heads or {}, prune_heads)],
            lagging_sites=[name for name in site_names if not covers(site_heads.get(name, {}), prune_heads)],
        )

    async def handle_audit(self, _principal: Principal, request: AuditCatalog) -> CheckPage:
        auditor = self._node.auditor
        stream, offset = parse_page_token(request.page_token or f"{INDEX_PASS}:0")
        if stream == INDEX_PASS and (next_offset := await auditor.sum_index_page(offset)):
            return CheckPage(0, 0, f"{INDEX_PASS}:{next_offset}")
        if (start := auditor.find_next_page(None if stream == INDEX_PASS else Dot(stream, offset))) is None:
            return CheckPage(0, 0, None)
        record_count, fault_count, unconfirmed_count = await auditor.audit_page(start, may_use_sums=True)
        following = auditor.find_page_after(start, record_count)
        next_page_token = f"{following.stream}:{following.sequence}" if following else None
        return CheckPage(record_count, fault_count, next_page_token, unconfirmed_count=unconfirmed_count)

    async def handle_scrub(self, _principal: Principal, request: ScrubCatalog) -> CheckPage:
        database = self._catalog.database
        _, first_index = parse_page_token(request.page_token or "0:0")
        if not (first_index and self._has_checkpoint):  # A restart between two requests can leave torn pages.
            await database.force_checkpoint()
            self._has_checkpoint = True
        try:
            has_more_pages = await database.verify_pages(first_index, SCRUB_PAGE_COUNT)
        except DatabaseDamagedError as error:
            if not request.is_report_only:
                with contextlib.suppress(DatabaseDamagedError):
                    database.report_damage(str(error))
            return CheckPage(0, 1, None)
        return CheckPage(0, 0, f"0:{first_index + SCRUB_PAGE_COUNT}" if has_more_pages else None)

    async def handle_get_range_hashes(self, _principal: Principal, request: GetRangeHashes) -> list[bytes]:
        return await audit.compute_range_hashes(self._catalog, request)

    async def handle_get_records(self, _principal: Principal, request: GetRecords) -> RecordsResponse:
        return audit.read_records(self._catalog, request)
