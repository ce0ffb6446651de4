"""A filtered listing reads little beyond its result, and equals a full scan whatever the state of the index."""

import asyncio
import random
from unittest import mock

import pytest

from replayhub.catalog import group_blocks, group_index
from replayhub.catalog.records import Add
from replayhub.errors import InvalidRequestError
from replayhub.node import listing
from replayhub.transport.messages.status import ListSegments, SegmentFilter
from tests.catalog.helpers import create_prune, get_id, merge_records, open_catalog
from tests.harness.coroutines import run_async


@pytest.fixture(autouse=True)
def shrink_index(monkeypatch):
    for module in group_blocks, group_index:
        monkeypatch.setattr(module, "BLOCK_BITS", 6)
        monkeypatch.setattr(module, "ZONE_BITS", 3)
    for name, value in {"WINDOW_POSITION_COUNT": 20, "MAX_WINDOW_COUNT": 2, "PAGE_POSITION_COUNT": 16}.items():
        monkeypatch.setattr(group_index, name, value)
    monkeypatch.setattr(group_index, "STORE_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(listing, "PAGE_POSITION_COUNT", 7)


def create_add(number, task="liver", site="north", earliest_time=None):
    return Add(bytes.fromhex(get_id(number)), task, 100, 1, site, "agent", float(number), earliest_time)


def list_adds(catalog, index, request):
    adds, position = [], 0
    while position is not None:
        page, position = listing.list_page(catalog, index, position, request)
        adds += page
    return adds


@pytest.mark.parametrize("seed", range(4))
@run_async
async def test_listing_equals_a_full_scan(seed):
    generator = random.Random(seed)

    def draw_add(step):
        number = 30 * step + generator.randrange(40)  # Some segments get several adds.
        earliest_time = number - 100.0 if generator.random() < 0.03 else None
        return create_add(number, f"task-{number % 3}", generator.choice(["north", "south"]), earliest_time)

    async with open_catalog() as catalog:
        for step in range(12):
            if step % 3 == 0:  # A restart.
                catalog.rewrite_listeners.clear()
                index = group_index.GroupIndex(catalog)
            await merge_records(catalog, generator.randrange(3), [draw_add(step) for _ in range(25)])
            if generator.random() < 0.7:
                await asyncio.wait_for(index.index_ahead(), 60)
            await merge_records(catalog, 1, [create_prune([draw_add(step).id])])
            for _ in range(15):
                since = generator.randrange(30 * step + 30)
                segment_filter = SegmentFilter(
                    tasks=generator.choice([None, [], ["task-1"], ["task-0", "task-2"]]),
                    sites=generator.choice([None, ["south"]]),
                    since=generator.choice([None, since]),
                    until=generator.choice([None, since + 20]),
                    is_time_uncertain=generator.random() < 0.3,
                )
                expected, _ = catalog.list_page(0, segment_filter.matches)
                assert list_adds(catalog, index, ListSegments(segment_filter, may_omit_uncertain=True)) == expected


@pytest.mark.parametrize(
    ("segment_filter", "numbers", "max_read_count"),
    [(SegmentFilter(tasks=["rare"]), [0, 100, 200], 3), (SegmentFilter(since=50, until=53), [50, 51, 52], 16)],
)
@run_async
async def test_listing_reads_little_beyond_its_result_after_a_restart(segment_filter, numbers, max_read_count):
    async with open_catalog() as catalog:
        adds = [create_add(number, "common" if number % 100 else "rare") for number in range(300)]
        await merge_records(catalog, 1, adds)
        await group_index.GroupIndex(catalog).index_ahead()
        index = group_index.GroupIndex(catalog)
        while index.load_next_block():
            pass
        with mock.patch.object(catalog, "read_adds", wraps=catalog.read_adds) as read_adds:
            assert list_adds(catalog, index, ListSegments(segment_filter)) == [adds[number] for number in numbers]
        assert sum(len(call.args[0]) for call in read_adds.call_args_list) <= max_read_count


@run_async
async def test_indexed_listing_refuses_to_omit_a_segment_of_uncertain_time():
    async with open_catalog() as catalog:
        await merge_records(catalog, 1, [*map(create_add, range(100, 140)), create_add(140, earliest_time=5.0)])
        index = group_index.GroupIndex(catalog)
        await index.index_ahead()
        with pytest.raises(InvalidRequestError, match=get_id(140)):
            list_adds(catalog, index, ListSegments(SegmentFilter(until=10)))
