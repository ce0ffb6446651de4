"""A removal, a cancellation or a count of copies relies only on ready hubs, fresh syncs and hashed replicas."""

import asyncio
import contextlib
from unittest.mock import AsyncMock

import pytest

from replayhub.catalog.settings import HubMember
from replayhub.errors import ConflictError, OverloadedError, UnavailableError
from replayhub.hub.replication.replica_query import Surveyor
from replayhub.transport.messages.admin import CancelDrain, CatchUpCatalog, CountCopies, RemoveHub
from tests.harness.scripted_world import list_segment_ids, run_script


def get_member_state(observer, hub):
    return observer.node.catalog.settings.get(HubMember, hub.name).state


async def save_segment(world, index=100):
    await world.publish_segment(upload := world.create_upload(index))
    await world.wait_until(lambda: upload.id in world.oracle.saved_ids)
    return upload.id


@pytest.mark.parametrize("record", ["add", "prune"])
@pytest.mark.parametrize("receiver_index", [0, 1])
def test_dead_hub_is_not_removed_while_a_survivor_recovers(record, receiver_index):
    async def run_scenario(world):
        uninformed, wiped, dead = world.hubs
        segment_ids = await world.save_segments(1) if record == "prune" else []
        uninformed.crash()
        await (world.prune_segments(dead, segment_ids) if segment_ids else save_segment(world))
        dead.crash()
        world.oracle.has_unrepaired_loss = True
        wiped.replace_disk()
        for hub in (uninformed, wiped):
            hub.start()
        await asyncio.sleep(10)

        with pytest.raises(ConflictError, match=f"{wiped.name}.*--abandon-last-copies"):
            await world.create_channel(world.hubs[receiver_index]).call(RemoveHub(dead.name, is_dead=True), 30)
        assert get_member_state(uninformed, dead) == "active"

    run_script(run_scenario)


def test_abandoning_one_hub_gives_no_consent_for_its_partner():
    async def run_scenario(world):
        first, second = world.hubs[2:]
        world.partition_machines([first, second, world.sites[0]])
        await save_segment(world)
        channel = world.create_channel(world.hubs[0])
        await asyncio.sleep(10)
        await channel.call(RemoveHub(first.name, is_dead=True, abandon_last_copies=True))

        with pytest.raises(ConflictError, match="--abandon-last-copies"):
            await channel.call(RemoveHub(second.name, is_dead=True), 30)

    run_script(run_scenario, hub_count=4)


def test_damaged_replica_does_not_allow_the_removal_of_the_other_holder():
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        await asyncio.sleep(25)
        dead, damaged = world.list_holders(segment_id)
        dead.crash()
        await asyncio.sleep(10)
        inode = damaged.disk.durable.names[segment_id]
        inode.data = inode.data[:-1] + b"\xff"
        world.oracle.has_unrepaired_loss = True

        with pytest.raises(ConflictError, match="last copy of 1 segment"):
            await world.create_channel(damaged).call(RemoveHub(dead.name, is_dead=True), 30)

    run_script(run_scenario)


def test_copies_on_a_recovering_hub_are_not_counted():
    async def run_scenario(world):
        stopping, recovering, offline = world.hubs
        offline.crash()
        segment_id = await save_segment(world)
        await world.wait_until(lambda: segment_id in list_segment_ids(stopping))
        channel, request = world.create_channel(stopping), CountCopies(required_count=1, excluded_hub=stopping.name)
        assert (await channel.call(request)).faulty_ids == []

        await recovering.node.disk.begin_recovery("it was restored")

        assert (await channel.call(request)).faulty_ids == [segment_id]

    run_script(run_scenario)


@pytest.mark.parametrize("segment_count", [0, 6])
def test_drain_does_not_rely_on_a_recovering_successor(segment_count):
    async def run_scenario(world):
        leaving, _, recovering, offline = world.hubs
        await world.save_segments(segment_count)
        await asyncio.sleep(10)
        offline.crash()
        await recovering.node.disk.begin_recovery("it was restored")
        await asyncio.sleep(10)
        held_ids = set(leaving.disk.durable.names)

        await world.create_channel(leaving).call(RemoveHub(leaving.name))
        await asyncio.sleep(30)

        assert not leaving.node.follower.is_sealed
        assert set(leaving.disk.durable.names) == held_ids
        offline.start()
        await world.wait_until(lambda: get_member_state(recovering, leaving) == "removed")

    run_script(run_scenario, hub_count=4, repair_delay_seconds=5)


def test_isolated_hub_does_not_confirm_the_cancellation_of_a_drain_unknown_to_it():
    async def run_scenario(world):
        world.partition_machines([hub := world.hubs[2]])
        await asyncio.sleep(10)
        await world.create_channel(world.hubs[0]).call(RemoveHub(hub.name))

        with pytest.raises(UnavailableError, match="reaches no other hub"):
            await world.create_channel(hub).call(CancelDrain())

    run_script(run_scenario)


def test_cancellation_overrides_a_drain_that_has_not_reached_the_hub():
    async def run_scenario(world):
        hub = world.hubs[3]
        world.partition_machines(world.hubs[2:])
        await asyncio.sleep(10)
        await world.create_channel(world.hubs[0]).call(RemoveHub(hub.name))

        await world.create_channel(hub).call(CancelDrain())
        world.network.dropped_pairs.clear()
        await asyncio.sleep(30)

        assert {get_member_state(observer, hub) for observer in world.hubs} == {"active"}

    run_script(run_scenario, hub_count=4)


@pytest.mark.parametrize("shares_disk", [False, True])
def test_drain_counts_a_cache_as_space_only_on_the_disk_of_the_replicas(shares_disk, monkeypatch):
    async def run_scenario(world):
        await world.save_segments(20)
        await asyncio.sleep(10)
        leaving, full = world.hubs[:2]
        full.disk.is_full, full.node.cache.shares_disk = True, shares_disk
        monkeypatch.setattr(full.node.cache, "used_bytes", 10**10)

        with contextlib.nullcontext() if shares_disk else pytest.raises(ConflictError, match="do not fit"):
            await world.create_channel(leaving).call(RemoveHub(leaving.name))

    run_script(run_scenario)


def test_hub_skips_no_peer_while_its_own_record_is_pending():
    async def run_scenario(world):
        hub, peer = world.hubs
        world.partition_machines([peer])
        channel = world.create_channel(hub)
        assert await channel.call(CatchUpCatalog(), 30) == []

        with pytest.raises(UnavailableError, match="No second hub stored"):
            await channel.call(CancelDrain(), 30)

        assert await channel.call(CatchUpCatalog(), 30) == [peer.name]

    run_script(run_scenario, hub_count=2)


def test_replica_on_a_leaving_hub_counts_as_another_copy(monkeypatch):
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        await asyncio.sleep(25)
        dead, leaving = holders = world.list_holders(segment_id)
        await world.create_channel(leaving).call(RemoveHub(leaving.name))
        dead.crash()
        await asyncio.sleep(10)
        assert world.list_holders(segment_id) == holders

        await world.create_channel(leaving).call(RemoveHub(dead.name, is_dead=True), 30)

        assert get_member_state(leaving, dead) == "removed"

    monkeypatch.setattr(Surveyor, "request_acquisitions", AsyncMock())
    run_script(run_scenario, hub_count=4)


def test_hashing_continues_over_several_requests(monkeypatch):
    async def run_scenario(world):
        await world.save_segments(20)
        await asyncio.sleep(25)
        hub, _, dead = world.hubs
        dead.crash()
        await asyncio.sleep(10)
        monkeypatch.setattr("replayhub.hub.membership.removal_checks.SCAN_STEP_SECONDS", 0)
        monkeypatch.setattr("replayhub.hub.replication.replica_query.HASH_BATCH_BYTES", 1)
        channel, request = world.create_channel(hub), RemoveHub(dead.name, is_dead=True)

        for _ in range(len(dead.disk.durable.names) - 1):
            with pytest.raises(OverloadedError, match="checked so far"):
                await channel.call(request, 30)
        await channel.call(request, 30)

        assert get_member_state(hub, dead) == "removed"

    run_script(run_scenario)
