"""Small segments travel in batches, and each member has its own checks and its own error."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from replayhub.concurrency import get_time
from replayhub.errors import PermissionDeniedError
from replayhub.segment.encoding import encode_segment
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.batch import ReadSegmentBatch
from replayhub.transport.messages.replication import ReportCorruption
from tests.harness.scripted_world import run_script

UNKNOWN_ID = "0" * 64


def enlarge_caches(world):
    for machine in world.machines.values():
        machine.node.options = replace(machine.node.options, cache_bytes=10**9)


async def save_at_hub(world, uploads):
    hub = world.hubs[0]
    uploads = [Upload(upload.id, upload.size, "producer", "site-9") for upload in uploads]
    saves = (hub.node.uploads.save_segment(upload, world.read_chunks(upload)) for upload in uploads)
    await asyncio.gather(*map(hub.process.start_task, saves))
    return [upload.id for upload in uploads]


async def save_without_prefetch(world, count):
    """Return the IDs of listed segments that no cache holds."""
    enlarge_caches(world)
    world.sites[0].node.prefetcher._tasks = []
    segment_ids = await save_at_hub(world, map(world.create_upload, range(count)))
    await world.wait_until_settled()
    for hub in world.hubs:
        hub.node.cache.discard(segment_ids)
    return segment_ids


def record_messages(world, message_type):
    messages = []
    world.observe_messages(lambda message: isinstance(message, message_type) and messages.append(message))
    return messages


def read_batch(world, hub, segment_ids, token=None):
    return world.create_channel(hub, token or world.sites[0].name).call(ReadSegmentBatch(segment_ids))


async def fetch_segments(site, segment_ids):
    downloads = (site.process.start_task(site.node.fetcher.fetch_segment(key)) for key in segment_ids)
    await asyncio.gather(*downloads)


def assert_cached(world, site, segment_ids):
    assert all(map(site.node.cache.is_ready, segment_ids))
    assert all(site.disk.cache.names[key].data == world.oracle.payloads[key] for key in segment_ids)


def get_best_hub(world):
    return world.machines[world.sites[0].node.mirror.rank_hubs()[0].name]


def test_backlog_after_a_partition_needs_few_requests():
    async def script(world):
        enlarge_caches(world)
        [site] = world.sites
        world.network._latency_seconds = 0.03
        world.partition_machines([site])
        segment_ids = await save_at_hub(world, map(world.create_upload, range(300)))
        await asyncio.sleep(20)
        for hub in world.hubs:
            hub.node.cache.discard(segment_ids)
        requests = record_messages(world, ReadSegmentBatch)
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: site.node.catalog.get_totals().live_count == len(segment_ids))
        start_time = get_time()
        await world.wait_until(lambda: len(site.node.cache) == len(segment_ids))
        assert get_time() - start_time < 1
        assert len(requests) < 20
        assert sum(len(request.ids) for request in requests) > len(segment_ids)  # Hubs filled their caches so too.
        assert_cached(world, site, segment_ids)

    run_script(script, hub_count=4, site_count=1)


def test_each_member_has_its_own_outcome():
    async def script(world):
        pruned_id, *live_ids = await save_without_prefetch(world, 12)
        large = encode_segment({"rows": np.zeros(MAX_BATCHED_SEGMENT_BYTES, np.uint8)}, "liver")
        world.oracle.payloads[large.id] = b"".join(large.buffers)
        await save_at_hub(world, [large])
        await world.prune_segments(hub := world.hubs[0], [pruned_id])

        response = await read_batch(world, hub, [pruned_id, UNKNOWN_ID, large.id, *live_ids])

        assert response.files == {key: world.oracle.payloads[key] for key in live_ids}
        assert {key: error.error for key, error in response.errors.items()} == {
            pruned_id: "SegmentPrunedError",
            UNKNOWN_ID: "NotFoundError",
            large.id: "LimitExceededError",
        }

    run_script(script, site_count=1)


def test_long_response_takes_a_turn_and_refuses_the_members_beyond_its_limit(monkeypatch):
    monkeypatch.setattr("replayhub.hub.transfer.batch_reads.MAX_RESPONSE_BYTES", 700_000)

    async def script(world):
        segments = [encode_segment({"rows": np.full(200_000, index, np.uint8)}, "liver") for index in range(5)]
        world.oracle.payloads |= {segment.id: b"".join(segment.buffers) for segment in segments}
        segment_ids, scheduler = await save_at_hub(world, segments), world.hubs[0].node.scheduler
        scheduler.wait_for_message_turn = AsyncMock(wraps=scheduler.wait_for_message_turn)
        world.sites[0].crash()

        response = await read_batch(world, world.hubs[0], segment_ids)

        assert list(response.files) == segment_ids[:3]
        assert [response.errors[key].error for key in segment_ids[3:]] == ["BusyError"] * 2
        assert scheduler.wait_for_message_turn.call_args.args[2] == 3 * segments[0].size

    run_script(script, site_count=1)


def test_peer_gets_only_local_files_and_an_operator_none():
    async def script(world):
        segment_ids, (peer, hub, _) = await save_without_prefetch(world, 12), world.hubs
        await asyncio.sleep(10)  # No replica moves during the read.
        response = await read_batch(world, hub, segment_ids, peer.name)
        assert set(response.files) == set(hub.disk.durable.names) != set(segment_ids)
        with pytest.raises(PermissionDeniedError):
            await world.create_channel(hub).call(ReadSegmentBatch(segment_ids))

    run_script(script, site_count=1)


def test_member_that_is_pruned_after_its_read_is_not_sent():
    async def script(world):
        segment_ids, hub = await save_without_prefetch(world, 12), world.hubs[1]
        pruned_id, insert_files = next(iter(hub.disk.durable.names)), hub.node.cache.files.write_small_files

        async def prune_then_insert(*arguments):
            await world.prune_segments(hub, [pruned_id])
            return await insert_files(*arguments)

        hub.node.cache.files.write_small_files = prune_then_insert
        response = await read_batch(world, hub, segment_ids)
        assert set(response.files) == set(segment_ids) - {pruned_id}
        assert response.errors[pruned_id].error == "SegmentPrunedError"

    run_script(script, site_count=1)


def test_only_the_damaged_member_is_reported_and_downloaded_again():
    async def script(world):
        segment_ids, [site], hub = await save_without_prefetch(world, 12), world.sites, get_best_hub(world)
        await read_batch(world, hub, segment_ids)
        damaged_id = next(iter(hub.node.cache.list_recent_ids(1)))
        hub.disk.cache.names[damaged_id].damage_byte()
        reports = record_messages(world, ReportCorruption)

        await fetch_segments(site, segment_ids)

        assert_cached(world, site, segment_ids)
        await world.wait_until(lambda: reports)
        assert [report.id for report in reports] == [damaged_id]
        assert site.node.downloader.downloaded_bytes == 13 * len(world.oracle.payloads[damaged_id])

    run_script(script, site_count=1)


@pytest.mark.parametrize("fault", ["silent hub", "full cache at the hub"])
def test_fault_delays_a_batch_by_less_than_two_seconds(fault):
    async def script(world):
        segment_ids, [site], hub = await save_without_prefetch(world, 30), world.sites, get_best_hub(world)
        world.network._latency_seconds = 0.005
        if fault == "silent hub":
            world.partition_machines([hub])
        else:
            hub.disk.is_cache_full = True
            world.network.refused_pairs.update((site.name, other.name) for other in world.hubs if other is not hub)
        start_time = get_time()
        await fetch_segments(site, segment_ids)
        assert get_time() - start_time < 2
        assert_cached(world, site, segment_ids)

    run_script(script, hub_count=4, site_count=1)


def test_small_downloads_return_to_the_best_hub_after_its_fault():
    async def script(world):
        first_id, *segment_ids = await save_without_prefetch(world, 12)
        [site], hub = world.sites, get_best_hub(world)
        world.network._latency_seconds, served_ids, check_access = 0.005, [], hub.node.check_read_access
        hub.node.check_read_access = lambda _principal: asyncio.sleep(5)
        await fetch_segments(site, [first_id])

        async def record_request(principal):
            served_ids.extend([segment_id] if principal.name == site.name else [])
            await check_access(principal)

        hub.node.check_read_access = record_request
        await asyncio.sleep(1)
        for segment_id in segment_ids:
            await fetch_segments(site, [segment_id])
        assert served_ids == segment_ids

    run_script(script, site_count=1)
