"""A hub that is not complete is no evidence, and an added hub is not a failed one (R11)."""

import asyncio
from unittest import mock

import pytest

from replayhub.catalog.settings import HubMember
from replayhub.errors import ConflictError, UnavailableError
from replayhub.transport.messages.admin import AddHub, RemoveHub
from replayhub.transport.messages.retention import PrepareCapPrune
from replayhub.transport.messages.status import ListSegments
from replayhub.transport.tokens import hash_token
from tests.harness import publish_saved, pull_segments
from tests.harness.caps import save_at_site
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.simulation.test_rollback_witnesses import cut_links, restart_machines, roll_back_hub_behind_prune


def roll_back_hub(world, hub):
    hub.replace_disk(hub.backup)
    hub.disk.is_stale = False
    restart_machines(world, [hub])


def add_hub(world, name):
    world.call_node(world.hubs[0], AddHub(name, f"https://{name}", hash_token(name)))
    machine = world.create_hub(name, world.hubs[0].node.catalog.settings.list_settings())
    machine.disk.is_stale = True
    return machine


@pytest.mark.parametrize("world", [4], indirect=True)
def test_drain_of_a_rolled_back_hub_waits_for_the_hub_with_the_last_copy(world):
    restored_hub, informed_hub, other_hub, _ = world.hubs
    world.partition_machines(world.hubs[2:])
    world.advance_time(10)
    restored_hub.take_backup()
    segment_ids = publish_saved(world.open_agent())
    for machine in (world.site, informed_hub, restored_hub):
        machine.crash()
    world.network.dropped_pairs.clear()
    roll_back_hub(world, restored_hub)
    world.call_node(other_hub, RemoveHub(restored_hub.name))
    world.advance_time(20)
    with pytest.raises(ConflictError, match=f"No known last copy .* start of {restored_hub.name}, which cannot list"):
        world.call_node(other_hub, RemoveHub(informed_hub.name, is_dead=True))
    restart_machines(world, [informed_hub])
    world.advance_time(30)
    assert other_hub.node.catalog.settings.get(HubMember, restored_hub.name).state == "removed"
    assert list_segment_ids(other_hub) == set(segment_ids)


@pytest.mark.parametrize("has_dead_hub", [False, True])
def test_site_restarts_while_added_hubs_have_yet_to_join(world, has_dead_hub):
    if has_dead_hub:
        world.hubs[2].crash()
        restart_machines(world, [add_hub(world, "added-1")])
    else:
        add_hub(world, "added-1")
        add_hub(world, "added-2")
        world.advance_time(5)
    restart_machines(world, [world.site])
    assert world.site.node.is_ready
    publish_saved(world.open_agent())


def test_wiped_added_hub_is_no_witness_for_a_site(world):
    restart_machines(world, [added_hub := add_hub(world, "added-1")])
    assert added_hub.node.is_ready
    world.hubs[2].crash()
    added_hub.replace_disk()
    world.site.crash(loses_power=True)  # Its seal would replace a witness.
    for machine in (added_hub, added_hub, world.site):
        restart_machines(world, [machine])
    assert world.site.node.cursors.is_presuming


@pytest.mark.parametrize("world", [2], indirect=True)
@pytest.mark.parametrize("is_wiped", [False, True])
def test_recovered_hub_reveals_the_rollback_of_a_site_that_dialled_only_it(world, is_wiped):
    informed_hub, other_hub = world.hubs
    world.add_segments(2)
    cut_links(world, world.site, [other_hub])
    world.advance_time(10)
    informed_hub.take_backup()
    world.site.take_backup()
    pull_segments(world.open_agent(), 2)
    world.advance_time(5)
    world.site.crash()
    if is_wiped:
        informed_hub.replace_disk()
        restart_machines(world, [informed_hub])
    else:
        roll_back_hub(world, informed_hub)
    other_hub.crash()
    world.roll_back_site(offline_seconds=0)
    assert all(segment.redelivered for segment in pull_segments(world.open_agent(), 2))


@pytest.mark.parametrize("world", [5], indirect=True)
def test_hub_that_lacks_two_answers_does_not_vote_on_cap_prunes(world):
    voter, proposer, _, *stopped_hubs = world.hubs
    for hub in stopped_hubs:
        hub.crash()
    restart_machines(world, [voter])
    with pytest.raises(UnavailableError, match="cannot vote"):
        world.call_node(voter, PrepareCapPrune((1, 1)), proposer.name)
    restart_machines(world, stopped_hubs[:1])
    assert world.call_node(voter, PrepareCapPrune((1, 1)), proposer.name).promised_ballot == (1, 1)


def test_hubs_save_and_may_prune_after_restarts_beside_a_dead_hub():
    async def run_scenario(world):
        for hub in world.hubs:
            hub.crash()
        for hub in world.hubs[:2]:
            hub.start()
        await asyncio.sleep(15)
        await save_at_site(world, world.sites[0], 10)
        assert all(hub.node.retention.quorum.can_propose() for hub in world.hubs[:2])

    run_script(run_scenario, storage_cap=100_000)


def test_rebuilt_site_skips_no_hub_while_another_is_unconfirmed(world):
    informed_hub = world.hubs[1]
    roll_back_hub_behind_prune(world)
    world.site.replace_disk()
    restart_machines(world, [world.site])
    with pytest.raises(UnavailableError, match=f"Outstanding: {informed_hub.name}"):
        world.site.node.check_ready()
    restart_machines(world, [informed_hub])
    assert world.site.node.is_ready
    assert not list_segment_ids(world.site)


@pytest.mark.parametrize("world", [4], indirect=True)
def test_sealed_hub_that_restarts_does_not_wait_for_a_hub_that_was_removed_after_its_seal(world):
    active_hub, _, sealed_hub, removed_hub = world.hubs
    with mock.patch.object(sealed_hub.node.membership, "is_drained", return_value=False):
        world.call_node(active_hub, RemoveHub(sealed_hub.name))
        world.advance_time(15)
        assert sealed_hub.node.follower.is_sealed
        sealed_hub.crash()
    world.call_node(active_hub, RemoveHub(removed_hub.name))
    world.advance_time(15)
    world.destroy_machine(removed_hub)
    restart_machines(world, [sealed_hub])
    assert active_hub.node.catalog.settings.list_removed_hub_names() == [sealed_hub.name, removed_hub.name]


def test_dead_hub_is_removed_with_a_check_after_the_survivors_restart(world):
    segment_ids, (*survivors, dead_hub) = world.add_segments(3), world.hubs
    world.destroy_machine(dead_hub)
    world.site.replace_disk()
    restart_machines(world, [*survivors, world.site])
    with pytest.raises(ConflictError, match="--assume-no-rollback"):
        world.call_node(survivors[0], RemoveHub(dead_hub.name, is_dead=True))
    world.call_node(survivors[0], RemoveHub(dead_hub.name, is_dead=True, assume_no_rollback=True))
    world.advance_time(15)
    assert not survivors[0].node.catalog.settings.list_abandoned_hub_names()
    assert {entry.id for entry in world.call_node(survivors[1], ListSegments()).segments} == set(segment_ids)
    assert world.site.node.is_ready


def test_assume_no_rollback_does_not_abandon_a_known_last_copy(world):
    [segment_id] = world.add_segments(1)
    world.advance_time(30)
    dead_hub, damaged_hub = world.list_holders(segment_id)
    world.destroy_machine(dead_hub)
    world.site.crash()
    damaged_hub.crash()
    damaged_hub.disk.durable.names.pop(segment_id)
    restart_machines(world, [damaged_hub])
    with pytest.raises(ConflictError, match="last copy of 1 segment"):
        world.call_node(damaged_hub, RemoveHub(dead_hub.name, is_dead=True, assume_no_rollback=True))


@pytest.mark.parametrize("world", [4], indirect=True)
def test_assume_no_rollback_waives_only_the_answer_of_the_dead_hub(world):
    checking_hub, restarted_hub, running_hub, dead_hub = world.hubs
    world.destroy_machine(dead_hub)
    restart_machines(world, [restarted_hub])
    unanswered_names = [running_hub.name, dead_hub.name]
    with (
        mock.patch.object(restarted_hub.node.catch_up, "list_awaited_hubs", return_value=unanswered_names),
        pytest.raises(ConflictError, match=f"catch-up of {restarted_hub.name} also lacks"),
    ):
        world.call_node(checking_hub, RemoveHub(dead_hub.name, is_dead=True, assume_no_rollback=True))
