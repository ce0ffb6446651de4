"""Hubs list while a minority is down, and no confirmed prune is lost meanwhile (Q1 to Q3, Q8)."""

import asyncio
import itertools

import pytest

from replayhub.catalog.settings import VoterSet
from replayhub.errors import UnavailableError
from replayhub.hub.quorum.voter_changes import VoterChanges
from replayhub.node.voter_sets import find_installed_set, list_voter_sets
from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.quorum import ConfirmChanges, JoinQuorum
from replayhub.transport.messages.status import ListSegments
from tests.harness.caps import add_hub
from tests.harness.scripted_world import list_segment_ids, run_script

START_SECONDS = 10
FAULTS = ["restart", "rollback", "rebuild"]


async def list_ids(world, hub):
    return sorted(entry.id for entry in (await world.create_channel(hub).call(ListSegments())).segments)


async def confirm_changes(world, hub):
    return await world.create_channel(hub).call(ConfirmChanges(), 30)


async def restart_hub(world, hub, fault):
    """A rollback returns to `hub.backup`, and leaves `marker` valid."""
    hub.crash()
    if fault != "restart":
        world.oracle.has_unrepaired_loss = True
        world.oracle.undetected_rollback_names.add(hub.name)
        hub.replace_disk(hub.backup if fault == "rollback" else None)
        hub.disk.is_stale = fault == "rebuild"
    hub.start()
    await asyncio.sleep(START_SECONDS)


async def split_network(world, *machines):
    world.network.dropped_pairs.clear()
    world.partition_machines(machines)
    await asyncio.sleep(5)


async def wait_for_voters(world, hubs):
    expected = tuple(sorted(hub.name for hub in hubs))

    def is_installed(hub):
        latest = list_voter_sets(hub.node.catalog.settings)[-1:] if hub.node else []
        return any(item.is_installed and item.hub_names == expected for item in latest)

    await world.wait_until(lambda: all(is_installed(hub) for hub in hubs if hub.process and hub.process.is_alive))


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("hub_count", "down_count"), [(4, 1), (5, 1), (6, 2)])
def test_hub_lists_while_a_minority_is_down(hub_count, down_count, fault):
    async def script(world):
        hub = world.hubs[0]
        pruned_id, *expected_ids = await world.save_segments(3)
        hub.take_backup()
        for down_hub in world.hubs[-down_count:]:
            down_hub.crash()
        await world.prune_segments(hub, [pruned_id])
        assert await confirm_changes(world, hub) == []
        await restart_hub(world, hub, fault)
        assert await list_ids(world, hub) == sorted(expected_ids)

    run_script(script, hub_count=hub_count, site_count=1)


def test_hubs_that_were_rebuilt_in_turn_list_after_a_restart_with_a_minority_down():
    """Q1: both stay `recovering`, but the loss of each ended with its complete read."""

    async def script(world):
        expected_ids, running_hubs = sorted(await world.save_segments(3)), world.hubs[:4]
        await asyncio.sleep(START_SECONDS)
        for hub in world.hubs[4:]:
            hub.crash()
        for hub in running_hubs[:2]:
            await restart_hub(world, hub, "rebuild")
        await asyncio.gather(*(restart_hub(world, hub, "restart") for hub in running_hubs))
        for hub in running_hubs:
            assert await list_ids(world, hub) == expected_ids
        await asyncio.gather(*(restart_hub(world, hub, "rebuild") for hub in running_hubs[:2]))
        await asyncio.gather(*(restart_hub(world, hub, "restart") for hub in running_hubs[:2]))
        with pytest.raises(UnavailableError, match="recovering"):  # These losses overlap.
            await list_ids(world, running_hubs[0])

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize("fault", FAULTS)
def test_hub_saves_serves_and_prunes_while_a_minority_is_down(fault):
    async def script(world):
        (hub, *peers), site, (pruned_id,) = world.hubs, world.sites[0], await world.save_segments(1)
        hub.take_backup()
        for down_hub in peers[-2:]:
            down_hub.crash()
        world.network.refused_pairs.update((site.name, peer.name) for peer in peers)
        await restart_hub(world, hub, fault)
        await world.publish_segment(upload := world.create_upload(1))
        await world.prune_segments(hub, [pruned_id])
        assert await confirm_changes(world, hub) == []
        await asyncio.sleep(3)
        assert list_segment_ids(site) == {upload.id}
        async with world.create_channel(hub, site.name).get_segment(upload.id) as download:
            assert b"".join([chunk async for chunk in download.chunks]) == world.oracle.payloads[upload.id]
        assert (await world.create_channel(hub).call(ListSegments())).absent_hubs == ["hub-4", "hub-5"]

    run_script(script, hub_count=6, site_count=1)


def test_rebuilt_hub_is_no_evidence_for_the_recovery_of_a_site():
    """Only the rebuilt hub and the absent one stored the add that the site has handed over."""

    async def script(world):
        (rebuilt_hub, absent_hub, *_), site, agent = world.hubs, world.sites[0], world.agents[0]
        await split_network(world, rebuilt_hub, absent_hub, site)
        await world.publish_segment(upload := world.create_upload(0))
        await asyncio.sleep(5)
        await agent.pull_segments()
        assert agent.learned_ids == {upload.id}
        absent_hub.crash()
        site.replace_disk()
        rebuilt_hub.crash()
        await split_network(world)
        await restart_hub(world, rebuilt_hub, "rebuild")
        site.start()
        await asyncio.sleep(START_SECONDS)
        assert site.node.recovery.coverage.list_awaited_hubs() == [rebuilt_hub.name, absent_hub.name]

    run_script(script, hub_count=6, site_count=1)


def test_hubs_that_start_together_list_while_a_minority_is_down():
    async def script(world):
        expected_ids = await world.save_segments(2)
        for hub in world.hubs:
            hub.crash()
        await asyncio.gather(*(restart_hub(world, hub, "restart") for hub in world.hubs[:4]))
        for hub in world.hubs[:4]:
            assert await list_ids(world, hub) == sorted(expected_ids)

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize("fault", FAULTS[1:])
@pytest.mark.parametrize("hub_count", [5, 6])
def test_hub_that_lost_a_confirmed_prune_lists_only_with_another_holder(hub_count, fault):
    """Of five hubs, it and the two that missed the prune are a majority."""

    async def script(world):
        (hub, holder, *_), uninformed_hubs = world.hubs, world.hubs[-2:]
        pruned_id, kept_id = await world.save_segments(2)
        hub.take_backup()
        await split_network(world, *uninformed_hubs)
        await world.prune_segments(hub, [pruned_id])
        assert await confirm_changes(world, hub) == []
        hub.crash()
        await split_network(world, hub, *uninformed_hubs)
        await restart_hub(world, hub, fault)
        with pytest.raises(UnavailableError):
            await list_ids(world, hub)
        await split_network(world, hub, holder, *uninformed_hubs)
        await asyncio.sleep(START_SECONDS)
        assert await list_ids(world, hub) == [kept_id]

    run_script(script, hub_count=hub_count, site_count=1)


def test_prune_takes_effect_in_a_minority_and_is_confirmed_after_the_partition():
    async def script(world):
        hub, segment_ids = world.hubs[0], await world.save_segments(1)
        await split_network(world, *world.hubs[:3])
        await world.prune_segments(hub, segment_ids)
        assert await confirm_changes(world, hub) == ["hub-3", "hub-4", "hub-5"]
        assert await list_ids(world, hub) == []
        await split_network(world)
        assert await confirm_changes(world, hub) == []

    run_script(script, hub_count=6, site_count=1)


def test_two_starting_hubs_of_three_confirm_and_keep_their_voters():
    async def script(world):
        original_hubs, segment_ids = list(world.hubs), await world.save_segments(1)
        original_hubs[2].crash()
        (await add_hub(world, "hub-x")).start()
        await asyncio.sleep(START_SECONDS)
        assert len(list_voter_sets(original_hubs[0].node.catalog.settings)) == 1  # The third would miss a proposal.
        await asyncio.gather(*(restart_hub(world, hub, "restart") for hub in original_hubs[:2]))
        await world.prune_segments(original_hubs[0], segment_ids)
        assert await confirm_changes(world, original_hubs[0]) == []

    run_script(script, hub_count=3, site_count=1)


def test_hub_that_cannot_store_a_prune_does_not_confirm_it():
    async def script(world):
        segment_ids = await world.save_segments(1)
        world.hubs[3].crash()
        world.hubs[2].node.catalog.merge_runs = lambda *_arguments, **_options: asyncio.sleep(0.1)
        await world.prune_segments(world.hubs[0], segment_ids)
        assert await confirm_changes(world, world.hubs[0]) == ["hub-2", "hub-3"]

    run_script(script, hub_count=4, site_count=1)


def test_hub_that_restarts_between_the_rounds_does_not_count():
    async def script(world):
        hub, quorum = world.hubs[0], world.hubs[0].node.quorum
        world.hubs[3].crash()
        round_numbers, collect_answers = itertools.count(1), quorum._collect_answers

        async def collect_after_restart(*arguments):
            if next(round_numbers) == 2:
                await world.client_process.start_task(restart_hub(world, world.hubs[2], "restart"))
            return await collect_answers(*arguments)

        quorum._collect_answers = collect_after_restart
        assert not (await hub.process.start_task(quorum.run_rounds("confirm"))).is_complete
        assert (await hub.process.start_task(quorum.run_rounds("confirm"))).is_complete

    run_script(script, hub_count=4, site_count=1)


def test_peers_forward_a_sync_along_a_chain():
    async def script(world):
        chain, (pruned_id, kept_id) = world.hubs[:4], await world.save_segments(2)
        for hub in world.hubs[4:]:
            hub.crash()
        for first, second in itertools.permutations(range(4), 2):
            if abs(first - second) > 1:
                world.network.dropped_pairs.add((chain[first].name, chain[second].name))
        await asyncio.sleep(5)
        await world.prune_segments(chain[0], [pruned_id])
        assert await confirm_changes(world, chain[0]) == []
        await restart_hub(world, chain[3], "rebuild")
        assert await list_ids(world, chain[3]) == [kept_id]

    run_script(script, hub_count=6, site_count=1)


def test_voters_follow_the_members_while_a_hub_is_down():
    async def script(world):
        original_hubs, (pruned_id, kept_id) = list(world.hubs), await world.save_segments(2)
        original_hubs[3].crash()
        await world.prune_segments(original_hubs[0], [pruned_id])
        assert await confirm_changes(world, original_hubs[0]) == []
        added_hubs = [await add_hub(world, name) for name in ("hub-x", "hub-y")]
        await asyncio.sleep(START_SECONDS)
        assert len(list_voter_sets(original_hubs[0].node.catalog.settings)) == 1  # They have yet to start.
        for hub in added_hubs:
            hub.start()
        await wait_for_voters(world, [*original_hubs, *added_hubs])
        original_hubs[2].crash()  # Only two of the four original voters remain.
        await restart_hub(world, original_hubs[0], "rebuild")
        assert await list_ids(world, original_hubs[0]) == [kept_id]

    run_script(script, hub_count=4, site_count=1)


def test_hubs_that_a_minority_adds_give_it_no_quorum():
    async def script(world):
        minority = world.hubs[:2]
        await split_network(world, *minority)
        added_hubs = [await add_hub(world, name) for name in ("hub-x", "hub-y", "hub-z")]
        await split_network(world, *minority, *added_hubs)
        for hub in added_hubs:
            hub.start()
        await asyncio.sleep(2 * START_SECONDS)
        assert await confirm_changes(world, minority[0])  # It reaches five of seven members.
        await split_network(world)
        await wait_for_voters(world, world.hubs)
        assert await confirm_changes(world, minority[0]) == []

    run_script(script, hub_count=4, site_count=1)


def test_removal_of_a_lost_majority_restores_the_quorum():
    async def script(world):
        survivors, lost_hubs = world.hubs[:2], world.hubs[2:]
        world.oracle.has_unrepaired_loss = True
        for hub in lost_hubs:
            world.destroy_machine(hub)
        await asyncio.sleep(START_SECONDS)
        for hub in lost_hubs:
            assert await confirm_changes(world, survivors[0])
            await world.create_channel(survivors[0]).call(RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))
        await wait_for_voters(world, survivors)
        assert await confirm_changes(world, survivors[0]) == []

    run_script(script, hub_count=5, site_count=1)


def test_upgraded_network_needs_all_hubs_once(monkeypatch):
    """Release 0.2.0 has no voters, and acknowledged a prune on two hubs."""
    monkeypatch.setattr(VoterSet, "create_first", lambda members: members[0])
    is_upgraded = asyncio.Event()

    async def script(world):
        hub, (pruned_id, kept_id) = world.hubs[0], await world.save_segments(2)
        await split_network(world, *world.hubs[4:])
        await world.prune_segments(world.hubs[4], [pruned_id])
        is_upgraded.set()
        await restart_hub(world, hub, "restart")
        assert find_installed_set(hub.node.catalog.settings) is None
        with pytest.raises(UnavailableError):
            await list_ids(world, hub)
        await split_network(world)
        await wait_for_voters(world, world.hubs)
        await split_network(world, *world.hubs[4:])
        await restart_hub(world, hub, "rebuild")
        assert await list_ids(world, hub) == [kept_id]

    async def update_voters_after_upgrade(changes, update_voters=VoterChanges.update_voters):
        await is_upgraded.wait()
        await update_voters(changes)

    monkeypatch.setattr(VoterChanges, "update_voters", update_voters_after_upgrade)
    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize("silent_count", [0, 1, 4])
def test_sync_asks_a_majority_and_awaits_no_silent_hub(silent_count):
    async def script(world):
        hub, messages = world.hubs[0], []
        nearest_links = sorted(hub.node.links, key=lambda link: link.round_trip_seconds)
        world.partition_machines([world.machines[link.name] for link in nearest_links[:silent_count]])
        world.observe_messages(messages.append)
        start_time = world.loop.time()
        assert (await hub.process.start_task(hub.node.quorum.run_rounds("confirm"))).is_complete
        assert world.loop.time() - start_time < 1
        assert sum(isinstance(message, JoinQuorum) for message in messages) <= 2 * 6

    run_script(script, hub_count=10, site_count=1)
