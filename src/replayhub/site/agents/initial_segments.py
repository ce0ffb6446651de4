"""Selects the part of the history that a new agent learns."""

import asyncio
import heapq
import itertools
from collections import defaultdict
from collections.abc import Iterator
from random import Random

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.group_blocks import Group
from replayhub.catalog.group_index import PAGE_POSITION_COUNT, GroupIndex, iterate_newest
from replayhub.catalog.records import Add
from replayhub.catalog.view import CatalogView
from replayhub.transport.messages.agent import Sample


async def select_skipped(catalog: CatalogView, index: GroupIndex, start: int | Sample, random: Random) -> BitMap64:
    """Return the listed positions, except every add of the segments that `start` selects."""
    groups = await index.list_segments()
    skipped = catalog.add_positions.copy()
    if isinstance(start, Sample):
        adds = _draw_sample(catalog, groups, start.max_bytes, random if start.seed is None else Random(start.seed))
    else:
        adds = _generate_newest(catalog, groups, start)
    while segment_ids := [add.id for add in itertools.islice(adds, PAGE_POSITION_COUNT)]:
        skipped -= BitMap64([position for found in catalog.look_up(segment_ids).adds.values() for position in found])
        await asyncio.sleep(0)
    return skipped


def _generate_newest(catalog: CatalogView, groups: dict[Group, BitMap64], count: int) -> Iterator[Add]:
    positions_by_task: defaultdict[str, BitMap64] = defaultdict(BitMap64)
    for group, positions in groups.items():
        positions_by_task[group.task] |= positions
    for positions in positions_by_task.values():
        yield from catalog.read_adds(list(itertools.islice(iterate_newest(catalog, positions), count))).values()


def _draw_sample(catalog: CatalogView, groups: dict[Group, BitMap64], max_bytes: int, random: Random) -> Iterator[Add]:
    """Give each task equal bytes, and within it each site. Bytes that one cannot use go to the others."""
    remaining_bytes = max_bytes

    def draw_from_group(positions: BitMap64) -> Iterator[Add]:
        nonlocal remaining_bytes
        while positions:
            positions.remove(position := positions[random.randrange(len(positions))])
            if add := catalog.read_adds([position]).get(position):
                if add.size > remaining_bytes:
                    return
                remaining_bytes -= add.size
                yield add

    draws_by_task: defaultdict[str, list[Iterator[Add]]] = defaultdict(list)
    for group in random.sample(list(groups), len(groups)):  # A small sample must not favour the first names.
        draws_by_task[group.task].append(draw_from_group(groups[group]))
    return _merge_by_bytes([_merge_by_bytes(draws) for draws in draws_by_task.values()])


def _merge_by_bytes(sources: list[Iterator[Add]]) -> Iterator[Add]:
    """Take each add from the source that has supplied the fewest bytes."""
    heap = [(0, index) for index in range(len(sources))]
    while heap:
        byte_count, index = heapq.heappop(heap)
        if add := next(sources[index], None):
            yield add
            heapq.heappush(heap, (byte_count + add.size, index))
