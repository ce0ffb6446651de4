"""Admits an authorized read of a segment, selects its source, and schedules the response."""

import contextlib
import functools
from collections.abc import AsyncIterator, Iterable

from replayhub.hub.replicas.index import ReplicaState
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.transfer.cache_fill import CacheFiller
from replayhub.hub.transfer.open_files import OpenFiles
from replayhub.node.base import Node
from replayhub.node.download_state import open_arriving_source
from replayhub.node.segment_sources import forward_ranges, open_segment_source
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.send_scheduler import SendScheduler, refuse_when_late
from replayhub.transport.service import Principal, ReadRequest, SegmentSource


class SegmentReads:
    def __init__(self, node: Node, replicas: ReplicaStore, scheduler: SendScheduler) -> None:
        self._node = node
        self._replicas = replicas
        self._scheduler = scheduler
        create_pool = functools.partial(AdmissionPool, generator=node.environment.random)
        self._peer_download_pool = create_pool("transfers to hubs", slot_count=128, client_slot_count=32)
        self._download_pool = create_pool("downloads", slot_count=48, client_slot_count=8, has_client_reservations=True)
        # Ranges wait in the scheduler, which orders them. A node has 16 open, besides those that it has abandoned.
        self._range_pool = create_pool("ranges", slot_count=1024, client_slot_count=32, has_client_reservations=True)
        self._fill_pool = create_pool("cache fills", slot_count=8, client_slot_count=8)
        self.pools = (self._peer_download_pool, self._download_pool, self._range_pool, self._fill_pool)
        self.cache_filler = CacheFiller(node, self._fill_pool)
        self.open_files = OpenFiles(node)

    @contextlib.asynccontextmanager
    async def open_source(
        self, principal: Principal, segment_id: str, request: ReadRequest
    ) -> AsyncIterator[SegmentSource]:
        is_peer = principal.role == "hub"  # R18: a peer gets only local bytes, so no request travels in a cycle.
        if segment_id not in self.open_files and not self._node.fetcher.find_download(segment_id):
            await self._replicas.detect_missing_file(segment_id)
        is_range = request.range_time is not None
        pool = self._range_pool if is_range else self._download_pool
        if is_peer:  # It has at most one other source, and sites wait for it, so its ranges are not refused.
            pool, request = self._peer_download_pool, request._replace(range_time=None)
        async with contextlib.AsyncExitStack() as slot, self._node.verify_on_disk_error(segment_id):
            async with refuse_when_late(request):
                await slot.enter_async_context(pool.admit(principal.name))
            if is_range and (source := self._open_without_wait(principal, segment_id, slot)):
                yield self._scheduler.schedule_response(principal, request, source)
                return
            if request.range_time is not None and self.cache_filler.is_uncacheable(segment_id):
                opening = forward_ranges(self._node, segment_id)
            else:
                if not is_peer:
                    async with refuse_when_late(request):
                        await self.cache_filler.start_fill(principal.name, segment_id)
                may_follow = principal.role == "site"
                opening = open_segment_source(
                    self._node,
                    principal.name,
                    segment_id,
                    may_fetch=not is_peer,
                    may_follow=may_follow,
                    request=request,
                )
            async with opening as source:
                yield self._scheduler.schedule_response(principal, request, source)

    def _open_without_wait(
        self, principal: Principal, segment_id: str, stack: contextlib.AsyncExitStack
    ) -> SegmentSource | None:
        """Most ranges are of a file that is open or arriving, and need few of the catalog's queries."""
        download = self._node.fetcher.find_download(segment_id) if principal.role == "site" else None
        if download and (incoming := download.incoming) and incoming.etag:
            self._node.catalog.check_not_pruned(segment_id)  # R8
            return stack.enter_context(open_arriving_source(incoming))
        return stack.enter_context(self.open_files.borrow_source(segment_id))

    def find_held_ids(self, segment_ids: Iterable[str]) -> set[str]:
        return {row.id for row in self._replicas.index.get_replicas(segment_ids) if row.state == ReplicaState.HELD}

    def admit_read(self, principal: Principal) -> contextlib.AbstractAsyncContextManager[None]:
        return (self._peer_download_pool if principal.role == "hub" else self._download_pool).admit(principal.name)
