"""Sites restart and are rebuilt while a minority of the hubs is down (Q3, Q5 to Q7)."""

import asyncio
import copy
from unittest import mock

import pytest

from replayhub.errors import InvalidRequestError, PermissionDeniedError
from replayhub.hub.quorum.site_starts import EPOCH_ALLOWANCE
from replayhub.site.recovery.seal import Seal
from replayhub.site.reports.epochs import Epochs
from replayhub.site.reports.reporter import Reporter
from replayhub.transport.messages.agent import Commit, GetInitialCheckpoint, OpenAgent, Pull, RejectSegment
from replayhub.transport.messages.quorum import MAX_EPOCH_COUNT, Epoch, SyncSiteState
from replayhub.transport.messages.replication import StoreSiteReport
from replayhub.transport.messages.safety import DiscardOutbox, RemoveAgent
from replayhub.transport.messages.status import GetStatus, ListSegments
from tests.harness.scripted_world import ScriptedWorld, list_segment_ids, run_script
from tests.simulation.test_quorum import START_SECONDS, confirm_changes, restart_hub, split_network
from tests.simulation.world import run_simulation

FAULTS = ["crash", "reboot", "power loss", "rollback", "rebuild"]


async def restart_site(site, fault):
    """A rollback returns to `site.backup`, and leaves `marker` valid."""
    if fault == "reboot" and site.node:
        await site.process.start_task(site.node.recovery.deposit_seal())
    site.crash(loses_power=fault in {"reboot", "power loss"})
    if fault in {"rollback", "rebuild"}:
        site.replace_disk(site.backup if fault == "rollback" else None, keeps_seal=True)
        site.disk.is_stale = fault == "rebuild"
    site.start()
    await asyncio.sleep(START_SECONDS)


async def publish_segment(world, site=None):
    await world.publish_segment(upload := world.create_upload(len(world.oracle.payloads)), site)
    await asyncio.sleep(5)
    return upload.id


async def pull_flags(world, session_id):
    """Return the `redelivered` flag by ID of what a new process gets. It commits nothing."""
    channel = world.create_channel(world.sites[0])
    await channel.call(OpenAgent("learner", session_id))
    batch = await channel.call(Pull("learner", session_id, 1, 1, 100, None, 2.0))
    return {item.segment.id: item.redelivered for item in batch.deliveries}


async def stop_hubs(world, hubs):
    for hub in hubs:
        hub.crash()
    await split_network(world)


async def start_hubs(world):
    for hub in world.hubs:
        hub.start()
    await world.wait_until_settled()
    await asyncio.sleep(START_SECONDS)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("hub_count", [5, 6])
def test_site_saves_and_delivers_while_two_hubs_are_down(hub_count, fault):
    async def script(world):
        site = world.sites[0]
        site.take_backup()
        await stop_hubs(world, world.hubs[-2:])
        assert await pull_flags(world, "earlier") == {}
        await restart_site(site, fault)
        first_id = await publish_segment(world)
        assert await pull_flags(world, "a") == {first_id: fault not in {"crash", "reboot"}}
        await start_hubs(world)
        second_id = await publish_segment(world)
        assert await pull_flags(world, "b") == {first_id: True, second_id: False}

    run_script(script, hub_count=hub_count, site_count=1)


@pytest.mark.parametrize("down_count", [0, 2])
def test_crash_during_a_start_causes_no_recovery(down_count):
    async def script(world):
        site = world.sites[0]
        await stop_hubs(world, world.hubs[:down_count])
        site.crash()
        for is_commit_lost in (False, True, False):
            site.take_backup()
            has_committed = asyncio.Event()
            with mock.patch.object(Seal, "record_commit", side_effect=has_committed.set):
                site.start()
                await has_committed.wait()
                site.crash()
            if is_commit_lost:
                site.replace_disk(site.backup, keeps_seal=True)
                site.disk.is_stale = False
        await restart_site(site, "crash")
        segment_id = await publish_segment(world)
        assert await pull_flags(world, "a") == {segment_id: False}

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize("fault", FAULTS[:2])
def test_crash_after_the_confirmation_of_an_epoch_causes_no_presumption(fault):
    async def script(world):
        site, has_confirmed = world.sites[0], asyncio.Event()

        async def stall_write(*_arguments):
            has_confirmed.set()
            await asyncio.Event().wait()

        await stop_hubs(world, world.hubs[-2:])
        with mock.patch.object(Epochs, "store_epochs", stall_write):
            await restart_site(site, fault)
            assert has_confirmed.is_set()
        await restart_site(site, "crash")
        segment_id = await publish_segment(world)
        assert await pull_flags(world, "a") == {segment_id: False}

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize("fault", FAULTS)
def test_site_that_dials_one_hub_starts_and_confirms_through_it(fault):
    async def script(world):
        site = world.sites[0]
        site.take_backup()
        world.network.refused_pairs.update((site.name, hub.name) for hub in world.hubs[1:])
        await restart_site(site, fault)
        segment_id = await publish_segment(world)
        assert await pull_flags(world, "a") == {segment_id: False}
        assert (await world.create_channel(site).call(RemoveAgent("learner"))).is_confirmed

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize(("down_count", "is_confirmed"), [(2, True), (3, False)])
def test_rejection_and_removal_say_whether_they_are_confirmed(down_count, is_confirmed):
    async def script(world):
        channel, (segment_id,) = world.create_channel(world.sites[0]), await world.save_segments(1)
        await stop_hubs(world, world.hubs[:down_count])
        await channel.call(OpenAgent("learner", "a"))
        for request in RejectSegment("learner", "a", segment_id, "unusable"), RemoveAgent("learner"):
            assert (await channel.call(request)).is_confirmed == is_confirmed

    run_script(script, hub_count=6, site_count=1)


def test_site_sends_each_report_to_a_majority_and_every_hub_stores_it():
    async def script(world):
        await asyncio.sleep(10)
        messages = []
        world.observe_messages(messages.append)
        await world.create_channel(world.sites[0]).call(OpenAgent("learner", "a"))
        await asyncio.sleep(2)
        assert sum(isinstance(message, StoreSiteReport) for message in messages) == 5
        assert all(hub.node.reports.list_sites()[0].status.agents for hub in world.hubs)

    run_script(script, hub_count=8, site_count=1)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("hub_count", [2, 3])
def test_site_of_a_small_network_starts_on_all_hubs_but_one(hub_count, fault):
    """Only a complete read proves a disk, and one hub of two is none."""

    async def script(world):
        world.sites[0].take_backup()
        site, (segment_id,) = world.sites[0], await world.save_segments(1)
        await stop_hubs(world, world.hubs[-1:])
        await restart_site(site, fault)
        assert await pull_flags(world, "a") == {segment_id: hub_count == 2 or fault not in {"crash", "reboot"}}
        assert not site.node.cursors.is_presuming

    run_script(script, hub_count=hub_count, site_count=1)


def test_sealed_site_waits_for_a_third_hub_that_starts_a_little_later():
    async def script(world):
        (segment_id,) = await world.save_segments(1)
        for machine in world.machines.values():
            machine.crash()
        for machine in *world.hubs[:2], *world.sites:
            machine.start()
        await asyncio.sleep(5)
        await start_hubs(world)
        assert await pull_flags(world, "a") == {segment_id: False}

    run_script(script, site_count=1)


def test_site_may_not_read_the_state_of_another():
    async def script(world):
        with pytest.raises(PermissionDeniedError):
            await world.create_channel(world.hubs[0], "site-0").call(SyncSiteState("site-1", "start"))

    run_script(script)


def test_new_site_flags_nothing_while_two_hubs_are_down():
    async def script(world):
        for machine in [*world.hubs[:4], *world.sites]:
            machine.start()
        await asyncio.sleep(START_SECONDS)
        segment_id = await publish_segment(world)
        assert await pull_flags(world, "a") == {segment_id: False}

    run_simulation(0, script, ScriptedWorld, hub_count=6, site_count=1, storage_cap=None)


@pytest.mark.parametrize("fault", FAULTS[3:])
def test_hand_over_that_only_absent_hubs_can_know_stays_flagged(fault):
    """No hub sees the hand-over, and the presumption outlasts a sealed restart."""

    async def script(world):
        site, minority = world.sites[0], world.hubs[-2:]
        await split_network(world, site, *minority)
        site.take_backup()
        segment_id = await publish_segment(world)
        assert await pull_flags(world, "a") == {segment_id: False}
        site.crash()
        await stop_hubs(world, minority)
        await restart_site(site, fault)
        await restart_site(site, "crash")
        page = await world.create_channel(site).call(ListSegments())
        assert (page.segments, page.absent_hubs) == ([], ["hub-4", "hub-5"])
        assert (await world.create_channel(site).call(GetStatus())).unread_hubs == ["hub-4", "hub-5"]
        await start_hubs(world)
        assert await pull_flags(world, "b") == {segment_id: True}

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize(("hub_count", "down_count"), [(2, 0), (3, 1), (6, 0), (6, 2)])
def test_seal_alone_reveals_a_rollback_that_no_hub_has_seen(hub_count, down_count):
    async def script(world):
        site, (segment_id,) = world.sites[0], await world.save_segments(1)
        await stop_hubs(world, world.hubs[:down_count])
        await split_network(world, site)
        site.take_backup()
        assert await pull_flags(world, "a") == {segment_id: False}
        site.replace_disk(site.backup, keeps_seal=True)
        site.disk.is_stale = False
        await restart_site(site, "crash")  # An offline process must not seal this disk.
        site.crash()
        await split_network(world)
        await restart_site(site, "crash")
        assert await pull_flags(world, "b") == {segment_id: True}

    run_script(script, hub_count=hub_count, site_count=1)


def test_recovery_from_all_hubs_but_one_outranks_the_report_of_an_earlier_epoch():
    """Otherwise the return of that report's only hub would undo the rewind, and the agent would skip the segment."""

    async def script(world):
        site, report_hub, (segment_id,) = world.sites[0], world.hubs[0], await world.save_segments(1)
        channel = world.create_channel(site)
        await split_network(world, *world.hubs[-2:])
        initial_checkpoint = await channel.call(GetInitialCheckpoint("learner"))
        with mock.patch.object(Reporter, "_send_report", mock.AsyncMock(return_value={})):
            await restart_site(site, "rebuild")
            await split_network(world, site, report_hub)
        assert await pull_flags(world, "a") == {segment_id: True}
        await channel.call(Commit("learner", "a", 2))
        await asyncio.sleep(10)
        site.crash()
        await split_network(world, report_hub)
        await restart_site(site, "rebuild")
        await world.wait_until(lambda: site.node.is_ready)
        assert not site.node.cursors.is_presuming
        await channel.call(OpenAgent("learner", "b", checkpoint=initial_checkpoint))
        await split_network(world)
        await asyncio.sleep(START_SECONDS)
        assert await pull_flags(world, "c") == {segment_id: True}

    run_script(script, hub_count=6, site_count=1)


def test_old_seal_proves_nothing_after_a_start_on_another_host():
    async def script(world):
        site = world.sites[0]
        await stop_hubs(world, world.hubs[-2:])
        segment_id = await publish_segment(world)
        site.crash()
        site.take_backup()
        old_memory = copy.copy(site.memory)
        await restart_site(site, "power loss")
        assert await pull_flags(world, "a") == {segment_id: True}
        site.crash()
        site.memory = old_memory
        await restart_site(site, "rollback")
        assert await pull_flags(world, "b") == {segment_id: True}

    run_script(script, hub_count=6, site_count=1)


def test_seal_at_the_hubs_proves_only_the_next_start(monkeypatch):
    async def script(world):
        site, (segment_id,) = world.sites[0], await world.save_segments(1)
        await stop_hubs(world, world.hubs[-2:])
        await site.process.start_task(site.node.recovery.deposit_seal())
        site.crash(loses_power=True)
        site.take_backup()
        monkeypatch.setattr(Reporter, "report_if_due", mock.AsyncMock())  # Only the epoch shows the next process.
        await restart_site(site, "crash")
        assert await pull_flags(world, "a") == {segment_id: False}
        site.crash(loses_power=True)
        await restart_site(site, "rollback")
        assert await pull_flags(world, "b") == {segment_id: True}

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize("is_committed", [False, True])
def test_cursor_keeps_the_adds_that_only_absent_hubs_have(is_committed):
    """The oracle fails if the agent learns the segment twice."""

    async def script(world):
        site, agent, minority = world.sites[0], world.agents[0], world.hubs[-2:]
        await split_network(world, site, *minority)
        segment_id = await publish_segment(world)
        await agent.pull_segments()
        assert agent.learned_ids == {segment_id}
        if is_committed:
            await agent._commit()
        site.crash()
        await stop_hubs(world, minority)
        await restart_site(site, "rebuild")
        new_id = await publish_segment(world)
        await agent.pull_segments()
        assert agent.learned_ids == {segment_id, new_id}
        await agent._commit()
        await restart_site(site, "crash")
        await start_hubs(world)
        assert await agent.pull_segments()

    run_script(script, hub_count=6, site_count=1)


@pytest.mark.parametrize("fault", FAULTS)
def test_site_starts_only_with_a_holder_of_each_confirmed_prune(fault):
    async def script(world):
        site, uninformed_hubs, (pruned_id, kept_id) = world.sites[0], world.hubs[-2:], await world.save_segments(2)
        site.crash()
        site.take_backup()
        await split_network(world, site, *uninformed_hubs)
        await world.prune_segments(world.hubs[0], [pruned_id])
        assert await confirm_changes(world, world.hubs[0]) == []
        await restart_site(site, fault)
        assert not site.node.is_ready
        await split_network(world, *world.hubs[:2])
        await asyncio.sleep(START_SECONDS)
        assert site.node.is_ready
        assert list_segment_ids(site) == {kept_id}

    run_script(script, hub_count=6, site_count=1)


async def discard_unsaved_segment(world):
    """Return the ID and the result. `backup` has the segment in its outbox."""
    site = world.sites[0]
    with mock.patch.object(site.node.egress, "may_upload_to", return_value=False):
        segment_id = await publish_segment(world)
        site.take_backup()
        world.oracle.discarded_ids.add(segment_id)
        with mock.patch.object(site.node.egress, "find_exposed", return_value=set()):
            return segment_id, await world.create_channel(site).call(DiscardOutbox([segment_id]), 30)


def test_discard_in_a_minority_needs_a_prune():
    async def script(world):
        await split_network(world, world.sites[0], *world.hubs[:3])
        segment_id, result = await discard_unsaved_segment(world)
        assert (result.discarded_ids, result.needs_prune_ids) == ([segment_id], [segment_id])

    run_script(script, hub_count=6, site_count=1)


def test_confirmed_discard_outlasts_the_rebuild_of_the_holders_that_a_site_reads():
    async def script(world):
        site = world.sites[0]
        await split_network(world, *world.hubs[4:])
        segment_id, result = await discard_unsaved_segment(world)
        assert (result.discarded_ids, result.needs_prune_ids) == ([segment_id], [])
        site.crash()
        for hub in world.hubs[2:4]:
            await restart_hub(world, hub, "rebuild")
        for hub in world.hubs[:2]:
            hub.crash()
        await split_network(world)
        site.replace_disk(site.backup, keeps_seal=True)
        await restart_site(site, "crash")
        await asyncio.sleep(5)
        assert site.node.is_ready
        assert not site.disk.durable.names
        assert not world.list_holders(segment_id)

    run_script(script, hub_count=6, site_count=1)


def test_hub_refuses_an_epoch_that_could_exhaust_the_numbers():
    async def script(world):
        with pytest.raises(InvalidRequestError, match="exceeds"):
            epoch = Epoch(EPOCH_ALLOWANCE + int(world.hubs[0].node.environment.get_wall_time()) + 60, 0)
            await world.create_channel(world.hubs[0], "site-0").call(SyncSiteState("site-0", new_epochs=[epoch]))

    run_script(script, site_count=1)


@pytest.mark.parametrize("order", [list, reversed])
def test_old_epochs_do_not_evict_current_ones(world, order):
    old, current = ([Epoch(start + index, index) for index in range(MAX_EPOCH_COUNT)] for start in (100, 200))
    site_name = world.site.name
    world.site.crash()
    for epochs in order([current, old]):
        world.call_node(world.hubs[0], SyncSiteState(site_name, new_epochs=epochs), site_name)
    assert world.call_node(world.hubs[0], SyncSiteState(site_name), site_name).epochs == current
