"""The write pipeline on a real file system, with direct I/O."""

import asyncio
import contextlib
import random
from pathlib import Path

import numpy as np
import pytest

from replayhub.concurrency import cancel_tasks, get_time, run_in_thread
from replayhub.errors import InvalidSegmentError, StorageFullError, UnavailableError
from replayhub.segment.encoding import encode_segment
from replayhub.segment.header import MAX_HEADER_BYTES
from replayhub.store import files as files_module
from replayhub.store import incoming as incoming_module
from replayhub.store.blocks import BLOCK_BYTES, allocate_block
from replayhub.store.chunks import READ_CHUNK_BYTES, UPLOAD_CHUNK_BYTES
from replayhub.store.disk import DiskTemporaryFile, DiskVolume
from replayhub.store.files import SegmentFiles
from tests.harness.coroutines import run_simulated


def create_segment(generator, size):
    """Return the ID and the bytes of a segment of exactly `size` bytes."""
    header_bytes = encode_segment({"x": np.zeros(size - 150, np.uint8)}, "liver").size - (size - 150)
    segment = encode_segment({"x": np.frombuffer(generator.randbytes(size - header_bytes), np.uint8)}, "liver")
    assert segment.size == size
    return segment.id, b"".join(segment.buffers)


async def generate_chunks(generator, data, offset=0):
    while offset < len(data):
        length = generator.choice([0, 1, 4097, 400_000, 3_000_000])
        yield data[offset : offset + length]
        offset += length


async def collect_chunks(chunks):
    return b"".join([chunk async for chunk in chunks])  # Every chunk stays referenced, and so must stay intact.


@pytest.mark.parametrize("is_durable", [False, True])
@pytest.mark.parametrize("size", [5000, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 5 * BLOCK_BYTES + 4095])
def test_interrupted_transfer_reaches_the_file_and_all_followers(tmp_path, monkeypatch, size, is_durable):
    generator = random.Random(size + is_durable)
    monkeypatch.setattr(files_module, "MAX_TRANSFER_BLOCK_COUNT", 1 + is_durable)
    monkeypatch.setattr(incoming_module, "MAX_BATCH_SECONDS", generator.choice([0, 60]))
    segment_id, data = create_segment(generator, size)
    files = SegmentFiles(DiskVolume(tmp_path, is_durable=is_durable), run_in_thread)

    async def transfer_segment():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(segment_id, size) as incoming:
                followers = [
                    stack.enter_context(incoming.open_follower(chunk_bytes))
                    for chunk_bytes in (READ_CHUNK_BYTES, UPLOAD_CHUNK_BYTES)
                ]
                early_reads = asyncio.gather(*(collect_chunks(follow(0, size)) for follow in followers))
                while incoming.received_bytes < size // 2:
                    chunks = generate_chunks(generator, data[:-1], incoming.received_bytes)
                    task = asyncio.create_task(incoming.receive(chunks))
                    await asyncio.sleep(0)
                    await cancel_tasks([task])
                await incoming.receive(generate_chunks(generator, data, incoming.received_bytes))
                await incoming.publish()
            assert await early_reads == [data, data]
            assert [await collect_chunks(follow(4001, size)) for follow in followers] == [data[4001:]] * 2

    asyncio.run(transfer_segment())
    assert Path(files.volume.get_path(segment_id)).read_bytes() == data


def test_failed_write_fails_the_transfer_and_its_followers(tmp_path, monkeypatch):
    generator, write_data = random.Random(0), DiskTemporaryFile.write
    segment_id, data = create_segment(generator, 3 * BLOCK_BYTES)
    files = SegmentFiles(DiskVolume(tmp_path, is_durable=True), run_in_thread)

    def fail_first_block(file, offset, block):
        if offset == 0:
            raise StorageFullError("The disk is full.")
        write_data(file, offset, block)

    async def transfer_segment():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(segment_id, len(data)) as incoming:
                follow_chunks = stack.enter_context(incoming.open_follower())
                with pytest.raises(StorageFullError):
                    await incoming.receive(generate_chunks(generator, data))
            with pytest.raises(UnavailableError, match="aborted"):
                await anext(follow_chunks(0, 100))

    monkeypatch.setattr(DiskTemporaryFile, "write", fail_first_block)
    asyncio.run(transfer_segment())
    assert not list((tmp_path / "tmp").iterdir())


def test_block_is_reused_only_after_its_last_view_is_released():
    view = allocate_block()[10:14]
    view[:] = b"kept"
    other_block = allocate_block()
    other_block[10:14] = b"lost"
    assert view == b"kept"
    del view
    assert allocate_block()[10:14] == b"kept"


@pytest.mark.parametrize("is_durable", [False, True])
@pytest.mark.parametrize("damaged_index", [None, 0, 3])
@pytest.mark.parametrize("group_length", [1, 2, 4])
def test_ranges_in_any_order_are_verified_and_damaged_ones_replaced(tmp_path, is_durable, damaged_index, group_length):
    generator, size, range_bytes = random.Random(f"{is_durable}/{damaged_index}"), 5_000_001, 1_000_000
    segment_id, data = create_segment(generator, size)
    files = SegmentFiles(DiskVolume(tmp_path, is_durable=is_durable), run_in_thread)
    ranges = {start: data[start : start + range_bytes] for start in range(0, size, range_bytes)}

    def split_range(start):
        view = memoryview(bytes(range_bytes) if start // range_bytes == damaged_index else ranges[start])
        return view[:7], view[7:300_000], view[300_000:]

    async def transfer_segment():
        async with files.create_incoming(segment_id, size) as incoming:
            with incoming.open_follower() as follow_chunks:
                follower = asyncio.create_task(collect_chunks(follow_chunks(0, size)))
                starts = generator.sample(list(ranges), len(ranges))
                for index in range(0, len(starts), group_length):
                    await incoming.write_ranges({start: split_range(start) for start in starts[index:][:group_length]})
                if damaged_index is None:
                    await incoming.verify_ranges()
                    assert await follower == data
                else:
                    with pytest.raises(InvalidSegmentError):
                        await incoming.verify_ranges()
                    incoming.discard_hash()
                    await incoming.write_ranges({damaged_index * range_bytes: [ranges[damaged_index * range_bytes]]})
                    await incoming.verify_ranges()
                    with pytest.raises(UnavailableError, match="aborted"):
                        await follower
            await incoming.publish()

    asyncio.run(transfer_segment())
    assert next(tmp_path.rglob(segment_id)).read_bytes() == data


def test_waiting_blocks_are_hashed_together_so_that_a_busy_event_loop_does_not_limit_the_rate(tmp_path):
    segment_id, data = create_segment(random.Random(0), 3 * files_module.MAX_TRANSFER_BLOCK_COUNT * BLOCK_BYTES)

    async def run_after_a_second(function):
        await asyncio.sleep(1)
        return function()

    async def yield_data():
        yield data

    @run_simulated
    async def measure_transfer():
        files = SegmentFiles(DiskVolume(tmp_path, is_durable=True), run_after_a_second)
        async with files.create_incoming(segment_id, len(data)) as incoming:
            start_time = get_time()
            await incoming.receive(yield_data())
            seconds = get_time() - start_time
            await incoming.publish()
        assert seconds == pytest.approx(6)  # One hash and one round of writes for each third.
        assert Path(files.volume.get_path(segment_id)).read_bytes() == data

    measure_transfer()


@pytest.mark.parametrize("last_block_bytes", [BLOCK_BYTES, BLOCK_BYTES - 5])
def test_retained_blocks_are_the_senders_own_and_outlast_the_transfer(tmp_path, last_block_bytes):
    segment_id, data = create_segment(random.Random(0), 19 * BLOCK_BYTES + last_block_bytes)
    blocks = [allocate_block() for _ in range(19)] + [allocate_block()[:last_block_bytes]]

    async def yield_blocks():
        for index, block in enumerate(blocks):
            block[:] = data[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]
            yield block

    async def transfer_segment():
        files = SegmentFiles(DiskVolume(tmp_path, is_durable=True), run_in_thread)
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(segment_id, len(data)) as incoming:
                follow_chunks = stack.enter_context(incoming.open_follower(UPLOAD_CHUNK_BYTES))
                retention = contextlib.ExitStack()
                retention.enter_context(incoming.retain_blocks())
                await incoming.receive(yield_blocks())
                await incoming.publish_durably()
            with retention:
                chunks = [chunk async for chunk in follow_chunks(0, len(data))]
                assert all(chunk.obj is block.obj for chunk, block in zip(chunks, blocks, strict=True))
            chunks = [chunk async for chunk in follow_chunks(0, len(data))]
            assert not any(chunk.obj is block.obj for chunk, block in zip(chunks, blocks, strict=True))
            assert b"".join(chunks) == data

    asyncio.run(transfer_segment())


def test_header_is_readable_before_later_bytes_are_hashed(tmp_path):
    segment_id, data = create_segment(random.Random(0), 2 * BLOCK_BYTES)

    async def run_after_a_second(function):
        await asyncio.sleep(1)
        return function()

    async def yield_header_first():
        yield data[:MAX_HEADER_BYTES]
        yield data[MAX_HEADER_BYTES:]

    @run_simulated
    async def measure_header():
        files = SegmentFiles(DiskVolume(tmp_path, is_durable=True), run_after_a_second)
        async with files.create_incoming(segment_id, len(data)) as incoming:
            start_time, arrival = get_time(), asyncio.create_task(incoming.receive(yield_header_first()))
            assert await incoming.wait_until_readable(0) == MAX_HEADER_BYTES
            assert get_time() == start_time
            await arrival
            await incoming.publish()
        assert Path(files.volume.get_path(segment_id)).read_bytes() == data

    measure_header()
