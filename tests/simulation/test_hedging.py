"""Hedged uploads of 40 MB, whose progress is hidden by buffers, in simulated time."""

import asyncio
import functools
import itertools
import math
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from replayhub.concurrency import RateLimiter, Signal, get_time
from replayhub.errors import StorageFullError, UnavailableError, UnreachableError
from replayhub.node.hedging import upload_hedged
from replayhub.node.links import HubLink
from replayhub.node.placement import Placement
from replayhub.node.progress import ThroughputMonitor
from replayhub.node.upload_attempt import UploadAttempt
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.replication import AcquireReplicas
from replayhub.transport.messages.sync import Ping
from tests.harness.coroutines import run_simulated
from tests.harness.scripted_world import run_script

CHUNK = bytes(2_000_000)
CHUNK_COUNT = 20
UPLOAD = Upload("0" * 64, CHUNK_COUNT * len(CHUNK))
READ_SECONDS = 0.03
REPLY_SECONDS = 0.5  # For the end of the second copy, and the add.
SLOW_WRITE_SECONDS = len(CHUNK) / (5 * 2**20)


class BufferedHub(HubLink):
    """A link and its channel. The connection accepts `buffered_chunk_count` chunks that the hub has not written."""

    def __init__(self, name, site, buffered_chunk_count):
        super().__init__(Mock(create_channel=lambda _url: self), SimpleNamespace(name=name, url=name), Signal())
        self.is_up = True
        self.fault = None
        self.reply_seconds = REPLY_SECONDS
        self.probe_seconds = 0.02
        self.upload_count = 0
        self._site = site
        self._buffered_chunk_count = buffered_chunk_count
        self._backlog_start_time = math.inf

    async def _wait_while_frozen(self):
        while self.fault == "frozen":
            await asyncio.sleep(0.01)

    async def call(self, request, timeout_seconds):
        await asyncio.sleep(min(self.probe_seconds, timeout_seconds))
        if self.probe_seconds > timeout_seconds:
            raise UnreachableError("Timeout.")
        await self._wait_while_frozen()
        if get_time() - self._backlog_start_time > request.disk_timeout_seconds:
            raise UnavailableError("The disk is slow.")

    async def put_segment(self, _upload, chunks):
        self.upload_count += 1
        if self.fault == "full":
            raise StorageFullError("The disk is full.")
        buffer = asyncio.Queue(self._buffered_chunk_count)
        writer = asyncio.create_task(self._write_chunks(buffer))
        try:
            async for chunk in chunks:
                await self._site.limiter.consume(len(chunk))
                self._site.sent_bytes += len(chunk)
                await buffer.put(get_time())
            await writer
        finally:
            writer.cancel()
        await asyncio.sleep(self.reply_seconds)
        await self._wait_while_frozen()

    async def _write_chunks(self, buffer):
        for _ in range(CHUNK_COUNT):
            arrival_time = await buffer.get()
            await self._wait_while_frozen()
            if self.fault == "slow disk":
                self._backlog_start_time = arrival_time
                await asyncio.sleep(SLOW_WRITE_SECONDS)
                self._backlog_start_time = math.inf
            elif self.fault == "congested":
                await asyncio.sleep(SLOW_WRITE_SECONDS)


class UploadingSite:
    def __init__(self, megabits_per_second=400, buffered_chunk_count=16):
        self.hubs = [BufferedHub(f"hub-{index}", self, buffered_chunk_count) for index in range(6)]
        self.limiter = RateLimiter(megabits_per_second * 1e6 / 8)
        self.sent_bytes = 0
        self._monitor = ThroughputMonitor()

    def list_upload_counts(self):
        return [hub.upload_count for hub in self.hubs]

    async def _read_chunks(self, _start, _stop):
        for _ in range(CHUNK_COUNT):
            await asyncio.sleep(READ_SECONDS)
            yield CHUNK

    async def time_upload(self):
        start_time = get_time()
        await upload_hedged(UPLOAD, self._read_chunks, lambda: [hub for hub in self.hubs if hub.is_up], self._monitor)
        return get_time() - start_time


def set_later(delay_seconds, hub, **attributes):
    asyncio.get_running_loop().call_later(delay_seconds, vars(hub).update, attributes)


@pytest.mark.parametrize("fault", ["frozen", "slow disk"])
@pytest.mark.parametrize("buffered_chunk_count", [2, 8, CHUNK_COUNT])
@run_simulated
async def test_fault_at_any_stage_costs_one_hedge_and_under_two_seconds(fault, buffered_chunk_count):
    for delay_milliseconds in range(0, 1251, 50):
        site = UploadingSite(buffered_chunk_count=buffered_chunk_count)
        usual_seconds = await site.time_upload()
        assert usual_seconds == pytest.approx(1.29, abs=0.01)
        set_later(delay_milliseconds / 1000, site.hubs[0], fault=fault)
        assert await site.time_upload() < usual_seconds + 2
        assert sum(site.list_upload_counts()[1:]) <= 1


@pytest.mark.parametrize("buffered_chunk_count", [2, 5, 10, 14])
@run_simulated
async def test_hub_that_stays_slow_does_not_cancel_its_hedge(buffered_chunk_count):
    site = UploadingSite(buffered_chunk_count=buffered_chunk_count)
    await site.time_upload()
    site.hubs[0].fault = "congested"
    await site.time_upload()
    assert site.list_upload_counts() == [2, 1, 0, 0, 0, 0]


@pytest.mark.parametrize(("megabits_per_second", "reply_seconds"), [(130, 0.5), (200, 1.4), (400, 2.1)])
@run_simulated
async def test_three_second_save_at_a_responsive_hub_is_not_hedged(megabits_per_second, reply_seconds):
    site = UploadingSite()
    await site.time_upload()
    site.limiter = RateLimiter(megabits_per_second * 1e6 / 8)
    site.hubs[0].reply_seconds, site.hubs[0].probe_seconds = reply_seconds, 0.3
    assert await site.time_upload() == pytest.approx(3, abs=0.2)
    assert site.sent_bytes == 2 * UPLOAD.size


@run_simulated
async def test_disks_that_are_always_slow_cause_no_hedge_after_the_first_upload():
    site = UploadingSite(buffered_chunk_count=6)  # With two more in transit, as many as a hub writes at once.
    for hub in site.hubs:
        hub.fault = "slow disk"
    await site.time_upload()
    site.sent_bytes = 0
    await site.time_upload()
    assert site.sent_bytes == UPLOAD.size


@pytest.mark.parametrize("is_standby_late", [False, True])
@run_simulated
async def test_progressing_upload_ignores_lost_syncs_and_probes(is_standby_late):
    site = UploadingSite(4)
    for standby in site.hubs[1:]:
        standby.is_up = not is_standby_late
        set_later(60, standby, is_up=True)
    set_later(30, site.hubs[0], is_up=False, probe_seconds=math.inf)
    assert await site.time_upload() < 80
    assert site.sent_bytes == UPLOAD.size


@run_simulated
async def test_repeated_silence_on_a_slow_link_causes_one_short_hedge():
    site = UploadingSite(2)  # A chunk takes 8 s, which exceeds the timeout of a first upload.
    site.hubs[0].probe_seconds = math.inf
    await site.time_upload()
    assert site.list_upload_counts() == [1, 1, 0, 0, 0, 0]
    assert site.sent_bytes <= 1.1 * UPLOAD.size


@pytest.mark.parametrize("megabits_per_second", [30, 400])
@run_simulated
async def test_hedges_stop_after_the_link_has_slowed_down(megabits_per_second):
    site = UploadingSite(megabits_per_second)
    await site.time_upload()
    site.limiter = RateLimiter(4e6 / 8)
    assert await site.time_upload() < 1.5 * 80


@run_simulated
async def test_hub_of_a_cancelled_hedge_is_used_again():
    site = UploadingSite(30, buffered_chunk_count=1)
    del site.hubs[2:]
    await site.time_upload()
    for delay_seconds, fault in [(4, "frozen"), (9, None), (12, "frozen")]:
        set_later(delay_seconds, site.hubs[0], fault=fault)
    await site.time_upload()
    assert site.list_upload_counts() == [2, 2]


@run_simulated
async def test_silent_hubs_do_not_count_against_the_attempt_limit():
    site = UploadingSite()
    await site.time_upload()
    for hub in site.hubs[:4]:
        hub.fault = "frozen"
    assert await site.time_upload() < 10


@run_simulated
async def test_upload_fails_after_each_hub_has_refused_once():
    site = UploadingSite()
    for hub in site.hubs:
        hub.fault = "full"
    with pytest.raises(StorageFullError):
        await site.time_upload()
    assert site.list_upload_counts() == [1] * 6


@pytest.mark.parametrize(
    "get_runner", [lambda node: node.durable_files.incoming_runner, lambda node: node.database.runner]
)
def test_probe_fails_while_a_write_is_older_than_its_timeout(get_runner):
    async def run_scenario(world):
        hub, upload, is_released = world.hubs[0], world.create_upload(0), asyncio.Event()
        channel, runner = world.create_channel(hub, world.sites[0].name), get_runner(hub.node)
        run_blocking = runner._run_blocking

        async def run_after_release(function):
            await is_released.wait()
            return await run_blocking(function)

        runner._run_blocking = run_after_release
        saving = asyncio.create_task(channel.put_segment(upload, world.read_chunks(upload)))
        await asyncio.sleep(2)
        with pytest.raises(UnavailableError, match=r"waited .* for the disk"):
            await channel.call(Ping(disk_timeout_seconds=1))
        await channel.call(Ping(disk_timeout_seconds=5))
        await channel.call(Ping())
        is_released.set()
        await saving
        await channel.call(Ping(disk_timeout_seconds=1))

    run_script(run_scenario)


def test_repair_does_not_duplicate_a_second_copy_in_progress():
    async def run_scenario(world):
        hub, upload, messages = world.hubs[0], world.create_upload(0), []
        forward_segment = hub.node.uploads._forward_segment

        async def forward_slowly(*arguments):
            await asyncio.sleep(3)
            assert world.list_holders(upload.id) == [hub]
            assert not any(isinstance(message, AcquireReplicas) for message in messages)
            await forward_segment(*arguments)

        hub.node.uploads._forward_segment = forward_slowly
        world.observe_messages(messages.append)
        result = await world.create_channel(hub, world.sites[0].name).put_segment(upload, world.read_chunks(upload))
        assert result.status == "saved"

    run_script(run_scenario)


@run_simulated
async def test_failed_hub_is_tried_again_while_the_only_other_one_is_silent():
    site = UploadingSite()
    del site.hubs[2:]
    site.hubs[0].fault, site.hubs[1].fault = "full", "frozen"
    upload = asyncio.create_task(site.time_upload())
    await asyncio.sleep(8)
    assert site.list_upload_counts() == [2, 1]
    site.hubs[0].fault = None
    await asyncio.wait_for(upload, 5)


@run_simulated
async def test_failed_hub_is_tried_again_while_the_only_other_one_answers_probes_but_not_the_upload():
    site = UploadingSite()
    del site.hubs[2:]
    await site.time_upload()
    site.hubs[0].fault, site.hubs[1].reply_seconds = "full", 3600
    set_later(1, site.hubs[0], fault=None)
    await asyncio.wait_for(site.time_upload(), 10)


@run_simulated
async def test_failed_hub_is_not_tried_again_while_an_overdue_upload_progresses():
    site = UploadingSite(buffered_chunk_count=1)
    del site.hubs[2:]
    await site.time_upload()
    site.hubs[0].fault, site.hubs[1].fault = "full", "slow disk"
    assert await site.time_upload() > 7
    assert site.list_upload_counts() == [2, 1]


@pytest.mark.parametrize("fault", [None, "frozen"])
@run_simulated
async def test_upload_fails_if_every_attempt_times_out(fault):
    async def time_out_upload(_upload, _chunks):
        await asyncio.sleep(30)
        raise UnreachableError("Timeout.")

    site = UploadingSite()
    await site.time_upload()
    for hub in site.hubs:
        hub.fault, hub.put_segment = fault, time_out_upload
    with pytest.raises(UnreachableError):
        await asyncio.wait_for(site.time_upload(), 120)


# A congested hub answers its probes, so only the progress deadline detects it.
@pytest.mark.parametrize(("fault", "max_delay_seconds"), [("frozen", 1), ("slow disk", 1), ("congested", 2.5)])
@run_simulated
async def test_persistent_fault_is_bypassed_in_every_upload(fault, max_delay_seconds):
    site = UploadingSite(buffered_chunk_count=2)
    usual_seconds = await site.time_upload()
    site.hubs[0].fault = fault
    for _ in range(20):
        assert await site.time_upload() < usual_seconds + max_delay_seconds


@pytest.mark.parametrize("is_hedge", [False, True])
def test_save_bypasses_a_best_peer_whose_disk_is_stalled(is_hedge):
    async def run_scenario(world):
        upload = world.create_upload(0)
        ranking = Placement.from_settings(world.hubs[0].node.catalog.settings).rank_hubs(upload.id)
        stalled_peer, other_peer, slow_hub, next_hub = (world.machines[name] for name in ranking)
        stalled_peer.node.durable_files.incoming_runner._run_blocking = lambda _function: asyncio.Event().wait()
        request = replace(upload, slow_hub=slow_hub.name if is_hedge else None)
        async with asyncio.timeout(2):
            await world.create_channel(next_hub, world.sites[0].name).put_segment(request, world.read_chunks(upload))
        assert set(world.list_holders(upload.id)) == {next_hub, other_peer}

    run_script(run_scenario, hub_count=4)


def test_stalled_duplicate_upload_does_not_delay_the_repair_of_a_saved_segment():
    async def stall_body():
        await asyncio.Event().wait()
        yield b""

    async def run_scenario(world):
        upload = world.create_upload(0)
        await world.publish_segment(upload)
        await asyncio.sleep(10)
        survivor, lost_hub = world.list_holders(upload.id)
        survivor.process.start_task(survivor.node.uploads.save_segment(upload, stall_body()))
        lost_hub.crash()
        await asyncio.sleep(20)
        assert len(set(world.list_holders(upload.id)) - {lost_hub}) == 2

    run_script(run_scenario, repair_delay_seconds=1)


@pytest.mark.parametrize(("fault", "expected_counts"), [("frozen", [2, 1]), (None, [2, 0])])
@run_simulated
async def test_small_upload_on_a_slow_link_leaves_a_silent_hub_when_its_sync_fails(fault, expected_counts):
    async def read_chunks(_start, _stop):
        yield CHUNK

    async def put_segment(hub, _upload, chunks):
        hub.upload_count += 1
        async for _ in chunks:
            pass  # The buffers absorb it.
        await asyncio.sleep(4)
        await hub._wait_while_frozen()

    hubs, monitor, upload = UploadingSite().hubs[:2], ThroughputMonitor(), replace(UPLOAD, size=len(CHUNK))
    for hub in hubs:
        hub.put_segment = functools.partial(put_segment, hub)
    await upload_hedged(upload, read_chunks, lambda: hubs, monitor)
    hubs[0].fault, start_time = fault, get_time()
    set_later(3, hubs[0], is_up=False)
    await upload_hedged(upload, read_chunks, lambda: hubs, monitor)
    assert get_time() - start_time < 3 * 4 + 0.2
    assert [hub.upload_count for hub in hubs] == expected_counts


@run_simulated
async def test_silence_timeout_after_a_failed_sync_has_a_minimum_and_grows_after_a_late_answer():
    site, monitor = UploadingSite(), Mock(active_count=1, get_samples=lambda: [2e-6])
    hub = site.hubs[0]
    hub.is_up, hub.probe_seconds, hub.reply_seconds = False, 5, 60
    attempt = UploadAttempt(hub, 1000, MagicMock(is_expired=False, transferred_bytes=0), monitor)
    sending = asyncio.create_task(attempt.send_segment(UPLOAD, site._read_chunks(0, 0), [attempt]))
    states = []
    while not sending.done():
        await asyncio.sleep(0.1)
        states.append(attempt.is_overdue)
    assert [is_overdue for is_overdue, _ in itertools.groupby(states)] == [False, True, False]


@pytest.mark.parametrize(
    ("drain_seconds", "fault", "expected_count", "max_seconds"),
    [([450, 1], None, 2, 90), ([300, 300], None, 2, 301), ([300], "frozen", 1, 301)],
    ids=["stalled connection", "slow link", "frozen hub"],
)
@run_simulated
async def test_first_upload_gets_a_second_connection_to_the_only_hub(drain_seconds, fault, expected_count, max_seconds):
    async def read_chunks(start, stop):
        for _ in range(start, stop, len(CHUNK)):
            yield CHUNK

    async def put_segment(upload, chunks):
        assert upload.slow_hub is None
        hub.upload_count += 1
        async for _ in chunks:
            pass  # The buffers absorb it.
        await asyncio.sleep(drain_seconds[hub.upload_count - 1])

    hub = UploadingSite().hubs[0]
    hub.put_segment, hub.fault = put_segment, fault
    await upload_hedged(replace(UPLOAD, size=6 * len(CHUNK)), read_chunks, lambda: [hub], ThroughputMonitor())
    assert get_time() <= max_seconds
    assert hub.upload_count == expected_count
