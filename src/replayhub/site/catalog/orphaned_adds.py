"""Finds the segments that this site lists and no hub does, because every hub with their add was removed."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Iterable

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.records import Add, Kind, decode_add
from replayhub.catalog.view import PAGE_POSITION_COUNT
from replayhub.errors import ReplayHubError
from replayhub.node.base import Node
from replayhub.node.links import call_each
from replayhub.transport.messages.recovery import GetRemovalSync
from replayhub.transport.messages.replication import MAX_ABANDONED_ADD_COUNT
from replayhub.transport.messages.status import SegmentFilter

HEADS_TIMEOUT_SECONDS = 5.0
MAX_NAME_COUNT = 256  # The limit of `Names`.
RANGES_KEY = "abandoned_ranges"

SequenceRanges = dict[int, tuple[int, int]]  # The first and the last sequence, by stream.


class OrphanedAdds:
    def __init__(self, node: Node) -> None:
        self.adds: list[Add] = []  # Hubs ignore those that they list, so a lagging hub's vector does no harm.
        self.hub_names: list[str] = []  # The removals that preceded the search for `adds`.
        self.bounds: SegmentFilter | None = None  # If `adds` is truncated, this matches the omitted ones too.
        self._bounded_ids: list[str] = []  # The segments from which `bounds` was computed.
        self._node = node
        self._catalog = node.catalog
        # The dots that no hub had. They are stored, because the cache can evict before the first refresh.
        self._ranges = self._stored_ranges = node.database.get_value(RANGES_KEY, SequenceRanges) or {}

    def is_abandoned(self, segment_id: str) -> bool:
        return bool(self._ranges and self._select_abandoned([segment_id]))

    def list_uncached_ids(self) -> list[str]:
        """Return the abandoned segments without a cached copy, also those that `adds` omits."""
        segment_ids = self._bounded_ids or (add.id for add in self.adds)
        return self._select_abandoned(key for key in segment_ids if key not in self._node.cache)

    def _select_abandoned(self, segment_ids: Iterable[str]) -> list[str]:
        live = self._catalog.look_up(segment_ids, skip_damaged_adds=True).adds
        return [segment_id for segment_id, adds in live.items() if all(map(self._is_in_ranges, adds))]

    def _is_in_ranges(self, position: int) -> bool:
        stream, sequence = self._catalog.get_dot(position)
        first, last = self._ranges.get(stream, (1, 0))
        return first <= sequence <= last

    async def refresh_adds(self) -> None:
        catalog = self._catalog
        if not (hub_names := catalog.settings.list_abandoned_hub_names()):
            return
        own_heads, links = catalog.get_heads(Kind.ADD), self._node.links.list_reachable()
        if not (responses := await call_each(links, GetRemovalSync(hub_names[0]), HEADS_TIMEOUT_SECONDS)):
            return
        ranges, positions = {}, BitMap64()
        for stream, head in own_heads.items():
            hub_head = max(response.heads.get(stream, 0) for response in responses.values())
            if hub_head < head:
                ranges[stream] = hub_head + 1, head
                positions.update(catalog.get_positions(stream, hub_head + 1, head))
        adds = await self._read_exclusive_adds(positions)
        if len(adds) < MAX_ABANDONED_ADD_COUNT:
            self.bounds, self._bounded_ids = None, []
        elif self.bounds is None or ranges != self._ranges:
            self.bounds, self._bounded_ids = await self._compute_bounds(positions)
        self.adds, self.hub_names, self._ranges = adds, hub_names[:MAX_NAME_COUNT], ranges if adds else {}
        if self._ranges != self._stored_ranges:
            with contextlib.suppress(ReplayHubError):  # On a full disk, the next refresh tries again.
                await self._node.database.set_value(RANGES_KEY, self._ranges)
                self._stored_ranges = self._ranges

    async def _iterate_pages(self, positions: BitMap64) -> AsyncIterator[list[Add]]:
        iterator = iter(positions)
        while page := list(itertools.islice(iterator, PAGE_POSITION_COUNT)):
            yield list(map(decode_add, filter(None, self._catalog.read_intact(page).values())))
            await asyncio.sleep(0)

    async def _read_exclusive_adds(self, positions: BitMap64) -> list[Add]:
        """Return the first live adds at `positions` whose segment has no add elsewhere, as it has after an import."""
        adds: list[Add] = []
        async for page_adds in self._iterate_pages(positions):
            live = self._catalog.look_up((add.id for add in page_adds), skip_damaged_adds=True).adds
            adds += [add for add in page_adds if add.id in live and all(item in positions for item in live[add.id])]
            if len(adds) >= MAX_ABANDONED_ADD_COUNT:
                break
        return adds[:MAX_ABANDONED_ADD_COUNT]

    async def _compute_bounds(self, positions: BitMap64) -> tuple[SegmentFilter, list[str]]:
        """Return a narrow filter that matches every add at `positions`, and their IDs."""
        segment_ids: list[str] = []
        names: set[tuple[str, str, str]] = set()
        since, until = math.inf, -math.inf
        async for page_adds in self._iterate_pages(positions):
            for add in page_adds:
                segment_ids.append(add.id)
                names.add((add.task, add.site, add.agent))
                since = min(since, add.time if add.earliest_time is None else add.earliest_time)
                until = max(until, math.nextafter(add.time, math.inf))
        columns = [sorted({item[index] for item in names}) for index in range(3)]
        tasks, sites, agents = (column if len(column) <= MAX_NAME_COUNT else None for column in columns)
        return SegmentFilter(tasks, sites, agents, since, until), segment_ids
