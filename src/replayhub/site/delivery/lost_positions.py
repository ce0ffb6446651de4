"""The positions of lost segments, which a site looks up once for all its agents."""

import asyncio
from collections import defaultdict

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import PullFilter
from replayhub.catalog.group_blocks import Group
from replayhub.catalog.group_index import PAGE_POSITION_COUNT
from replayhub.catalog.view import CatalogView
from replayhub.site.agents.cursors import Cursor
from replayhub.site.agents.rejections import find_rejected_positions
from replayhub.site.catalog.lost_segments import LostSegments
from replayhub.store.cache import SegmentCache


class LostPositions:
    """Omits the segments that are cached, have several adds or are from this site. A pull examines those itself."""

    def __init__(self, site_name: str, catalog: CatalogView, cache: SegmentCache, lost_ids: LostSegments) -> None:
        self._site_name = site_name
        self._catalog = catalog
        self._cache = cache
        self._lost_ids = lost_ids
        self._revision = lost_ids.revision
        self._entries: dict[str, tuple[Group, int] | None] = {}  # By lost ID. None for an omitted one.
        self._positions: defaultdict[Group, BitMap64] = defaultdict(BitMap64)
        self._lock = asyncio.Lock()

    async def update_positions(self) -> None:
        if self._revision == self._lost_ids.revision:
            return
        async with self._lock:
            if self._revision == (revision := self._lost_ids.revision):
                return
            lost_ids = {key for key in self._lost_ids.list_lost() if key not in self._cache}
            for segment_id in self._entries.keys() - lost_ids:
                if entry := self._entries.pop(segment_id):
                    self._positions[entry[0]].discard(entry[1])
            new_ids = sorted(lost_ids - self._entries.keys())
            for start in range(0, len(new_ids), PAGE_POSITION_COUNT):
                self._add_entries(new_ids[start : start + PAGE_POSITION_COUNT])
                await asyncio.sleep(0)
            self._revision = revision

    def _add_entries(self, segment_ids: list[str]) -> None:
        for segment_id, adds in self._catalog.look_up(segment_ids, skip_damaged_adds=True).adds.items():
            position, add = next(iter(adds.items()))
            self._entries[segment_id] = None
            if len(adds) == 1 and add.site != self._site_name:
                self._entries[segment_id] = (group := Group(add.task, add.site)), position
                self._positions[group].add(position)

    def select_unlearned(self, cursor: Cursor, pull_filter: PullFilter) -> BitMap64:
        """Return the positions that a pull would deliver if they were not lost."""
        positions = BitMap64()
        for group, members in self._positions.items():
            if members and pull_filter.matches_group(*group):
                positions |= cursor.delivered.select_absent(members, *group)
        return positions and positions - find_rejected_positions(self._catalog, cursor.rejections)
