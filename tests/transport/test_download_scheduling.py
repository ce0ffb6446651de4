"""The pacing of downloads on a model of a link, and the bound on cache fills (R18), in simulated time."""

import asyncio
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from replayhub.concurrency import get_time, repeat_forever
from replayhub.errors import OverloadedError, UnreachableError
from replayhub.hub.transfer.cache_fill import CacheFiller
from replayhub.hub.transfer.congestion_control import DownloadRateController
from replayhub.store.chunks import READ_CHUNK_BYTES
from replayhub.transfer.flow_control import RANGE_BYTES
from replayhub.transport.chunk_scheduler import (
    CONGESTED_DOWNLOAD_COUNT,
    CONTENTION_HOLD_SECONDS,
    INITIAL_BYTES_PER_SECOND,
    MAX_CREDIT_BYTES,
    MAX_PAUSED_FRACTION,
    UPLOAD_PAUSE_SECONDS,
    ChunkScheduler,
)
from replayhub.transport.service import SegmentSource
from tests.harness.coroutines import run_simulated
from tests.transport.test_admission import create_pool

PAYLOAD = memoryview(bytes(READ_CHUNK_BYTES))


class ModelHub:
    """A scheduler that writes into the unbounded FIFO queue of a link."""

    def __init__(self, link_rate=1e12, download_count=150, generator=None):
        self.scheduler = ChunkScheduler(lambda: download_count, generator or Mock(uniform=lambda *_: 1))
        self.link_rate = link_rate
        self.sent_bytes = Counter()
        self.native_count = 0
        self.delays = []  # As probes observed them.
        self._idle_time = 0.0
        self.tasks = [asyncio.create_task(self.scheduler.grant_turns())]

    def start_downloads(self, clients, segment_bytes=40_000_000, write_seconds=0):
        async def read_chunks(start, stop):
            for offset in range(start, stop, len(PAYLOAD)):
                yield PAYLOAD[: stop - offset]

        async def download_forever(client):
            while True:
                source = self.scheduler.schedule_download(client, SegmentSource(segment_bytes, read_chunks))
                async for chunk in source.read_chunks(0, segment_bytes):
                    self._send_bytes(client, len(chunk))
                    await asyncio.sleep(write_seconds)

        self.tasks += [asyncio.create_task(download_forever(client)) for client in clients]

    def start_range_downloads(self, clients):
        """Send each range at once if the scheduler locates it, and otherwise in chunks."""

        async def read_chunks(start, stop):
            for _ in range(start, stop, len(PAYLOAD)):
                yield PAYLOAD

        async def locate_range(_start, _stop):
            return "path"

        async def download_forever(client):
            while True:
                source = SegmentSource(RANGE_BYTES, read_chunks, locate_range=locate_range)
                source = self.scheduler.schedule_download(client, source)
                if await source.locate_range(0, RANGE_BYTES):
                    self.native_count += 1
                    self._send_bytes(client, RANGE_BYTES)
                else:
                    async for chunk in source.read_chunks(0, RANGE_BYTES):
                        self._send_bytes(client, len(chunk))

        self.tasks += [asyncio.create_task(download_forever(client)) for client in clients]

    def _send_bytes(self, client, byte_count):
        self.sent_bytes[client] += byte_count
        self._idle_time = max(self._idle_time, get_time()) + byte_count / self.link_rate

    def start_controller(self, round_trip_seconds):
        """Return the peers. One whose `round_trip_seconds` is None refuses connections."""

        def create_peer(name):
            async def call(_request, _timeout_seconds):
                if peer.round_trip_seconds is None:
                    raise UnreachableError("Connection refused.")
                self.delays.append(max(0, self._idle_time - get_time()))
                await asyncio.sleep(peer.round_trip_seconds + self.delays[-1])

            peer = SimpleNamespace(name=name, round_trip_seconds=round_trip_seconds, channel=SimpleNamespace(call=call))
            return peer

        peers = [create_peer("hub-2"), create_peer("hub-3")]
        controller = DownloadRateController(self.scheduler, lambda: peers)
        self.tasks.append(asyncio.create_task(repeat_forever(controller.adjust_rate)))
        return peers

    async def measure_rate(self, seconds, warm_up_seconds=0):
        await asyncio.sleep(warm_up_seconds)
        self.sent_bytes.clear()
        self.delays.clear()
        await asyncio.sleep(seconds)
        return self.sent_bytes.total() / seconds


@run_simulated
async def test_clients_get_equal_bytes_despite_stalled_cancelled_parallel_and_small_downloads():
    hub = ModelHub()
    hub.start_downloads(["parallel"] * 8 + ["single"])
    hub.start_downloads(["small"], segment_bytes=100_000)
    hub.start_downloads(["stalled"] * 8, write_seconds=1000)
    await asyncio.sleep(1)
    hub.tasks[2].cancel()
    assert await hub.measure_rate(3) == pytest.approx(INITIAL_BYTES_PER_SECOND, rel=0.01)
    expected = dict.fromkeys(["parallel", "single", "small"], INITIAL_BYTES_PER_SECOND)
    assert dict(hub.sent_bytes) == pytest.approx(expected, rel=0.02)


@run_simulated
async def test_upload_pauses_congested_downloads_only_at_its_start_and_only_until_its_end():
    hub = ModelHub()
    hub.start_downloads(map(str, range(20)))
    with hub.scheduler.prioritize_upload():
        assert await hub.measure_rate(UPLOAD_PAUSE_SECONDS - 0.01) == 0
        assert await hub.measure_rate(3, warm_up_seconds=0.01) == pytest.approx(INITIAL_BYTES_PER_SECOND, rel=0.02)
    with hub.scheduler.prioritize_upload():
        assert await hub.measure_rate(0.05) == 0
    assert await hub.measure_rate(0.05) >= INITIAL_BYTES_PER_SECOND


@run_simulated
async def test_upload_does_not_pause_uncongested_downloads():
    hub = ModelHub(download_count=CONGESTED_DOWNLOAD_COUNT - 1)
    with hub.scheduler.prioritize_upload():
        hub.start_downloads(map(str, range(20)))
        assert await hub.measure_rate(UPLOAD_PAUSE_SECONDS) >= INITIAL_BYTES_PER_SECOND


@run_simulated
async def test_continuous_short_uploads_pause_downloads_for_a_bounded_fraction():
    hub = ModelHub()
    hub.start_downloads(map(str, range(20)))
    measurement = asyncio.create_task(hub.measure_rate(20, warm_up_seconds=5))
    while not measurement.done():
        with hub.scheduler.prioritize_upload():
            await asyncio.sleep(0.1)
    assert measurement.result() == pytest.approx((1 - MAX_PAUSED_FRACTION) * INITIAL_BYTES_PER_SECOND, rel=0.03)


@run_simulated
async def test_late_client_catches_up_by_a_bounded_credit():
    hub = ModelHub()
    hub.start_downloads(["early"] * 4)
    await asyncio.sleep(10)
    hub.start_downloads(["late"] * 4)
    await hub.measure_rate(5)
    assert hub.sent_bytes["late"] - hub.sent_bytes["early"] == pytest.approx(MAX_CREDIT_BYTES, rel=0.05)


@run_simulated
async def test_clients_that_start_together_progress_at_different_rates_and_stay_fair():
    hub = ModelHub(generator=random.Random(0))
    hub.start_downloads(map(str, range(20)), segment_bytes=10_000_000)
    await asyncio.sleep(40)
    assert len({byte_count % 10_000_000 for byte_count in hub.sent_bytes.values()}) > 10
    assert list(hub.sent_bytes.values()) == pytest.approx([2 * INITIAL_BYTES_PER_SECOND] * 20, rel=0.2)


@pytest.mark.parametrize(
    ("download_count", "segment_bytes", "upload_seconds", "is_paced"),
    [
        (7, 10**10, 0, False),
        (1, 10**10, 1, False),
        (7, 10**10, 1, True),
        (32, 10**10, 0, True),
        (1, READ_CHUNK_BYTES, 0, True),
    ],
)
@run_simulated
async def test_downloads_are_paced_only_under_contention(download_count, segment_bytes, upload_seconds, is_paced):
    hub = ModelHub(download_count=download_count)
    hub.start_downloads("a", segment_bytes, write_seconds=0.001)
    measurement = asyncio.create_task(hub.measure_rate(0.9, warm_up_seconds=0.1))
    if upload_seconds:
        with hub.scheduler.prioritize_upload():
            await asyncio.sleep(upload_seconds)
    expected_rate = INITIAL_BYTES_PER_SECOND if is_paced else READ_CHUNK_BYTES / 0.001
    assert await measurement == pytest.approx(expected_rate, rel=0.02)


@run_simulated
async def test_pacing_continues_briefly_after_an_upload():
    hub = ModelHub(download_count=7)
    hub.start_downloads("a", 10**10, write_seconds=0.001)
    with hub.scheduler.prioritize_upload():
        await asyncio.sleep(0.1)
    assert await hub.measure_rate(CONTENTION_HOLD_SECONDS - 0.1) == pytest.approx(INITIAL_BYTES_PER_SECOND, rel=0.02)
    assert await hub.measure_rate(0.1, warm_up_seconds=0.2) == pytest.approx(READ_CHUNK_BYTES / 0.001, rel=0.02)


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.06])
@pytest.mark.parametrize("link_rates", [(600e6, 125e6), (12e6, 125e6)])
@run_simulated
async def test_rate_follows_the_link_and_keeps_its_queue_short(link_rates, round_trip_seconds):
    hub = ModelHub()
    hub.start_controller(round_trip_seconds)
    hub.start_downloads("abcdefgh")
    for hub.link_rate in link_rates:
        assert await hub.measure_rate(4, warm_up_seconds=12) == pytest.approx(hub.link_rate, rel=0.1)
        assert max(hub.delays) < max(0.02, 5e6 / hub.link_rate)


@pytest.mark.parametrize(
    ("round_trips", "min_rate"), [((0.3, 0.01), 100e6), ((None, 0.01), 100e6), ((0.11, 0.11), 15e6)]
)
@run_simulated
async def test_slow_or_failed_peers_neither_starve_downloads_nor_lift_the_limit(round_trips, min_rate):
    hub = ModelHub(125e6)
    peers = hub.start_controller(0.01)
    hub.start_downloads("abcdefgh")
    await asyncio.sleep(3)
    peers[0].round_trip_seconds, peers[1].round_trip_seconds = round_trips
    assert min_rate < await hub.measure_rate(5, warm_up_seconds=10) < 1.05 * hub.link_rate


@run_simulated
async def test_unused_rate_does_not_grow_and_an_idle_hub_sends_no_probe():
    hub = ModelHub()
    hub.start_controller(0.01)
    await asyncio.sleep(10)
    assert not hub.delays
    hub.start_downloads("a", write_seconds=0.1)
    await asyncio.sleep(10)
    assert hub.delays
    assert hub.scheduler.bytes_per_second == pytest.approx(INITIAL_BYTES_PER_SECOND)


@run_simulated
async def test_cache_fills_are_bounded_and_shared_and_local_segments_need_no_slot():
    fetches = {}

    async def fetch_segment(segment_id):
        fetches[segment_id] = asyncio.get_running_loop().create_future()
        await fetches[segment_id]

    node = Mock(start_task=asyncio.create_task, get_cache_capacity=lambda: 10**9)
    node.catalog.get_add.return_value.stored_size = 1000
    node.fetcher.fetch_segment = fetch_segment
    node.durable_files.has_servable_file = lambda segment_id: segment_id == "replica"
    node.cache.is_ready = lambda segment_id: segment_id == "cached"
    filler = CacheFiller(node, pool := create_pool(slot_count=2))
    for segment_id in ("first", "second", "first", "replica", "cached"):
        await filler.start_fill("site", segment_id)
    with pytest.raises(OverloadedError):
        await filler.start_fill("site", "refused")
    assert list(fetches) == ["first", "second"]

    fetches.pop("first").set_exception(UnreachableError("Connection reset."))
    fetches.pop("second").set_result(None)
    await asyncio.gather(filler.start_fill("site", "first"), filler.start_fill("other-site", "first"))
    await asyncio.sleep(1)
    assert (list(fetches), pool.active_count) == (["first"], 1)


@run_simulated
async def test_endless_upload_does_not_starve_downloads():
    hub = ModelHub(125e6)
    hub.start_controller(0.01)
    hub.start_downloads("a")
    with hub.scheduler.prioritize_upload():
        assert await hub.measure_rate(20) > 0.8 * hub.link_rate


@run_simulated
async def test_random_costs_cancel_out_among_20_clients_with_stalled_cancelled_and_parallel_downloads():
    hub, clients = ModelHub(generator=random.Random(0)), [f"site-{index}" for index in range(20)]
    hub.start_downloads([clients[0]] * 7 + clients, segment_bytes=100_000)
    hub.start_downloads(["stalled"], write_seconds=1000)
    await asyncio.sleep(1)
    hub.tasks[2].cancel()
    await hub.measure_rate(200)
    expected = dict.fromkeys(clients, 10 * INITIAL_BYTES_PER_SECOND)
    assert dict(hub.sent_bytes) == pytest.approx(expected, rel=0.015)


@run_simulated
async def test_native_ranges_and_streams_share_the_paced_rate_equally():
    hub = ModelHub()
    hub.scheduler.bytes_per_second = 600e6
    hub.start_range_downloads(["parallel"] * 8 + ["single"])
    hub.start_downloads(["streamed"])
    assert await hub.measure_rate(3, warm_up_seconds=1) == pytest.approx(600e6, rel=0.01)
    assert dict(hub.sent_bytes) == pytest.approx(dict.fromkeys(["parallel", "single", "streamed"], 600e6), rel=0.03)
    assert hub.native_count > 1200e6 / RANGE_BYTES


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.06])
@run_simulated
async def test_ranges_are_native_only_on_a_link_whose_queue_they_keep_short(round_trip_seconds):
    hub = ModelHub()
    hub.start_controller(round_trip_seconds)
    hub.start_range_downloads("abcdefgh")
    for hub.link_rate, is_native in ((12e6, False), (600e6, True), (125e6, False)):
        await asyncio.sleep(15)
        hub.native_count = 0
        assert await hub.measure_rate(4) == pytest.approx(hub.link_rate, rel=0.1)
        assert max(hub.delays) < max(0.02, 5e6 / hub.link_rate)
        assert bool(hub.native_count) == is_native
