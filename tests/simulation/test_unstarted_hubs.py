"""A rollback check skips an added hub only with proof that it has exchanged nothing with the checking hub (R11)."""

import contextlib

import pytest

from replayhub.errors import UnavailableError
from replayhub.transport.messages.admin import PruneSegments, RemoveHub
from replayhub.transport.messages.status import ListSegments
from tests.harness import publish_saved
from tests.harness.scripted_world import list_segment_ids
from tests.simulation.test_rollback_witnesses import restart_machines
from tests.simulation.test_unconfirmed_hubs import add_hub, roll_back_hub


def add_unstarted_hub(world, name="added-1"):
    hub = add_hub(world, name)
    world.advance_time(5)
    return hub


def request_prune(world, hub, segment_ids):
    with contextlib.suppress(UnavailableError):
        world.run_coroutine(world.create_channel(hub).call(PruneSegments(segment_ids, "test"), 30))


def test_site_recovers_after_a_hub_restart_beside_an_unstarted_hub(world):
    world.open_agent()
    add_unstarted_hub(world)
    restart_machines(world, world.hubs[:1])
    world.site.replace_disk()
    restart_machines(world, [world.site])
    world.site.node.check_ready()


def test_hubs_list_after_restarts_and_changes_of_members_beside_unstarted_hubs(world):
    segment_ids, hubs = world.add_segments(1), list(world.hubs)
    added_hub = add_unstarted_hub(world)
    add_unstarted_hub(world, "added-2")
    for hub in hubs:
        restart_machines(world, [hub])
        assert [entry.id for entry in world.call_node(hub, ListSegments()).segments] == segment_ids
    restart_machines(world, [added_hub])
    world.destroy_machine(added_hub)
    world.remove_hub(added_hub)
    world.advance_time(5)
    restart_machines(world, hubs[:1])
    assert world.call_node(hubs[0], ListSegments()).segments


def test_unstarted_hub_is_removed_without_a_flag_after_a_restart(world):
    added_hub = add_unstarted_hub(world)
    restart_machines(world, world.hubs[:1])
    world.call_node(world.hubs[1], RemoveHub(added_hub.name, is_dead=True))


@pytest.mark.parametrize("can_dial_added_hub", [False, True])
def test_added_hub_confirms_no_prune_before_a_third_hub_has_seen_it(world, can_dial_added_hub):
    segment_ids, restored_hub = world.add_segments(1), world.hubs[0]
    added_hub = add_unstarted_hub(world)
    world.partition_machines([restored_hub, added_hub])
    if not can_dial_added_hub:
        world.network.refused_pairs.add((restored_hub.name, added_hub.name))
    restart_machines(world, [added_hub])
    request_prune(world, restored_hub, segment_ids)
    assert list_segment_ids(restored_hub) == set(segment_ids)
    world.network.dropped_pairs.clear()
    world.network.refused_pairs.clear()
    world.advance_time(15)
    assert added_hub.node.is_ready


@pytest.mark.parametrize("is_third_hub_rolled_back", [False, True])
def test_rolled_back_hub_awaits_an_added_hub_that_only_a_third_hub_has_seen(world, is_third_hub_rolled_back):
    segment_ids, (restored_hub, third_hub, other_hub) = world.add_segments(1), world.hubs
    added_hub = add_unstarted_hub(world)
    world.site.crash()
    for hub in (restored_hub, third_hub, added_hub):
        world.network.refused_pairs.update([(hub.name, other_hub.name), (other_hub.name, hub.name)])
    world.advance_time(5)
    for hub in (restored_hub, third_hub):
        hub.take_backup()
    bootstrap_settings = restored_hub.node.list_bootstrap_settings()
    if not is_third_hub_rolled_back:
        restored_hub.crash()
    restart_machines(world, [added_hub])
    if is_third_hub_rolled_back:
        world.apply_prune(segment_ids)
        third_hub.replace_disk(third_hub.backup)
        third_hub.disk.is_stale = False
    added_hub.crash()
    restored_hub.crash()
    world.advance_time(5)  # Requests in flight would reveal the later state.
    world.network.refused_pairs.clear()
    restored_hub._bootstrap_settings = third_hub._bootstrap_settings = bootstrap_settings
    third_hub.start()
    roll_back_hub(world, restored_hub)
    with pytest.raises(UnavailableError, match=added_hub.name):
        world.call_node(restored_hub, ListSegments())


@pytest.mark.parametrize("world", [2, 3], indirect=True)
def test_added_hub_takes_second_copies_while_one_hub_is_dead(world):
    *survivors, dead_hub = world.hubs
    added_hub = add_unstarted_hub(world)
    world.destroy_machine(dead_hub)
    restart_machines(world, [added_hub])
    publish_saved(world.open_agent())
    assert all(link.is_up for hub in survivors for link in hub.node.links if link.name == added_hub.name)
