"""The choice of a hub for a download, in simulated time."""

import asyncio
import contextlib

import pytest

from replayhub.concurrency import RateLimiter, get_time
from replayhub.node.placement import Placement
from replayhub.node.progress import ThroughputMonitor
from replayhub.node.source_load import BACKLOG_DOWNLOAD_COUNT, SAMPLE_LIFETIME_SECONDS, SourceLoad
from replayhub.site.site import RECENT_SEGMENT_SECONDS
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.simulation.test_transfers import SIZE, FakeHub, run_simulated


def create_hubs(*megabytes_per_second):
    return [FakeHub(f"hub-{index}", RateLimiter(rate * 1e6)) for index, rate in enumerate(megabytes_per_second)]


async def download_segments(load, hubs, segment_count, concurrency):
    indexes = iter(range(segment_count))

    async def run_worker():
        for _ in indexes:
            hub = load.select_source(hubs[0], hubs)
            with load.track_download(hub, SIZE) as deadline:
                async with hub.get_segment("id") as download:
                    async for chunk in download.chunks:
                        deadline.record_progress(len(chunk))

    await asyncio.gather(*(run_worker() for _ in range(concurrency)))


@contextlib.contextmanager
def create_backlog(load, link, size=SIZE):
    with contextlib.ExitStack() as stack:
        for _ in range(BACKLOG_DOWNLOAD_COUNT):
            stack.enter_context(load.track_download(link, size))
        yield


@run_simulated
async def test_best_hub_serves_everything_without_a_backlog():
    hubs = create_hubs(10, 100, 100)
    await download_segments(SourceLoad(ThroughputMonitor()), hubs, 20, concurrency=BACKLOG_DOWNLOAD_COUNT)
    assert [hub.transferred_bytes for hub in hubs] == [20 * SIZE, 0, 0]


@run_simulated
async def test_backlog_moves_to_the_fastest_alternative():
    hubs = create_hubs(10, 5, 100)
    await download_segments(SourceLoad(ThroughputMonitor()), hubs, 200, concurrency=BACKLOG_DOWNLOAD_COUNT + 1)
    assert hubs[1].transferred_bytes <= SIZE
    assert get_time() == pytest.approx(200 * SIZE / 110e6, rel=0.2)


@run_simulated
async def test_small_downloads_are_no_backlog():
    load, hubs = SourceLoad(ThroughputMonitor()), create_hubs(10, 10)
    with create_backlog(load, hubs[0], size=100_000):
        assert load.select_source(hubs[0], hubs) is hubs[0]


@run_simulated
async def test_hub_that_sent_nothing_is_avoided_until_its_sample_expires():
    load, hubs = SourceLoad(ThroughputMonitor()), create_hubs(10, 10)
    with pytest.raises(TimeoutError), load.track_download(hubs[1], SIZE):
        await asyncio.wait_for(asyncio.Event().wait(), 1)
    with create_backlog(load, hubs[0]):
        assert load.select_source(hubs[0], hubs) is hubs[0]
        await asyncio.sleep(SAMPLE_LIFETIME_SECONDS + 1)
        assert load.select_source(hubs[0], hubs) is hubs[1]


def test_site_diverts_a_recent_segment_to_any_hub_and_an_old_one_only_to_its_homes():
    async def script(world):
        upload, site = world.create_upload(1), world.sites[0].node
        await world.create_channel(world.sites[1]).put_segment(upload, world.read_chunks(upload))
        await site.catalog.changed.wait_until(lambda: upload.id in list_segment_ids(world.sites[0]))
        await site.links.changed.wait_until(lambda: len(site.links.list_reachable()) == 5)
        best, homes = (
            site.list_sources(upload.id)[0],
            Placement.from_settings(site.catalog.settings).select_homes(upload.id),
        )
        with contextlib.ExitStack() as stack:
            for name in {best.name, *homes}:
                stack.enter_context(create_backlog(site.fetcher.source_load, site.links.get_link(name)))
            first, second, *others = site.list_sources(upload.id)
            assert (first.name in homes, second, len(others)) == (False, best, 3)
            await asyncio.sleep(RECENT_SEGMENT_SECONDS + 1)
            assert site.list_sources(upload.id)[0].name in {best.name, *homes}

    run_script(script, hub_count=5)
