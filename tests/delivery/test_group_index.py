"""The index by task and site survives restarts, and spares pulls from reading what they will not deliver."""

import asyncio
import random
from collections import defaultdict
from unittest import mock

import pytest

from benchmarks.scale.history import open_database
from replayhub.catalog import group_blocks, group_index
from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Prune
from replayhub.site.delivery import pull_scan
from tests.catalog.helpers import merge_records
from tests.harness import get_sorted_ids
from tests.harness.coroutines import run_async
from tests.learning.test_sampling import create_add
from tests.simulation.test_lost_segment_requests import list_segments_without_copies


@pytest.mark.parametrize("seed", range(3))
@run_async
async def test_stored_index_equals_the_catalog_through_prunes_restarts_and_damage(tmp_path, monkeypatch, seed):
    for module in group_blocks, group_index:
        monkeypatch.setattr(module, "BLOCK_BITS", 6)
    monkeypatch.setattr(group_index, "STORE_INTERVAL_SECONDS", 0)
    generator, added, pruned = random.Random(seed), set(), set()
    digests = [generator.randbytes(32) for _ in range(400)]
    async with open_database(tmp_path / "catalog.db") as database:
        catalog = Catalog(database)
        for step in range(20):
            catalog.rewrite_listeners.clear()
            added.update(new_digests := generator.sample(digests, 40))
            await merge_records(catalog, generator.randint(1, 2), list(map(create_add, new_digests)))
            if step % 5 == 4:
                await database.write(lambda item: item.execute("UPDATE group_blocks SET body = 'x' WHERE number % 2"))
            index = None
            for _ in range(2):  # A prune precedes the start, and another one the load of the blocks.
                pruned.update(victims := generator.sample(digests, 8))
                await merge_records(catalog, 1, [Prune(b"".join(sorted(victims)), "actor", "test", 0.0)])
                index = index or group_index.GroupIndex(catalog)
            expected = defaultdict(list)
            for add in map(create_add, sorted(added - pruned)):
                expected[add.task, add.site].append(add.id)
            groups = await index.list_segments()
            assert {
                key: get_sorted_ids(catalog.read_adds(list(item)).values()) for key, item in groups.items()
            } == expected
            await asyncio.wait_for(index.index_ahead(), 60)
        with mock.patch.object(catalog, "read_adds", wraps=catalog.read_adds) as read_adds:
            assert await group_index.GroupIndex(catalog).list_segments() == groups
        assert not read_adds.called


@pytest.fixture
def examined_positions(monkeypatch):
    def record_positions(scan, cursor, new_positions, classify=pull_scan.PullScan._classify_positions):
        positions.update(new_positions)
        return classify(scan, cursor, new_positions)

    positions = BitMap64()
    monkeypatch.setattr(pull_scan.PullScan, "_classify_positions", record_positions)
    return positions


@pytest.mark.parametrize("restarts", [False, True])
def test_first_filtered_pull_examines_only_its_result(world, save_segment, monkeypatch, examined_positions, restarts):
    monkeypatch.setattr(pull_scan, "WINDOW_SIZE", 4)
    monkeypatch.setattr(group_index, "PAGE_POSITION_COUNT", 1)
    ids = {task: sorted(save_segment(task) for _ in range(count)) for task, count in [("liver", 8), ("spleen", 2)]}
    world.advance_time(5)
    if restarts:  # The pull itself must then load the index.
        monkeypatch.setattr(group_index, "PAGE_POSITION_COUNT", 1024)
        world.site.crash()
        world.site.start()
    agent = world.open_agent()
    assert get_sorted_ids(agent.pull(tasks="spleen")) == ids["spleen"]
    assert len(examined_positions) == 2
    assert get_sorted_ids(agent.pull()) == ids["liver"]


def test_agents_share_the_lookup_of_lost_segments(world, examined_positions):
    segment_ids, agent = list_segments_without_copies(world, 20), world.open_agent()
    world.advance_time(10)
    agent.reject(segment_ids[0], "invalid")
    pending_counts = []
    for learner, tasks in (agent, None), (world.open_agent("second"), None), (world.open_agent("third"), "spleen"):
        pull = learner.pull(tasks=tasks)
        assert not list(pull)
        pending_counts.append(pull.pending_count)
        if not tasks:
            assert len(examined_positions) == 1  # The rejected one.
    assert pending_counts == [19, 20, 0]
