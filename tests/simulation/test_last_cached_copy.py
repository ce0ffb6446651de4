"""A cache keeps a segment of which the hubs have no replica, until they can store it."""

import pytest

from tests.known_issues.test_offline_site import restart_site
from tests.simulation.disk import Inode, SimulatedFile
from tests.simulation.test_disk_errors import raise_disk_error


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_site_keeps_its_copy_while_hubs_refuse_the_upload(world, monkeypatch, is_partitioned):
    segment_id, other_id = world.add_segments(2)
    cache, publish = world.site.node.cache, SimulatedFile.publish
    monkeypatch.setattr(SimulatedFile, "publish", raise_disk_error)
    for hub in world.list_holders(segment_id):
        del hub.disk.durable.names[segment_id]
        world.run_coroutine(hub.node.verify_durable_file(segment_id), hub)
    world.run_coroutine(world.wait_until(lambda: segment_id in world.site.node.lost_segments))
    if is_partitioned:
        world.partition_machines([world.site])
    cache.get_capacity_bytes = lambda: 0
    for _ in range(80):
        world.run_coroutine(cache.reclaim_space(0), world.site)
        world.advance_time(0.5)
    assert (segment_id in cache, other_id in cache) == (True, False)

    monkeypatch.setattr(SimulatedFile, "publish", publish)
    world.network.dropped_pairs.clear()
    world.advance_time(60)
    assert len(world.list_holders(segment_id)) >= 2
    world.run_coroutine(cache.reclaim_space(0), world.site)
    assert segment_id not in cache


@pytest.mark.parametrize("is_home", [True, False])
def test_hub_keeps_its_cached_copy_until_a_replica_is_stored(world, monkeypatch, is_home):
    [segment_id] = world.add_segments(1)
    world.advance_time(30)
    homes = world.list_holders(segment_id)
    hub = next(hub for hub in world.hubs if (hub in homes) == is_home)
    for machine in world.machines.values():
        machine.node.cache.discard([segment_id])
    world.advance_time(1)
    hub.disk.cache.names[segment_id] = Inode(world.oracle.payloads[segment_id])
    world.run_coroutine(hub.node.cache.load_entries(), hub)
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedFile, "publish", raise_disk_error)
        for home in homes:
            del home.disk.durable.names[segment_id]
            world.run_coroutine(home.node.verify_durable_file(segment_id), home)
        world.advance_time(30)
        patch.setattr(hub.node.cache, "get_capacity_bytes", lambda: 0)
        world.run_coroutine(hub.node.cache.reclaim_space(0), hub)
    world.advance_time(120)
    assert len(world.list_holders(segment_id)) >= 2


def test_site_keeps_the_last_copy_after_an_offline_restart(world, monkeypatch):
    [segment_id] = world.add_segments(1)
    monkeypatch.setattr(SimulatedFile, "publish", raise_disk_error)
    for hub in world.list_holders(segment_id):
        del hub.disk.durable.names[segment_id]
        world.run_coroutine(hub.node.verify_durable_file(segment_id), hub)
    world.run_coroutine(world.wait_until(lambda: segment_id in world.site.node.lost_segments))
    world.advance_time(1)
    world.partition_machines([world.site])
    restart_site(world)
    world.advance_time(5)
    cache = world.site.node.cache
    cache.get_capacity_bytes = lambda: 0
    world.run_coroutine(cache.reclaim_space(0), world.site)
    assert segment_id in cache
