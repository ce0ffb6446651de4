"""Relays in simulated time. Sizes and rates are scaled: SEGMENT_BYTES stands for 40 MB, and SITE_RATE for 1 Gbit/s."""

import asyncio
import logging
import random
from dataclasses import replace

import numpy as np
import pytest

from replayhub.concurrency import get_time
from replayhub.errors import AuthenticationError, BusyError, SegmentPrunedError
from replayhub.node import range_downloader
from replayhub.segment.encoding import encode_segment
from replayhub.segment.stored_file import decode_preamble
from replayhub.transfer.events import Direction, Priority
from replayhub.transfer.flow_control import TARGET_DELAY_SECONDS
from replayhub.transport.messages.access import SetSiteAccess
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.sync import Ping
from tests.harness.scripted_world import run_script
from tests.harness.stored_files import decode_stored_file, join_chunks
from tests.simulation.relays import RELAY_FAULTS
from tests.simulation.transfers import Link
from tests.simulation.world import run_simulation

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

BLOCK_BYTES = 2048
SEGMENT_BYTES = 19 * BLOCK_BYTES
SITE_RATE = 60 * BLOCK_BYTES


def run_with_relays(script, site_count=4, relay_count=2, hub_rate=4 * SITE_RATE, **site_options):
    """All sites prefer `hub-0`. The first one publishes, and the last `relay_count` ones are relays."""

    async def prepare_and_run(world):
        world.network._latency_seconds = 0.005
        for machine in world.machines.values():
            rate = hub_rate if machine.is_hub else SITE_RATE
            world.network._links[machine.name] = Link(rate), Link(4 * SITE_RATE if machine.is_hub else rate)
        for name, options in world.hub_options.items():
            world.hub_options[name] = replace(options, cache_bytes=10**8)
        for name, options in world.site_options.items():
            defaults = {"preferred_hub": "hub-0", "cache_bytes": 10**8, "outbox_bytes": 10**8}
            world.site_options[name] = replace(options, **defaults | site_options.get(name.replace("-", "_"), {}))
        for machine in world.machines.values():
            machine.crash()
        await world.start_machines()
        await asyncio.sleep(10)
        return await script(world)

    return run_script(prepare_and_run, site_count=site_count, relay_count=relay_count, block_bytes=BLOCK_BYTES)


def create_upload(world, *, is_compressible=False):
    data = np.frombuffer(random.Random(len(world.oracle.payloads)).randbytes(SEGMENT_BYTES), np.uint8)
    segment = encode_segment({"rows": (data % 16 if is_compressible else data).reshape(-1, 64)}, "liver")
    world.oracle.payloads[segment.id] = b"".join(segment.buffers)
    return Upload(segment.id, segment.size, "producer")


async def distribute_segments(world, count=1, receivers=None, **options):
    """Return the IDs of new segments, and the seconds from the first one's listing until `receivers` have all."""
    receivers = receivers or world.sites[1:]
    uploads = [create_upload(world, **options) for _ in range(count)]
    publications = asyncio.gather(*map(world.publish_segment, uploads))
    await world.wait_until(lambda: any(receivers[0].node.catalog.get_add(upload.id) for upload in uploads))
    start_time = get_time()
    await publications
    await world.wait_until(lambda: all(upload.id in site.node.cache for upload in uploads for site in receivers))
    for upload in uploads:
        contents = {decode_stored_file(site.disk.cache.names[upload.id].data) for site in receivers}
        assert contents == {world.oracle.payloads[upload.id]}
    return [upload.id for upload in uploads], get_time() - start_time


def get_relayed_fraction(site):
    return site.node.downloader.relayed_bytes / site.node.downloader.downloaded_bytes


def list_relay_names(site):
    return list(site.node.relay_discovery.links)


@pytest.mark.parametrize("seed", range(10))
def test_promises_hold_under_faults_with_relays(seed, caplog):
    caplog.set_level(logging.CRITICAL)
    counts = run_simulation(seed, site_count=3, relay_count=2 + seed % 2, block_bytes=256)
    assert counts["R14: handed as unseen"] > 0


@pytest.mark.parametrize("is_compressible", [False, True])
def test_hubs_send_most_ranges_once_to_a_group_with_relays(is_compressible):
    """Without relays, they would send four copies. Each relay sends one, which its link does within 0.35 s."""

    async def script(world):
        for _ in range(5):
            await distribute_segments(world, is_compressible=is_compressible)
        downloaders = [site.node.downloader for site in world.sites[1:]]
        hub_bytes = sum(item.downloaded_bytes - item.relayed_bytes for item in downloaders)
        assert hub_bytes < 1.3 * world.hubs[0].node.catalog.get_totals().live_bytes

    run_with_relays(script, site_count=5, relay_count=3)


def test_prefetch_that_starts_long_after_its_save_has_a_higher_priority():
    async def script(world):
        async def record_priority(download, size):
            priorities.append(download.priority)
            await run_download(download, size)

        priorities, downloader = [], world.sites[1].node.downloader
        run_download, downloader.run_download = downloader.run_download, record_priority
        world.network._links[world.sites[1].name] = Link(SITE_RATE), Link(SITE_RATE / 8)
        await distribute_segments(world, 6)
        assert priorities[:3] == [Priority.PREFETCH] * 3
        assert priorities[-2:] == [Priority.LATE_PREFETCH] * 2

    run_with_relays(script, site_count=2, relay_count=0)


def test_relays_shorten_a_burst_that_fills_the_hubs_links():
    async def script(world):
        return (await distribute_segments(world, 6))[1]

    with_relays, without_relays = (run_with_relays(script, 10, count, SITE_RATE) for count in (4, 0))
    assert with_relays < 0.7 * without_relays


@pytest.mark.parametrize("fault", [*RELAY_FAULTS, "is killed", "is paused", "is unreachable"])
def test_faulty_relay_costs_less_than_a_second(fault):
    async def script(world):
        site, relay = world.sites[1], world.sites[-1]
        await distribute_segments(world, 2)
        _, usual_seconds = await distribute_segments(world, receivers=[site])
        await asyncio.sleep(5)
        if fault == "is killed":
            relay.crash()
        elif fault == "is paused":
            relay.process.paused_until = get_time() + 60
        elif fault == "is unreachable":
            world.network.dropped_pairs.add((site.name, relay.name))
        else:
            relay.relay_fault = fault
        for _ in range(4):
            _, seconds = await distribute_segments(world, receivers=[site])
            assert seconds < usual_seconds + 1

    run_with_relays(script)


def test_restarted_relay_is_used_again_at_once():
    async def script(world):
        site, relay = world.sites[1], world.sites[-1]
        relay.crash()
        await distribute_segments(world, 3, receivers=[site])
        relay.start()
        await asyncio.sleep(5)
        await distribute_segments(world)
        assert site.node.downloader.relayed_bytes > SEGMENT_BYTES / 2

    run_with_relays(script, site_count=3, relay_count=1)


def test_group_stays_together_when_its_hub_dies():
    async def script(world):
        world.hubs[0].crash()
        await asyncio.sleep(20)
        await distribute_segments(world, 2)
        assert [list_relay_names(site) for site in world.sites] == [["site-2", "site-3"]] * 4
        assert get_relayed_fraction(world.sites[1]) > 0.5

    run_with_relays(script)


def test_site_without_a_relay_in_its_group_uses_another_group():
    async def script(world):
        await distribute_segments(world)
        assert list_relay_names(world.sites[1]) == ["site-2", "site-3"]
        assert get_relayed_fraction(world.sites[1]) > 0.5

    run_with_relays(script, site_1={"preferred_hub": "hub-1"})


def test_stopped_or_suspended_relay_leaves_its_group():
    async def script(world):
        world.sites[2].crash()
        await asyncio.sleep(20)
        assert list_relay_names(world.sites[1]) == ["site-3"]
        await world.create_channel(world.hubs[0]).call(SetSiteAccess("site-3", "suspended"))
        await asyncio.sleep(5)
        assert list_relay_names(world.sites[1]) == []

    run_with_relays(script)


@pytest.mark.parametrize(("is_cut_off", "max_seconds"), [(False, 2), (True, 60)])
def test_relay_refuses_a_suspended_site(is_cut_off, max_seconds):
    async def script(world):
        site, relay = world.sites[1], world.sites[-1]
        channel = site.node.relay_discovery.links[relay.name].channel
        if is_cut_off:
            world.network.dropped_pairs.update((relay.name, hub.name) for hub in world.hubs)
        await channel.call(Ping())
        await world.create_channel(world.hubs[0]).call(SetSiteAccess(site.name, "suspended"))
        await asyncio.sleep(max_seconds)
        with pytest.raises(AuthenticationError, match="expired" if is_cut_off else "suspended"):
            await channel.call(Ping())

    run_with_relays(script)


def test_relay_serves_a_compressed_file_from_its_cache_until_a_prune():
    async def script(world):
        relay = world.sites[-1].node
        channel = world.sites[0].node.relay_discovery.links[relay.name].channel
        segment_ids, _ = await distribute_segments(world, 2, is_compressible=True)
        await world.prune_segments(world.hubs[0], segment_ids[:1])
        await asyncio.sleep(2)

        async with channel.get_segment(segment_ids[1], 0, BLOCK_BYTES) as download:
            preamble = decode_preamble(await join_chunks(download.chunks))
            assert (download.size, download.etag.strip('"')) == (relay.cache.used_bytes, preamble.checksum)
        with pytest.raises(SegmentPrunedError):
            async with channel.get_segment(segment_ids[0], 0, BLOCK_BYTES):
                pass

    run_with_relays(script, site_count=2, relay_count=1)


def test_relay_fetches_segments_that_its_own_site_does_not_prefetch():
    async def script(world):
        await distribute_segments(world, receivers=world.sites[1:2])
        assert get_relayed_fraction(world.sites[1]) > 0.5

    run_with_relays(script, site_count=3, relay_count=1, site_2={"prefetch_tasks": ["lung"]})


def test_request_starts_a_download_that_the_relay_has_missed():
    async def script(world):
        _, site, relay = world.sites
        site.crash()
        relay.crash()
        await world.publish_segment(upload := create_upload(world))
        await asyncio.sleep(2)
        relay.start()
        await asyncio.sleep(10)
        assert upload.id not in relay.node.cache
        site.start()
        await world.wait_until(lambda: site.node and list_relay_names(site))
        await site.process.start_task(site.node.fetcher.fetch_segment(upload.id))
        assert get_relayed_fraction(site) > 0.5

    options = {"prefetch_tasks": ["lung"]}
    run_with_relays(script, site_count=3, relay_count=1, site_1=options, site_2=options)


def test_relay_keeps_to_its_rate_limit():
    async def script(world):
        start_time = get_time()
        await distribute_segments(world, 10)
        sent_bytes = world.sites[-1].node.relay.sent_bytes
        assert 0 < sent_bytes <= (get_time() - start_time) * SITE_RATE / 10 + BLOCK_BYTES

    run_with_relays(script, relay_count=1, site_3={"relay_bytes_per_second": SITE_RATE / 10})


def test_relay_refuses_ranges_during_its_own_save():
    async def script(world):
        site, relay = world.sites[1], world.sites[-1]
        [segment_id], _ = await distribute_segments(world)

        async def request_range():
            async with site.node.relay_discovery.links[relay.name].channel.get_segment(segment_id, 0, 100) as download:
                return download.etag

        await world.publish_segment(create_upload(world), relay)
        with pytest.raises(BusyError, match="is saving"):
            await request_range()
        await world.wait_until(lambda: not relay.node.outbox.entries)
        await asyncio.sleep(1)
        assert await request_range() == segment_id

    run_with_relays(script)


def test_site_reports_its_slow_link_to_the_hub():
    async def script(world):
        def record_factor(principal, request, source):
            factors.append(request.weight_factor)
            return schedule_response(principal, request, source)

        factors, scheduler = [], world.hubs[0].node.scheduler
        schedule_response, scheduler.schedule_response = scheduler.schedule_response, record_factor
        world.network._links[world.sites[1].name] = Link(SITE_RATE), Link(SITE_RATE / 8)
        await distribute_segments(world, 2)
        assert (factors[0], factors[-1]) == (1, 4)

    run_with_relays(script, site_count=2, relay_count=0)


@pytest.mark.parametrize("is_link_fast", [True, False])
def test_only_a_fast_link_has_a_longer_queue_and_only_while_its_site_is_behind(monkeypatch, is_link_fast):
    async def script(world):
        async def record_target(download, size):
            targets.append(downloader.planner.links[Direction.DOWNLOAD].target_seconds)
            await run_download(download, size)

        targets, downloader = [], world.sites[1].node.downloader
        run_download, downloader.run_download = downloader.run_download, record_target
        world.network._links[world.sites[1].name] = Link(SITE_RATE), Link(SITE_RATE / 8)
        await distribute_segments(world, 8)
        await distribute_segments(world, 1)
        expected = range_downloader.CATCH_UP_DELAY_SECONDS if is_link_fast else TARGET_DELAY_SECONDS
        assert (targets[0], targets[-2], targets[-1]) == (TARGET_DELAY_SECONDS, expected, TARGET_DELAY_SECONDS)

    monkeypatch.setattr(range_downloader, "MIN_CATCH_UP_BYTES_PER_SECOND", SITE_RATE / (16 if is_link_fast else 4))
    run_with_relays(script, site_count=2, relay_count=0)
