"""Requests about the segments that a prune by selectors cannot select, because no member lists them."""

import asyncio

import msgspec
from blake3 import blake3

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import HubMember, PruneSelectors
from replayhub.hub.author import RecordAuthor
from replayhub.hub.replica_index import ReplicaIndex
from replayhub.store.volume import SHARDS
from replayhub.transport.messages.admin import ListPruneSelectors, ListUnlistedReplicas, RecordPruneSelectors
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, Empty
from replayhub.transport.service import Principal


class RecallRequests:
    def __init__(self, catalog: Catalog, author: RecordAuthor, index: ReplicaIndex) -> None:
        self._catalog = catalog
        self._author = author
        self._index = index

    async def handle_list_unlisted(self, _principal: Principal, request: ListUnlistedReplicas) -> list[str]:
        unlisted_ids: list[str] = []
        for shard in SHARDS:
            if due_ids := self._index.list_due_ids(shard, request.sites):  # A replica stays due until it is listed.
                known = self._catalog.look_up(due_ids)
                unlisted_ids += [item for item in due_ids if item not in known.adds and item not in known.prunes]
            await asyncio.sleep(0)
        return unlisted_ids[:MAX_BATCH_ID_COUNT]

    async def handle_record_selectors(self, principal: Principal, request: RecordPruneSelectors) -> Empty:
        members = self._catalog.settings.get_all(HubMember).values()
        # R13: a removal with `successors` proved that the members have all records of that hub.
        if any(member.state == "removed" and not member.successors for member in members):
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
