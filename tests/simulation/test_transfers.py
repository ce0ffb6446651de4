"""Transfers over one shared link of limited throughput, in simulated time."""

import asyncio
import contextlib
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from replayhub.concurrency import RateLimiter, Signal, cancel_tasks, get_time
from replayhub.errors import HashMismatchError, UnavailableError, UnreachableError
from replayhub.node.fetcher import SegmentFetcher
from replayhub.node.follower import CatalogFollower
from replayhub.node.links import HubLink
from replayhub.node.meters import DownloadMeter
from replayhub.node.range_downloader import RangeDownloader
from replayhub.node.range_uploader import OutgoingFile, RangeUploader
from replayhub.segment.encoding import encode_segment
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.site.delivery.prefetch import Prefetcher
from replayhub.site.delivery.prefetch_queue import Job
from replayhub.store.cache import SegmentCache
from replayhub.store.files import SegmentFiles
from replayhub.transfer.flow_control import INITIAL_RANGE_BYTES
from replayhub.transport.messages.base import Upload, UploadResult
from replayhub.transport.segment_sender import parse_range
from replayhub.transport.service import Download
from tests.harness.coroutines import run_simulated
from tests.harness.scripted_world import run_script
from tests.simulation.disk import Directory, Disk, SimulatedVolume

CHUNK_BYTES = 250_000
SEGMENT = encode_segment({"payload": np.arange(1_500_000)}, "task")
DATA = b"".join(SEGMENT.buffers)
SIZE = len(DATA)


async def run_blocking(function):
    return function()


async def read_chunks(start, stop, data=DATA):
    for offset in range(start, stop, CHUNK_BYTES):
        yield data[offset : min(stop, offset + CHUNK_BYTES)]


def create_files():
    return SegmentFiles(SimulatedVolume(Disk(), Directory(), random.Random(1)), run_blocking)


class FakeHub(HubLink):
    """A link and its channel. `fault` applies from the middle of the segment."""

    def __init__(self, name, limiter):
        super().__init__(Mock(create_channel=lambda _url: self), SimpleNamespace(name=name, url=name), Signal())
        self.is_up = True
        self.uploads = []
        self.data, self.etag = DATA, ""
        self.fault = None
        self.transferred_bytes = 0
        self.requests = []
        self._limiter = limiter

    async def call(self, request, _timeout_seconds):
        self.requests.append(request)
        await asyncio.sleep(3600 if self.fault == "frozen" else 0)

    async def put_range(self, upload, data, _timeout_seconds):
        self.uploads.append(upload)
        chunks = self._transfer_chunks(read_chunks(upload.start, upload.stop), upload.start)
        assert b"".join([chunk async for chunk in chunks]) == data
        return UploadResult("received" if data else "saved")

    @contextlib.asynccontextmanager
    async def get_segment(self, _segment_id, start=0, stop=None, **_options):
        size = len(self.data)
        start, stop = parse_range(f"bytes={start}-{(stop or size) - 1}", size)
        yield Download(size, self._transfer_chunks(read_chunks(start, stop, self.data), start), self.etag)

    async def _transfer_chunks(self, chunks, offset):
        async for chunk in chunks:
            if self.fault and offset > SIZE // 2:
                if self.fault == "reset":
                    self.fault = None
                    raise UnreachableError("Connection reset.")
                await asyncio.sleep({"frozen": 3600, "paused": 6, "slow": 0.2}[self.fault])
            await self._limiter.consume(len(chunk))
            offset += len(chunk)
            self.transferred_bytes += len(chunk)
            yield chunk


class FakeSite:
    def __init__(self, megabits_per_second):
        limiter = RateLimiter(megabits_per_second * 1e6 / 8)
        self.hubs = [FakeHub(f"hub-{index}", limiter) for index in range(3)]
        self.uploader = RangeUploader("site", lambda: 1, asyncio.create_task)
        self.standby_names, self.expected_size = frozenset(), SIZE
        self.downloader = RangeDownloader(
            "site", lambda _id: self.hubs, lambda _id: self.standby_names, asyncio.create_task
        )

    def get_transferred_bytes(self):
        return sum(hub.transferred_bytes for hub in self.hubs)

    async def upload_segment(self):
        await self.uploader.upload_file(OutgoingFile(Upload(SEGMENT.id, SIZE), read_chunks, self.hubs.copy, SIZE))

    async def download_segment(self, should_suspend=lambda: False):
        cache = SegmentCache(create_files(), lambda: 10**9, lambda _segment_id: None)
        catalog = SimpleNamespace(
            get_add=lambda _segment_id: SimpleNamespace(size=SIZE, stored_size=self.expected_size)
        )
        fetcher = SegmentFetcher(catalog, cache, self.downloader, asyncio.create_task)
        await fetcher.fetch_segment(SEGMENT.id, should_suspend)
        assert cache.files.volume.open_file(SEGMENT.id).read(0, 2 * SIZE) == DATA


TRANSFERS = [FakeSite.upload_segment, FakeSite.download_segment]


async def transfer_segments(transfer, megabits_per_second):
    site = FakeSite(megabits_per_second)
    for concurrency in (4, 1, 1, 1, 1, 1, 4):
        await asyncio.gather(*(transfer(site) for _ in range(concurrency)))
    return site


@pytest.mark.parametrize("transfer", TRANSFERS)
@pytest.mark.parametrize("megabits_per_second", [4, 30, 1000])
@run_simulated
async def test_shared_link_carries_each_byte_once(transfer, megabits_per_second):
    site = await transfer_segments(transfer, megabits_per_second)
    if megabits_per_second == 1000:
        assert site.hubs[0].transferred_bytes == site.get_transferred_bytes() == 13 * SIZE
    elif transfer is FakeSite.upload_segment:  # TP1 has the test without this allowance for probes.
        assert site.hubs[0].transferred_bytes == 13 * SIZE
        assert site.get_transferred_bytes() < 1.005 * 13 * SIZE
    else:  # A backlog measures the other hubs with ranges that it needs anyway.
        assert site.get_transferred_bytes() == 13 * SIZE
        assert site.hubs[0].transferred_bytes >= 12 * SIZE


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
    assert site.hubs[0].transferred_bytes == 2 * SIZE
    assert max(hub.transferred_bytes for hub in site.hubs[1:]) <= INITIAL_RANGE_BYTES  # One probe (TP1).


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
    site.hubs[0].fault, site.hubs[0].call = "paused", AsyncMock(side_effect=UnreachableError("Timeout."))
    upload = asyncio.create_task(site.upload_segment())
    await asyncio.sleep(15)
    site.hubs[0].fault = None
    await upload
    assert SIZE < site.get_transferred_bytes() < 1.1 * SIZE


@run_simulated
async def test_overtaken_hub_is_named_in_the_hedge():
    site = FakeSite(1000)
    await site.upload_segment()
    site.hubs[0].fault = "slow"
    await site.upload_segment()
    assert {upload.slow_hubs for upload in site.hubs[1].uploads} == {"hub-0"}


def test_second_copy_avoids_a_slow_hub():
    async def run_scenario(world):
        first_hub, slow_hub, other_hub = world.hubs
        for index in range(8):
            upload = replace(world.create_upload(index), slow_hubs=slow_hub.name)
            await world.create_channel(first_hub, world.sites[0].name).put_segment(upload, world.read_chunks(upload))
            assert world.list_holders(upload.id) == [first_hub, other_hub]

    run_script(run_scenario)


@run_simulated
async def test_uploads_go_to_the_nearest_standby_while_the_preferred_hub_is_unreachable():
    preferred, distant, near = hubs = FakeSite(1000).hubs
    distant.round_trip_samples.append(0.07)
    near.round_trip_samples.extend([0.02, 0.5])
    mirror = CatalogMirror(Mock(links=Mock(list_reachable=hubs.copy)), preferred.name)
    assert mirror.rank_hubs(by_distance=True) == [preferred, near, distant]
    hubs.remove(preferred)
    assert mirror.rank_hubs(by_distance=True) == [near, distant]


@pytest.mark.parametrize(("fault", "expected_counts"), [(None, range(1, 2)), ("frozen", range(20, 30))])
@run_simulated
async def test_pings_overlap_unless_a_slow_transfer_is_progressing(fault, expected_counts):
    site, pings = FakeSite(1000 if fault else 4), []
    site.hubs, silent_hub = site.hubs[:1], site.hubs[1]
    site.hubs[0].fault = fault

    async def drop_request(request, timeout_seconds):
        pings.append(request)
        await asyncio.sleep(timeout_seconds)
        raise UnreachableError("Timeout.")

    silent_hub.call = drop_request
    upload = asyncio.create_task(site.upload_segment())
    await asyncio.sleep(10)
    poll = Mock(side_effect=UnreachableError("Timeout."))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(
            CatalogFollower(None, None, None, None).follow_hub(silent_hub, poll, site.uploader.driver.is_saturated), 10
        )
    assert len(pings) in expected_counts
    await cancel_tasks([upload])


@pytest.mark.parametrize(
    ("size", "upload_start_time", "expected"), [(SIZE, 1, True), (SIZE, 60, False), (100_000, 1, False)]
)
@run_simulated
async def test_slow_pull_waits_only_for_the_uploads_of_its_round(size, upload_start_time, expected):
    node = Mock(downloader=Mock(meter=DownloadMeter()), fetcher=AsyncMock())
    node.cache.get_usable_bytes.return_value = 10**9
    prefetcher = Prefetcher(node, None, Mock(), None, SimpleNamespace(changed=Signal(), entries={}), None)
    node.clock.get_time.return_value = 0.0
    prefetcher.request_downloads("agent", [Job(0, SimpleNamespace(id=SEGMENT.id, size=size, stored_size=size, time=0))])
    await prefetcher.serve_demand(lambda max_start_time: upload_start_time < max_start_time)
    _, should_suspend = node.fetcher.fetch_segment.call_args.args
    assert should_suspend() == expected


@run_simulated
async def test_download_finishes_when_every_hub_is_slow():
    site = FakeSite(1000)
    await site.download_segment()
    for hub in site.hubs:
        hub.fault = "slow"
    await site.download_segment()
    assert site.get_transferred_bytes() == 2 * SIZE


@run_simulated
async def test_damage_in_a_resumed_download_is_reported_only_to_its_sender():
    site = FakeSite(1000)
    site.hubs[0].data, site.hubs[0].fault = DATA[:5000] + b"damage" + DATA[5006:], "frozen"
    await site.download_segment()
    assert [len(hub.requests) for hub in site.hubs] == [1, 0, 0]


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


@pytest.mark.parametrize("is_third_hub_late", [False, True])
@run_simulated
async def test_first_upload_stops_waiting_for_two_silent_hubs(is_third_hub_late):
    site = FakeSite(1000)
    *silent_hubs, third_hub = site.hubs
    site.hubs[:] = silent_hubs if is_third_hub_late else site.hubs
    for hub in silent_hubs:
        hub.fault, hub.last_contact_time = "frozen", get_time()
    upload = asyncio.create_task(site.upload_segment())
    await asyncio.sleep(2.5)  # The sync timeout.
    for hub in silent_hubs:
        hub.is_up = False
    site.hubs[:] = [third_hub]
    await asyncio.wait_for(upload, 4)
