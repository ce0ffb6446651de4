"""A hub with a full disk still serves its peers' segments."""

import asyncio

import pytest

from replayhub.errors import UnavailableError
from tests.harness.scripted_world import run_script
from tests.simulation.test_single_copies import save_uncached_segments


async def fill_hub_without_replica(world):
    """Return the ID of a saved segment, and a channel to a full hub that has no file of it."""
    (segment_id,) = await save_uncached_segments(world, 1)
    (hub,) = (hub for hub in world.hubs if hub not in world.list_holders(segment_id))
    hub.disk.is_full = True
    return segment_id, world.create_channel(hub)


async def download_into(content, channel, segment_id, offset=0):
    async with channel.get_segment(segment_id, offset) as download:
        async for chunk in download.chunks:
            content += chunk


@pytest.mark.parametrize("offset", [0, 1, 700])
def test_full_hub_relays_a_segment(offset):
    async def run_scenario(world):
        segment_id, channel = await fill_hub_without_replica(world)
        await download_into(content := bytearray(), channel, segment_id, offset)
        assert content == world.oracle.payloads[segment_id][offset:]

    run_script(run_scenario)


def test_full_hub_withholds_the_end_of_a_damaged_segment_and_reports_it():
    async def run_scenario(world):
        segment_id, channel = await fill_hub_without_replica(world)
        payload, content = world.oracle.payloads[segment_id], bytearray()
        (full_hub,) = (hub for hub in world.hubs if hub.disk.is_full)
        source = world.machines[full_hub.node.list_sources(segment_id)[0].name]
        source.disk.durable.names[segment_id].data = payload[:-1] + b"\xff"
        with pytest.raises(UnavailableError):
            await download_into(content, channel, segment_id)
        assert len(content) < len(payload)
        await asyncio.sleep(2)
        assert world.oracle.count_copies(segment_id) == 2

    run_script(run_scenario)
