"""The positions of each task and site, and their times. Listings use it, and all of a site's agents and readers."""

import asyncio
import bisect
import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.dot_sets import PullFilter
from replayhub.catalog.group_blocks import (
    BLOCK_BITS,
    ZONE_BITS,
    Block,
    Group,
    GroupBlocks,
    TimeRange,
    get_block_span,
    get_zone_span,
    list_zone_numbers,
)
from replayhub.catalog.records import Add
from replayhub.catalog.rows import create_position, read_gaps, split_position
from replayhub.catalog.view import CatalogView
from replayhub.concurrency import get_time
from replayhub.errors import UnavailableError

PAGE_POSITION_COUNT = 1024
WINDOW_POSITION_COUNT = 2**17
MAX_WINDOW_COUNT = 8  # For one page of a listing.
MAX_INDEXING_SECONDS = 5.0  # For one request. Its retry continues the work.
MAX_UNSTORED_PAGE_COUNT = 256
STORE_INTERVAL_SECONDS = 1.0


class GroupIndex:
    """Keeps one compressed bitmap of live adds for each task and site: about two bytes for each segment."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._positions: dict[Group, BitMap64] = defaultdict(BitMap64)
        self._duplicates = BitMap64()  # The further adds of segments that have several.
        self._time_ranges: dict[int, TimeRange] = {}  # By zone. A range never shrinks.
        self._indexed = BitMap64()
        self._stale = BitMap64()  # Indexed positions that were collected or restored afterwards.
        self._rewritten = BitMap64()  # The same, for blocks that are not loaded yet.
        # Adds that are in no bitmap yet, by task and site. Updating a bitmap costs as much as appending 30 positions.
        self._staged: dict[str, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
        self._staged_positions = BitMap64()
        self._blocks = GroupBlocks(catalog.database)
        self._unloaded_numbers = self._blocks.list_numbers()
        self._unstored_numbers: set[int] = set()
        catalog.rewrite_listeners.append(self._mark_stale)
        catalog.bulk_listeners.append(self._stage_adds)

    @property
    def is_behind(self) -> bool:
        known_count = len(self._indexed) + len(self._staged_positions)
        return len(self._catalog.add_positions) - known_count >= PAGE_POSITION_COUNT

    async def list_segments(self) -> dict[Group, BitMap64]:
        """Return one add of each live segment."""
        groups = await self.list_adds(BitMap64())
        return {group: rest for group, positions in groups.items() if (rest := positions - self._duplicates)}

    async def list_adds(self, excluded: BitMap64) -> dict[Group, BitMap64]:
        """Return the live adds that are not in `excluded`. Those in it are not read."""
        deadline = get_time() + MAX_INDEXING_SECONDS
        while self._index_next_page(self._catalog.add_positions - excluded):
            if get_time() >= deadline:
                raise UnavailableError("The site is still indexing its catalog by task and site. Retry.")
            await asyncio.sleep(0)
        # P5: no await follows the last update, so the result holds exactly the segments that are live now.
        return {group: rest for group, positions in sorted(self._positions.items()) if (rest := positions - excluded)}

    def select_unmatched(self, positions: BitMap64, pull_filter: PullFilter) -> BitMap64:
        """Return those `positions` that are known to have no live add which `pull_filter` matches."""
        matching = (members for group, members in self._positions.items() if pull_filter.matches_group(*group))
        return (positions & self._indexed).difference(self._stale, *matching)

    def select_candidates(
        self, start_position: int, limit: int, names: PullFilter, times: TimeRange
    ) -> tuple[list[int], int | None]:
        """Return up to `limit` positions from `start_position` on that may match, and the start of the next ones.

        P5: it omits only positions that are indexed and have not changed since, so it needs no complete index.
        """
        candidates: list[int] = []
        listed = self._catalog.add_positions
        for _ in range(MAX_WINDOW_COUNT):
            if (first_position := next(listed.iter_equal_or_larger(start_position), None)) is None:
                return candidates, None
            span = range(first_position, first_position + WINDOW_POSITION_COUNT)
            window = listed & BitMap64(span)
            for number in list_zone_numbers(span):
                zone = self._time_ranges.get(number)
                if zone and (zone.latest_time < times.earliest_time or zone.earliest_time > times.latest_time):
                    window -= (BitMap64(get_zone_span(number)) & self._indexed) - self._stale
            if window and names != PullFilter():
                window -= self.select_unmatched(window, names)
            candidates += itertools.islice(window, limit + 1 - len(candidates))
            if len(candidates) > limit:
                return candidates[:limit], candidates[limit]
            start_position = span.stop
        return candidates, next(listed.iter_equal_or_larger(start_position), None)

    async def index_ahead(self) -> None:
        """Load, extend and store the index before a request needs it."""
        catalog = self._catalog
        await catalog.changed.wait_until(lambda: self._stale or self._unstored_numbers or self.is_behind)
        for _ in range(MAX_UNSTORED_PAGE_COUNT):
            with catalog.scan_pacer.measure_work():
                has_more = self._index_next_page(catalog.add_positions)
            if not has_more:
                break
            await catalog.scan_pacer.pause()
        while self._unstored_numbers:
            self._drop_stale()
            span = BitMap64(get_block_span(number := self._unstored_numbers.pop()))
            groups = {group: part for group, positions in self._positions.items() if (part := positions & span)}
            zone_numbers = list_zone_numbers(get_block_span(number))
            time_ranges = {key: self._time_ranges[key] for key in zone_numbers if key in self._time_ranges}
            await self._blocks.write_block(number, Block(groups, self._duplicates & span, time_ranges))
        if not self.is_behind:
            await asyncio.sleep(STORE_INTERVAL_SECONDS)

    def load_next_block(self) -> bool:
        """Load one stored block. Return False if none was left."""
        if not self._unloaded_numbers:
            return False
        number = self._unloaded_numbers[-1]
        block, gaps = self._blocks.read_block(number), read_gaps(self._catalog.database, get_block_span(number))
        excluded = gaps | self._rewritten
        for group, positions in block.groups.items():
            if live := positions - excluded:
                self._positions[group] |= live
        self._duplicates |= block.duplicates - excluded
        for zone_number, time_range in block.time_ranges.items():
            self._extend_time_range(zone_number, time_range)
        self._indexed |= (gaps.union(*block.groups.values()) - self._rewritten) & self._catalog.add_positions
        self._indexed.run_optimize()
        self._unloaded_numbers.pop()
        return True

    def _extend_time_range(self, zone_number: int, times: Iterable[float]) -> None:
        times = [*times, *self._time_ranges.get(zone_number, ())]
        self._time_ranges[zone_number] = TimeRange(min(times), max(times))

    def _stage_adds(self, adds: dict[int, Add]) -> None:
        staged = self._staged
        for position, add in adds.items():
            staged[add.task][add.site].append(position)
        self._staged_positions.update(adds)
        positions = sorted(adds)
        self._unstored_numbers.update(number for number, _ in _split_positions(positions, BLOCK_BITS))
        for zone_number, zone_positions in _split_positions(positions, ZONE_BITS):
            zone_adds = list(map(adds.__getitem__, zone_positions))
            earliest_times = [add.earliest_time for add in zone_adds if add.earliest_time is not None]
            self._extend_time_range(zone_number, [add.time for add in zone_adds] + earliest_times)

    def _index_staged(self) -> None:
        if self._staged:
            for task, sites in self._staged.items():
                for site, positions in sites.items():
                    self._positions[Group(task, site)].update(positions)
            self._indexed |= self._staged_positions
            self._indexed.run_optimize()
            self._staged.clear()
            self._staged_positions.clear()

    def _mark_stale(self, positions: list[int]) -> None:
        self._index_staged()
        self._stale |= self._indexed & BitMap64(positions)
        if self._unloaded_numbers:
            self._rewritten.update(positions)

    def _drop_stale(self) -> None:
        self._index_staged()
        if self._stale:
            for group in list(self._positions):
                self._positions[group] -= self._stale
                if not self._positions[group]:
                    del self._positions[group]
            self._duplicates -= self._stale
            self._indexed -= self._stale
            self._stale.clear()

    def _index_next_page(self, positions: BitMap64) -> bool:
        """Index a bounded number of `positions`, and return whether more remain."""
        self._drop_stale()
        if self.load_next_block():
            return True
        unindexed = positions - self._indexed
        if page := list(itertools.islice(unindexed, PAGE_POSITION_COUNT)):
            span = range(page[0], page[-1] + 1)
            adds = self._catalog.read_sorted_adds(page)
            self._duplicates.update(adds.keys() - self._catalog.select_listed_adds(adds, span).keys())
            self._stage_adds(adds)
            self._index_staged()
            self._indexed.update(page)
            self._indexed.run_optimize()
        return len(unindexed) > len(page)


def _split_positions(positions: list[int], bit_count: int) -> Iterator[tuple[int, list[int]]]:
    """Group the sorted `positions` by `position >> bit_count`."""
    start = 0
    while start < len(positions):
        number = positions[start] >> bit_count
        stop = bisect.bisect_left(positions, (number + 1) << bit_count, start)
        yield number, positions[start:stop]
        start = stop


def split_by_stream(positions: BitMap64) -> list[range]:
    """Return the indexes into `positions` of each stream."""
    starts = [0]
    while starts[-1] < len(positions):
        next_stream_number = split_position(positions[starts[-1]])[0] + 1
        starts.append(positions.rank(create_position(next_stream_number, 0)))
    return [range(start, stop) for start, stop in itertools.pairwise(starts)]


def iterate_newest(catalog: CatalogView, positions: BitMap64) -> Iterator[int]:
    """Yield `positions`, newest first, by merging the ends of their streams. Collected ones come at any time."""

    def generate_descending(indexes: range) -> Iterator[tuple[float, int]]:
        page_size = 1  # Most streams are old, and supply nothing.
        while indexes:
            page = [positions[index] for index in indexes[-page_size:]]
            adds = catalog.read_adds(page)
            yield from ((adds[item].time if item in adds else math.inf, item) for item in reversed(page))
            indexes, page_size = indexes[:-page_size], min(2 * page_size, PAGE_POSITION_COUNT)

    streams = map(generate_descending, split_by_stream(positions))
    return (position for _, position in heapq.merge(*streams, reverse=True))
