"""One slow hub or agent does not stop a site's exchange."""

import asyncio

import pytest

from replayhub.transport.messages.base import Upload
from tests.harness import create_segment
from tests.harness.scripted_world import run_script
from tests.simulation.agent import AGENT_TOKEN
from tests.simulation.test_prefetch import save_segment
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K11: an upload that waits for its agent stops downloads")
def test_site_prefetches_while_an_agent_publishes_slowly():
    async def run_scenario(world):
        async def send_slowly():
            for offset in range(0, segment.size, 50_000):
                yield data[offset : offset + 50_000]
                await asyncio.sleep(1)

        site, segment = world.sites[0], create_segment(4_000_000)
        upload, data = Upload(segment.id, segment.size, "producer"), b"".join(segment.buffers)
        site.node.outbox.capacity_bytes = segment.size
        site.process.start_task(site.node.put_segment(site.node.authenticate(AGENT_TOKEN), upload, send_slowly()))
        await asyncio.sleep(10)
        segment_id = await save_segment(world)
        await asyncio.sleep(30)
        return segment_id in site.node.cache

    assert run_script(run_scenario)
