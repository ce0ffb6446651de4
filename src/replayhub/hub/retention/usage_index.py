"""The live segments by site, task and age, in memory: about 12 bytes for each.

Each process that needs it sums the sizes of checksummed adds, so no stored counter can cause a prune (R10).
"""

import asyncio
import contextlib
import functools
import heapq
import itertools
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass, field

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import Transaction
from replayhub.catalog.dot_sets import DotSet
from replayhub.catalog.group_blocks import BLOCK_BITS, Group, get_block_span
from replayhub.catalog.records import MAX_SEQUENCE, Add, get_stored_size
from replayhub.catalog.rows import read_gaps
from replayhub.catalog.view import Totals
from replayhub.errors import StorageFullError
from replayhub.hub.retention.usage_blocks import BlockEntries, UsageBlocks, delete_blocks, write_block

PAGE_POSITION_COUNT = 512
MAX_UNSTORED_COUNT = 2**16  # A start reads at most about this many adds again.

AgedSegment = tuple[float, int, int]  # Time, position and size.


@dataclass(slots=True)
class TaskUsage:
    """The live segments that one site published for one task."""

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
        self._entries: dict[int, BlockEntries] = {}  # By block number.
        self._counted_positions = BitMap64()  # Those of all tasks.
        self._read_positions = BitMap64()
        self._shared_sizes: dict[int, int] = {}  # For the rare add whose segment has several: the largest stored size.
        self._blocks = UsageBlocks(catalog.database)
        self._unloaded_numbers = self._blocks.list_numbers()
        self._unstored_numbers: set[int] = set()
        self._unstored_count = 0
        self._lock = asyncio.Lock()
        catalog.rewrite_listeners.append(self._invalidate_positions)
        catalog.restore_listeners.append(self._delete_stored)

    def _invalidate_positions(self, positions: list[int]) -> None:
        self._read_positions -= BitMap64(positions)

    def _delete_stored(self, transaction: Transaction, positions: list[int]) -> None:
        delete_blocks(transaction, {position >> BLOCK_BITS for position in positions})
        self._invalidate_positions(positions)  # A later write of this group commit must not store them again.

    @contextlib.asynccontextmanager
    async def hold_current(self) -> AsyncIterator[Totals]:
        """Catch up with the catalog, and keep the index unchanged while the context is open."""
        pacer = self._catalog.scan_pacer
        async with self._lock:
            while self._unloaded_numbers:
                with pacer.measure_work():
                    self._load_block(self._unloaded_numbers[-1])
                self._unloaded_numbers.pop()
                await pacer.pause()
            while unread := self._catalog.add_positions - self._read_positions:
                if self._unstored_count >= MAX_UNSTORED_COUNT:
                    await self._store_blocks()
                    continue
                stop = get_block_span(unread.min() >> BLOCK_BITS).stop
                positions = [position for position in itertools.islice(unread, PAGE_POSITION_COUNT) if position < stop]
                with pacer.measure_work():
                    self._read_entries(positions)
                if len(positions) < len(unread):
                    await pacer.pause()
            yield Totals(len(self._counted_positions), sum(site.byte_count for site in self.sites.values()))

    def _load_block(self, number: int) -> None:
        if block := self._blocks.read_block(number):
            span, (entries, groups) = get_block_span(number), block
            gaps = read_gaps(self._catalog.database, span)
            live = (self._catalog.add_positions & BitMap64(span)) - gaps
            if counted := live & BitMap64().union(*groups.values()):
                self._entries[number] = entries
            for group, stored_positions in groups.items():
                if positions := stored_positions & live:
                    self._insert_positions(group, positions, entries.sum_sizes(positions))
            self._counted_positions |= counted
            self._read_positions |= counted | gaps
            self._counted_positions.run_optimize()
            self._read_positions.run_optimize()

    async def _store_blocks(self) -> None:
        self._unstored_count = 0
        with contextlib.suppress(StorageFullError):  # The rows only shorten a start, and a prune may free the disk.
            while self._unstored_numbers:
                await self._catalog.database.write(functools.partial(self._write_block, self._unstored_numbers.pop()))

    def _write_block(self, number: int, transaction: Transaction) -> None:
        # A segment's further adds are read at each start, which corrects an older row of its first add.
        current = (self._read_positions & BitMap64(get_block_span(number))) - BitMap64(self._shared_sizes.keys())
        groups = {
            Group(task.task, task.site): part for task in self._list_tasks() if (part := task.positions & current)
        }
        write_block(transaction, number, self._entries.get(number, BlockEntries(0.0)), groups)

    def _list_tasks(self) -> list[TaskUsage]:
        return [task for site in self.sites.values() for task in site.tasks.values()]

    def _read_entries(self, positions: list[int]) -> None:
        """`positions` are sorted, and of one block."""
        number, adds = positions[0] >> BLOCK_BITS, self._catalog.read_listed_adds(positions)
        duplicated_segments = self._catalog.list_duplicated_segments(positions)
        if outdated := self._counted_positions & BitMap64(positions):
            self._remove_positions(number, outdated)
        if adds:
            self._insert_adds(number, adds)
        self._read_positions.update(positions)
        self._read_positions.run_optimize()
        self._share_sizes(duplicated_segments)

    def _share_sizes(self, segments: list[dict[int, Add]]) -> None:
        """Count the size that every other hub counts, for the one add of each segment that this hub lists now."""
        for adds in segments:
            sizes = dict.fromkeys(adds, get_stored_size(adds.values()))
            if not sizes.items() <= self._shared_sizes.items():
                self._shared_sizes |= sizes
                self._invalidate_positions(list(adds))

    def _insert_adds(self, number: int, adds: dict[int, Add]) -> None:
        entries = self._entries.setdefault(number, BlockEntries(next(iter(adds.values())).time))
        groups: dict[tuple[str, str], dict[int, int]] = defaultdict(dict)
        for position, add in adds.items():
            size = groups[add.task, add.site][position] = self._shared_sizes.get(position, add.stored_size)
            entries.set_entry(position, size, add.time)
        for names, sizes in groups.items():
            self._insert_positions(names, sizes, sum(sizes.values()))
        self._counted_positions.update(adds)
        self._counted_positions.run_optimize()
        self._unstored_numbers.add(number)
        self._unstored_count += len(adds)

    def _insert_positions(self, names: tuple[str, str], positions: Iterable[int], byte_count: int) -> None:
        task_name, site_name = names
        if (site := self.sites.get(site_name)) is None:
            site = self.sites[site_name] = SiteUsage()
        if (task := site.tasks.get(task_name)) is None:
            task = site.tasks[task_name] = TaskUsage(site_name, task_name)
        task.positions.update(positions)
        task.byte_count += byte_count
        site.byte_count += byte_count

    def _remove_positions(self, number: int, positions: BitMap64) -> None:
        for task in self._list_tasks():
            if task.positions.intersect(positions):
                site, size = self.sites[task.site], self._entries[number].sum_sizes(task.positions & positions)
                task.positions -= positions
                task.byte_count -= size
                site.byte_count -= size
                if not task.positions:
                    del site.tasks[task.task]
        self._counted_positions -= positions
        if not self._counted_positions.intersect(BitMap64(get_block_span(number))):
            del self._entries[number]
            self._unstored_numbers.add(number)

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
            size, time = self._entries[position >> BLOCK_BITS].get_entry(position)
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
