"""A rollback is found wherever a hub can reveal it, and one failed hub stops no site (R11)."""

import asyncio
import contextlib
import logging

import pytest

from replayhub.errors import ConflictError, UnavailableError
from replayhub.transport.messages.admin import CatchUpCatalog, RemoveHub
from replayhub.transport.messages.status import ListSegments
from tests.harness import publish_saved, pull_segments
from tests.harness.scripted_world import run_script
from tests.simulation.test_removal_evidence import save_segment
from tests.simulation.world import run_simulation


def restart_machines(world, machines):
    for machine in machines:
        machine.crash()
        machine.start()
    world.advance_time(15)


def cut_links(world, source, targets):
    world.network.dropped_pairs.update((source.name, target.name) for target in targets)


def test_site_that_reaches_only_an_uninformed_hub_delivers_nothing_twice_as_unseen(world):
    world.add_segments(2)
    world.advance_time(10)
    world.partition_machines([uninformed_hub := world.hubs[2]])
    world.site.take_backup()
    pull_segments(world.open_agent(), 2)
    world.roll_back_site(offline_seconds=0)
    world.network.dropped_pairs.clear()
    world.partition_machines([world.site, uninformed_hub])
    world.advance_time(10)
    with contextlib.suppress(UnavailableError):
        assert not [segment for segment in world.open_agent().pull() if not segment.redelivered]
    world.network.dropped_pairs.clear()
    assert all(segment.redelivered for segment in pull_segments(world.open_agent(), 2))


@pytest.mark.parametrize("world", [2, 3], indirect=True)
@pytest.mark.parametrize("is_other_hub_wiped", [False, True])
def test_state_that_a_site_stored_at_one_hub_reveals_its_rollback_while_that_hub_is_down(world, is_other_hub_wiped):
    informed_hub, *other_hubs = world.hubs
    world.add_segments(2)
    cut_links(world, world.site, other_hubs)
    world.advance_time(10)
    world.site.take_backup()
    pull_segments(world.open_agent(), 2)
    world.advance_time(5)
    world.site.crash()
    for hub in other_hubs if is_other_hub_wiped else []:
        hub.replace_disk()
        restart_machines(world, [hub])
    informed_hub.crash()
    world.network.dropped_pairs.clear()
    world.roll_back_site(offline_seconds=0)
    assert all(segment.redelivered for segment in pull_segments(world.open_agent(), 2))


@pytest.mark.parametrize("world", [5], indirect=True)
def test_site_starts_at_the_end_of_a_chain_of_hubs_and_the_inquiries_expire(world):
    hubs = world.hubs
    cut_links(world, world.site, hubs[1:])
    for index, hub in enumerate(hubs):
        cut_links(world, hub, hubs[: max(0, index - 1)] + hubs[index + 2 :])
    world.network.refused_pairs.add((hubs[3].name, hubs[4].name))  # The last hub only dials out.
    restart_machines(world, [*hubs, world.site])
    publish_saved(world.open_agent())
    world.advance_time(30)
    assert all(world.call_node(hub, ListSegments()).segments for hub in hubs)
    assert not any(hub.node.catch_up.inquiries for hub in hubs)


@pytest.mark.parametrize("world", [3, 4], indirect=True)
def test_exchange_resumes_and_a_dead_hub_is_removable_after_all_other_nodes_restart(world):
    *survivors, dead_hub = world.hubs
    world.destroy_machine(dead_hub)
    cut_links(world, world.site, survivors[1:])
    restart_machines(world, [*survivors, world.site])
    publish_saved(world.open_agent("writer"))
    pull_segments(world.open_agent(), 1)
    assert world.run_coroutine(world.create_channel(survivors[0]).call(CatchUpCatalog(), 30)) == [dead_hub.name]
    world.call_node(survivors[0], RemoveHub(dead_hub.name, is_dead=True, assume_no_rollback=True))
    world.advance_time(5)
    assert all(world.call_node(hub, ListSegments()).segments for hub in survivors)


@pytest.mark.parametrize("world", [5], indirect=True)
def test_two_restarted_hubs_save_while_all_others_are_down(world):
    for hub in world.hubs[2:]:
        hub.crash()
    restart_machines(world, world.hubs[:2])
    [segment_id] = publish_saved(world.open_agent())
    assert world.list_holders(segment_id) == world.hubs[:2]


def roll_back_hub_behind_prune(world):
    restored_hub, informed_hub, uninformed_hub = world.hubs
    segment_ids = world.add_segments(1)
    world.site.crash()
    uninformed_hub.crash()
    restored_hub.take_backup()
    world.apply_prune(segment_ids)
    informed_hub.crash()
    restored_hub.replace_disk(restored_hub.backup)
    restored_hub.disk.is_stale = False
    restart_machines(world, [restored_hub, uninformed_hub])
    return segment_ids


def test_rolled_back_hub_lists_nothing_until_the_informed_hub_answers(world):
    restored_hub, informed_hub, _ = world.hubs
    roll_back_hub_behind_prune(world)
    with pytest.raises(UnavailableError, match=informed_hub.name):
        world.call_node(restored_hub, ListSegments())
    restart_machines(world, [informed_hub])
    assert not world.call_node(restored_hub, ListSegments()).segments


@pytest.mark.parametrize("is_site_wiped", [False, True])
def test_nodes_start_while_the_disk_of_one_hub_is_stalled(world, is_site_wiped):
    world.add_segments(1)
    world.hubs[2].node.database.write = lambda *_arguments, **_options: asyncio.Event().wait()
    if is_site_wiped:
        world.site.replace_disk()
    restart_machines(world, [world.site, world.hubs[0]])
    assert world.site.node.is_ready
    assert world.hubs[0].node.is_ready


def test_dead_hub_with_the_last_copy_is_not_removed_after_its_partner_is_rolled_back():
    async def run_scenario(world):
        uninformed, restored, dead = world.hubs
        restored.take_backup()
        uninformed.crash()
        await save_segment(world)
        world.oracle.has_unrepaired_loss = True
        for machine in (dead, *world.sites):
            machine.crash()
        restored.replace_disk(restored.backup)
        restored.disk.is_stale = False  # A snapshot of the whole machine leaves no local trace.
        world.oracle.undetected_rollback_names.add(restored.name)
        for hub in (uninformed, restored):
            hub.start()
        await asyncio.sleep(10)
        await world.create_channel(uninformed).call(RemoveHub(dead.name, is_dead=True), 30)

    with pytest.raises(ConflictError):
        run_script(run_scenario)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("seed", range(30))
def test_promises_hold_under_rollbacks_that_only_some_hubs_can_reveal(caplog, seed):
    caplog.set_level(logging.CRITICAL)
    run_simulation(seed, hub_count=3, site_count=2, storage_cap=None, has_partly_seen_rollbacks=True)
