"""The live segments by site, task and age, in memory: about 24 bytes for each.

It is computed from checksummed records by each process that needs it, so no stored counter can cause a prune (R10).
"""

import asyncio
import contextlib
import heapq
import itertools
import struct
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass, field

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.dot_sets import DotSet
from replayhub.catalog.records import MAX_SEQUENCE, Add, get_stored_size
from replayhub.catalog.view import Totals

BLOCK_POSITION_COUNT = 256

AgedSegment = tuple[float, int, int]  # Time, position and size.

_ENTRY = struct.Struct("QQd")  # `TaskUsage.number`, the stored size and `Add.time`. All zero for an absent position.
_EMPTY_BLOCK = bytes(BLOCK_POSITION_COUNT * _ENTRY.size)


@dataclass(slots=True)
class TaskUsage:
    """The live segments that one site published for one task."""

    number: int
    site: str
    task: str
    byte_count: int = 0
    positions: BitMap64 = field(default_factory=BitMap64)


@dataclass(slots=True)
class SiteUsage:
    byte_count: int = 0
    tasks: dict[str, TaskUsage] = field(default_factory=dict)


class UsageIndex:
    def __init__(self, catalog: Catalog) -> None:
        self.sites: dict[str, SiteUsage] = {}
        self._catalog = catalog
        self._segment_count = 0
        self._tasks: dict[int, TaskUsage] = {}
        self._task_numbers = itertools.count(1)
        self._blocks: dict[int, bytearray] = {}
        self._read_positions = BitMap64()
        self._raised_sizes: dict[int, int] = {}  # For the rare add whose segment has another with a larger stored file.
        self._lock = asyncio.Lock()
        catalog.rewrite_listeners.append(self._invalidate_positions)

    def _invalidate_positions(self, positions: list[int]) -> None:
        self._read_positions -= BitMap64(positions)

    @contextlib.asynccontextmanager
    async def hold_current(self) -> AsyncIterator[Totals]:
        """Catch up with the catalog, and keep the index unchanged while the context is open."""
        async with self._lock:
            while unread := self._catalog.add_positions - self._read_positions:
                positions = list(itertools.islice(unread, BLOCK_POSITION_COUNT))
                with self._catalog.scan_pacer.measure_work():
                    self._read_entries(positions)
                if len(positions) < len(unread):
                    await self._catalog.scan_pacer.pause()
            yield Totals(self._segment_count, sum(site.byte_count for site in self.sites.values()))

    def _read_entries(self, positions: list[int]) -> None:
        adds = self._catalog.read_listed_adds(positions)
        self._raise_sizes(self._catalog.list_duplicated_segments(positions))
        for position in positions:
            self._remove_entry(position)
        for position, add in adds.items():
            self._insert_entry(position, add)
        self._read_positions.update(positions)
        self._read_positions.run_optimize()

    def _raise_sizes(self, segments: list[dict[int, Add]]) -> None:
        """Count the size that every other hub counts, whichever of a segment's adds this one lists."""
        for adds in segments:
            stored_size = get_stored_size(adds.values())
            for position, add in adds.items():
                if self._raised_sizes.get(position, add.stored_size) < stored_size:
                    self._raised_sizes[position] = stored_size
                    self._invalidate_positions([position])

    async def select_members(self, dot_set: DotSet) -> BitMap64:
        """Return the positions in `dot_set`. An entry of `by_task` counts only for the segments that match its key."""
        members = dot_set.any_task
        for key, positions in dot_set.by_task.items():
            task_name, _, site_name = key.partition("/")
            sites = [site for name, site in self.sites.items() if site_name in ("", name)]
            tasks = (site.tasks.get(name) for site in sites for name in ([task_name] if task_name else site.tasks))
            members = members.union(*(task.positions & positions for task in tasks if task))
            await asyncio.sleep(0)
        return members

    def iterate_by_age(self, positions: BitMap64) -> Iterator[AgedSegment]:
        """Yield the segments at indexed `positions`, oldest first. Each stream is in order already."""

        def find_segment(start: int) -> AgedSegment | None:
            if (position := next(positions.iter_equal_or_larger(start), None)) is None:
                return None
            _, size, time = self._read_entry(position)
            return time, position, size

        heap: list[AgedSegment] = []  # The oldest remaining segment of each stream.
        stream_start = 0
        while segment := find_segment(stream_start):
            heapq.heappush(heap, segment)
            stream_start = (segment[1] | MAX_SEQUENCE) + 1
        while heap:
            _, position, _ = oldest = heapq.heappop(heap)
            yield oldest
            if (segment := find_segment(position + 1)) and segment[1] <= position | MAX_SEQUENCE:
                heapq.heappush(heap, segment)

    def _read_entry(self, position: int) -> tuple[int, int, float]:
        block_number, index = divmod(position, BLOCK_POSITION_COUNT)
        return _ENTRY.unpack_from(self._blocks.get(block_number, _EMPTY_BLOCK), index * _ENTRY.size)

    def _write_entry(self, position: int, task_number: int, size: int, time: float) -> None:
        block_number, index = divmod(position, BLOCK_POSITION_COUNT)
        if (block := self._blocks.get(block_number)) is None:
            block = self._blocks[block_number] = bytearray(_EMPTY_BLOCK)
        _ENTRY.pack_into(block, index * _ENTRY.size, task_number, size, time)
        if not task_number and block == _EMPTY_BLOCK:
            del self._blocks[block_number]

    def _insert_entry(self, position: int, add: Add) -> None:
        if (site := self.sites.get(add.site)) is None:
            site = self.sites[add.site] = SiteUsage()
        if (task := site.tasks.get(add.task)) is None:
            task = TaskUsage(next(self._task_numbers), add.site, add.task)
            site.tasks[add.task] = self._tasks[task.number] = task
        task.positions.add(position)
        size = self._raised_sizes.get(position, add.stored_size)
        task.byte_count += size
        site.byte_count += size
        self._segment_count += 1
        self._write_entry(position, task.number, size, add.time)

    def _remove_entry(self, position: int) -> None:
        task_number, size, _ = self._read_entry(position)
        if task := self._tasks.get(task_number):
            site = self.sites[task.site]
            task.positions.remove(position)
            task.byte_count -= size
            site.byte_count -= size
            self._segment_count -= 1
            self._write_entry(position, 0, 0, 0.0)
            if not task.positions:
                del site.tasks[task.task], self._tasks[task_number]
