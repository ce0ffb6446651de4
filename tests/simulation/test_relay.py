"""A hub with a full disk still serves its peers' segments."""

import asyncio

import pytest

from replayhub.concurrency import get_time
from replayhub.errors import UnavailableError
from replayhub.store.chunks import read_range
from replayhub.transport.service import Principal, ReadRequest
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


@pytest.mark.parametrize("is_damaged", [False, True])
def test_full_hub_downloads_a_segment_for_the_last_range_only_and_reports_its_damage(is_damaged):
    async def run_scenario(world):
        async def download_range(start, stop):
            request = ReadRequest(as_stored=True, range_time=get_time())
            async with hub.open_segment(Principal("site", world.sites[0].name), segment_id, request) as source:
                assert (source.size, source.etag) == (len(payload), segment_id)
                return await read_range(source.read_chunks, start, stop)

        segment_id, _ = await fill_hub_without_replica(world)
        (hub,) = (hub.node for hub in world.hubs if hub.disk.is_full)
        payload, initial_bytes = world.oracle.payloads[segment_id], hub.downloader.downloaded_bytes
        for start in range(0, 800, 100):
            assert await download_range(start, start + 100) == payload[start : start + 100]
        assert hub.downloader.downloaded_bytes - initial_bytes <= 800 + 2 * len(payload)  # With the failed fills.
        if is_damaged:
            world.machines[hub.list_sources(segment_id)[0].name].disk.durable.names[segment_id].data = (
                payload[:300] + b"\xff" + payload[301:]
            )
            with pytest.raises(UnavailableError, match="sent damaged bytes"):
                await download_range(800, len(payload))
            await asyncio.sleep(2)
            assert world.oracle.count_copies(segment_id) == 2
        else:
            assert await download_range(800, len(payload)) == payload[800:]

    run_script(run_scenario)
