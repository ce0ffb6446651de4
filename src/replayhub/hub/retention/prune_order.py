"""Which segments a storage cap prunes first."""

import asyncio
import contextlib
import heapq
import math
from collections.abc import AsyncGenerator, Iterator

from replayhub.catalog.bitmap import BitMap64
from replayhub.hub.retention.usage_index import AgedSegment, SiteUsage, UsageIndex

_UNSEARCHED: AgedSegment = (-math.inf, 0, 0)


async def select_victims(index: UsageIndex, learned: BitMap64, excess_bytes: int, max_count: int) -> list[int]:
    """Return positions that free `excess_bytes`, each from the site that then uses the most space.

    A site's name comes from its token. The names that it chooses, of tasks and agents, only order its own segments.
    """
    heap = [(-site.byte_count, name, _iterate_candidates(index, site, learned)) for name, site in index.sites.items()]
    heapq.heapify(heap)
    positions: list[int] = []
    async with contextlib.AsyncExitStack() as generators:
        for _, _, candidates in heap:
            generators.push_async_callback(candidates.aclose)
        while excess_bytes > 0 and len(positions) < max_count:
            negative_bytes, name, candidates = heap[0]
            if (candidate := await anext(candidates, None)) is None:
                break
            position, size = candidate
            positions.append(position)
            excess_bytes -= size
            heapq.heapreplace(heap, (negative_bytes + size, name, candidates))
    return positions


async def _iterate_candidates(
    index: UsageIndex, site: SiteUsage, learned: BitMap64
) -> AsyncGenerator[tuple[int, int], None]:
    """Yield the position and size of each segment of `site`: `learned` ones first, by largest task, then by age."""
    remaining_bytes = {name: task.byte_count for name, task in site.tasks.items()}
    for is_learned in True, False:
        # A task's segments are searched only once it is the largest, because that visits every stream.
        heap = [(-byte_count, _UNSEARCHED, name) for name, byte_count in remaining_bytes.items()]
        heapq.heapify(heap)
        iterators: dict[str, Iterator[AgedSegment]] = {}
        while heap:
            _, (_, position, size), name = heapq.heappop(heap)
            if name in iterators:
                yield position, size
                remaining_bytes[name] -= size
            else:
                positions = site.tasks[name].positions
                iterators[name] = index.iterate_by_age(positions & learned if is_learned else positions - learned)
                await asyncio.sleep(0)
            if oldest := next(iterators[name], None):
                heapq.heappush(heap, (-remaining_bytes[name], oldest, name))
