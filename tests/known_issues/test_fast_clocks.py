"""Wrong clocks do not change which segments a time range selects."""

import asyncio

import pytest

from replayhub.transport.messages.status import ListSegments, SegmentFilter
from tests.harness.scripted_world import list_segment_ids, run_script

OFFSET_SECONDS = 20 * 86_400


async def check_time_selection(world, fast_machines):
    """Save a segment while `fast_machines` are ahead, correct their clocks, and select by the true time."""
    for machine in fast_machines:
        machine.clock_offset = OFFSET_SECONDS
    await asyncio.sleep(30)
    upload, hub = world.create_upload(0), world.hubs[0]
    await world.publish_segment(upload)
    await world.wait_until(lambda: list_segment_ids(hub))
    for machine in fast_machines:
        machine.clock_offset = 0.0
    await asyncio.sleep(120)
    now, channel = hub.node.environment.get_wall_time(), world.create_channel(hub)
    pages = [
        await channel.call(ListSegments(filter=item, may_omit_uncertain=True))
        for item in (SegmentFilter(since=now), SegmentFilter(until=now))
    ]
    if (counts := [len(page.segments) for page in pages]) != [0, 1]:
        pytest.fail(f"since={now} and until={now} select {counts} segments, not [0, 1].")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="RA1: with most clocks unheard, one fast hub dates segments late"
)
def test_one_fast_hub_clock_sets_no_segment_time_while_most_sites_are_down():
    async def run_scenario(world):
        for machine in [*world.hubs, *world.sites[1:]]:
            machine.crash()
        for hub in world.hubs:  # A new process has no readings of the stopped sites.
            hub.start()
        await check_time_selection(world, world.hubs[-1:])

    run_script(run_scenario, site_count=5)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="CO6: fast sites win a tie against all hubs")
def test_fast_site_clocks_that_are_half_of_all_clocks_set_no_segment_time():
    run_script(lambda world: check_time_selection(world, world.sites), hub_count=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X7: the network's time is that of most clocks")
def test_segment_that_is_saved_while_most_clocks_are_behind_does_not_look_old():
    async def run_scenario(world):
        hub = world.hubs[0]  # Only its clock is right.
        for machine in [*world.hubs[1:], *world.sites]:
            machine.clock_offset = -OFFSET_SECONDS
        await asyncio.sleep(30)
        await world.save_segments(1)
        for machine in world.machines.values():
            machine.clock_offset = 0.0
        await asyncio.sleep(120)
        older_than_a_day = SegmentFilter(until=hub.node.environment.get_wall_time() - 86_400)
        page = await world.create_channel(hub).call(ListSegments(filter=older_than_a_day, may_omit_uncertain=True))
        assert not page.segments

    run_script(run_scenario)
