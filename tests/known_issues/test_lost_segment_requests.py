"""A site stops requesting a lost segment, whichever hubs it reaches."""

import asyncio
import contextlib
from unittest import mock

import pytest

from tests.harness.scripted_world import run_script
from tests.simulation.test_prefetch import Learner
from tests.simulation.test_repair_scheduling import destroy_all_copies

ENDLESS_REQUESTS = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="CO5: only a lost segment's homes report it to sites"
)


@pytest.mark.parametrize("reaches_homes", [True, pytest.param(False, marks=ENDLESS_REQUESTS)])
def test_site_stops_requesting_a_lost_segment(reaches_homes):
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        await destroy_all_copies(world, segment_id)
        await world.wait_until(lambda: sum(hub.node.get_hub_state().lost_count for hub in world.hubs) >= 2)
        [other_hub] = [hub for hub in world.hubs if not hub.query("SELECT 1 FROM replicas")]
        site, learner = world.sites[0], Learner(world, "learner")
        for hub in world.hubs:
            if hub is not other_hub and not reaches_homes:
                world.network.dropped_pairs |= {(site.name, hub.name), (hub.name, site.name)}

        async def repeat_pulls(duration_seconds):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(duration_seconds):
                    while True:
                        await learner.pull_ids()
                        await asyncio.sleep(1)

        await repeat_pulls(120)
        with mock.patch.object(other_hub.node, "open_segment", wraps=other_hub.node.open_segment) as open_segment:
            await repeat_pulls(60)
        return open_segment.call_count

    if (request_count := run_script(run_scenario, site_count=1)) > 2:
        pytest.fail(f"The site requested the lost segment {request_count} times in 60 s.")
