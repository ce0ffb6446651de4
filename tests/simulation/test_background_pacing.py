"""Work on many rows yields to uploads (R18), and still starts the repair at once and misses no replica."""

import asyncio
import copy
from unittest.mock import Mock

import pytest

from replayhub.catalog.view import Totals
from replayhub.concurrency import MAX_PACED_SECONDS, MIN_PACED_ROW_COUNT, BackgroundPacer, gather_all, get_time
from replayhub.hub.replicas.index import ReplicaIndex
from replayhub.hub.replication import topology
from replayhub.hub.replication.rebalancing import UPLOAD_EXPECTATION_SECONDS
from tests.harness.scripted_world import run_script

SEGMENT_COUNT = 24


async def measure_batches(pacer, batch_seconds=0.1, row_count=MIN_PACED_ROW_COUNT, concurrency=1):
    async def run_batch():
        async with pacer.pace_batch(row_count):
            await asyncio.sleep(batch_seconds)

    start_time = get_time()
    await gather_all(*(run_batch() for _ in range(concurrency)))
    return pytest.approx(get_time() - start_time, abs=0.02)


def test_batches_take_a_fifth_of_the_time_until_uploads_have_ended():
    async def run_scenario(world):
        hub = world.hubs[0].node
        pacer = hub.replicas.index.pacer
        assert await measure_batches(pacer) == 0.1
        with hub.moves.prioritize_upload():
            assert await measure_batches(pacer) == 0.5
        assert await measure_batches(pacer) == 0.5
        await asyncio.sleep(UPLOAD_EXPECTATION_SECONDS)
        assert await measure_batches(pacer) == 0.1

    run_script(run_scenario)


def test_overlapping_stalled_and_short_batches_cause_no_long_pause():
    async def run_scenario(_world):
        pacer = BackgroundPacer()
        pacer.has_foreground_work = lambda: True
        assert await measure_batches(pacer, concurrency=10) == 0.5
        assert await measure_batches(pacer, batch_seconds=30) == 30 + 4 * MAX_PACED_SECONDS
        assert await measure_batches(pacer, row_count=MIN_PACED_ROW_COUNT - 1) == 0.1

    run_script(run_scenario)


def test_cap_prunes_yield_to_uploads_only_while_the_excess_shrinks():
    async def run_scenario(world):
        hub, durations = world.hubs[0].node, []
        retention = copy.copy(hub.retention)  # The hub's own loop must not see these totals.
        retention._prune_excess = lambda: asyncio.sleep(0.1)
        retention._compute_excess = lambda totals: totals.live_bytes // 2
        with hub.moves.prioritize_upload():
            for count in (1000, 900, 950, 850):
                retention._catalog = Mock(get_totals=Mock(return_value=Totals(count, count)))
                start_time = get_time()
                await retention._run_paced_ballot()
                durations.append(get_time() - start_time)
        assert durations == pytest.approx([0.1, 0.5, 0.1, 0.5], abs=0.02)

    run_script(run_scenario)


@pytest.fixture
def slow_sweeps(monkeypatch):
    """Each step of a sweep reads two rows, and takes at least 2 s."""
    schedule_checks = ReplicaIndex.schedule_checks

    async def schedule_slowly(index, segment_ids, copy_count=2):
        await asyncio.sleep(2 if copy_count == 1 else 0)
        await schedule_checks(index, segment_ids, copy_count)

    def apply_patches():
        monkeypatch.setattr(topology, "SWEEP_PAGE_SIZE", 2)
        monkeypatch.setattr(topology, "MAX_SWEEP_STEP_PAGE_COUNT", 1)
        monkeypatch.setattr(ReplicaIndex, "schedule_checks", schedule_slowly)
        monkeypatch.setattr("replayhub.hub.replication.missing_replica_scan.Census._check_page", skip_census_page)

    return apply_patches


async def skip_census_page(census, _positions):
    return census._inconclusive - census._inconclusive


async def start_repair(world, slow_sweeps):
    """Crash the last hub. Return the original holders by ID, once the first substitute has a copy."""
    segment_ids = await world.save_segments(SEGMENT_COUNT)
    await world._wait_until_idle()
    holders = {segment_id: world.list_holders(segment_id) for segment_id in segment_ids}
    slow_sweeps()
    world.hubs[-1].crash()
    await world.wait_until(lambda: any(len(world.list_holders(item)) > 2 for item in segment_ids))
    return holders


def test_repair_starts_before_the_sweep_has_ended(slow_sweeps):
    async def run_scenario(world):
        holders, survivors = await start_repair(world, slow_sweeps), set(world.hubs[:-1])
        assert all(hub.node.repairer._topology.is_sweeping for hub in survivors)
        await world.wait_until(lambda: all(survivors <= set(world.list_holders(item)) for item in holders))

    run_script(run_scenario, repair_delay_seconds=1)


@pytest.mark.parametrize("restarts", [False, True])
def test_return_during_a_sweep_leaves_no_surplus_copy(slow_sweeps, restarts):
    async def run_scenario(world):
        holders = await start_repair(world, slow_sweeps)
        await asyncio.sleep(4)  # The first substitutes settle.
        for hub in world.hubs[:-1] if restarts else []:
            hub.crash()
        for hub in world.hubs if restarts else world.hubs[-1:]:
            hub.start()
        await world.wait_until(lambda: all(world.list_holders(item) == hubs for item, hubs in holders.items()))

    run_script(run_scenario, repair_delay_seconds=3)
