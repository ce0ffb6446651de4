"""Repair ends with the outage that started it, and leaves space for uploads while the outage lasts."""

import asyncio

import pytest

from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication import rereplication
from tests.harness.caps import save_at_site
from tests.harness.scripted_world import run_script
from tests.simulation.test_cap_prunes import keep_only_links

SEGMENT_COUNT = 150
REPAIR_DELAY_SECONDS = 5
TRANSFER_SECONDS = 4


@pytest.fixture
def slow_down_transfers(monkeypatch):
    """Return a function after which replicas travel singly and slowly. It returns the list of started transfers."""
    started_ids, acquire_replica = [], ReplicaStore.acquire_replica

    async def acquire_slowly(store, replica, priority):
        started_ids.append(replica.id)
        await asyncio.sleep(TRANSFER_SECONDS)
        await acquire_replica(store, replica, priority)

    def apply_patches():
        monkeypatch.setattr(ReplicaStore, "acquire_replica", acquire_slowly)
        monkeypatch.setattr(rereplication, "MAX_SMALL_SEGMENT_BYTES", 0)
        monkeypatch.setattr(rereplication, "ACQUISITION_CONCURRENCY", 1)
        return started_ids

    return apply_patches


def count_backlog(hubs):
    return sum(group.replica_count for hub in hubs for group in hub.node.replicas.index.list_groups() if group.is_due)


def is_connected(world):
    return all(hub.node and all(link.is_up and link.state.is_ready for link in hub.node.links) for hub in world.hubs)


def list_replica_ids(world):
    return [set(hub.disk.durable.names) for hub in world.hubs]


async def save_at_homes(world, segment_count):
    segment_ids = await world.save_segments(segment_count)
    await asyncio.sleep(5)
    await world.wait_until(lambda: not count_backlog(world.hubs))
    return segment_ids


@pytest.mark.parametrize(("seed", "outage"), [(0, "crash"), (1, "5/1"), (2, "3/3"), (3, "3/3")])
def test_no_transfer_starts_after_intact_hubs_have_returned(slow_down_transfers, seed, outage):
    async def run_scenario(world):
        await save_at_homes(world, SEGMENT_COUNT)
        original_ids, started_ids = list_replica_ids(world), slow_down_transfers()
        if outage == "crash":
            world.hubs[0].crash()
        else:
            world.partition_machines(world.hubs[: int(outage[-1])])
        await world.wait_until(lambda: len(started_ids) > 5)
        assert count_backlog(world.hubs[1:]) > SEGMENT_COUNT / 4

        world.network.dropped_pairs.clear()
        if outage == "crash":
            world.hubs[0].start()
        await world.wait_until(lambda: is_connected(world))
        started_ids.clear()
        await world.wait_until(lambda: not count_backlog(world.hubs))

        assert started_ids == []
        assert list_replica_ids(world) == original_ids

    run_script(run_scenario, seed, hub_count=6, site_count=1, repair_delay_seconds=REPAIR_DELAY_SECONDS)


@pytest.mark.parametrize("is_move", [False, True])
def test_stale_requests_are_dropped_without_a_transfer(slow_down_transfers, is_move):
    """0.2.0 leaves such rows after an outage. Such moves come from a holder that has yet to see its end."""

    async def run_scenario(world):
        await save_at_homes(world, 20)
        hub, started_ids = world.hubs[0], slow_down_transfers()
        uploads = [item for item in map(world.create_upload, range(20)) if hub not in world.list_holders(item.id)]
        assert uploads
        if is_move:
            hub.node.moves.enqueue_moves(uploads)
        else:
            await hub.process.start_task(hub.node.replicas.index.insert_missing(uploads, copy_count=1))
            hub.crash()
            hub.start()
        await asyncio.sleep(10)
        assert (started_ids, count_backlog(world.hubs)) == ([], 0)

    run_script(run_scenario, hub_count=4, site_count=1)


@pytest.mark.parametrize("seed", range(2))
def test_both_sides_of_a_long_partition_keep_space_for_uploads(seed):
    """Each side holds 80% of the segments, so second copies of all of them would exceed its caps."""

    async def run_scenario(world):
        segment_ids = await save_at_homes(world, 125)
        for machine in world.machines.values():  # A cached copy may be the last, so it is stored in any case.
            machine.node.cache.discard(segment_ids)
        world.partition_machines([*world.hubs[:3], world.sites[0]])
        await asyncio.sleep(40)
        assert all(6000 <= hub.node.replicas.get_bytes_under_cap() < 9000 for hub in world.hubs)
        for site in world.sites:
            await save_at_site(world, site, 5)

        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        assert not world.oracle.pruned_ids

    run_script(run_scenario, seed, hub_count=6, storage_cap=60_000, repair_delay_seconds=REPAIR_DELAY_SECONDS)


@pytest.mark.parametrize(("initial_count", "further_count"), [(44, 6), (30, 30)])
def test_network_keeps_saving_beyond_its_limit_after_it_becomes_a_ring(initial_count, further_count):
    async def run_scenario(world):
        await world.save_segments(initial_count)
        await asyncio.sleep(10)
        keep_only_links(world, [(index, (index + 1) % 6) for index in range(6)])
        await asyncio.sleep(30)
        await save_at_site(world, world.sites[0], further_count)

    run_script(run_scenario, hub_count=6, site_count=1, storage_cap=20_000, repair_delay_seconds=5)


def test_network_at_its_limit_restores_all_copies_of_one_dead_hub():
    async def run_scenario(world):
        segment_ids = await save_at_homes(world, 125)
        hub = world.hubs[0].node
        assert hub.catalog.get_totals().live_bytes > 0.99 * hub.retention.get_status().limit_bytes
        dead_hub, *survivors = world.hubs
        dead_hub.crash()
        await world.wait_until(lambda: all(len({*world.list_holders(item)} & {*survivors}) > 1 for item in segment_ids))

    run_script(run_scenario, hub_count=6, site_count=1, storage_cap=52_000, repair_delay_seconds=REPAIR_DELAY_SECONDS)
