"""A hub is complete once it has caught up with every member, whether or not it notices its rollback (Q3)."""

import asyncio
from unittest import mock

import pytest

from replayhub.errors import UnavailableError
from replayhub.node.disk_identity import DiskIdentity
from replayhub.transport.messages.status import ListSegments
from tests.harness.scripted_world import list_segment_ids
from tests.simulation.test_rollback_witnesses import cut_links, restart_machines
from tests.simulation.test_unconfirmed_hubs import roll_back_hub


def connect_as_chain(world):
    """Connect each hub only with its neighbours. The last one only dials out."""
    hubs = world.hubs
    for index, hub in enumerate(hubs):
        cut_links(world, hub, hubs[: max(0, index - 1)] + hubs[index + 2 :])
    world.network.refused_pairs.add((hubs[-2].name, hubs[-1].name))


def test_hub_that_misses_its_rollback_regains_its_records_and_replicas(world):
    restored_hub = world.hubs[0]
    restored_hub.take_backup()
    segment_ids = world.add_segments(6)
    world.advance_time(45)
    held_ids = set(restored_hub.disk.durable.names)
    assert held_ids
    with mock.patch.object(DiskIdentity, "contains_version", return_value=True):
        roll_back_hub(world, restored_hub)
        assert restored_hub.node.catch_up.is_complete
        assert list_segment_ids(restored_hub) == set(segment_ids)
        world.advance_time(30)
    assert restored_hub.node.disk.recovery_count == 0
    assert set(restored_hub.disk.durable.names) >= held_ids


@pytest.mark.parametrize("world", [2, 3], indirect=True)
@pytest.mark.parametrize("is_moved_back", [False, True])
@pytest.mark.parametrize("is_dialled", [False, True])
def test_restarted_peers_reveal_a_rollback_to_an_earlier_process(world, is_moved_back, is_dialled):
    restored_hub, *peers = world.hubs
    world.site.crash()
    if not is_dialled:
        world.network.refused_pairs.update((peer.name, restored_hub.name) for peer in peers)
    restored_hub.take_backup()
    if is_moved_back:
        restored_hub.replace_disk()
    restart_machines(world, [restored_hub])
    restored_hub.crash()
    restart_machines(world, peers)
    roll_back_hub(world, restored_hub)
    assert (restored_hub.node.is_ready, restored_hub.node.disk.recovery_count) == (True, 1)


@pytest.mark.parametrize("world", [5], indirect=True)
def test_hubs_of_a_chain_become_complete_and_their_inquiries_expire(world):
    connect_as_chain(world)
    restart_machines(world, world.hubs)
    assert all(hub.node.catch_up.is_complete for hub in world.hubs)
    world.advance_time(15)
    assert not any(hub.node.catch_up.inquiries for hub in world.hubs)


def test_answer_of_an_undialled_hub_counts_only_with_its_records(world):
    restored_hub, middle_hub, informed_hub = world.hubs
    segment_ids = world.add_segments(1)
    world.site.crash()
    middle_hub.crash()
    restored_hub.take_backup()
    world.apply_prune(segment_ids)
    restored_hub.crash()
    connect_as_chain(world)
    middle_hub.start()
    world.run_coroutine(world.wait_until(lambda: middle_hub.node))
    with mock.patch.object(middle_hub.node.catalog, "merge_runs", lambda *_arguments, **_options: asyncio.sleep(0.1)):
        roll_back_hub(world, restored_hub)
        with pytest.raises(UnavailableError, match=informed_hub.name):
            world.call_node(restored_hub, ListSegments())
        inquiries = {item.hub_name: item for item in middle_hub.node.catch_up.inquiries}
        assert informed_hub.name in inquiries[restored_hub.name].answers
    world.advance_time(15)
    assert not world.call_node(restored_hub, ListSegments()).segments


def test_idle_hubs_stop_storing_the_versions_of_their_peers(world):
    def read_versions():
        return [hub.query("SELECT value FROM node_state WHERE key LIKE 'witness/%' ORDER BY key") for hub in world.hubs]

    world.add_segments(3)
    world.advance_time(10)
    versions = read_versions()
    assert [len(rows) for rows in versions] == [2, 2, 2]
    world.advance_time(10)
    assert read_versions() == versions
