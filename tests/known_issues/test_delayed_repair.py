"""Hubs that stay unusable for `repair_delay` have their segments copied to other hubs."""

import asyncio

import pytest

from tests.harness.scripted_world import run_script

REPAIR_DELAY_SECONDS = 20


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Crash loop: each answer restarts repair_delay")
def test_segment_of_a_hub_in_a_crash_loop_gets_two_other_copies():
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        failing_hub = world.list_holders(segment_id)[0]
        for _ in range(10):
            failing_hub.crash()
            await asyncio.sleep(REPAIR_DELAY_SECONDS * 0.75)
            failing_hub.start()
            await asyncio.sleep(1)
        if len(set(world.list_holders(segment_id)) - {failing_hub}) < 2:
            pytest.fail(f"{segment_id} has one copy outside {failing_hub.name}.")

    run_script(run_scenario, site_count=1, repair_delay_seconds=REPAIR_DELAY_SECONDS)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Absent homes: no hub requests a site's cached copy"
)
def test_cached_copy_of_a_site_is_restored_while_both_homes_are_down():
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        await asyncio.sleep(60)  # The replicas move to their homes.
        await world.wait_until(lambda: segment_id in world.sites[0].node.cache)
        for hub in world.hubs:
            hub.node.cache.discard([segment_id])
        for hub in world.list_holders(segment_id):
            hub.crash()
        await asyncio.sleep(10 * REPAIR_DELAY_SECONDS)
        if not any(hub.node for hub in world.list_holders(segment_id)):
            pytest.fail(f"No running hub holds {segment_id}.")

    run_script(run_scenario, hub_count=4, site_count=1, repair_delay_seconds=REPAIR_DELAY_SECONDS)
