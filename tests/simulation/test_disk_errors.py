"""Files that the disk cannot open, read or delete, or that differ from their pages in memory."""

import asyncio
import random
from unittest.mock import AsyncMock, Mock

import pytest

from replayhub.errors import UnavailableError
from replayhub.hub.replicas.index import ReplicaState
from replayhub.hub.replicas.scrub import Scrubber
from replayhub.store.small_segments import SYNC_GROUP_LENGTH, write_intact
from replayhub.store.volume import DiskError
from replayhub.transport.messages.admin import ScrubReplicas
from tests.harness import create_segment
from tests.harness.coroutines import run_simulated
from tests.harness.scripted_world import run_script
from tests.simulation.disk import Disk, Inode, SimulatedFile, SimulatedVolume


def raise_disk_error(*_arguments):
    raise DiskError("A disk operation failed: Input/output error.")


@pytest.fixture(params=["open", "read"])
def unreadable_inodes(request, monkeypatch):
    inodes, open_file = set(), SimulatedVolume.open_file

    def open_faulty_file(volume, segment_id):
        file = open_file(volume, segment_id)
        if volume.directory.names.get(segment_id) in inodes:
            if request.param == "open":
                raise_disk_error()
            file.read = file.read_cached = raise_disk_error
        return file

    monkeypatch.setattr(SimulatedVolume, "open_file", open_faulty_file)
    monkeypatch.setattr(SimulatedVolume, "open_uncached", open_faulty_file)
    return inodes


@pytest.fixture
def unwritten_inodes(monkeypatch):
    """The page cache has the bytes of these inodes, and the disk has zeros."""
    inodes = set()

    def open_uncached(volume, segment_id):
        inode = volume.directory.names.get(segment_id)
        return SimulatedFile(volume, Inode(bytes(len(inode.data)))) if inode in inodes else volume.open_file(segment_id)

    monkeypatch.setattr(SimulatedVolume, "open_uncached", open_uncached)
    return inodes


async def download_segment(channel, segment_id):
    async with channel.get_segment(segment_id) as download:
        return b"".join([chunk async for chunk in download.chunks])


async def queue_segments(world, count):
    """Return the inodes of new outbox files by ID. The first site is left partitioned."""
    world.partition_machines(world.sites[:1])
    await asyncio.sleep(10)
    for index in range(count):
        await world.publish_segment(world.create_upload(index))
    return dict(world.sites[0].disk.durable.names)


@pytest.mark.parametrize("detector", ["scrub", "download"])
def test_unreadable_replica_is_replaced(unreadable_inodes, detector):
    async def run_scenario(world):
        segment_id = min(await world.save_segments(3))
        channel, files = world.create_channel(world.hubs[0]), world.hubs[0].disk.durable.names
        unreadable_inodes.add(files[segment_id])
        if detector == "scrub":
            page = await channel.call(ScrubReplicas())
            assert (page.checked_count, page.faulty_ids) == (3, [segment_id])
        else:
            with pytest.raises(UnavailableError):
                await download_segment(channel, segment_id)
        await world.wait_until(lambda: files[segment_id] not in unreadable_inodes)
        assert await download_segment(channel, segment_id) == world.oracle.payloads[segment_id]

    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize("orphan_indexes", [[0], [1], [2], [0, 1, 2]])
def test_scrub_hashes_the_files_that_it_adopts(orphan_indexes):
    async def run_scenario(world):
        segment_ids, hub = sorted(await world.save_segments(3)), world.hubs[0]
        orphan_ids = [segment_ids[index] for index in orphan_indexes]
        await asyncio.sleep(30)  # The checks that follow each upload have ended.
        world.oracle.has_unrepaired_loss = True
        for segment_id in orphan_ids:
            inode = hub.disk.durable.names[segment_id]
            inode.data = inode.data[::-1]
        await hub.process.start_task(hub.node.replicas.index.delete_rows(orphan_ids))
        page = await world.create_channel(hub).call(ScrubReplicas())
        assert (page.checked_count, page.faulty_ids, page.next_page_token) == (3, orphan_ids, None)

    run_script(run_scenario, hub_count=2)


def test_last_copy_survives_a_transient_read_error(unreadable_inodes):
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        hub, wiped_hub = world.hubs
        wiped_hub.replace_disk()
        world.oracle.has_unrepaired_loss = True
        unreadable_inodes.add(hub.disk.durable.names[segment_id])
        assert (await world.create_channel(hub).call(ScrubReplicas())).faulty_ids == [segment_id]
        await asyncio.sleep(5)
        assert hub.node.replicas.index.get_state(segment_id) == ReplicaState.MISSING
        unreadable_inodes.clear()
        await world.start_machines()
        assert world.oracle.count_copies(segment_id) == 2

    run_script(run_scenario, hub_count=2)


def test_two_unreadable_replicas_are_retried_with_back_off(unreadable_inodes):
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        world.partition_machines(world.sites)  # Their cached copies would end the retries.
        unreadable_inodes.update(hub.disk.durable.names[segment_id] for hub in world.hubs)
        await world.create_channel(world.hubs[0]).call(ScrubReplicas())
        index = world.hubs[0].node.replicas.index
        await world.wait_until(lambda: index.get_replicas([segment_id])[0].attempt_count >= 5)

    run_script(run_scenario, hub_count=2)


def test_unreadable_outbox_files_stay_queued_and_block_nothing(unreadable_inodes):
    async def run_scenario(world):
        inodes = await queue_segments(world, 6)
        readable_id, _ = inodes.popitem()
        unreadable_inodes.update(inodes.values())
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: readable_id in world.oracle.saved_ids)
        unreadable_inodes.clear()
        await world.wait_until(lambda: inodes.keys() <= world.oracle.saved_ids)

    run_script(run_scenario)


def test_unreadable_cache_file_is_fetched_again(unreadable_inodes):
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        channel = world.create_channel(world.sites[1])
        content = await download_segment(channel, segment_id)
        unreadable_inodes.add(world.sites[1].disk.cache.names[segment_id])
        with pytest.raises(UnavailableError):
            await download_segment(channel, segment_id)
        assert await download_segment(channel, segment_id) == content

    run_script(run_scenario)


def test_undeletable_file_blocks_no_transfer_and_no_other_deletion(monkeypatch):
    async def run_scenario(world):
        undeletable_id, other_id = sorted(await world.save_segments(2))
        delete_files = SimulatedVolume.delete_files

        def delete_other_files(volume, segment_ids):
            (raise_disk_error if undeletable_id in segment_ids else delete_files)(volume, segment_ids)

        with monkeypatch.context() as patches:
            patches.setattr(SimulatedVolume, "delete_files", delete_other_files)
            await world.prune_segments(world.hubs[0], [undeletable_id, other_id])
            await asyncio.sleep(5)
            assert not world.list_holders(other_id)
            await world.publish_segment(upload := world.create_upload(2))
            await world.wait_until(lambda: upload.id in world.oracle.saved_ids)
        await world.wait_until_settled()
        assert not world.list_holders(undeletable_id)

    run_script(run_scenario)


@pytest.mark.parametrize("max_small_bytes", [0, 10_000])
def test_scrub_reads_the_disk(unwritten_inodes, monkeypatch, max_small_bytes):
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        unwritten_inodes.add(world.hubs[0].disk.durable.names[segment_id])
        assert (await world.create_channel(world.hubs[0]).call(ScrubReplicas())).faulty_ids == [segment_id]

    monkeypatch.setattr("replayhub.hub.replicas.scrub.MAX_SMALL_SEGMENT_BYTES", max_small_bytes)
    monkeypatch.setattr(SimulatedVolume, "quarantine_file", lambda *_: None)  # The oracle sees only the intact pages.
    run_script(run_scenario, hub_count=2)


def test_outbox_file_that_is_intact_only_in_memory_is_saved(unwritten_inodes):
    async def run_scenario(world):
        ((segment_id, inode),) = (await queue_segments(world, 1)).items()
        unwritten_inodes.add(inode)
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: segment_id in world.oracle.saved_ids)

    run_script(run_scenario)


def test_batch_that_fails_midway_syncs_the_names_that_it_created(monkeypatch):
    disk = Disk()
    volume = SimulatedVolume(disk, disk.durable, random.Random(0))
    segments = [create_segment() for _ in range(SYNC_GROUP_LENGTH + 1)]
    sync_inode = volume.sync_inode
    monkeypatch.setattr(
        volume, "sync_inode", lambda inode: (raise_disk_error if disk.durable.names else sync_inode)(inode)
    )
    with pytest.raises(DiskError):
        write_intact(volume, {segment.id: b"".join(segment.buffers) for segment in segments})
    assert list(disk.durable.synced_names) == [segment.id for segment in segments[:-1]]


async def scrub_slow_disk(sizes, thread_wait_seconds=0.0, damaged_indexes=()):
    """Scrub a disk that serves one read at a time. Return the indexes of the replicas read, and of the faulty ones."""
    rows = {
        f"{index:064x}": Mock(id=f"{index:064x}", size=size, state=ReplicaState.HELD, index=index)
        for index, size in enumerate(sizes)
    }
    disk_lock, read_indexes, faulty_indexes = asyncio.Lock(), [], []

    async def read_slowly(segment_ids):
        await asyncio.sleep(thread_wait_seconds)
        async with disk_lock:
            await asyncio.sleep(sum(0.15 + rows[segment_id].size / 5e6 for segment_id in segment_ids))
        read_indexes.extend(rows[segment_id].index for segment_id in segment_ids)
        return [segment_id for segment_id in segment_ids if rows[segment_id].index not in damaged_indexes]

    async def verify_slowly(segment_id, **_options):
        if not (intact_ids := await read_slowly([segment_id])):
            rows[segment_id].state = ReplicaState.MISSING
        return intact_ids

    replicas = AsyncMock(read_small_replicas=read_slowly, verify_replica=verify_slowly)
    replicas.adopt_files = lambda _shard: asyncio.sleep(0.3)
    replicas.index.list_page = lambda after_id, limit: [row for row in rows.values() if row.id > after_id][:limit]
    replicas.index.get_state = lambda segment_id: rows[segment_id].state
    scrubber, page_token, checked_count = Scrubber(None, replicas, 1, 0), "", 0
    while page_token is not None:
        page = await asyncio.wait_for(scrubber.handle_scrub(None, ScrubReplicas(page_token)), 30)
        page_token, checked_count = page.next_page_token, checked_count + page.checked_count
        faulty_indexes += [rows[segment_id].index for segment_id in page.faulty_ids]
    assert checked_count == len(rows)
    return read_indexes, faulty_indexes


@pytest.mark.parametrize("sizes", [[40_000_000] * 30, [1000] * 600, [100_000] * 600, ([1000] * 9 + [40_000_000]) * 60])
@run_simulated
async def test_scrub_of_a_slow_disk_answers_in_time_and_reads_each_replica_once(sizes):
    assert await scrub_slow_disk(sizes) == (list(range(len(sizes))), [])


@run_simulated
async def test_scrub_of_a_busy_hub_overlaps_its_waits_for_threads():
    scrub = scrub_slow_disk([1_000_000] * 100, thread_wait_seconds=1.0, damaged_indexes={0, 8, 9, 99})
    assert await asyncio.wait_for(scrub, 60) == (list(range(100)), [0, 8, 9, 99])  # The disk alone needs 35 s.


def test_prune_deletes_an_unreadable_file_whose_replica_was_abandoned(monkeypatch):
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        await asyncio.sleep(30)
        hub = next(hub for hub in world.hubs if segment_id in hub.disk.durable.names)
        with monkeypatch.context() as patch:
            for name in ("open_file", "open_uncached", "sync_names"):
                patch.setattr(hub.node.durable_files.volume, name, raise_disk_error)
            await hub.process.start_task(hub.node.replicas.verify_replica(segment_id))
            await world.wait_until(lambda: hub.node.replicas.index.get_state(segment_id) is None)
            # A holder's next request would create another row, and hide the deleted one.
            monkeypatch.setattr(hub.node.replicas.index, "insert_missing", AsyncMock())
            await asyncio.sleep(30)
        await world.prune_segments(hub, [segment_id])
        await asyncio.sleep(10)
        assert segment_id not in hub.disk.durable.names

    run_script(run_scenario, hub_count=3)


def test_repair_into_an_inaccessible_directory_backs_off(world, monkeypatch):
    [segment_id] = world.add_segments(1)
    world.advance_time(30)
    hub, attempt_times = world.list_holders(segment_id)[0], []
    volume = hub.node.durable_files.volume

    def record_attempt(*_arguments):
        attempt_times.append(world.loop.time())
        raise_disk_error()

    monkeypatch.setattr(volume, "open_file", raise_disk_error)
    monkeypatch.setattr(volume, "open_uncached", raise_disk_error)
    monkeypatch.setattr(volume, "sync_names", record_attempt)
    world.run_coroutine(hub.node.replicas.verify_replica(segment_id), hub)
    world.advance_time(60)
    assert len(attempt_times) < 30
