"""Open faults of the caps' limit after member changes, upgrades and refused uploads."""

import asyncio
import contextlib

import msgspec
import pytest

from replayhub.catalog.settings import CapConsent, HubMember
from replayhub.errors import StorageFullError, UnavailableError
from tests.harness.caps import add_hub, get_limit, remove_dead_hub
from tests.harness.scripted_world import ScriptedWorld, list_segment_ids, run_script
from tests.simulation.operator import SimulatedOperator
from tests.simulation.oracle import ViolationError
from tests.simulation.test_cap_prunes import save_task
from tests.simulation.test_full_network import create_sized_upload
from tests.simulation.world import run_simulation


async def restart_with_caps(world, caps):
    SimulatedOperator(world).restart_with_caps({hub.name: cap for hub, cap in zip(world.hubs, caps, strict=True)})
    await asyncio.sleep(30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RL1: a dead removal by 91a5c58 lowers the limit")
def test_dead_removal_of_the_previous_release_keeps_the_limit():
    async def run_scenario(world):
        hub, dead_hub = world.hubs[0], world.hubs[3]
        await world.wait_until(lambda: get_limit(hub) == 135_000)
        world.destroy_machine(dead_hub)
        member = hub.node.catalog.settings.get(HubMember, dead_hub.name)
        released_records = [
            CapConsent(name=member.name, cap_bytes=100_000),
            msgspec.structs.replace(member, state="removed", successors=("hub-0", "hub-1", "hub-2")),
        ]
        await hub.process.start_task(hub.node.retention._author.publish_settings(released_records, "operator", ""))
        await asyncio.sleep(30)
        assert get_limit(hub) == 135_000

    run_script(run_scenario, hub_count=4, storage_cap=100_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RL2: a dead hub counts beside its smaller replacement")
def test_lower_caps_do_not_count_a_dead_hub_beside_its_replacement():
    async def run_scenario(world):
        await world.wait_until(lambda: get_limit(world.hubs[0]) == 135_000)
        await remove_dead_hub(world, world.hubs[3])
        world.storage_cap = 98_000
        (await add_hub(world, "hub-4")).start()
        await asyncio.sleep(30)
        world.allow_shrink = True
        await restart_with_caps(world, [50_000] * 4)
        assert get_limit(world.hubs[0]) == 67_500

    run_script(run_scenario, hub_count=4, storage_cap=100_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RL4: a refused upload that is never retried prunes")
def test_abandoned_upload_prunes_nothing():
    async def run_scenario(world):
        segment_ids = await world.save_segments(60)
        upload = create_sized_upload(world, 0, 70_000)
        with contextlib.suppress(StorageFullError):
            await world.create_channel(world.hubs[0], "site-0").put_segment(upload, world.read_chunks(upload))
        await asyncio.sleep(30)
        assert upload.id in world.oracle.saved_ids or list_segment_ids(world.hubs[0]) == set(segment_ids)

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RL5: a segment that fits only one hub's cap prunes")
def test_upload_that_no_second_hub_can_store_prunes_nothing():
    async def run_scenario(world):
        await restart_with_caps(world, [30_000, 20_000, 20_000, 20_000])
        segment_ids = await world.save_segments(20)
        upload = create_sized_upload(world, 0, 25_000)
        for _ in range(30):
            with contextlib.suppress(UnavailableError):
                await world.create_channel(world.hubs[0], "site-0").put_segment(upload, world.read_chunks(upload))
            await asyncio.sleep(1)
        assert list_segment_ids(world.hubs[0]) == set(segment_ids)

    run_script(run_scenario, hub_count=4, storage_cap=20_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RL6: a capped peer that was never seen stops all prunes")
def test_full_network_keeps_saving_if_a_hub_stopped_before_another_first_started():
    async def run_scenario(world):
        for machine in world.hubs[0], world.hubs[2], world.sites[0]:
            machine.start()
        await asyncio.sleep(30)
        world.hubs[2].crash()
        world.hubs[1].start()
        await asyncio.sleep(30)
        for index in range(14):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(60)
        assert len(world.oracle.saved_ids) == 14

    run_simulation(0, run_scenario, ScriptedWorld, hub_count=3, storage_cap=10_000)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="RL3: old and upgraded hubs both prune an excess")
def test_hubs_of_the_previous_release_and_an_upgraded_majority_prune_the_excess_once():
    """The first two hubs follow the rule of 91a5c58: one peer's confirmation suffices."""

    async def run_scenario(world):
        old_hubs = world.hubs[:2]
        for hub in world.hubs:
            hub.node.retention._compute_excess = lambda *_arguments: 0
        await save_task(world, "brain", 10)
        await save_task(world, "liver", 35)
        for hub in old_hubs:
            positions = hub.node.retention._index.sites["site-0"].tasks["brain"].positions
            hub.node.retention._get_learned_positions = lambda positions=positions: asyncio.sleep(0, positions.copy())
            hub.node.retention.quorum._count_required_peers = lambda: 1
        world.partition_machines(old_hubs)
        for hub in world.hubs:
            del hub.node.retention._compute_excess
        await asyncio.sleep(30)
        assert len(world.oracle.pruned_ids) <= 7

    run_script(run_scenario, hub_count=5, storage_cap=20_000)
