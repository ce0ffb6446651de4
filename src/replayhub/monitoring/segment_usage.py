"""Sums a hub's live segments by site and task. Sums of blocks stay in memory, so only the first request reads all."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec
import zstandard

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Add
from replayhub.catalog.view import PAGE_POSITION_COUNT
from replayhub.concurrency import get_time
from replayhub.names import is_publisher
from replayhub.node.base import parse_page_token
from replayhub.transport.messages.usage import GetSegmentUsage, Usage, UsagePage
from replayhub.transport.service import Principal

BLOCK_BITS = 14
MAX_PAGE_SECONDS = 0.5

Sums = dict[tuple[str, str], list[int]]  # The count, decoded bytes and stored bytes of each site and task.


def _add_segments(sums: Sums, adds: Iterable[Add]) -> None:
    for add in adds:
        if (values := sums.get(key := (add.site, add.task))) is None:
            values = sums[key] = [0, 0, 0]
        values[0] += 1
        values[1] += add.size
        values[2] += add.stored_size


@dataclass(slots=True)
class _Block:
    position_count: int | None = None  # None until the block has been read, and if its sums must not be reused.
    min_time: float = math.inf
    max_time: float = -math.inf
    packed_sums: bytes = b""  # Compressed, because 20 million segments have 1,200 blocks of up to thousands of groups.

    def store_sums(self, sums: Sums) -> None:
        self.packed_sums = zstandard.compress(msgspec.msgpack.encode(sums))

    def load_sums(self) -> Sums:
        return msgspec.msgpack.decode(zstandard.decompress(self.packed_sums), type=Sums)


class SegmentUsage:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._blocks: dict[int, _Block] = {}
        catalog.rewrite_listeners.append(self._forget_blocks)

    def _forget_blocks(self, positions: list[int]) -> None:
        for number in {position >> BLOCK_BITS for position in positions}:
            self._blocks.pop(number, None)

    async def handle_get(self, _principal: Principal, request: GetSegmentUsage) -> UsagePage:
        _, start = parse_page_token(request.page_token or "0:0")
        positions, end_time = self._catalog.add_positions, get_time() + MAX_PAGE_SECONDS
        totals: defaultdict[tuple[str, str], list[int]] = defaultdict(lambda: [0, 0, 0])
        while (first := next(positions.iter_equal_or_larger(start), None)) is not None:
            start = ((first >> BLOCK_BITS) + 1) << BLOCK_BITS
            # The positions of a stream are consecutive, and no block has two streams.
            span = range(first, first + 1 + positions.rank(start - 1) - positions.rank(first))
            for key, (count, decoded_bytes, stored_bytes) in (await self._sum_block(span, request.since)).items():
                total = totals[key]
                total[:] = total[0] + count, total[1] + decoded_bytes, total[2] + stored_bytes
            await asyncio.sleep(0)
            if get_time() >= end_time:
                break
        rows = [Usage(*key, *values) for key, values in totals.items()]
        if first is None:
            return UsagePage(rows, None)
        return UsagePage(rows, f"0:{start}", positions.rank(start - 1) / len(positions))

    async def _sum_block(self, span: range, since: float) -> Sums:
        block = self._blocks.get(span.start >> BLOCK_BITS)
        if block and block.position_count == len(span) and not block.min_time < since <= block.max_time:
            return block.load_sums() if since <= block.min_time else {}
        # It is registered first, so that a prune during the scan removes it.
        block = self._blocks[span.start >> BLOCK_BITS] = _Block()
        sums: Sums = {}
        selected: Sums = {}
        is_final = True
        for offset in range(0, len(span), PAGE_POSITION_COUNT):
            adds = self._catalog.read_listed_adds(list(span[offset : offset + PAGE_POSITION_COUNT])).values()
            times = [add.time for add in adds]
            block.min_time, block.max_time = min([block.min_time, *times]), max([block.max_time, *times])
            _add_segments(sums, adds)
            if since:
                _add_segments(selected, (add for add in adds if add.time >= since))
            # A later add that names the publisher would be listed instead of one that does not.
            is_final = is_final and all(is_publisher(*names) for names in {(add.site, add.agent) for add in adds})
            await asyncio.sleep(0)
        block.store_sums(sums)
        block.position_count = len(span) if is_final else None
        return selected if since else sums
