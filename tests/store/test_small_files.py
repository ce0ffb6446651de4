"""Small files on a real file system: batches in a cache, and uploads whose file is created late."""

import asyncio
import tracemalloc

import pytest
import zstandard

from replayhub.concurrency import run_in_thread
from replayhub.errors import InvalidSegmentError, SegmentPrunedError
from replayhub.store import cache as cache_module
from replayhub.store.chunks import read_range
from replayhub.store.decoding_cache import DecodingCache
from replayhub.store.disk import DiskVolume
from replayhub.store.files import SegmentFiles
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES
from replayhub.store.volume import DiskError
from tests.harness.coroutines import run_async
from tests.harness.stored_files import build_stored_file, create_transitions, iterate_chunks, serialize_arrays


class CountingRunner:
    call_count = 0

    async def __call__(self, function):
        self.call_count += 1
        return await run_in_thread(function)


def create_segments(count, size_bytes=10_000):
    return [serialize_arrays(create_transitions(size_bytes)) for _ in range(count)]


def create_cache(directory, runner=run_in_thread, pruned_ids=()):
    def check_not_pruned(segment_id):
        if segment_id in pruned_ids:
            raise SegmentPrunedError(segment_id)

    files = SegmentFiles(DiskVolume(directory, is_durable=False), runner)
    return DecodingCache(files, lambda: 10**9, check_not_pruned)


@run_async
async def test_site_caches_the_valid_members_of_a_batch_in_one_blocking_call(tmp_path):
    raw, compressed, damaged, forged, endless, pruned = create_segments(6)
    [large] = create_segments(1, 2 * MAX_BATCHED_SEGMENT_BYTES)
    contents = {
        raw[0]: raw[1],
        compressed[0]: build_stored_file(compressed[1]),
        damaged[0]: damaged[1][:-20] + b"\xff" + damaged[1][-19:],
        forged[0]: build_stored_file(forged[1], zstandard.compress(raw[1])),
        endless[0]: build_stored_file(endless[1], zstandard.compress(endless[1] + bytes(100_000_000))),
        large[0]: build_stored_file(large[1]),
        pruned[0]: pruned[1],
    }
    cache = create_cache(tmp_path, runner := CountingRunner(), [pruned[0]])

    tracemalloc.start()
    try:
        errors = await cache.insert_small_files(contents)
        assert tracemalloc.get_traced_memory()[1] < 10_000_000
    finally:
        tracemalloc.stop()

    expected_types = dict.fromkeys([damaged[0], forged[0], endless[0], large[0]], InvalidSegmentError)
    assert {key: type(error) for key, error in errors.items()} == expected_types | {pruned[0]: SegmentPrunedError}
    assert (runner.call_count, cache.used_bytes) == (1, len(raw[1]) + len(compressed[1]))
    await cache.delete_discarded()
    assert {path.name: path.read_bytes() for path in tmp_path.glob("*/*")} == dict([raw, compressed])


@run_async
async def test_batches_do_not_grow_a_cache_beyond_its_entry_count(tmp_path, monkeypatch):
    monkeypatch.setattr(cache_module, "MAX_ENTRY_COUNT", 10)
    cache = create_cache(tmp_path)
    for _ in range(5):
        assert not await cache.insert_small_files(dict(create_segments(8)))
    assert len(cache) <= 10 + 8


@run_async
async def test_small_upload_is_forwarded_while_the_disk_is_stalled(tmp_path):
    [(segment_id, data)], is_disk_running, runner = create_segments(1), asyncio.Event(), CountingRunner()

    async def run_blocking(function):
        await is_disk_running.wait()
        return await runner(function)

    files = SegmentFiles(DiskVolume(tmp_path, is_durable=True), run_blocking)
    async with asyncio.timeout(30), files.create_incoming(segment_id, len(data)) as incoming:
        with incoming.open_follower() as follow_chunks:
            receiving = asyncio.create_task(incoming.receive(iterate_chunks(data)))
            assert await read_range(follow_chunks, 0, len(data)) == data
            is_disk_running.set()
            await receiving
            await incoming.publish_durably()
            incoming.close()
            assert await read_range(follow_chunks, 0, len(data)) == data
    assert runner.call_count == 3
    assert {path.name: path.read_bytes() for path in tmp_path.glob("*/*")} == {segment_id: data}


@run_async
async def test_failed_creation_of_a_small_file_is_reported_and_refuses_the_next_upload(tmp_path):
    [(segment_id, data)] = create_segments(1)
    files = SegmentFiles(DiskVolume(tmp_path, is_durable=True), run_in_thread)
    (tmp_path / "tmp").rmdir()
    with pytest.raises(DiskError):
        async with files.create_incoming(segment_id, len(data)) as incoming:
            await incoming.receive(iterate_chunks(data))
    assert files.get_creation_error()
    with pytest.raises(DiskError):
        async with files.create_incoming(segment_id, len(data)):
            pass
