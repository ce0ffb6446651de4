"""An agent's session across a rollback of its site."""

import asyncio

import pytest

from replayhub.errors import UnavailableError
from tests.harness.scripted_world import run_script


def test_offline_site_does_not_fence_a_session_that_its_rollback_discarded():
    async def run_scenario(world):
        agent = world.agents[1]
        site, segment_ids = agent.site, await world.save_segments(2)
        await agent.save_checkpoint()
        site.take_backup()
        await agent.restart()
        await asyncio.sleep(6)
        world.network.refused_pairs.update((site.name, hub.name) for hub in world.hubs)
        site.replace_disk(site.backup)
        site.disk.is_stale = False
        site.start()
        await asyncio.sleep(3)
        with pytest.raises(UnavailableError, match="rolled back"):
            await agent.pull_segments()
        world.network.refused_pairs.clear()
        await world.wait_until_settled()
        while not await agent.pull_segments():
            pass
        assert agent.learned_ids == set(segment_ids)

    run_script(run_scenario)
