"""Hubs that stay unusable for `repair_delay` have their segments copied to other hubs."""

import asyncio

import pytest

from tests.harness.scripted_world import run_script

REPAIR_DELAY_SECONDS = 20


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


async def run_crash_loop(hub, uptime_seconds):
    for _ in range(6):
        hub.crash()
        await asyncio.sleep(REPAIR_DELAY_SECONDS / 2)
        hub.start()
        await asyncio.sleep(uptime_seconds)


def test_substitute_keeps_its_copy_until_the_crash_loop_has_ended():
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        await asyncio.sleep(10)
        await run_crash_loop(world.list_holders(segment_id)[0], uptime_seconds=10)
        assert len(world.list_holders(segment_id)) == 3
        await asyncio.sleep(2 * REPAIR_DELAY_SECONDS)
        assert len(world.list_holders(segment_id)) == 2

    run_script(run_scenario, site_count=1, repair_delay_seconds=REPAIR_DELAY_SECONDS)


def test_occasional_restarts_start_no_repair():
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        await asyncio.sleep(10)
        copy_counts = set()
        world.observe_messages(lambda _message: copy_counts.add(len(world.list_holders(segment_id))))
        await run_crash_loop(world.list_holders(segment_id)[0], uptime_seconds=150)
        assert copy_counts == {2}

    run_script(run_scenario, site_count=1, repair_delay_seconds=REPAIR_DELAY_SECONDS)


def test_substitutes_forget_unavailable_segments_when_the_homes_return():
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        await asyncio.sleep(60)
        world.sites[0].crash()
        homes = world.list_holders(segment_id)
        indexes = [hub.node.replicas.index for hub in world.hubs if hub not in homes]
        for hub in world.hubs:
            hub.node.cache.discard([segment_id])
        world.partition_machines(homes)
        await asyncio.sleep(5 * REPAIR_DELAY_SECONDS)
        assert all(index.list_unavailable("", 1) and not index.list_lost_ids(1) for index in indexes)
        world.network.dropped_pairs.clear()
        await asyncio.sleep(60)
        assert world.list_holders(segment_id) == homes
        assert not any(index.list_groups() for index in indexes)

    run_script(run_scenario, hub_count=4, site_count=1, repair_delay_seconds=REPAIR_DELAY_SECONDS)
