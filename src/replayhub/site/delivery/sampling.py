"""Draws live segments evenly by task and site."""

import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from random import Random

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.group_blocks import Group
from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.records import Add
from replayhub.catalog.view import CatalogView
from replayhub.transport.messages.reader import BalanceField, SampleSegments


def draw_evenly(population_count: int, count: int, random: Random) -> list[int]:
    """Return `count` indices below `population_count`, whose frequencies differ by at most one."""
    repeat_count, remainder = divmod(count, population_count)
    indices = range(population_count)
    return [index for _ in range(repeat_count) for index in indices] + random.sample(indices, remainder)


def replace_positions(positions: list[int], groups: dict[Group, BitMap64], replaced: BitMap64, seed: int) -> list[int]:
    """Replace the members of `replaced` in `positions`: from the same group, else from the same task, else from any.

    Each index takes the first candidate after a point that depends only on `seed`. So a larger `replaced` keeps most
    earlier replacements, and a reader's retries converge. If no candidate remains, `positions` is unchanged.
    """
    candidates = {group: remaining for group, members in groups.items() if (remaining := members - replaced)}
    if not candidates:
        return positions
    result, drawn = list(positions), BitMap64(positions)
    undrawn = {group: members - drawn for group, members in candidates.items()}
    original_groups = {position: group for group, members in groups.items() for position in members & drawn & replaced}
    for index, position in enumerate(positions):
        if group := original_groups.get(position):
            random = Random(f"{seed}/{index}")
            if group not in candidates:
                group = random.choice([other for other in candidates if other.task == group.task] or list(candidates))
            start, pool = groups[group][random.randrange(len(groups[group]))], undrawn[group] or candidates[group]
            result[index] = pool[pool.rank(start) % len(pool)]
            undrawn[group].discard(result[index])
    return result


class SegmentSampler:
    def __init__(self, catalog: CatalogView, index: GroupIndex) -> None:
        self._catalog = catalog
        self._index = index

    async def sample_adds(
        self,
        request: SampleSegments,
        excluded_ids: Iterable[str] = (),
        replaced_ids: Sequence[str] = (),
        allowed_ids: Iterable[str] | None = None,
    ) -> list[Add]:
        live_groups = await self._index.list_segments()  # P5: no await follows.
        excluded = self._find_positions(excluded_ids)
        if allowed_ids is not None:
            excluded |= self._catalog.add_positions - self._find_positions(allowed_ids)
        groups = {
            group: candidates
            for group, indexed in live_groups.items()
            if (request.tasks is None or group.task in request.tasks)
            and (candidates := indexed - excluded if excluded else indexed)
        }
        random = Random(request.seed)
        positions = self._draw_positions(groups, request.balance, request.count, random) if groups else []
        random.shuffle(positions)
        if replaced_ids:
            positions = replace_positions(positions, groups, self._find_positions(replaced_ids), request.seed)
        adds = self._catalog.read_adds(set(positions))
        return [adds[position] for position in positions]

    def _find_positions(self, segment_ids: Iterable[str]) -> BitMap64:
        return BitMap64([position for adds in self._catalog.look_up(segment_ids).adds.values() for position in adds])

    def _draw_positions(
        self, groups: dict[Group, BitMap64], balance: Sequence[BalanceField], count: int, random: Random
    ) -> list[int]:
        if not balance:
            bitmaps = list(groups.values())
            offsets = list(itertools.accumulate(map(len, bitmaps), initial=0))
            ranks = ((bisect.bisect(offsets, rank) - 1, rank) for rank in draw_evenly(offsets[-1], count, random))
            return [bitmaps[index][rank - offsets[index]] for index, rank in ranks]
        groups_by_value: dict[str, dict[Group, BitMap64]] = defaultdict(dict)
        for group, positions in groups.items():
            groups_by_value[getattr(group, balance[0])][group] = positions
        strata = list(groups_by_value.values())
        return [
            position
            for index, share in Counter(draw_evenly(len(strata), count, random)).items()
            for position in self._draw_positions(strata[index], balance[1:], share, random)
        ]
