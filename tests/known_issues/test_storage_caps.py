"""Open faults of the storage caps."""

import asyncio

import pytest

from tests.harness.scripted_world import ScriptedWorld
from tests.simulation.operator import SimulatedOperator
from tests.simulation.world import run_simulation


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K4: first caps that the segments exceed need --allow-shrink"
)
def test_new_network_that_fills_before_all_hubs_have_connected_keeps_saving():
    async def run_scenario(world):
        world.allow_shrink = False
        world.partition_machines(world.hubs[2:])
        SimulatedOperator(world).restart_with_caps({hub.name: 10_000 for hub in world.hubs})
        world.sites[0].start()
        await asyncio.sleep(30)
        for index in range(14):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(30)

        world.network.dropped_pairs.clear()
        await asyncio.sleep(30)
        for index in range(14, 22):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(120)
        assert len(world.oracle.saved_ids) == 22

    run_simulation(0, run_scenario, ScriptedWorld, hub_count=3, storage_cap=10_000)
