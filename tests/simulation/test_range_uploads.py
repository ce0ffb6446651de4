"""Uploads of 40 MB in ranges, to hubs that fail in ways that buffers hide, in simulated time."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from replayhub.concurrency import RateLimiter
from replayhub.errors import StorageFullError, UnavailableError, UnreachableError
from replayhub.node.placement import Placement
from replayhub.transfer.flow_control import INITIAL_RANGE_BYTES
from replayhub.transport.messages.replication import AcquireReplicas
from tests.harness.coroutines import run_simulated
from tests.harness.scripted_world import run_script
from tests.harness.upload_model import SIZE, ModelSite, set_later


@pytest.mark.parametrize("fault", ["killed", "frozen", "slow disk", "congested"])
@pytest.mark.parametrize("disk_buffer_bytes", [4_000_000, 16_000_000, SIZE])
@pytest.mark.parametrize(("megabits_per_second", "max_added_seconds"), [(400, 2), (1000, 1.25)])
@run_simulated
async def test_fault_at_any_stage_costs_one_further_upload(
    fault, disk_buffer_bytes, megabits_per_second, max_added_seconds
):
    for step in range(26):
        site = ModelSite(megabits_per_second, disk_buffer_bytes=disk_buffer_bytes)
        usual_seconds = await site.time_upload()
        assert usual_seconds == pytest.approx(320 / megabits_per_second + 0.21, abs=0.03)
        set_later(usual_seconds * step / 25, site.hubs[0], fault=fault)
        assert await site.time_upload() < usual_seconds + max_added_seconds
        assert sum(site.list_upload_counts()[1:]) <= 1


@run_simulated
async def test_congested_hub_is_left_although_its_ranges_end_just_before_their_deadlines():
    for step in range(60, 76):
        site = ModelSite()
        usual_seconds = await site.time_upload()
        set_later(usual_seconds * step / 200, site.hubs[0], fault="congested")
        assert await site.time_upload() < usual_seconds + 2


@pytest.mark.parametrize("fault", ["frozen", "slow disk", "congested"])
@run_simulated
async def test_persistent_fault_is_bypassed_in_every_upload(fault):
    site = ModelSite(disk_buffer_bytes=4_000_000)
    usual_seconds = await site.time_upload()
    site.hubs[0].fault = fault
    for _ in range(20):
        assert await site.time_upload() < usual_seconds + 1


@pytest.mark.parametrize(("megabits_per_second", "is_slow"), [(10, True), (10_000, False)])
@run_simulated
async def test_ranges_count_as_slow_only_on_a_slow_link_and_only_during_an_upload(megabits_per_second, is_slow):
    site, answers = ModelSite(megabits_per_second), set()
    upload = asyncio.create_task(site.time_upload())
    while not (await asyncio.wait([upload], timeout=0.01))[0]:
        answers.add(site.uploader.has_slow_ranges())
    assert any(answers) == is_slow
    assert not site.uploader.has_slow_ranges()


@run_simulated
async def test_preferred_hub_that_has_always_been_slow_is_avoided():
    site = ModelSite(1000, hub_count=3)
    site.hubs[0].fault, site.hubs[0].congestion = "congested", RateLimiter(1e6)
    assert max([await site.time_upload(10_000_000) for _ in range(10)]) <= 2.5


@pytest.mark.parametrize("size", [10_000, SIZE])
@run_simulated
async def test_preferred_hub_is_used_again_after_its_recovery(size):
    site = ModelSite()
    await site.time_upload(size)
    site.hubs[0].fault = "frozen"
    await site.time_upload(size)
    site.hubs[0].fault = None
    for _ in range(2):
        await asyncio.sleep(1)
        await site.time_upload(size)
    other_counts = site.list_upload_counts()[1:]
    await site.time_upload(size)
    assert site.list_upload_counts()[1:] == other_counts


@run_simulated
async def test_upload_resumes_after_a_proxy_closes_its_tunnels():
    site = ModelSite(10)
    site.tunnel_seconds = 20
    assert await site.time_upload() < 35
    assert site.list_upload_counts()[0] == 1
    assert site.sent_bytes < 1.08 * SIZE


@run_simulated
async def test_upload_continues_elsewhere_after_its_hub_has_lost_the_ranges():
    site = ModelSite(100)
    asyncio.get_running_loop().call_later(1, site.hubs[0].restart)
    assert await site.time_upload() < 1 + 3.2 + 0.5
    assert site.list_upload_counts() == [1, 1, 0, 0, 0, 0]


@run_simulated
async def test_rate_limit_is_kept_and_used():
    site = ModelSite(1000)
    site.uploader.set_rate_limit(2e6)
    assert await site.time_upload() == pytest.approx(20, rel=0.03)
    assert site.sent_bytes < 1.04 * SIZE


@pytest.mark.parametrize(("size", "reply_seconds", "expected_count"), [(400_000, 0.2, 1), (2_600_000, 0.05, 8)])
@run_simulated
async def test_small_file_is_one_request_and_a_quick_hub_needs_no_commit(size, reply_seconds, expected_count):
    site = ModelSite(1000)
    site.hubs[0].reply_seconds = reply_seconds
    for _ in range(3):
        site.hubs[0].requests.clear()
        seconds = await site.time_upload(size)
    assert len(site.hubs[0].requests) <= expected_count
    assert not any(request.start == size for request in site.hubs[0].requests)
    assert seconds == pytest.approx(0.01 + size * 8e-9 + reply_seconds, abs=0.002)


@pytest.mark.parametrize("size", [35_000, 2_000_000])
@run_simulated
async def test_time_to_decode_a_gigabyte_causes_no_hedge(size):
    site = ModelSite()
    site.hubs[0].reply_seconds = 3
    await site.time_upload(size, decoded_size=10**9)
    assert site.sent_bytes == size


@pytest.mark.parametrize(("megabits_per_second", "reply_seconds"), [(130, 0.5), (200, 1.4), (400, 2.1)])
@run_simulated
async def test_three_second_save_at_a_responsive_hub_is_not_hedged(megabits_per_second, reply_seconds):
    site = ModelSite()
    site.hubs[0].reply_seconds = 0.5
    await site.time_upload()
    site.megabits_per_second, site.hubs[0].reply_seconds = megabits_per_second, reply_seconds
    assert await site.time_upload() == pytest.approx(3, abs=0.2)
    assert site.sent_bytes == 2 * SIZE


@run_simulated
async def test_disks_that_are_always_slow_cause_no_hedge_after_the_first_upload():
    site = ModelSite()
    for hub in site.hubs:
        hub.fault = "slow disk"
    await site.time_upload()
    sent_bytes = site.sent_bytes
    await site.time_upload()
    assert site.sent_bytes - sent_bytes == SIZE


@pytest.mark.parametrize("megabits_per_second", [2, 4])
@pytest.mark.parametrize("is_standby_late", [False, True])
@run_simulated
async def test_progressing_upload_on_a_slow_link_ignores_lost_syncs(megabits_per_second, is_standby_late):
    site = ModelSite(megabits_per_second)
    for standby in site.hubs[1:]:
        standby.is_up = not is_standby_late
        set_later(60, standby, is_up=True)
    set_later(30, site.hubs[0], is_up=False)
    assert await site.time_upload() < 320 / megabits_per_second + 2
    assert site.hubs[0].received_bytes == SIZE
    assert site.sent_bytes <= SIZE + INITIAL_RANGE_BYTES  # TP1 has the test without this allowance.


@run_simulated
async def test_repeated_silence_on_a_slow_link_causes_one_short_hedge():
    site = ModelSite(2)  # The first ranges take 6 s, which exceeds the timeout of a first upload.
    await site.time_upload()
    assert [len(hub.requests) for hub in site.hubs[1:]] == [1, 0, 0, 0, 0]
    assert site.sent_bytes <= SIZE + INITIAL_RANGE_BYTES


@run_simulated
async def test_timeout_has_a_minimum_and_grows_after_late_answers():
    site, overdue_flags = ModelSite(), []
    await site.time_upload()
    for hub in site.hubs:
        hub.latency_seconds = 2.5
    upload = asyncio.create_task(site.time_upload(SIZE // 2))
    while not upload.done():
        await asyncio.sleep(0.1)
        overdue_flags.append("hub-0" in site.uploader.list_suspects())
    assert not any(overdue_flags[:4])
    assert [is_overdue for is_overdue, _ in itertools.groupby(overdue_flags)] == [False, True, False]


@pytest.mark.parametrize("size", [10_000, 400_000])
@run_simulated
async def test_small_uploads_on_a_slow_link_are_not_hedged(size):
    site = ModelSite(2)
    for next_size in (size, 400_000, 10_000, 400_000):
        await site.time_upload(next_size)
    assert site.list_upload_counts() == [4, 0, 0, 0, 0, 0]
    assert site.sent_bytes == site.hubs[0].received_bytes


@pytest.mark.parametrize("megabits_per_second", [30, 400])
@run_simulated
async def test_hedges_stop_after_the_link_has_slowed_down(megabits_per_second):
    site = ModelSite(megabits_per_second)
    await site.time_upload()
    site.megabits_per_second = 4
    assert await site.time_upload() < 1.5 * 80


@run_simulated
async def test_hub_of_an_abandoned_hedge_is_used_again():
    site = ModelSite(30, hub_count=2)
    await site.time_upload()
    set_later(4, site.hubs[0], fault="frozen")
    set_later(9, site.hubs[0], fault=None)
    set_later(9, site.hubs[1], fault="frozen")
    assert await site.time_upload() < 20
    assert site.list_upload_counts() == [2, 1]


@pytest.mark.parametrize("size", [10_000, SIZE])
@run_simulated
async def test_silent_hubs_do_not_count_against_the_attempt_limit(size):
    site = ModelSite()
    await site.time_upload(size)
    for hub in site.hubs[:4]:
        hub.fault = "frozen"
    assert await site.time_upload(size) < 10


@pytest.mark.parametrize("size", [10_000, SIZE])
@run_simulated
async def test_upload_fails_after_each_hub_has_refused_once(size):
    site = ModelSite()
    for hub in site.hubs:
        hub.fault = "full"
    with pytest.raises(StorageFullError):
        await site.time_upload(size)
    assert site.list_upload_counts() == [1] * 6


@run_simulated
async def test_failed_hub_is_tried_again_while_the_only_other_one_is_silent():
    site = ModelSite(hub_count=2)
    site.hubs[0].fault, site.hubs[1].fault = "full", "frozen"
    upload = asyncio.create_task(site.time_upload())
    await asyncio.sleep(8)
    assert site.list_upload_counts() == [2, 0]
    site.hubs[0].fault = None
    await asyncio.wait_for(upload, 5)


@run_simulated
async def test_failed_hub_is_tried_again_while_the_only_other_one_takes_ranges_but_does_not_commit():
    site = ModelSite(hub_count=2)
    await site.time_upload()
    site.hubs[0].fault, site.hubs[1].reply_seconds = "full", 3600
    set_later(1, site.hubs[0], fault=None)
    await asyncio.wait_for(site.time_upload(), 10)


@run_simulated
async def test_failed_hub_is_not_tried_again_while_an_overdue_upload_progresses():
    site = ModelSite(hub_count=2)
    await site.time_upload()
    site.hubs[0].fault, site.hubs[1].fault = "full", "congested"
    assert await site.time_upload() > 7
    assert site.list_upload_counts() == [2, 1]


@pytest.mark.parametrize("size", [10_000, SIZE])
@pytest.mark.parametrize("fault", ["stalled disk", "frozen"])
@run_simulated
async def test_upload_fails_if_every_attempt_times_out(fault, size):
    site = ModelSite()
    await site.time_upload()
    for hub in site.hubs:
        hub.fault, hub.max_request_seconds = fault, 30
    with pytest.raises(UnavailableError):
        await asyncio.wait_for(site.time_upload(size), 120)


@pytest.mark.parametrize(("fault", "expected_counts"), [("frozen", [1, 1]), (None, [2, 0])])
@run_simulated
async def test_small_upload_on_a_slow_link_leaves_a_silent_hub(fault, expected_counts):
    site = ModelSite(4, hub_count=2)
    await site.time_upload(2_000_000)
    site.hubs[0].fault = fault
    set_later(3, site.hubs[0], is_up=False)
    assert await site.time_upload(2_000_000) < 3 * 4 + 0.2
    assert site.list_upload_counts() == expected_counts


@pytest.mark.parametrize("stalled_index", [0, 1, 10, -1])
@run_simulated
async def test_first_upload_gets_a_second_connection_to_the_only_hub(stalled_index):
    async def stall_once(upload, data, timeout_seconds):
        assert upload.slow_hubs is None
        is_selected = upload.stop == SIZE if stalled_index < 0 else next(indexes) == stalled_index
        if is_selected and next(stalls, False):
            await asyncio.sleep(timeout_seconds)
            raise UnreachableError("Timeout.")
        return await put_range(upload, data, timeout_seconds)

    site, stalls, indexes = ModelSite(hub_count=1), iter([True]), itertools.count()
    put_range, site.hubs[0].put_range = site.hubs[0].put_range, stall_once
    assert await site.time_upload() <= 90
    assert (site.list_upload_counts(), site.sent_bytes) == ([1], SIZE)


@run_simulated
async def test_first_upload_to_the_only_hub_uses_all_of_a_very_slow_link():
    site = ModelSite(0.32, hub_count=1)  # 12 MB take 300 s.
    assert await site.time_upload(12_000_000) <= 301
    assert site.list_upload_counts() == [1]


@pytest.mark.parametrize("delay_seconds", [0, 0.4])
@run_simulated
async def test_only_hub_gets_no_further_connection_while_it_is_frozen(delay_seconds):
    site = ModelSite(hub_count=1)
    set_later(delay_seconds, site.hubs[0], fault="frozen")
    upload = asyncio.create_task(site.time_upload())
    await asyncio.sleep(1)
    request_count = len(site.hubs[0].requests)
    await asyncio.sleep(24)
    assert len(site.hubs[0].requests) == request_count
    site.hubs[0].fault = None
    await asyncio.wait_for(upload, 2)
    assert (site.list_upload_counts(), site.sent_bytes) == ([1], SIZE)


@run_simulated
async def test_upload_starts_again_after_the_only_hub_has_lost_the_ranges():
    site = ModelSite(100, hub_count=1)
    asyncio.get_running_loop().call_later(1, site.hubs[0].restart)
    assert await site.time_upload() < 1 + 3.2 + 0.5
    assert site.list_upload_counts() == [2]


def test_repair_does_not_duplicate_a_second_copy_in_progress():
    async def run_scenario(world):
        hub, upload, messages = world.hubs[0], world.create_upload(0), []
        forward_segment = hub.node.uploads._forward_segment

        async def forward_slowly(*arguments):
            await asyncio.sleep(3)
            assert world.list_holders(upload.id) == [hub]
            assert not any(isinstance(message, AcquireReplicas) for message in messages)
            return await forward_segment(*arguments)

        hub.node.uploads._forward_segment = forward_slowly
        world.observe_messages(messages.append)
        result = await world.create_channel(hub, world.sites[0].name).put_segment(upload, world.read_chunks(upload))
        assert result.status == "saved"

    run_script(run_scenario)


@pytest.mark.parametrize("is_hedge", [False, True])
def test_save_bypasses_a_best_peer_whose_disk_is_stalled(is_hedge):
    async def run_scenario(world):
        upload = world.create_upload(0)
        ranking = Placement.from_settings(world.hubs[0].node.catalog.settings).rank_hubs(upload.id)
        stalled_peer, other_peer, slow_hub, next_hub = (world.machines[name] for name in ranking)
        stalled_peer.node.durable_files.incoming_runner._run_blocking = lambda _function: asyncio.Event().wait()
        request = replace(upload, slow_hubs=slow_hub.name if is_hedge else None)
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
