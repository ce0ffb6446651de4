"""The usage index survives restarts, and always equals what the records give (R10)."""

import random
from collections import Counter
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from replayhub.catalog import group_blocks
from replayhub.catalog.view import Totals
from replayhub.errors import StorageFullError
from replayhub.hub.retention import usage_blocks, usage_index
from replayhub.hub.retention.usage_index import UsageIndex
from replayhub.names import REPAIR_AGENT
from tests.catalog.helpers import create_add, create_prune, get_id, merge_records, open_catalog
from tests.harness.coroutines import run_async


@pytest.fixture(autouse=True)
def shrink_blocks(monkeypatch):
    for module in group_blocks, usage_index:
        monkeypatch.setattr(module, "BLOCK_BITS", 6)
    monkeypatch.setattr(usage_blocks, "_INDEX_MASK", 63)
    monkeypatch.setattr(usage_index, "PAGE_POSITION_COUNT", 16)
    monkeypatch.setattr(usage_index, "MAX_UNSTORED_COUNT", 16)


async def read_totals(index):
    async with index.hold_current() as totals:
        return totals


async def check_index(catalog, index):
    expected_segments, expected_bytes = {}, Counter()
    listed = catalog.read_listed_adds(list(catalog.add_positions))
    for position, add in listed.items():
        size = max(item.size for item in catalog.look_up([add.id]).adds[add.id].values())
        expected_segments[position] = add.site, add.task, add.time, size
        expected_bytes[add.site, add.task] += size
    assert await read_totals(index) == Totals(len(listed), expected_bytes.total())
    tasks = [task for site in index.sites.values() for task in site.tasks.values()]
    assert {(task.site, task.task): task.byte_count for task in tasks} == expected_bytes
    assert expected_segments == {
        position: (task.site, task.task, time, size)
        for task in tasks
        for time, position, size in index.iterate_by_age(task.positions)
    }


@pytest.mark.parametrize("seed", range(4))
@run_async
async def test_index_equals_the_catalog_through_duplicates_prunes_damage_and_restarts(tmp_path, seed):
    generator, segment_ids = random.Random(seed), list(map(get_id, range(1200)))

    def create_random_add(segment_id):
        task, site, agent = generator.choice("abc"), generator.choice("xy"), generator.choice(["agent", REPAIR_AGENT])
        size, time = generator.choice([1, 500, 4 * 10**9]), 1.7e9 + generator.randrange(10**6)
        return replace(create_add(segment_id), task=task, site=site, agent=agent, size=size, time=time)

    for restart_count in range(6):
        async with open_catalog(tmp_path / "catalog.db") as catalog:
            index = UsageIndex(catalog)
            for _ in range(3):
                adds = list(map(create_random_add, generator.sample(segment_ids, 40)))
                await merge_records(catalog, generator.randint(1, 2), adds)
                await merge_records(catalog, 1, [create_prune(generator.sample(segment_ids, 20))])
                await check_index(catalog, index)
            if restart_count == 3:
                await catalog.database.execute("UPDATE usage_blocks SET body = 'x' WHERE number % 2")


async def store_index(path):
    async with open_catalog(path) as catalog:
        await merge_records(catalog, 1, [create_add(get_id(number)) for number in range(200)])
        await read_totals(UsageIndex(catalog))


@run_async
async def test_restart_reads_only_the_unstored_adds(tmp_path):
    await store_index(tmp_path / "catalog.db")
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        await merge_records(catalog, 1, [create_prune(map(get_id, range(70)))])
        with mock.patch.object(catalog, "read_adds", wraps=catalog.read_adds) as read_adds:
            assert await read_totals(UsageIndex(catalog)) == Totals(130, 13_000)
        assert sum(len(call.args[0]) for call in read_adds.call_args_list) < 32


@run_async
async def test_replaced_add_is_not_counted_from_its_stored_block(tmp_path):
    await store_index(tmp_path / "catalog.db")
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        UsageIndex(catalog)
        body = msgspec.msgpack.encode(replace(create_add(get_id(0)), size=1))
        await catalog.restore_records({catalog.add_positions.min(): body})
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        assert await read_totals(UsageIndex(catalog)) == Totals(200, 19_901)


@run_async
async def test_index_is_built_on_a_full_disk():
    async with open_catalog() as catalog:
        await merge_records(catalog, 1, [create_add(get_id(number)) for number in range(200)])
        with mock.patch.object(catalog.database, "write", side_effect=StorageFullError("The disk is full.")) as write:
            assert await read_totals(UsageIndex(catalog)) == Totals(200, 20_000)
        assert write.called
