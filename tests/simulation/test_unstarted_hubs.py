"""An added hub can be a second copy from its first start, so a starting hub must catch up with it (Q3)."""

import pytest

from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.status import ListSegments
from tests.harness import publish_saved
from tests.simulation.test_rollback_witnesses import restart_machines
from tests.simulation.test_unconfirmed_hubs import add_hub, roll_back_hub


def add_unstarted_hub(world, name="added-1"):
    hub = add_hub(world, name)
    world.advance_time(5)
    return hub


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
    assert restored_hub.node.catch_up.list_awaited_hubs() == [added_hub.name]
    assert world.call_node(restored_hub, ListSegments()).absent_hubs == [added_hub.name]


@pytest.mark.parametrize("world", [2, 3], indirect=True)
def test_added_hub_takes_second_copies_while_one_hub_is_dead(world):
    *survivors, dead_hub = world.hubs
    added_hub = add_unstarted_hub(world)
    world.destroy_machine(dead_hub)
    restart_machines(world, [added_hub])
    publish_saved(world.open_agent())
    assert all(link.is_up for hub in survivors for link in hub.node.links if link.name == added_hub.name)


def test_added_hub_replaces_two_hubs_that_were_lost_before_its_start(world):
    survivor, *dead_hubs = world.hubs
    agent, added_hub = world.open_agent(), add_unstarted_hub(world)
    for hub in dead_hubs:
        world.destroy_machine(hub)
    restart_machines(world, [added_hub])
    publish_saved(agent)
    for hub in dead_hubs:
        world.call_node(survivor, RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))
    world.advance_time(15)
    assert added_hub.node.is_ready


def test_site_recovers_after_a_hub_restart_beside_an_unstarted_hub(world):
    world.open_agent()
    add_hub(world, "added-1")
    world.advance_time(5)
    restart_machines(world, world.hubs[:1])
    world.site.replace_disk()
    restart_machines(world, [world.site])
    world.site.node.check_ready()


def test_hub_that_was_down_during_an_addition_lists_beside_the_unstarted_hub(world):
    world.hubs[2].crash()
    add_hub(world, "added-1")
    restart_machines(world, [world.hubs[2]])
    world.call_node(world.hubs[2], ListSegments())


def test_hubs_that_restart_together_list_beside_an_unstarted_hub(world):
    add_hub(world, "added-1")
    world.advance_time(5)
    restart_machines(world, world.hubs[:2])
    world.call_node(world.hubs[0], ListSegments())


def test_site_recovers_beside_a_dead_and_an_unstarted_hub(world):
    world.open_agent()
    world.hubs[2].crash()
    add_hub(world, "added-1")
    world.site.replace_disk()
    restart_machines(world, [world.site])
    world.site.node.check_ready()
