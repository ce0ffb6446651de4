"""The caps' limit after member changes and upgrades."""

import asyncio

import pytest

from replayhub.catalog.settings import CapConsent, HubMember
from tests.harness.caps import SMALL_CAP, add_hub, get_limit, remove_dead_hub, restart_hubs, save_at_site
from tests.harness.scripted_world import run_script
from tests.simulation.operator import SimulatedOperator


async def restart_with_caps(world, caps):
    SimulatedOperator(world).restart_with_caps({hub.name: cap for hub, cap in zip(world.hubs, caps, strict=True)})
    await asyncio.sleep(30)


@pytest.mark.parametrize(("abandon_last_copies", "is_added_first"), [(False, False), (True, False), (True, True)])
def test_lower_caps_do_not_count_a_dead_hub_beside_its_replacement(abandon_last_copies, is_added_first):
    async def run_scenario(world):
        await world.wait_until(lambda: get_limit(world.hubs[0]) == 135_000)
        world.storage_cap = 98_000
        replacement = await add_hub(world, "hub-4") if is_added_first else None
        await remove_dead_hub(world, world.hubs[3], abandon_last_copies=abandon_last_copies)
        (replacement or await add_hub(world, "hub-4")).start()
        await asyncio.sleep(30)
        assert get_limit(world.hubs[0]) >= 135_000
        world.allow_shrink = True
        await restart_with_caps(world, [50_000] * 4)
        assert get_limit(world.hubs[0]) == 67_500

    run_script(run_scenario, hub_count=4, storage_cap=100_000)


def test_first_caps_set_a_limit_after_dead_removals_of_uncapped_hubs(hub_options):
    """Two uncapped hubs that kept their shares would leave the network without a limit, and saving would stop."""

    async def run_scenario(world):
        for hub in world.hubs[3:]:
            await remove_dead_hub(world, hub)
        await restart_hubs(world.hubs[:3], hub_options, SMALL_CAP)
        assert get_limit(world.hubs[0]) == 9_000
        await save_at_site(world, world.sites[0], 30)
        assert world.oracle.pruned_ids

    hub_options.update({f"hub-{index}": {"storage_cap": None} for index in range(5)})
    run_script(run_scenario, hub_count=5)


def test_limit_stays_after_the_previous_release_adopts_a_dead_removal():
    async def run_scenario(world):
        hub, dead_hub = world.hubs[0], world.hubs[3]
        await world.wait_until(lambda: get_limit(hub) == 135_000)
        world.destroy_machine(dead_hub)
        released_records = [
            HubMember(name="hub-3", url="https://hub-3", state="removed", successors=("hub-0", "hub-1", "hub-2")),
            CapConsent(name="hub-3", cap_bytes=0),
        ]
        await hub.process.start_task(hub.node.author.publish_settings(released_records, "operator", ""))
        await asyncio.sleep(30)
        assert get_limit(hub) == 135_000

    run_script(run_scenario, hub_count=4, storage_cap=100_000)
