"""Requests about the segments that a prune by selectors cannot select, because no member lists them."""

import asyncio
from collections.abc import AsyncIterator, Iterable

import msgspec
from blake3 import blake3

from replayhub.catalog.settings import Credential, PruneSelectors
from replayhub.errors import SchemaMismatchError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.replicas.index import Replica, ReplicaIndex
from replayhub.hub.sites.reports import SiteReports
from replayhub.node.base import Node
from replayhub.node.schemas import check_schema
from replayhub.store.volume import SHARDS
from replayhub.transport.messages.admin import (
    AbandonedSegments,
    ListAbandonedSegments,
    ListPruneSelectors,
    ListRefusedReplicas,
    ListUnlistedReplicas,
    RecordPruneSelectors,
)
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, Empty
from replayhub.transport.messages.replication import MAX_ABANDONED_ADD_COUNT
from replayhub.transport.messages.status import SegmentFilter
from replayhub.transport.service import Principal


class RecallRequests:
    def __init__(self, node: Node, author: RecordWriter, index: ReplicaIndex, reports: SiteReports) -> None:
        self._catalog = node.catalog
        self._files = node.durable_files
        self._author = author
        self._index = index
        self._reports = reports

    def _exclude_known(self, segment_ids: list[str]) -> list[str]:
        known = self._catalog.look_up(segment_ids)
        return [item for item in segment_ids if item not in known.adds and item not in known.prunes]

    async def _iterate_unlisted(self, site_names: Iterable[str]) -> AsyncIterator[Replica]:
        for shard in SHARDS:
            if due_ids := self._index.list_due_ids(shard, site_names):  # A replica stays due until it is listed.
                for replica in self._index.get_replicas(self._exclude_known(due_ids)):
                    yield replica
            await asyncio.sleep(0)

    async def handle_list_unlisted(self, _principal: Principal, request: ListUnlistedReplicas) -> list[str]:
        segment_filter = SegmentFilter(request.tasks, agents=request.agents, until=request.until)
        replicas = self._iterate_unlisted(request.sites)
        return [item.id async for item in replicas if await self._may_match(item, segment_filter)][:MAX_BATCH_ID_COUNT]

    async def handle_list_refused(self, _principal: Principal, request: ListRefusedReplicas) -> list[str]:
        replicas = self._iterate_unlisted(request.filter.sites or list(self._catalog.settings.get_all(Credential)))
        return [
            item.id
            async for item in replicas
            if await self._may_match(item, request.filter) and await self._is_refused(item)
        ][:MAX_BATCH_ID_COUNT]

    async def _may_match(self, replica: Replica, segment_filter: SegmentFilter) -> bool:
        """An unlisted upload can get any time after the arrival of its file. An unreadable file may match."""
        if segment_filter.agents and replica.agent not in segment_filter.agents:
            return False
        status = self._files.volume.get_status(replica.id)
        if segment_filter.until is not None and status and status.modified_time >= segment_filter.until:
            return False
        if not segment_filter.tasks:
            return True
        header = await self._files.run_blocking(lambda: self._files.read_header(replica.id))
        return header is None or header.task in segment_filter.tasks

    async def _is_refused(self, replica: Replica) -> bool:
        header = await self._files.run_blocking(lambda: self._files.read_header(replica.id))
        if header is None:
            return not self._files.is_absent(replica.id)  # A schema may refuse an unreadable file.
        try:
            check_schema(self._catalog.settings, header)
        except SchemaMismatchError:
            return True
        return False

    async def handle_list_abandoned(self, _principal: Principal, request: ListAbandonedSegments) -> AbandonedSegments:
        segment_ids: set[str] = set()
        truncated_sites = []
        for name, adds in self._reports.get_abandoned_adds().items():
            segment_ids.update(self._exclude_known([add.id for add in adds if request.filter.may_match(add)]))
            is_truncated = len(adds) == MAX_ABANDONED_ADD_COUNT
            if is_truncated and request.filter.overlaps(self._reports.get_abandoned_bounds(name)):
                truncated_sites.append(name)
        return AbandonedSegments(sorted(segment_ids), truncated_sites, self._reports.list_sites_unaware_of_removals())

    async def handle_record_selectors(self, principal: Principal, request: RecordPruneSelectors) -> Empty:
        if self._catalog.settings.list_abandoned_hub_names():
            selectors = PruneSelectors(
                name=blake3(msgspec.msgpack.encode(request.filter)).hexdigest(16),
                tasks=request.filter.tasks,
                sites=request.filter.sites,
                agents=request.filter.agents,
                since=request.filter.since,
                until=request.filter.until,
            )
            await self._author.publish_settings([selectors], principal.name, request.reason)
        return Empty()

    async def handle_list_selectors(self, _principal: Principal, _request: ListPruneSelectors) -> list[PruneSelectors]:
        return list(self._catalog.settings.get_all(PruneSelectors).values())
