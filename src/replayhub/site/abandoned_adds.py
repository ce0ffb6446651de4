"""Finds the segments that this site lists and no hub does, because every hub with their add was removed."""

import asyncio
import itertools

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.records import Add, Kind, decode_add
from replayhub.catalog.view import PAGE_POSITION_COUNT
from replayhub.node.base import Node
from replayhub.node.links import call_each
from replayhub.transport.messages.recovery import GetRemovalSync
from replayhub.transport.messages.replication import MAX_ABANDONED_ADD_COUNT

HEADS_TIMEOUT_SECONDS = 5.0
MAX_HUB_NAME_COUNT = 256  # The limit of `SiteReport.abandoned_hub_names`.


class AbandonedAdds:
    def __init__(self, node: Node) -> None:
        self.adds: list[Add] = []  # Hubs ignore those that they list, so a lagging hub's vector does no harm.
        self.hub_names: list[str] = []  # The removals that preceded the search for `adds`.
        self._node = node
        self._catalog = node.catalog

    async def refresh_adds(self) -> None:
        catalog = self._catalog
        if not (hub_names := catalog.settings.list_abandoned_hub_names()):
            return
        own_heads, links = catalog.get_heads(Kind.ADD), self._node.links.list_reachable()
        if responses := await call_each(links, GetRemovalSync(hub_names[0]), HEADS_TIMEOUT_SECONDS):
            positions = BitMap64()
            for stream, head in own_heads.items():
                hub_head = max(response.heads.get(stream, 0) for response in responses.values())
                if hub_head < head:
                    positions.update(catalog.get_positions(stream, hub_head + 1, head))
            self.adds, self.hub_names = await self._read_exclusive_adds(positions), hub_names[:MAX_HUB_NAME_COUNT]

    async def _read_exclusive_adds(self, positions: BitMap64) -> list[Add]:
        """Return the first live adds at `positions` whose segment has no add elsewhere, as it has after an import."""
        adds: list[Add] = []
        iterator = iter(positions)
        while len(adds) < MAX_ABANDONED_ADD_COUNT and (page := list(itertools.islice(iterator, PAGE_POSITION_COUNT))):
            page_adds = list(map(decode_add, filter(None, self._catalog.read_intact(page).values())))
            live = self._catalog.look_up((add.id for add in page_adds), skip_damaged_adds=True).adds
            adds += [add for add in page_adds if add.id in live and all(item in positions for item in live[add.id])]
            await asyncio.sleep(0)
        return adds[:MAX_ABANDONED_ADD_COUNT]
