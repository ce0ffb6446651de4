"""The choice of hubs for a download, in simulated time."""

import asyncio
from dataclasses import replace

import pytest

from replayhub.concurrency import RateLimiter, get_time
from replayhub.node.placement import Placement
from replayhub.site.site import RECENT_SEGMENT_SECONDS
from replayhub.transfer.flow_control import BLOCK_BYTES
from replayhub.transfer.state import SMALL_FILE_BYTES
from replayhub.transport.messages.base import Upload
from tests.harness.scripted_world import ScriptedWorld, list_segment_ids, run_script
from tests.harness.stored_files import create_transitions, serialize_arrays
from tests.simulation.test_transfers import SIZE, FakeHub, FakeSite, run_simulated
from tests.simulation.world import run_simulation


def create_site(*megabytes_per_second):
    site = FakeSite(1000)
    site.hubs = [FakeHub(f"hub-{index}", RateLimiter(rate * 1e6)) for index, rate in enumerate(megabytes_per_second)]
    return site


async def download_segments(site, segment_count, concurrency):
    indexes = iter(range(segment_count))

    async def run_worker():
        for _ in indexes:
            await site.download_segment()

    await asyncio.gather(*(run_worker() for _ in range(concurrency)))


@run_simulated
async def test_best_hub_serves_everything_without_a_backlog():
    site = create_site(10, 100, 100)
    await download_segments(site, 20, concurrency=2)
    assert [hub.transferred_bytes for hub in site.hubs] == [20 * SIZE, 0, 0]


@run_simulated
async def test_backlog_moves_to_the_fastest_alternative():
    site = create_site(10, 5, 100)
    await download_segments(site, 200, concurrency=3)
    assert site.hubs[1].transferred_bytes <= SIZE
    assert get_time() == pytest.approx(200 * SIZE / 110e6, rel=0.2)
    assert site.get_transferred_bytes() < 1.01 * 200 * SIZE


@run_simulated
async def test_backlog_uses_two_equally_slow_paths_together():
    site = create_site(5, 5)
    await download_segments(site, 20, concurrency=3)
    assert get_time() == pytest.approx(20 * SIZE / 10e6, rel=0.2)


@run_simulated
async def test_standby_hub_gets_ranges_only_when_the_others_fail():
    site = create_site(10, 100)
    site.standby_names = frozenset(["hub-1"])
    await download_segments(site, 4, concurrency=4)
    assert site.hubs[1].transferred_bytes == 0
    site.hubs[0].fault = "frozen"
    await asyncio.wait_for(site.download_segment(), 2)


@pytest.mark.parametrize("other_size", [100_000, SIZE - 1, SIZE + 100_000])
@run_simulated
async def test_ranges_of_different_stored_files_are_not_combined(other_size):
    """The first hub's file is not even valid, so a download that used any of its bytes would report a mismatch."""
    site = create_site(10, 100)
    site.hubs[0].data, site.hubs[0].etag, site.hubs[0].fault = bytes(other_size), "other", "frozen"
    site.expected_size = other_size
    await site.download_segment()
    assert site.hubs[1].requests == []
    assert site.hubs[1].transferred_bytes <= SIZE + BLOCK_BYTES


@pytest.mark.parametrize("other_size", [SIZE * 2 // 3, SIZE, SIZE + 100_000])
@run_simulated
async def test_download_changes_to_another_stored_file_only_when_its_slow_hub_fails(other_size):
    site = create_site(0.6, 100)
    site.hubs[0].data, site.hubs[0].etag, site.expected_size = bytes(other_size), "other", other_size
    download = asyncio.create_task(site.download_segment())
    await asyncio.sleep(8)
    assert site.hubs[0].transferred_bytes == site.get_transferred_bytes() > 100_000
    site.hubs[0].fault = "frozen"
    await download
    assert site.hubs[1].requests == []


def test_site_diverts_a_recent_segment_to_any_hub_and_an_old_one_only_to_its_homes():
    async def script(world):
        upload, site = world.create_upload(1), world.sites[0].node
        await world.create_channel(world.sites[1]).put_segment(upload, world.read_chunks(upload))
        await site.catalog.changed.wait_until(lambda: upload.id in list_segment_ids(world.sites[0]))
        await site.links.changed.wait_until(lambda: len(site.links.list_reachable()) == 5)
        names = [link.name for link in site.list_sources(upload.id)]
        homes = Placement.from_settings(site.catalog.settings).select_homes(upload.id)
        assert (len(names), site.list_standby_names(upload.id)) == (5, set())
        await asyncio.sleep(RECENT_SEGMENT_SECONDS + 1)
        assert set(names) - site.list_standby_names(upload.id) == {names[0], *homes}

    run_script(script, hub_count=5)


def test_site_downloads_each_byte_of_a_compressed_file_once():
    async def script(world):
        for machine in world.sites:
            options = world.site_options[machine.name]
            world.site_options[machine.name] = replace(options, cache_bytes=10**8, outbox_bytes=10**8)
        await world.start_machines()
        segment_id, data = serialize_arrays(create_transitions(8_000_000))
        world.oracle.payloads[segment_id], site = data, world.sites[1].node
        await world.publish_segment(Upload(segment_id, len(data), "producer"))
        await world.wait_until(lambda: site.cache.is_ready(segment_id))
        stored_size = site.catalog.get_add(segment_id).stored_size
        assert SMALL_FILE_BYTES < site.get_status().downloaded_bytes == stored_size < len(data) / 5

    run_simulation(0, script, ScriptedWorld, hub_count=3, site_count=2, storage_cap=None, block_bytes=None)
