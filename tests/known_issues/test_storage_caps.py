"""Open faults of the storage caps."""

import asyncio
import dataclasses

import pytest

from tests.harness.caps import SMALL_CAP, get_limit
from tests.harness.scripted_world import ScriptedWorld, run_script
from tests.simulation.test_full_network import create_sized_upload, upload_until_saved
from tests.simulation.world import run_simulation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K4: first caps that the segments exceed need --allow-shrink"
)
def test_new_network_whose_halves_fill_before_they_have_connected_keeps_saving():
    async def run_scenario(world):
        pairs = {(first.name, second.name) for first in world.hubs[:2] for second in world.hubs[2:]}
        world.network.dropped_pairs |= pairs | {pair[::-1] for pair in pairs}
        for hub in world.hubs:
            world.hub_options[hub.name] = dataclasses.replace(world.hub_options[hub.name], **SMALL_CAP)
        for machine in world.machines.values():
            machine.start()
        await asyncio.sleep(30)
        for index in range(22):
            await world.publish_segment(world.create_upload(index), world.sites[index % 2])
        await asyncio.sleep(30)

        world.network.dropped_pairs.clear()
        await asyncio.sleep(30)
        for index in range(22, 26):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(60)
        assert len(world.oracle.saved_ids) == 26

    run_simulation(0, run_scenario, ScriptedWorld, hub_count=4, site_count=2, storage_cap=10_000)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="CP1: two copies of the limit exceed four caps")
def test_network_with_caps_keeps_saving_while_two_of_six_hubs_are_down():
    async def run_scenario(world):
        await world.wait_until(lambda: all(map(get_limit, world.hubs)))
        for hub in world.hubs[4:]:
            hub.crash()
        await asyncio.sleep(10)
        for index in range(14):  # The limit is 112,500 bytes.
            emptiest_hub = min(world.hubs[:4], key=lambda hub: hub.node.replicas.index.get_stored_bytes())
            await upload_until_saved(world, create_sized_upload(world, index, 9_000), emptiest_hub)

    run_script(run_scenario, hub_count=6, site_count=1, storage_cap=50_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HC2: six copies of over half a cap need six hubs")
def test_no_hub_stays_above_its_cap_with_segments_of_over_half_a_cap():
    async def run_scenario(world):
        for index in range(3):
            await upload_until_saved(world, create_sized_upload(world, index, 29_000))
        await asyncio.sleep(60)
        assert all(hub.node.replicas.get_bytes_under_cap() >= 0 for hub in world.hubs)

    run_script(run_scenario, hub_count=5, storage_cap=50_000)
