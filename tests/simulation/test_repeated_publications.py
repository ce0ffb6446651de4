"""Publishing a saved or queued segment again changes nothing, unless the hubs have lost it."""

import asyncio

import pytest
from msgspec.structs import replace

from replayhub.transport.messages.agent import Flush, GetReceipts
from tests.harness.scripted_world import run_script


@pytest.mark.parametrize("stopped_hub_count", [1, 2])
def test_saved_segment_stays_saved(stopped_hub_count):
    async def script(world):
        segment_ids, channel = await world.save_segments(1), world.create_channel(world.sites[0])
        for hub in world.hubs[:stopped_hub_count]:
            hub.crash()
        await asyncio.sleep(60)
        await world.publish_segment(world.create_upload(0))
        assert await channel.call(GetReceipts(segment_ids)) == ["saved"]
        assert await channel.call(Flush("producer")) == 0

    run_script(script, hub_count=2)


def test_repeats_need_no_space_in_the_outbox():
    async def script(world):
        await world.save_segments(1)
        site, saved, queued = world.sites[0], world.create_upload(0), world.create_upload(1)
        site.node.outbox.capacity_bytes = queued.size
        world.hubs[0].crash()
        for upload in (replace(saved, agent="second"), queued, queued, saved):
            await world.create_channel(site).put_segment(upload, world.read_chunks(upload))
        assert list(site.node.outbox.entries) == [queued.id]
        assert site.node.outbox.find_published("second", [saved.id]) == {saved.id}

    run_script(script, hub_count=2)
