"""A pull delivers every obtainable segment, interleaves tasks, and downloads each segment once."""

import asyncio
import contextlib
import itertools

import pytest

from replayhub.errors import UnavailableError, UnreachableError
from replayhub.site.delivery import pull_scan
from replayhub.store.cache import MIN_FREE_BYTES
from replayhub.store.files import CATALOG_RESERVE_BYTES
from replayhub.transport.messages.agent import OpenAgent, Pull
from replayhub.transport.service import Download
from tests.harness.scripted_world import run_script
from tests.simulation.network import SimulatedChannel
from tests.simulation.test_prefetch import SEGMENT_BYTES, Learner, read_segment, save_segment, set_cache_size


async def save_uncached_segments(world, count):
    """Save segments while site-0 is down. It has no agent yet, so it does not prefetch them when it returns."""
    world.sites[0].crash()
    uploads = [world.create_upload(index) for index in range(count)]
    for upload in uploads:
        await world.publish_segment(upload, world.sites[1])
    await world.wait_until(lambda: not world.sites[1].node.outbox.entries)
    await asyncio.sleep(2)
    await world.start_machines()
    return [upload.id for upload in uploads]


def test_unavailable_segments_do_not_block_a_pull():
    async def run_scenario(world):
        segment_ids = await save_uncached_segments(world, 200)
        for hub in world.hubs:
            hub.node.cache.discard(segment_ids)
        for hub in world.hubs[:2]:
            hub.crash()
        world.network.draw_latency = lambda _generator: 0.03
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(Learner(world, "learner").pull_ids(), 60)
        available_ids = [item for item in segment_ids if any(hub.node for hub in world.list_holders(item))]
        return [item for item in available_ids if item not in world.sites[0].node.cache]

    assert len(run_script(run_scenario, hub_count=4)) == 0


@pytest.mark.parametrize("order", ["oldest", "newest"])
@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize("wait_seconds", [0, 1])
def test_short_pulls_pass_more_unavailable_segments_than_fit_the_window(monkeypatch, order, has_outage, wait_seconds):
    async def run_scenario(world):
        async def fetch_unless_unavailable(segment_id, should_suspend, **options):
            await asyncio.sleep(0.3)
            if segment_id not in available_ids or (has_outage and pull_number < 40):
                raise UnavailableError("No reachable hub holds the segment.")
            await fetch_segment(segment_id, should_suspend, **options)

        available_ids = (await save_uncached_segments(world, 44))[20:24]
        channel, fetcher = world.create_channel(world.sites[0]), world.sites[0].node.fetcher
        fetch_segment, fetcher.fetch_segment = fetcher.fetch_segment, fetch_unless_unavailable
        await channel.call(OpenAgent("learner", "session"))
        delivered_ids, batch_number = [], 1
        for pull_number in range(1, 80):
            batch = await channel.call(
                Pull("learner", "session", batch_number, pull_number, 2, wait_seconds=wait_seconds, order=order)
            )
            delivered_ids += [delivery.segment.id for delivery in batch.deliveries]
            batch_number = batch.next_batch_number
            await asyncio.sleep(1)
        assert sorted(delivered_ids) == sorted(available_ids)

    monkeypatch.setattr(pull_scan, "WINDOW_SIZE", 8)
    run_script(run_scenario)


def test_limited_pulls_deliver_an_uncached_task():
    async def run_scenario(world):
        await save_uncached_segments(world, 10)
        set_cache_size(world, 100)
        learner, entries = Learner(world, "learner"), []
        for _ in range(6):
            for _ in range(3):
                await save_segment(world, "spleen")
            entries += await learner.pull_entries(2)
        return {entry.task for entry in entries}

    assert run_script(run_scenario) == {"liver", "spleen"}


@pytest.mark.parametrize(
    ("limit", "age_seconds", "expected_indexes"),
    [(512, 0, [0, 1, 2, 3]), (4, 0, [0, 4, 1, 5]), (512, 130, [0, 4, 1, 5])],
)
def test_only_a_pull_of_a_whole_recent_backlog_downloads_the_oldest_first(limit, age_seconds, expected_indexes):
    async def run_scenario(world):
        def record_request(agent_name, jobs):
            requested_ids.extend(job.add.id for job in jobs)
            request_downloads(agent_name, jobs)

        world.sites[0].crash()
        uploads = [world.create_upload(index, "liver" if index < 4 else "spleen") for index in range(8)]
        for upload in uploads:
            await world.publish_segment(upload, world.sites[1])
            await asyncio.sleep(1)
        await asyncio.sleep(age_seconds)
        await world.start_machines()
        await asyncio.sleep(3)
        requested_ids, prefetcher = [], world.sites[0].node.prefetcher
        request_downloads, prefetcher.request_downloads = prefetcher.request_downloads, record_request
        set_cache_size(world, 100)
        await Learner(world, "learner").pull_ids(limit)
        assert requested_ids[:4] == [uploads[index].id for index in expected_indexes]

    run_script(run_scenario)


def test_backlog_is_downloaded_once_on_a_disk_smaller_than_cache_size():
    async def run_scenario(world):
        await save_uncached_segments(world, 40)
        site, learner = set_cache_size(world, 1000), Learner(world, "learner")
        disk_bytes = MIN_FREE_BYTES + CATALOG_RESERVE_BYTES + 6 * SEGMENT_BYTES
        site.cache.files.volume.get_free_bytes = lambda: disk_bytes - site.cache.used_bytes
        read_bytes = 0
        async for entry in learner.iterate_entries():
            read_bytes += len(await read_segment(world, entry.id))
            await asyncio.sleep(0.3)
        return site.get_status().downloaded_bytes / read_bytes

    assert run_script(run_scenario) < 1.2


def test_handed_segments_are_downloaded_once():
    async def run_scenario(world):
        site, learner = set_cache_size(world, 8), Learner(world, "learner")
        await learner.pull_ids()
        for _ in range(8):
            await save_segment(world)
        entries = await learner.pull_entries()
        await save_segment(world)
        for entry in entries:
            await read_segment(world, entry.id)
        return site.get_status().downloaded_bytes / entries[0].size

    assert run_script(run_scenario) <= 9


def test_lookahead_does_not_evict_the_handed_batch():
    """Guards the `_batch_bytes` limit in `PullScan.request_downloads`, which prevents repeated downloads."""

    async def run_scenario(world):
        site, learner = set_cache_size(world, 8), Learner(world, "learner")
        await learner.pull_ids()
        for _ in range(10):
            await save_segment(world)
        read_bytes = 0
        async for entry in learner.iterate_entries():
            await asyncio.sleep(1)
            read_bytes += len(await read_segment(world, entry.id))
        assert site.get_status().downloaded_bytes == read_bytes

    run_script(run_scenario)


def test_cache_keeps_a_handed_segment_only_until_it_is_read(world):
    async def find_readers(segment_id):
        return world.site.node.cache.find_readers(segment_id)

    segment_ids = world.add_segments(2)
    read_id = next(world.open_agent().pull()).id
    for segment_id in segment_ids:
        assert world.run_coroutine(find_readers(segment_id)) == (set() if segment_id == read_id else {"learner"})


@pytest.mark.parametrize("segment_count", [12, 100])
def test_pull_times_out_while_transfers_keep_failing(world, monkeypatch, segment_count):
    async def send_truncated_body():
        for _ in range(4):
            await asyncio.sleep(0.4)
            yield b"\0"
        raise UnreachableError("Connection reset.")

    @contextlib.asynccontextmanager
    async def ignore_range(_channel, _segment_id, start=0, stop=None, **_options):
        if next(request_numbers) >= max_request_count:  # Ends a pull that ignores its timeout.
            raise UnreachableError("Connection refused.")
        yield Download(SEGMENT_BYTES, send_truncated_body(), is_range_ignored=bool(start or stop))

    async def discard_cached_segments():
        world.site.node.cache.discard(segment_ids)

    request_numbers, max_request_count = itertools.count(), 250
    monkeypatch.setattr(SimulatedChannel, "get_segment", ignore_range)
    segment_ids = world.add_segments(segment_count)
    world.run_coroutine(discard_cached_segments(), world.site)
    pull = world.open_agent().pull(timeout=5)
    assert list(pull) == []
    assert pull.pending_count == segment_count
    assert next(request_numbers) < max_request_count
