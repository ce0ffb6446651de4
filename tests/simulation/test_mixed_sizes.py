"""Small segments beside huge ones, in simulated time. HUGE_BYTES stands for 1 GB, and SITE_RATE for 1 Gbit/s."""

import asyncio
import contextlib
import random

import numpy as np
import pytest

from replayhub.concurrency import get_time
from replayhub.node import range_downloader
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.base import Upload
from tests.simulation.test_prefetch import Learner
from tests.simulation.test_relays import BLOCK_BYTES, SEGMENT_BYTES, SITE_RATE, run_with_relays
from tests.simulation.transfers import Link

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

HUGE_BYTES = 480 * BLOCK_BYTES
SMALL_BYTES = 64


async def publish_bytes(world, site, byte_count):
    data = np.frombuffer(random.Random(len(world.oracle.payloads)).randbytes(byte_count), np.uint8)
    segment = encode_segment({"rows": data.reshape(-1, 64)}, "liver")
    world.oracle.payloads[segment.id] = b"".join(segment.buffers)
    await world.publish_segment(Upload(segment.id, segment.size, "producer"), site)
    return segment.id


async def measure_wait(world, condition):
    start_time = get_time()
    await world.wait_until(condition)
    return get_time() - start_time


async def measure_small_delivery(world, sender, receiver):
    segment_id = await publish_bytes(world, sender, SMALL_BYTES)
    return await measure_wait(world, lambda: segment_id in receiver.node.cache)


@pytest.mark.parametrize("relay_count", [0, 1])
@pytest.mark.parametrize("is_pulled", [False, True])
def test_small_segments_overtake_a_huge_download(relay_count, is_pulled):
    async def script(world):
        receiver, sender, last_site = world.sites  # `Learner` pulls at the first, and the last may be a relay.
        huge_id = await publish_bytes(world, sender, HUGE_BYTES)
        await world.wait_until(lambda: receiver.node.fetcher.find_download(huge_id))
        start_time = get_time()
        if is_pulled:
            receiver.node.fetcher.start_downloads([receiver.node.catalog.get_add(huge_id)])
        await asyncio.sleep(1)
        delays = [await measure_small_delivery(world, sender, site) for site in [last_site, receiver] * 3]
        assert max(delays) < 1
        async with contextlib.aclosing(Learner(world, "learner").iterate_entries()) as entries:
            assert huge_id not in [(await anext(entries)).id for _ in delays]
        assert huge_id not in receiver.node.cache
        await world.wait_until(lambda: huge_id in receiver.node.cache)
        assert get_time() - start_time < 1.3 * HUGE_BYTES / SITE_RATE

    run_with_relays(script, site_count=3, relay_count=relay_count)


def test_small_segments_overtake_a_huge_upload_that_fills_the_window():
    async def script(world):
        sender, receiver = world.sites
        world.network._links[sender.name] = Link(SITE_RATE / 8), Link(SITE_RATE)
        huge_id = await publish_bytes(world, sender, HUGE_BYTES // 4)
        await asyncio.sleep(2)
        delays = [await measure_small_delivery(world, sender, receiver) for _ in range(5)]
        assert max(delays) < 1.5
        assert huge_id in sender.node.outbox.entries

    run_with_relays(script, site_count=2, relay_count=0)


MS2 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="MS2: only a huge download measures the link")


@pytest.mark.parametrize(
    ("byte_count", "downlink_rate", "is_paused"),
    [
        (HUGE_BYTES // 4, SITE_RATE, False),
        (HUGE_BYTES // 4, SITE_RATE / 10, True),
        pytest.param(SEGMENT_BYTES, SITE_RATE, False, marks=MS2),
        pytest.param(SMALL_BYTES, SITE_RATE, False, marks=MS2),
    ],
)
def test_download_pauses_for_an_upload_only_on_a_slow_link(monkeypatch, byte_count, downlink_rate, is_paused):
    async def script(world):
        site, sender = world.sites
        world.network._links[site.name] = Link(SITE_RATE / 10), Link(downlink_rate)
        for _ in range(5):
            await measure_small_delivery(world, sender, site)
        uploaded_id = await publish_bytes(world, site, HUGE_BYTES // 4)
        await asyncio.sleep(5)
        downloaded_id = await publish_bytes(world, sender, byte_count)
        await asyncio.sleep(12)
        assert uploaded_id in site.node.outbox.entries
        if is_paused:
            assert site.node.downloader.downloaded_bytes < 12 * BLOCK_BYTES
        else:
            assert downloaded_id in site.node.cache
        assert downloaded_id in await Learner(world, "learner").pull_ids()

    monkeypatch.setattr(range_downloader, "MAX_PAUSED_WINDOW_BYTES", 2 * BLOCK_BYTES)
    run_with_relays(script, site_count=2, relay_count=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="MS1: large downloads occupy every prefetch worker")
def test_small_segment_overtakes_three_huge_downloads():
    async def script(world):
        sender, receiver = world.sites
        world.network._links[receiver.name] = Link(SITE_RATE), Link(SITE_RATE / 4)
        for _ in range(3):
            await publish_bytes(world, sender, HUGE_BYTES // 3)
        await world.wait_until(lambda: receiver.node.fetcher.count_large_downloads() == 3)
        return await measure_small_delivery(world, sender, receiver)

    assert run_with_relays(script, site_count=2, relay_count=0) < 1
