"""Transfers over one shared link of limited throughput, in simulated time."""

import asyncio
import contextlib
import functools
import random
from types import SimpleNamespace

import numpy as np
import pytest

from replayhub.concurrency import RateLimiter, get_time
from replayhub.errors import HashMismatchError, UnavailableError, UnreachableError
from replayhub.node.fetcher import SegmentFetcher
from replayhub.node.hedging import upload_hedged
from replayhub.node.progress import ThroughputMonitor
from replayhub.segment.encoding import encode_segment
from replayhub.store.cache import SegmentCache
from replayhub.store.files import SegmentFiles
from replayhub.transport.messages.base import Upload
from replayhub.transport.service import Download
from tests.simulation.disk import Directory, Disk, SimulatedVolume
from tests.simulation.loop import SimulatedLoop

CHUNK_BYTES = 250_000
SEGMENT = encode_segment({"payload": np.arange(1_500_000)}, "task")
DATA = b"".join(SEGMENT.buffers)
SIZE = len(DATA)


def run_simulated(test):
    @functools.wraps(test)
    def run_test(**parameters):
        loop = SimulatedLoop()
        task = loop.create_task(test(**parameters))
        loop.run_until(lambda: task.done() or loop.time() > 1000)
        task.result()

    return run_test


async def run_blocking(function):
    return function()


async def read_chunks(start, stop, data=DATA):
    for offset in range(start, stop, CHUNK_BYTES):
        yield data[offset : min(stop, offset + CHUNK_BYTES)]


def create_files():
    return SegmentFiles(SimulatedVolume(Disk(), Directory(), random.Random(1)), run_blocking)


class FakeHub:
    """A link and its channel. `fault` applies from the middle of the segment."""

    def __init__(self, name, limiter):
        self.name, self.channel, self.is_up = name, self, True
        self.last_contact_time = None
        self.data = DATA
        self.fault = None
        self.transferred_bytes = 0
        self.requests = []
        self._limiter = limiter

    async def call(self, request, _timeout_seconds):
        self.requests.append(request)

    async def put_segment(self, _upload, chunks):
        assert b"".join([chunk async for chunk in self._transfer_chunks(chunks, 0)]) == DATA

    @contextlib.asynccontextmanager
    async def get_segment(self, _segment_id, offset=0):
        yield Download(SIZE, self._transfer_chunks(read_chunks(offset, SIZE, self.data), offset))

    async def _transfer_chunks(self, chunks, offset):
        async for chunk in chunks:
            if self.fault and offset > SIZE // 2:
                if self.fault == "reset":
                    self.fault = None
                    raise UnreachableError("Connection reset.")
                await asyncio.sleep({"frozen": 3600, "slow": 0.2}[self.fault])
            await self._limiter.consume(len(chunk))
            offset += len(chunk)
            self.transferred_bytes += len(chunk)
            yield chunk


class FakeSite:
    def __init__(self, megabits_per_second):
        limiter = RateLimiter(megabits_per_second * 1e6 / 8)
        self.hubs = [FakeHub(f"hub-{index}", limiter) for index in range(3)]
        self._monitor = ThroughputMonitor()

    def get_transferred_bytes(self):
        return sum(hub.transferred_bytes for hub in self.hubs)

    async def upload_segment(self):
        await upload_hedged(Upload(SEGMENT.id, SIZE), read_chunks, self.hubs.copy, self._monitor)

    async def download_segment(self, should_suspend=None):
        cache = SegmentCache(create_files(), lambda: 10**9, lambda _segment_id: None)
        catalog = SimpleNamespace(get_add=lambda _segment_id: SEGMENT)
        fetcher = SegmentFetcher(catalog, cache, self._monitor, lambda _segment_id: self.hubs, asyncio.create_task)
        await fetcher.fetch_segment(SEGMENT.id, should_suspend)
        assert cache.files.volume.open_file(SEGMENT.id).read(0, 2 * SIZE) == DATA


TRANSFERS = [FakeSite.upload_segment, FakeSite.download_segment]


@pytest.mark.parametrize("transfer", TRANSFERS)
@pytest.mark.parametrize("megabits_per_second", [4, 30, 1000])
@run_simulated
async def test_shared_link_carries_each_byte_once(transfer, megabits_per_second):
    site = FakeSite(megabits_per_second)
    for concurrency in (4, 1, 1, 1, 1, 1, 4):
        await asyncio.gather(*(transfer(site) for _ in range(concurrency)))
    assert site.hubs[0].transferred_bytes == site.get_transferred_bytes() == 13 * SIZE


@pytest.mark.parametrize("transfer", TRANSFERS)
@pytest.mark.parametrize("fault", ["frozen", "slow"])
@run_simulated
async def test_faulty_hub_is_bypassed_within_one_second(transfer, fault):
    site = FakeSite(1000)
    await transfer(site)
    site.hubs[0].fault, start_time = fault, get_time()
    await transfer(site)
    assert get_time() - start_time < 1


@pytest.mark.parametrize("fault", ["frozen", "reset"])
@pytest.mark.parametrize("megabits_per_second", [4, 30])
@run_simulated
async def test_interrupted_download_resumes_at_its_offset(fault, megabits_per_second):
    site = FakeSite(megabits_per_second)
    site.hubs[0].fault = fault
    await site.download_segment()
    assert site.get_transferred_bytes() == SIZE


@run_simulated
async def test_failed_sync_does_not_hedge_an_upload_that_progresses():
    site = FakeSite(30)
    await site.upload_segment()
    site.hubs[0].is_up = False
    await site.upload_segment()
    assert site.get_transferred_bytes() == 2 * SIZE


@run_simulated
async def test_failed_syncs_with_all_hubs_do_not_hedge_the_first_upload():
    site = FakeSite(4)
    for hub in site.hubs:
        hub.is_up = False
    await site.upload_segment()
    assert site.get_transferred_bytes() == SIZE


@run_simulated
async def test_suspended_download_frees_the_link_and_resumes_at_its_offset():
    site = FakeSite(4)
    download = asyncio.create_task(site.download_segment(should_suspend=lambda: 5 < get_time() < 100))
    await asyncio.sleep(99)
    assert 0 < site.get_transferred_bytes() < SIZE / 4
    await download
    assert site.hubs[0].transferred_bytes == site.get_transferred_bytes() == SIZE


@run_simulated
async def test_hedges_stop_when_the_first_hub_recovers():
    site = FakeSite(4)
    upload = asyncio.create_task(site.upload_segment())
    await asyncio.sleep(8)
    site.hubs[0].is_up = False
    await asyncio.sleep(1)
    site.hubs[0].is_up = True
    await upload
    assert SIZE < site.get_transferred_bytes() < 1.1 * SIZE


@run_simulated
async def test_download_finishes_when_every_hub_is_slow():
    site = FakeSite(1000)
    await site.download_segment()
    for hub in site.hubs:
        hub.fault = "slow"
    await site.download_segment()
    assert site.get_transferred_bytes() == 2 * SIZE


@run_simulated
async def test_damage_in_a_resumed_download_is_reported_to_every_sender():
    site = FakeSite(1000)
    site.hubs[0].data, site.hubs[0].fault = DATA[:5000] + b"damage" + DATA[5006:], "frozen"
    await site.download_segment()
    assert [len(hub.requests) for hub in site.hubs] == [1, 1, 0]


@run_simulated
async def test_follower_never_gets_the_end_of_a_damaged_segment():
    with contextlib.ExitStack() as stack:
        with pytest.raises(HashMismatchError):
            async with create_files().create_incoming(SEGMENT.id, SIZE) as incoming:
                follow_chunks = stack.enter_context(incoming.open_follower())
                await incoming.receive(read_chunks(0, SIZE, DATA[:-1] + b"x"))
        assert await anext(follow_chunks(0, 100)) == DATA[:100]
        with pytest.raises(UnavailableError, match="aborted"):
            await anext(follow_chunks(SIZE - 1, SIZE))
