"""Open faults of repair while disks fail."""

import pytest

from tests.known_issues.test_offline_site import restart_site
from tests.simulation.disk import SimulatedFile
from tests.simulation.test_disk_errors import raise_disk_error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DH3: a recreated replica row has no back-off")
def test_repair_into_an_inaccessible_directory_backs_off(world, monkeypatch):
    [segment_id] = world.add_segments(1)
    world.advance_time(30)
    hub, attempt_times = world.list_holders(segment_id)[0], []
    volume = hub.node.durable_files.volume

    def record_attempt(*_arguments):
        attempt_times.append(world.loop.time())
        raise_disk_error()

    monkeypatch.setattr(volume, "open_file", raise_disk_error)
    monkeypatch.setattr(volume, "open_uncached", raise_disk_error)
    monkeypatch.setattr(volume, "sync_names", record_attempt)
    world.run_coroutine(hub.node.replicas.verify_replica(segment_id), hub)
    world.advance_time(60)
    assert len(attempt_times) < 30


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DO3: a restart forgets which segments are lost")
def test_site_keeps_the_last_copy_after_an_offline_restart(world, monkeypatch):
    [segment_id] = world.add_segments(1)
    monkeypatch.setattr(SimulatedFile, "publish", raise_disk_error)
    for hub in world.list_holders(segment_id):
        del hub.disk.durable.names[segment_id]
        world.run_coroutine(hub.node.verify_durable_file(segment_id), hub)
    world.run_coroutine(world.wait_until(lambda: segment_id in world.site.node.lost_segments))
    world.partition_machines([world.site])
    restart_site(world)
    world.advance_time(5)
    cache = world.site.node.cache
    cache.get_capacity_bytes = lambda: 0
    world.run_coroutine(cache.reclaim_space(0), world.site)
    assert segment_id in cache
