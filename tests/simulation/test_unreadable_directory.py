"""A hub whose replica directory is unreadable serves the segments that its peers hold."""

import pytest

from tests.simulation.test_disk_errors import download_segment, raise_disk_error


@pytest.mark.parametrize("is_holder", [False, True])
def test_hub_with_an_unreadable_replica_directory_serves_repeated_reads(world, monkeypatch, is_holder):
    [segment_id] = world.add_segments(1)
    world.advance_time(30)
    hub = next(hub for hub in world.hubs if (hub in world.list_holders(segment_id)) == is_holder)
    volume = hub.node.durable_files.volume
    for name in ("open_file", "open_uncached", "sync_names"):
        monkeypatch.setattr(volume, name, raise_disk_error)
    monkeypatch.setattr(volume, "get_status", lambda _segment_id: None)
    for _ in range(2):  # The first read fills the cache.
        content = world.run_coroutine(download_segment(world.create_channel(hub), segment_id))
        assert content == world.oracle.payloads[segment_id]
        world.advance_time(5)
