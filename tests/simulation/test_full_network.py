"""A network at its storage limit keeps saving, and can exchange a hub without a prune (R10)."""

import asyncio
import contextlib
import random

import msgspec
import numpy as np
import pytest

from replayhub.client.health import _find_cap_problems
from replayhub.errors import StorageFullError, UnavailableError
from replayhub.hub.replication.offloading import Offloader
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.status import GetStatus
from tests.harness.caps import LARGE_CAP, get_limit, remove_dead_hub, restart_hubs, save_at_site
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.simulation.agent import yield_once


def test_drain_that_keeps_the_limit_needs_no_consent():
    async def run_scenario(world):
        hub, leaving_hub = world.hubs[0], world.hubs[-1]
        # Above the limit of 90,000 bytes and within its tolerance, as a full network is between two prunes.
        segment_ids = await world.save_segments(92_200 // world.create_upload(0).size)

        await world.create_channel(hub).call(RemoveHub(leaving_hub.name))

        await world.wait_until(lambda: not leaving_hub.disk.durable.names)
        assert list_segment_ids(hub) == set(segment_ids)

    run_script(run_scenario, storage_cap=100_000)


def set_caps(hub_options, *caps):
    hub_options.update({f"hub-{index}": LARGE_CAP | {"storage_cap": cap} for index, cap in enumerate(caps)})


def create_sized_upload(world, index, size):
    segment = encode_segment({"rows": np.full(size, index, np.uint8)}, "liver")
    world.oracle.payloads[segment.id] = b"".join(segment.buffers)
    return Upload(segment.id, segment.size, "producer")


async def upload_until_saved(world, upload, hub=None):
    async with asyncio.timeout(30):
        while True:
            with contextlib.suppress(StorageFullError, UnavailableError):
                return await world.create_channel(hub or world.hubs[0], "site-0").put_segment(
                    upload, world.read_chunks(upload)
                )
            await asyncio.sleep(0.2)


def count_stored_bytes(hub):
    return sum(len(inode.data) for volume in (hub.disk.durable, hub.disk.cache) for inode in volume.names.values())


def test_survivors_with_unequal_caps_restore_two_copies_and_keep_saving(hub_options):
    async def run_scenario(world):
        await world.save_segments(48)
        await remove_dead_hub(world, world.hubs[3])
        await save_at_site(world, world.sites[0], 10)
        await world.wait_until_settled()
        await world._wait_until_idle()

    set_caps(hub_options, 50_000, 25_000, 25_000, 50_000)
    run_script(run_scenario, hub_count=4)


def test_hub_above_its_new_cap_moves_only_the_excess_to_other_hubs(hub_options):
    async def run_scenario(world):
        segment_ids = await world.save_segments(40)
        await restart_hubs(world.hubs[2:], hub_options, LARGE_CAP | {"storage_cap": 10_000})

        assert 7000 < world.hubs[2].node.replicas.index.get_stored_bytes() <= 10_000
        await world.wait_until_settled()
        await world._wait_until_idle()
        assert list_segment_ids(world.hubs[2]) == set(segment_ids)

    set_caps(hub_options, None, None, None)
    run_script(run_scenario)


def test_retry_does_not_exceed_a_cap_while_other_hubs_have_space(hub_options):
    async def run_scenario(world):
        await world.save_segments(30)
        small_hub, upload = world.hubs[0], create_sized_upload(world, 0, 9000)
        assert small_hub.node.replicas.get_bytes_under_cap() < upload.size
        for _ in range(3):
            with pytest.raises(StorageFullError):
                await world.create_channel(small_hub, "site-0").put_segment(upload, world.read_chunks(upload))
            await asyncio.sleep(3)
        await upload_until_saved(world, upload, small_hub)  # The sender evidently reaches no other hub.

    set_caps(hub_options, 10_000, 50_000, 50_000, 50_000)
    run_script(run_scenario, hub_count=4)


def test_repair_does_not_take_a_hub_above_its_cap(hub_options):
    async def run_scenario(world):
        await world.save_segments(60)
        await restart_hubs(world.hubs[:1], hub_options, LARGE_CAP | {"storage_cap": 33_000})
        usages = []
        world.hubs[0].process.after_step = lambda: usages.append(count_stored_bytes(world.hubs[0]))
        await remove_dead_hub(world, world.hubs[3])
        await world.wait_until_settled()
        assert 31_000 < max(usages) <= 33_000

    set_caps(hub_options, None, None, None, None)
    run_script(run_scenario, hub_count=4)


@pytest.mark.parametrize(
    "sizes",
    [
        [9900] * 12,
        [9700] * 8 + [1500] + [9700] * 12,
        [15_000] * 9,
        [40_000] * 4,
        [2000] * 42 + [30_000],
    ],
)
def test_segments_that_exceed_the_transit_space_are_saved(sizes):
    async def run_scenario(world):
        for index, size in enumerate(sizes):
            await upload_until_saved(world, create_sized_upload(world, index, size))
        await world.wait_until_settled()  # No hub stays above its cap.
        assert world.oracle.pruned_ids

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


def test_upload_above_the_limit_does_not_block_a_smaller_one():
    async def run_scenario(world):
        await upload_until_saved(world, create_sized_upload(world, 0, 80_000))
        with pytest.raises(TimeoutError):
            await upload_until_saved(world, create_sized_upload(world, 1, 95_000))
        await upload_until_saved(world, create_sized_upload(world, 2, 30_000))

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


def test_invalid_upload_that_exceeds_the_transit_space_prunes_nothing():
    async def run_scenario(world):
        segment_ids = await world.save_segments(60)
        channel = world.create_channel(world.hubs[0], "site-0")
        with pytest.raises(StorageFullError):
            await channel.put_segment(Upload("ab" * 32, 70_000, "producer"), yield_once(bytes(70_000)))
        await asyncio.sleep(20)
        assert list_segment_ids(world.hubs[0]) == set(segment_ids)

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K6: The limit exceeds what very unequal survivors hold twice."
)
def test_very_unequal_caps_keep_two_copies_after_the_loss_of_a_large_hub(hub_options):
    async def run_scenario(world):
        await world.save_segments(20)
        await remove_dead_hub(world, world.hubs[2])
        await asyncio.sleep(20)
        return world.oracle.get_lowest_copy_count()

    set_caps(hub_options, 100_000, 10_000, 100_000)
    assert run_script(run_scenario) == 2


def test_abandoned_upload_prunes_nothing():
    async def run_scenario(world):
        segment_ids = await world.save_segments(60)
        upload = create_sized_upload(world, 0, 70_000)
        with contextlib.suppress(StorageFullError):
            await world.create_channel(world.hubs[0], "site-0").put_segment(upload, world.read_chunks(upload))
        await asyncio.sleep(30)
        assert upload.id in world.oracle.saved_ids or list_segment_ids(world.hubs[0]) == set(segment_ids)

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


def test_upload_that_no_second_hub_can_store_prunes_nothing(hub_options):
    async def run_scenario(world):
        await world.wait_until(lambda: get_limit(world.hubs[0]) == 27_000)
        segment_ids = await world.save_segments(20)
        upload = create_sized_upload(world, 0, 25_000)
        for _ in range(30):
            with contextlib.suppress(UnavailableError):
                await world.create_channel(world.hubs[0], "site-0").put_segment(upload, world.read_chunks(upload))
            await asyncio.sleep(1)
        assert list_segment_ids(world.hubs[0]) == set(segment_ids)

    set_caps(hub_options, 30_000, 20_000, 20_000, 20_000)
    run_script(run_scenario, hub_count=4)


def test_upload_above_the_limit_prunes_nothing_within_the_tolerance():
    async def run_scenario(world):
        segment_ids = await world.save_segments(92_200 // world.create_upload(0).size)
        with pytest.raises(TimeoutError):
            await upload_until_saved(world, create_sized_upload(world, 0, 91_000))
        assert list_segment_ids(world.hubs[0]) == set(segment_ids)

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


@pytest.mark.parametrize("delays_seconds", [[0], [0, 0], [0, 5]])
def test_abandoned_upload_prunes_nothing_within_the_tolerance(delays_seconds):
    async def run_scenario(world):
        await world.save_segments(92_200 // world.create_upload(0).size)
        upload = create_sized_upload(world, 0, 9000)
        for delay_seconds in delays_seconds:
            await asyncio.sleep(delay_seconds)
            with contextlib.suppress(StorageFullError):
                await world.create_channel(world.hubs[0], "site-0").put_segment(upload, world.read_chunks(upload))
        await asyncio.sleep(30)
        return upload.id in world.oracle.saved_ids or not world.oracle.pruned_ids

    assert run_script(run_scenario, hub_count=2, storage_cap=100_000)


def test_full_network_saves_large_segments_while_a_hub_is_down():
    async def run_scenario(world):
        await asyncio.sleep(10)
        world.hubs[-1].crash()
        generator = random.Random(0)
        for index in range(100):
            upload = create_sized_upload(world, index, generator.randint(3000, 4750))
            await world.publish_segment(upload)
            await world.wait_until(lambda upload=upload: upload.id in world.oracle.saved_ids)

    run_script(run_scenario, hub_count=4, storage_cap=50_000)


def test_repeated_upload_needs_no_space_under_the_cap():
    async def run_scenario(world):
        upload = create_sized_upload(world, 0, 60_000)
        await upload_until_saved(world, upload)
        assert (await upload_until_saved(world, upload)).status == "saved"

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


def test_repeated_upload_does_not_make_a_full_hub_decline_second_copies(hub_options):
    """Otherwise retries that alternate between two full hubs would each find no peer."""

    async def run_scenario(world):
        hub, upload = world.hubs[0], create_sized_upload(world, 0, 9700)
        for _ in range(2):
            await hub.process.start_task(hub.node.uploads.store_second_copy(upload, world.read_chunks(upload)))
        assert hub.node.replicas.is_accepting

    set_caps(hub_options, 10_000, None, None)
    run_script(run_scenario)


def test_interrupted_uploads_that_fill_the_transit_space_are_completed():
    async def run_scenario(world):
        uploads = [create_sized_upload(world, index, 5450) for index in range(18)]
        for upload in uploads[:16]:
            await upload_until_saved(world, upload)
        world.partition_machines(world.hubs[:1])
        for hub, upload in zip(world.hubs, uploads[16:], strict=True):
            await hub.process.start_task(hub.node.uploads.store_second_copy(upload, world.read_chunks(upload)))
        world.network.dropped_pairs.clear()
        await upload_until_saved(world, uploads[16])

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


def test_interrupted_retry_prunes_nothing_within_the_tolerance():
    async def send_truncated_body():
        yield b"\0"
        await asyncio.sleep(1)
        raise UnavailableError("The sender has stopped.")

    async def run_scenario(world):
        await world.save_segments(92_200 // world.create_upload(0).size)
        upload = create_sized_upload(world, 0, 9000)
        for _ in range(2):
            with contextlib.suppress(StorageFullError, UnavailableError):
                await world.hubs[0].node.uploads.save_segment(upload, send_truncated_body())
            await asyncio.sleep(30)
        return world.oracle.pruned_ids

    assert not run_script(run_scenario, hub_count=2, storage_cap=100_000)


@pytest.mark.parametrize(
    ("saved_count", "single_count", "size"), [(16, 1, 5450), (21, 2, 4000), (3, 3, 16_000), (40, 5, 2050)]
)
def test_single_copies_that_fill_both_hubs_are_listed_without_their_sender(saved_count, single_count, size):
    async def run_scenario(world):
        uploads = (create_sized_upload(world, index, size) for index in range(100))
        for _ in range(saved_count):
            await upload_until_saved(world, next(uploads))
        world.partition_machines(world.hubs[:1])
        for hub in world.hubs * single_count:
            upload = msgspec.structs.replace(next(uploads), site="site-0")
            await hub.process.start_task(hub.node.uploads.store_second_copy(upload, world.read_chunks(upload)))
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        await save_at_site(world, world.sites[0], 3)

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


def test_upload_that_the_second_hub_refuses_leaves_no_copy_above_the_cap():
    async def refuse_second_copy(_upload, _chunks):
        await asyncio.sleep(1)
        raise StorageFullError("The disk is full.")

    async def run_scenario(world):
        await world.save_segments(90)
        world.hubs[1].node.uploads.store_second_copy = refuse_second_copy
        upload = create_sized_upload(world, 0, 30_000)
        with pytest.raises(TimeoutError):
            await upload_until_saved(world, upload)
        assert not world.list_holders(upload.id)
        assert not world.oracle.pruned_ids

    run_script(run_scenario, hub_count=2, storage_cap=100_000)


@pytest.mark.parametrize(("hub_count", "down_count", "max_bytes"), [(2, 0, 62_500), (4, 2, 50_000)])
def test_backlog_exceeds_a_cap_by_at_most_one_segment_and_only_if_a_prune_can_follow(hub_count, down_count, max_bytes):
    async def run_scenario(world):
        await asyncio.sleep(10)
        for hub in world.hubs[hub_count - down_count :]:
            hub.crash()
        await asyncio.sleep(10)
        usages = []
        for hub in world.hubs[:2]:
            check_step = hub.process.after_step
            hub.process.after_step = lambda hub=hub, check_step=check_step: (
                check_step(),
                usages.append(hub.node.replicas.index.get_stored_bytes()),
            )
        uploads = [create_sized_upload(world, index, 12_000) for index in range(8)]
        await asyncio.gather(*(upload_until_saved(world, upload) for upload in uploads), return_exceptions=True)
        assert len(world.oracle.saved_ids) == (4 if down_count else 8)
        assert max(usages) <= max_bytes

    run_script(run_scenario, hub_count=hub_count, storage_cap=50_000)


def test_hubs_that_stay_above_their_caps_keep_saving_until_a_prune_is_due(monkeypatch):
    has_exceeded_caps = asyncio.Event()

    async def offload_after_setup(offloader, offload=Offloader.offload_next_batch):
        await has_exceeded_caps.wait()  # An earlier move could make space at one of the two hubs.
        await offload(offloader)

    monkeypatch.setattr(Offloader, "offload_next_batch", offload_after_setup)

    async def run_scenario(world):
        await asyncio.sleep(10)
        world.hubs[-1].crash()
        for index, size in enumerate([16_000, 16_000, 35_000], 6):  # These IDs give two hubs the same load.
            emptiest_hub = min(world.hubs[:3], key=lambda hub: hub.node.replicas.index.get_stored_bytes())
            await upload_until_saved(world, create_sized_upload(world, index, size), emptiest_hub)
            await asyncio.sleep(10)
        assert sum(hub.node.replicas.get_bytes_under_cap() < 0 for hub in world.hubs[:3]) == 2
        has_exceeded_caps.set()
        for _ in range(4):
            await save_at_site(world, world.sites[0], 1)
        await world.wait_until(lambda: world.oracle.pruned_ids)

    run_script(run_scenario, hub_count=4, storage_cap=50_000)


@pytest.mark.parametrize(("large_cap", "max_bytes"), [(None, 20_000), (10_000_000, 40_000)])
def test_small_hubs_do_not_exceed_their_caps_without_a_bound_while_the_large_ones_are_full(
    hub_options, large_cap, max_bytes
):
    async def run_scenario(world):
        await asyncio.sleep(10)
        for hub in world.hubs[2:]:
            hub.disk.is_full = True
        with contextlib.suppress(TimeoutError):
            for index in range(8):
                await upload_until_saved(world, create_sized_upload(world, index, 9_000))
        stored_sizes = [hub.node.replicas.index.get_stored_bytes() for hub in world.hubs[:2]]
        assert 18_000 < min(stored_sizes) <= max(stored_sizes) <= max_bytes

    set_caps(hub_options, 20_000, 20_000, large_cap, large_cap)
    run_script(run_scenario, hub_count=4)


def test_status_names_a_hub_while_it_is_above_its_cap():
    async def list_problems(world):
        statuses = {hub.name: await world.create_channel(hub).call(GetStatus()) for hub in world.hubs}
        return [problem.split()[0] for problem in _find_cap_problems(statuses)]

    async def run_scenario(world):
        await upload_until_saved(world, create_sized_upload(world, 0, 29_000))
        assert not await list_problems(world)
        for index in (1, 2):  # Six copies of over half a cap do not fit five hubs.
            await upload_until_saved(world, create_sized_upload(world, index, 29_000))
        await asyncio.sleep(20)
        names = [hub.name for hub in world.hubs if hub.node.replicas.get_bytes_under_cap() < 0]
        assert names
        assert await list_problems(world) == names

    run_script(run_scenario, hub_count=5, storage_cap=50_000)
