"""A crash at any step of a discard endangers neither a later publication of the segment nor another segment."""

import asyncio

import pytest

from replayhub.transport.messages.agent import Flush
from tests.harness.scripted_world import list_segment_ids, run_script


@pytest.mark.parametrize("loses_power", [False, True])
@pytest.mark.parametrize("completes_step", [False, True])
@pytest.mark.parametrize("step_index", range(3))
def test_publication_after_an_interrupted_discard_is_saved(monkeypatch, step_index, completes_step, loses_power):
    monkeypatch.setattr("tests.simulation.oracle.Oracle.observe_removal", lambda *_: None)  # It models no discards.

    async def script(world):
        site, uploads = world.sites[0], [world.create_upload(index) for index in range(2)]
        run_blocking, steps, is_stalled = site.node.durable_files.run_blocking, [], asyncio.Event()

        async def run_or_stall(function):
            steps.append(function)
            if len(steps) <= step_index:
                return await run_blocking(function)
            if completes_step:
                await run_blocking(function)
            is_stalled.set()
            return await asyncio.Event().wait()

        async def restart_site():
            site.crash(loses_power=loses_power)
            site.start()
            await asyncio.sleep(30)

        world.partition_machines([site])
        for upload in uploads:
            await world.publish_segment(upload)
        await asyncio.sleep(30)
        site.node.durable_files.run_blocking = run_or_stall
        site.process.start_task(site.node.discarder.discard_segments([uploads[0].id]))
        await asyncio.wait_for(is_stalled.wait(), 30)
        await restart_site()
        await world.publish_segment(uploads[0])
        await restart_site()
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        assert list_segment_ids(site) == {upload.id for upload in uploads}
        assert await world.create_channel(site).call(Flush("producer")) == 0

    run_script(script, site_count=1)
