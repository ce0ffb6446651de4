"""Answers readers, which move no cursor."""

from replayhub.errors import NotFoundError, UnavailableError
from replayhub.node.base import Node
from replayhub.segment.header import MAX_HEADER_BYTES
from replayhub.segment.stored_file import decode_stored_header
from replayhub.site.agents.cursors import CursorStore
from replayhub.site.catalog.lost_segments import LostSegments
from replayhub.site.catalog.orphaned_adds import OrphanedAdds
from replayhub.site.delivery.demand import AgentDemand
from replayhub.site.delivery.pull_requests import create_delivery
from replayhub.site.delivery.sampling import SegmentSampler
from replayhub.site.outbox import rows
from replayhub.site.outbox.queue import Outbox
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.reader import MAX_SAMPLE_COUNT, FindExcluded, LocateSegment, SampleSegments
from replayhub.transport.messages.status import SegmentEntry
from replayhub.transport.service import Principal


class ReaderRequests:
    def __init__(
        self,
        node: Node,
        outbox: Outbox,
        cursors: CursorStore,
        lost_segments: LostSegments,
        needs: AgentDemand,
        abandoned: OrphanedAdds,
        sampler: SegmentSampler,
    ) -> None:
        self._node = node
        self._outbox = outbox
        self._cursors = cursors
        self._lost_segments = lost_segments
        self._needs = needs
        self._abandoned = abandoned
        self._sampler = sampler

    async def handle_sample(self, _principal: Principal, request: SampleSegments) -> list[Delivery]:
        lost, cache = self._lost_segments, self._node.cache
        unreadable_ids = {key for key in lost.list_unavailable() if key in lost and key not in cache}
        unreadable_ids.update(self._abandoned.list_uncached_ids())
        excluded_ids = unreadable_ids | self._get_rejected_ids(request.agent)
        # If all hubs are up, a failure is transient. If none is, replacements would restrict the sample to the cache.
        is_partial_outage = {link.is_up for link in self._node.links} == {False, True}
        replaced_ids = request.unavailable_ids if is_partial_outage else []
        allowed_ids = cache.list_recent_ids(MAX_SAMPLE_COUNT) if request.is_cached_only else None
        adds = await self._sampler.sample_adds(request, excluded_ids, replaced_ids, allowed_ids)
        return [create_delivery(self._node.cache, SegmentEntry.from_add(add)) for add in adds]

    async def handle_find_excluded(self, _principal: Principal, request: FindExcluded) -> list[str]:
        if not request.may_be_incomplete:
            self._node.check_ready()
        rejected_ids = self._get_rejected_ids(request.agent).intersection(request.ids)
        return sorted(rejected_ids.union(self._node.catalog.look_up(request.ids).prunes))

    def _get_rejected_ids(self, agent_name: str | None) -> set[str]:
        cursor = self._cursors.by_agent.get(agent_name) if agent_name else None
        return set(cursor.rejections) if cursor else set()

    async def handle_locate(self, _principal: Principal, request: LocateSegment) -> Delivery:
        add = self._node.catalog.get_add(request.id)
        entry = SegmentEntry.from_add(add) if add else await self._describe_unlisted(request.id)
        if request.agent:
            self._cursors.check_not_removed(request.agent, request.ticket)
            self._needs.record_read(request.agent, request.id)
        delivery = create_delivery(self._node.cache, entry)
        delivery.downloaded_bytes = self._node.fetcher.get_progress().get(request.id, 0)
        return delivery

    async def _describe_unlisted(self, segment_id: str) -> SegmentEntry:
        """Describe a segment of this site whose add has not arrived yet."""
        publication = rows.find_first_publication(self._node.database, segment_id)
        if publication is None:
            raise NotFoundError(f"{self._node.name} does not list segment {segment_id}.")
        try:
            async with self._node.open_segment_file(segment_id, may_fetch=False) as source:
                chunks = source.read_chunks(0, min(source.size, 2 * MAX_HEADER_BYTES))
                prefix = b"".join([chunk async for chunk in chunks])
        except NotFoundError:
            # The cache may evict a saved segment before its add arrives, and even before its receipt changes.
            self._outbox.check_loaded()
            [status] = self._outbox.get_statuses([segment_id])
            if status in {"queued", "saved"}:
                raise UnavailableError(f"{self._node.name} does not list segment {segment_id} yet.") from None
            raise
        self._node.catalog.check_not_pruned(segment_id)
        header = decode_stored_header(prefix)
        return SegmentEntry(segment_id, header.task, header.size, header.row_count, self._node.name, *publication)
