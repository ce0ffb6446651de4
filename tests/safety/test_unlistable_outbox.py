"""An unlistable directory of the outbox is reported, and delays only what depends on it."""

import errno
import os

import pytest

from replayhub.errors import UnavailableError
from replayhub.store.volume import DiskError
from replayhub.transport.messages.agent import Flush, GetReceipts
from replayhub.transport.messages.safety import DiscardOutbox, ListOutbox
from replayhub.transport.messages.status import GetStatus
from tests.harness import create_arrays, create_segment, wait_until


def test_site_starts_with_an_unlistable_outbox_shard(start_network):
    network, segment = start_network(2, 1), create_segment()
    [site] = network.sites
    site.kill()
    path = site.data_path / "segments" / segment.id[:2]
    path.symlink_to(path)  # Unlike a mode of 000, the loop also fails for root.
    site.start()
    wait_until(lambda: not site.is_running or site.get_status())
    assert site.is_running
    assert f"segments/{path.name} cannot be listed" in site.get_status().outbox_faults.stall_reason

    repaired_path, link_path = network.directory / "shard", site.data_path / "link"
    repaired_path.mkdir()
    (repaired_path / segment.id).write_bytes(b"".join(segment.buffers))
    link_path.symlink_to(repaired_path)
    link_path.replace(path)
    wait_until(lambda: segment.id in network.hubs[0].list_segment_ids())
    wait_until(lambda: site.get_status().outbox_faults.stall_reason is None)


@pytest.mark.parametrize("directory_name", ["publications", "discards"])
def test_site_process_waits_for_an_unlistable_record_directory(start_network, directory_name):
    network, segment = start_network(2, 1), create_segment()
    [site] = network.sites
    site.kill()
    segment_path = site.data_path / "segments" / segment.id[:2] / segment.id
    segment_path.parent.mkdir(exist_ok=True)
    segment_path.write_bytes(b"".join(segment.buffers))
    path = site.data_path / "segments" / directory_name
    path.symlink_to(path)
    site.start()
    wait_until(lambda: not site.is_running or site.get_status())
    assert site.is_running
    assert (
        f"{directory_name} cannot be listed: {os.strerror(errno.ELOOP)}" in site.get_status().outbox_faults.stall_reason
    )
    assert segment_path.exists()
    assert segment.id not in network.hubs[0].list_segment_ids()

    path.unlink()
    wait_until(lambda: segment.id in network.hubs[0].list_segment_ids())
    wait_until(lambda: site.get_status().outbox_faults.stall_reason is None)


@pytest.mark.parametrize("directory_name", ["publications", "discards"])
def test_site_starts_with_an_unlistable_record_directory(world, monkeypatch, directory_name):
    [saved_id], agent, site = world.add_segments(1), world.open_agent(timeout=3), world.site
    world.partition_machines([site])
    discarded, queued = (agent.publish(create_arrays(), "liver") for _ in range(2))
    files = dict(site.disk.durable.names)
    world.call_node(site, DiscardOutbox([discarded.segment_id]))
    volume_type = type(site.node.durable_files.volume)
    site.crash()
    site.disk.durable.names.update(files)
    read_metadata = volume_type.read_metadata

    def read_or_fail(volume, directory):
        if directory == directory_name:
            raise DiskError(f"The directory {directory} cannot be listed.")
        return read_metadata(volume, directory)

    with monkeypatch.context() as patch:
        patch.setattr(volume_type, "read_metadata", read_or_fail)
        world.network.dropped_pairs.clear()
        site.start()
        world.advance_time(30)
        assert directory_name in world.call_node(site, GetStatus()).outbox_faults.stall_reason
        assert [segment.id for segment in agent.pull()] == [saved_id]
        for request in (ListOutbox(), Flush("learner"), GetReceipts([saved_id]), DiscardOutbox([queued.segment_id])):
            with pytest.raises(UnavailableError, match="cannot load its outbox"):
                world.call_node(site, request)
        with pytest.raises(UnavailableError, match="cannot load its outbox"):
            agent.publish(create_arrays(), "liver")
        assert site.disk.durable.names.keys() == files.keys()
    queued.wait()
    assert not world.hubs[0].node.catalog.get_add(discarded.segment_id)
    assert directory_name not in (world.call_node(site, GetStatus()).outbox_faults.stall_reason or "")
