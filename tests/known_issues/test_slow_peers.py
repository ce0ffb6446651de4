"""One slow hub or agent does not stop a site's exchange."""

import asyncio

import pytest

from tests.harness.scripted_world import run_script
from tests.simulation.world import CONVERGENCE_SECONDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SI7, HU4: the site waits for the stalled hub's commit")
def test_site_starts_while_the_disk_of_one_hub_is_stalled():
    async def run_scenario(world):
        await world.save_segments(1)
        world.hubs[2].node.database.write = lambda *_arguments, **_options: asyncio.Event().wait()
        site = world.sites[0]
        site.crash()
        site.start()
        await asyncio.sleep(CONVERGENCE_SECONDS)
        return site.node.get_not_ready_reason()

    assert not run_script(run_scenario)
