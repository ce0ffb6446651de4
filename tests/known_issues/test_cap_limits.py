"""Open faults of the caps' limit after member changes and upgrades."""

import asyncio

import pytest

from tests.harness.caps import add_hub, get_limit, remove_dead_hub
from tests.harness.scripted_world import run_script
from tests.simulation.operator import SimulatedOperator
from tests.simulation.oracle import ViolationError
from tests.simulation.test_cap_prunes import save_task


async def restart_with_caps(world, caps):
    SimulatedOperator(world).restart_with_caps({hub.name: cap for hub, cap in zip(world.hubs, caps, strict=True)})
    await asyncio.sleep(30)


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


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="RL3: old and upgraded hubs both prune an excess")
def test_hubs_of_the_previous_release_and_an_upgraded_majority_prune_the_excess_once():
    """The first two hubs follow the rule of 91a5c58: one peer's confirmation suffices."""

    async def run_scenario(world):
        old_hubs = world.hubs[:2]
        for hub in world.hubs:
            hub.node.retention._compute_excess = lambda *_arguments, **_options: 0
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
