"""The order, the refusal and the pacing of responses on a model of a link (R18), in simulated time."""

import asyncio
import math
import statistics
from collections import Counter

import pytest

from replayhub.concurrency import get_time
from replayhub.errors import BusyError
from replayhub.node.window_control import RELAY_QUEUE_SECONDS
from replayhub.transfer.events import Priority
from replayhub.transfer.flow_control import RANGE_BYTES, REFUSAL_SECONDS
from replayhub.transport.send_scheduler import INITIAL_WINDOW_BYTES, SendScheduler
from replayhub.transport.service import Principal, ReadRequest, SegmentSource
from replayhub.transport.upload_pause import MAX_PAUSED_FRACTION, UPLOAD_PAUSE_SECONDS
from tests.harness.coroutines import run_simulated
from tests.transport.model_sender import Connection, ModelSender, read_chunks

HUB_RATE = 425e6
SITES = [f"site-{index}" for index in range(20)]


@run_simulated
async def test_clients_get_equal_bytes_despite_stalled_cancelled_parallel_small_and_streamed_requests():
    sender = ModelSender(1e12, rate_limit=100e6)
    sender.start_clients(["parallel"], request_count=16)
    sender.start_clients(["serial"], request_count=2)
    sender.start_clients(["small"], request_count=16, size=400_000)
    sender.start_clients(["streamed"], request_count=2, size=40_000_000, is_range=False)
    sender.start_clients(["stalled"], request_count=16, max_rate=0)
    await asyncio.sleep(1)
    sender.tasks[3].cancel()
    assert await sender.measure_rate(10, warm_up_seconds=2) == pytest.approx(100e6, rel=0.01)
    expected = dict.fromkeys(["parallel", "serial", "small", "streamed"], 250e6)
    assert dict(+sender.sent_bytes) == pytest.approx(expected, rel=0.02)


@run_simulated
async def test_weight_factor_multiplies_the_share_of_a_site():
    sender = ModelSender(1e12, rate_limit=100e6)
    sender.start_clients(["slow"], priority=Priority.LATE_PREFETCH, weight_factor=4)
    sender.start_clients(["fast"], priority=Priority.LATE_PREFETCH)
    await sender.measure_rate(10, warm_up_seconds=2)
    assert dict(sender.sent_bytes) == pytest.approx({"slow": 800e6, "fast": 200e6}, rel=0.03)


@run_simulated
async def test_classes_are_served_in_order():
    sender, order = ModelSender(1e12, rate_limit=100e6), []

    async def send_range(client, **options):
        await sender.send_response(Connection(client, math.inf, 0), **options)
        order.append(client)

    await asyncio.gather(
        send_range("unqueued"),
        send_range("move", role="hub", priority=Priority.MOVE),
        send_range("prefetch", priority=Priority.PREFETCH),
        send_range("late prefetch", priority=Priority.LATE_PREFETCH),
        send_range("pull", priority=Priority.PULL),
        send_range("relay fill", priority=Priority.PREFETCH, is_relay_fill=True),
        send_range("hub fill", role="hub", priority=Priority.PREFETCH),
        send_range("restoration", priority=Priority.RESTORATION),
    )
    assert order == ["unqueued", "hub fill", "restoration", "relay fill", "pull", "late prefetch", "prefetch", "move"]


@run_simulated
async def test_clients_that_claim_a_high_priority_starve_nobody_even_through_refusals():
    sender = ModelSender(1e12, rate_limit=100e6)
    sender.start_clients(["greedy"], request_count=16, priority=Priority.RESTORATION)
    sender.start_clients(["honest"], request_count=1, priority=Priority.PREFETCH)
    await sender.measure_rate(30)
    assert sender.sent_bytes["honest"] == pytest.approx(sender.sent_bytes["greedy"] / 64, rel=0.1)


@run_simulated
async def test_late_client_gets_an_equal_share_at_once():
    sender = ModelSender(1e12, rate_limit=100e6)
    sender.start_clients(["early"])
    await asyncio.sleep(10)
    sender.start_clients(["late"])
    await sender.measure_rate(1)
    assert sender.sent_bytes["late"] == pytest.approx(sender.sent_bytes["early"], abs=2 * RANGE_BYTES)


@run_simulated
async def test_range_is_refused_in_time_and_without_a_charge_but_another_request_waits():
    sender, start_time = ModelSender(1e12, rate_limit=RANGE_BYTES), get_time()
    await sender.send_response(Connection("first", math.inf, 0))
    request_time = get_time()
    with pytest.raises(BusyError):
        await sender.send_response(Connection("refused", math.inf, 0))
    assert get_time() - request_time == pytest.approx(REFUSAL_SECONDS)
    await sender.send_response(Connection("curl", math.inf, 0), is_range=False)
    assert get_time() - start_time == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize("fill_seconds", [0.2, 0.4])
@run_simulated
async def test_wait_for_the_bytes_is_reported_with_the_wait_for_the_turn_and_counts_toward_the_refusal(fill_seconds):
    async def prepare_range(_start, _stop):
        await asyncio.sleep(fill_seconds)

    def open_source(**fields):
        request = ReadRequest(as_stored=True, range_time=get_time())
        return scheduler.schedule_response(Principal("site", "a"), request, SegmentSource(1, read_chunks, **fields))

    scheduler, start_time = SendScheduler(rate_limit=1000), get_time()
    task = asyncio.create_task(scheduler.grant_turns())
    await open_source().prepare_range(0, 300)
    if fill_seconds < REFUSAL_SECONDS:
        assert await open_source(prepare_range=prepare_range).prepare_range(0, 1) == pytest.approx(0.29, abs=0.005)
        assert get_time() - start_time == pytest.approx(0.29, abs=0.005)
    else:
        with pytest.raises(BusyError):
            await open_source(prepare_range=prepare_range).prepare_range(0, 1)
    task.cancel()


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.06])
@pytest.mark.parametrize("link_rates", [(600e6, 125e6), (12e6, HUB_RATE)])
@run_simulated
async def test_link_is_full_from_the_first_second_and_its_queue_is_short(link_rates, round_trip_seconds):
    sender = ModelSender(link_rates[0])
    sender.start_controller(round_trip_seconds)
    sender.start_clients(SITES, round_trip_seconds=round_trip_seconds)
    assert await sender.measure_rate(1) > 0.9 * sender.link_rate
    for sender.link_rate in link_rates:
        warm_up_seconds = 2 + 170e6 / sender.link_rate  # The initial window, or a faster link's, may admit every range.
        assert await sender.measure_rate(3, warm_up_seconds) > 0.95 * sender.link_rate
        assert max(sender.backlog_seconds) < 0.1 + 2 * RANGE_BYTES / sender.link_rate


SW2 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="SW2: the window holds 20 ms beyond a round trip")


@pytest.mark.parametrize(
    ("link_rates", "round_trip_seconds"),
    [
        ((600e6, 125e6), 0.001),
        pytest.param((600e6, 125e6), 0.06, marks=SW2),
        ((12e6, 125e6), 0.001),
        ((12e6, 125e6), 0.06),
    ],
)
@run_simulated
async def test_streams_follow_the_link_and_keep_its_queue_short(link_rates, round_trip_seconds):
    sender = ModelSender(link_rates[0])
    sender.start_controller(round_trip_seconds)
    sender.start_clients("abcdefgh", 2, round_trip_seconds=round_trip_seconds, size=40_000_000, is_range=False)
    for sender.link_rate in link_rates:
        assert await sender.measure_rate(4, warm_up_seconds=12) == pytest.approx(sender.link_rate, rel=0.1)
        assert max(sender.probe_delays) < max(0.02, 5e6 / sender.link_rate)


@pytest.mark.parametrize("start_seconds", [0, 5, 16, 32, 33])
@run_simulated
async def test_queue_is_short_again_after_the_link_has_slowed_down(start_seconds):
    await asyncio.sleep(start_seconds)
    sender = ModelSender(600e6)
    sender.start_controller(0.06)
    sender.start_clients("abcdefgh", round_trip_seconds=0.06)
    await asyncio.sleep(16)
    sender.link_rate = 125e6
    await sender.measure_rate(4, warm_up_seconds=12)
    assert max(sender.probe_delays) < 5e6 / sender.link_rate
    assert max(sender.backlog_seconds) < 0.1 + 2 * RANGE_BYTES / sender.link_rate


@pytest.mark.parametrize("max_rate", [0, 100e3, 2e6])
@run_simulated
async def test_slow_or_stalled_clients_leave_the_link_to_the_others(max_rate):
    sender = ModelSender(HUB_RATE)
    sender.start_controller()
    sender.start_clients(["slow-1", "slow-2"], request_count=16, max_rate=max_rate)
    sender.start_clients(SITES[:8])
    assert await sender.measure_rate(1) > 0.9 * HUB_RATE
    assert await sender.measure_rate(4) > 0.95 * HUB_RATE


@run_simulated
async def test_link_is_full_although_every_range_takes_long_at_its_client():
    sender = ModelSender(HUB_RATE)
    sender.start_controller()
    sender.start_clients(SITES, max_rate=10e6, round_trip_seconds=0.06)
    assert await sender.measure_rate(4, warm_up_seconds=1) > 0.9 * HUB_RATE


@pytest.mark.parametrize(
    ("round_trips", "min_rate"), [((0.3, 0.01), 120e6), ((None, 0.01), 120e6), ((0.11, 0.11), 100e6)]
)
@run_simulated
async def test_slow_or_failed_peers_neither_starve_downloads_nor_lengthen_the_queue(round_trips, min_rate):
    sender = ModelSender(125e6)
    peers = sender.start_controller()
    sender.start_clients(SITES)
    await asyncio.sleep(3)
    peers[0].actual_seconds, peers[1].actual_seconds = round_trips
    assert await sender.measure_rate(5, warm_up_seconds=5) > min_rate
    assert max(sender.backlog_seconds) < 0.13


@run_simulated
async def test_lasting_delay_of_all_probes_leaves_remote_clients_most_of_the_link():
    sender = ModelSender(HUB_RATE)
    peers = sender.start_controller(0.06)
    sender.start_clients(SITES, max_rate=60e6, round_trip_seconds=0.06)
    await asyncio.sleep(2)
    for peer in peers:
        peer.actual_seconds += 0.03
    assert await sender.measure_rate(4, warm_up_seconds=6) > 0.85 * HUB_RATE


@run_simulated
async def test_lasting_delay_of_probes_and_acknowledgements_leaves_the_link_nearly_full():
    sender = ModelSender(HUB_RATE)
    peers = sender.start_controller(0.06)
    sender.start_clients(SITES, round_trip_seconds=0.06)
    await asyncio.sleep(2)
    sender.extra_delay_seconds = 0.05
    for peer in peers:
        peer.actual_seconds += 0.05
    assert await sender.measure_rate(4, warm_up_seconds=6) > 0.88 * HUB_RATE


@run_simulated
async def test_relay_fills_its_uplink_while_its_own_and_its_clients_downlinks_have_queues():
    sender = ModelSender(125e6)
    for peer in sender.start_controller(0.06, min_queue_seconds=RELAY_QUEUE_SECONDS):
        peer.actual_seconds += 0.05
    sender.start_clients(SITES[:6], request_count=6, round_trip_seconds=0.11)
    assert await sender.measure_rate(4, warm_up_seconds=4) > 0.95 * sender.link_rate
    assert max(sender.backlog_seconds) < 0.25


@run_simulated
async def test_unused_window_does_not_grow_and_an_idle_sender_sends_no_probe():
    sender = ModelSender(HUB_RATE)
    sender.start_controller()
    await asyncio.sleep(5)
    assert not sender.probe_count
    sender.start_clients(["a"], max_rate=5e6)
    await asyncio.sleep(5)
    assert sender.probe_count
    assert sender.scheduler.window_bytes == INITIAL_WINDOW_BYTES


@run_simulated
async def test_upload_finds_a_queue_of_about_a_round_trip_and_an_endless_one_does_not_starve_downloads():
    sender = ModelSender(HUB_RATE)
    sender.start_controller(0.06)
    sender.start_clients(SITES)
    with sender.scheduler.prioritize_upload():
        assert await sender.measure_rate(5, warm_up_seconds=2) > 0.95 * HUB_RATE
    assert statistics.mean(sender.backlog_seconds) < 0.08


@run_simulated
async def test_second_copy_replaces_downloads_in_the_window_and_hardly_lengthens_the_queue():
    sender = ModelSender(HUB_RATE)
    sender.start_controller(0.06)
    sender.start_clients(SITES, round_trip_seconds=0.06)
    await sender.measure_rate(2, warm_up_seconds=2)
    usual_seconds = statistics.mean(sender.backlog_seconds)
    sender.start_second_copies(16 * 2**20 // RANGE_BYTES, round_trip_seconds=0.06)
    assert await sender.measure_rate(5, warm_up_seconds=0.5) > 0.95 * HUB_RATE
    assert statistics.mean(sender.backlog_seconds) < usual_seconds + 0.01
    assert 0.3 < sender.sent_bytes["peer"] / sender.sent_bytes.total() < 0.5


@pytest.mark.parametrize("link_rate", [3e6, 8e6])
@run_simulated
async def test_small_ranges_fill_a_slow_link_and_leave_a_second_copy_its_share(link_rate):
    sender = ModelSender(link_rate)
    sender.start_controller(is_upload_slow=lambda: sender.upload_bytes > 0)
    for index, site in enumerate(SITES[:8]):  # Equal ranges would all end at once, and empty the queue.
        sender.start_clients([site], size=64_000 + 10_000 * index)
    sender.start_second_copies(1, round_trip_seconds=0.01)
    assert await sender.measure_rate(10, warm_up_seconds=20) > 0.95 * link_rate
    assert 0.25 < sender.sent_bytes["peer"] / sender.sent_bytes.total() < 0.75


@run_simulated
async def test_slow_client_and_delayed_probes_do_not_make_a_fast_link_count_as_slow():
    sender = ModelSender(HUB_RATE)
    for peer in sender.start_controller(0.06):
        peer.actual_seconds += 0.03
    sender.start_clients(["slow"], size=200_000, max_rate=1e6, round_trip_seconds=0.06)
    await asyncio.sleep(10)
    sender.start_clients(SITES, round_trip_seconds=0.06)
    assert await sender.measure_rate(1) > 0.9 * HUB_RATE


@run_simulated
async def test_stall_of_the_host_does_not_lower_the_rate_afterwards():
    sender = ModelSender(HUB_RATE)
    peers = sender.start_controller(0.06)
    sender.start_clients(SITES, max_rate=60e6, round_trip_seconds=0.06)
    await asyncio.sleep(2)
    for peer in peers:
        peer.actual_seconds += 0.2
    sender.link_rate /= 2
    await asyncio.sleep(4)
    sender.link_rate = HUB_RATE
    assert await sender.measure_rate(1) > 0.85 * HUB_RATE


def start_readers(scheduler):
    """Return the chunk counts of a stream and of a sequence of ranges, each of which takes 1 ms for a chunk."""

    async def read_forever(name, size):
        while True:
            source = SegmentSource(size, read_chunks)
            source = scheduler.schedule_response(Principal("site", name), ReadRequest(as_stored=True), source)
            async for _ in source.read_chunks(0, size):
                counts[name] += 1
                await asyncio.sleep(0.001)

    counts = Counter()
    counts.tasks = [asyncio.create_task(read_forever(*item)) for item in (("stream", 10**10), ("ranges", RANGE_BYTES))]
    counts.tasks.append(asyncio.create_task(scheduler.grant_turns()))
    return counts


@run_simulated
async def test_upload_pauses_streams_but_no_range_only_at_its_start_and_only_until_its_end():
    async def count_chunks(seconds):
        counts.clear()
        await asyncio.sleep(seconds)
        return counts["stream"], counts["ranges"]

    await asyncio.sleep(10)
    counts = start_readers(scheduler := SendScheduler())
    with scheduler.prioritize_upload():
        assert await count_chunks(UPLOAD_PAUSE_SECONDS - 0.001) == pytest.approx((0, 200), abs=2)
        assert await count_chunks(1) == pytest.approx((1000, 1000), abs=2)
    with scheduler.prioritize_upload():
        assert await count_chunks(0.05) == pytest.approx((0, 50), abs=2)
    assert await count_chunks(0.05) == pytest.approx((50, 50), abs=2)


@run_simulated
async def test_continuous_short_uploads_pause_streams_for_a_bounded_fraction():
    counts = start_readers(scheduler := SendScheduler())
    for index in range(120):
        if index == 20:  # The initial budget is spent.
            counts.clear()
        with scheduler.prioritize_upload():
            await asyncio.sleep(0.1)
    assert counts["stream"] == pytest.approx((1 - MAX_PAUSED_FRACTION) * counts["ranges"], rel=0.03)


@run_simulated
async def test_long_upload_keeps_pausing_congested_streams_for_a_bounded_fraction():
    sender = ModelSender(1e12, rate_limit=100e6)
    sender.start_clients(SITES[:4], request_count=1, size=10**10, is_range=False)
    with sender.scheduler.prioritize_upload():
        assert 75e6 < await sender.measure_rate(8, warm_up_seconds=2) < 95e6
