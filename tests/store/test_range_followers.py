"""Where a follower finds a range of a file that is still arriving."""

import asyncio
import contextlib
import random
from pathlib import Path

import pytest

from replayhub.concurrency import run_in_thread
from replayhub.errors import UnavailableError
from replayhub.store.chunks import read_range
from replayhub.store.deferred_file import MAX_DEFERRED_FILE_BYTES
from replayhub.store.disk import DiskVolume
from replayhub.store.files import SegmentFiles
from tests.store.test_incoming import create_segment, generate_chunks

SIZE, MIDDLE = MAX_DEFERRED_FILE_BYTES + 50_000, 100_000  # A smaller file is read from memory, and has no path.
DEFERRED_SIZE = 300_000
SEGMENT_ID, DATA = create_segment(random.Random(0), SIZE)


@pytest.fixture
def files(tmp_path):
    return SegmentFiles(DiskVolume(tmp_path, is_durable=False), run_in_thread)


def test_range_is_served_once_it_is_written_and_located_unless_a_rename_is_due(files):
    async def follow_transfer():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(SEGMENT_ID, SIZE) as incoming:
                read_chunks, locate_range, prepare_range = stack.enter_context(incoming.open_range_follower())
                preparation = asyncio.create_task(prepare_range(1000, SIZE))
                await incoming.write_ranges({MIDDLE: [DATA[MIDDLE:]]})
                await asyncio.sleep(0)
                assert not preparation.done()
                assert await locate_range(1000, SIZE) is None
                await incoming.write_ranges({1000: [DATA[1000:MIDDLE]]})
                assert await preparation > 0
                assert Path(await locate_range(1000, SIZE)).read_bytes()[1000:] == DATA[1000:]
                assert await read_range(read_chunks, 1000, SIZE) == DATA[1000:]
                await incoming.write_ranges({0: [DATA[:1000]]})
                assert await locate_range(MIDDLE, SIZE) is None
                await incoming.publish()
            assert await locate_range(MIDDLE, SIZE) == files.volume.get_path(SEGMENT_ID)

    asyncio.run(follow_transfer())


@pytest.mark.parametrize("size", [DEFERRED_SIZE, SIZE])
def test_no_range_of_a_damaged_file_is_served_after_its_hash_has_failed(files, size):
    segment_id, data = create_segment(random.Random(0), size)

    async def follow_transfer():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(segment_id, size) as incoming:
                read_chunks, locate_range, prepare_range = stack.enter_context(incoming.open_range_follower())
                whole_read = asyncio.create_task(read_range(read_chunks, 0, size))
                await incoming.write_ranges({0: [data[: MIDDLE - 1] + bytes([data[MIDDLE - 1] ^ 1])]})
                await incoming.write_ranges({MIDDLE: [data[MIDDLE:]]})
                assert await locate_range(MIDDLE, size) is None
                for read in (whole_read, prepare_range(0, MIDDLE), read_range(read_chunks, MIDDLE, size)):
                    with pytest.raises(UnavailableError, match="aborted"):
                        await read
                await incoming.write_ranges({0: [data[:MIDDLE]]})
                await incoming.verify_ranges()
                await incoming.publish()
            assert await locate_range(MIDDLE, size) is None  # This follower may have read the damaged byte.

    asyncio.run(follow_transfer())


@pytest.mark.parametrize("size", [DEFERRED_SIZE, SIZE])
def test_wait_for_a_missing_range_ends_with_the_transfer(files, size):
    segment_id, data = create_segment(random.Random(0), size)

    async def follow_transfer():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(segment_id, size) as incoming:
                _, _, prepare_range = stack.enter_context(incoming.open_range_follower())
                preparation = asyncio.create_task(prepare_range(MIDDLE, size))
                await incoming.write_ranges({0: [data[:MIDDLE]]})
            with pytest.raises(UnavailableError, match="aborted"):
                await preparation

    asyncio.run(follow_transfer())


@pytest.mark.parametrize("size", [DEFERRED_SIZE, SIZE])
def test_file_that_is_received_as_a_stream_is_not_located_because_its_writes_follow_its_reads(files, size):
    segment_id, data = create_segment(random.Random(0), size)

    async def follow_transfer():
        async with files.create_incoming(segment_id, size) as incoming:
            with incoming.open_range_follower() as (_, locate_range, _):
                await incoming.receive(generate_chunks(random.Random(0), data))
                assert await asyncio.wait_for(locate_range(0, MIDDLE), 30) is None

    asyncio.run(follow_transfer())


def test_range_of_a_deferred_file_is_served_once_it_is_written(files):
    segment_id, data = create_segment(random.Random(0), size := DEFERRED_SIZE)

    async def follow_transfer():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(segment_id, size) as incoming:
                read_chunks, locate_range, prepare_range = stack.enter_context(incoming.open_range_follower())
                preparation = asyncio.create_task(prepare_range(1000, size))
                await incoming.write_ranges({MIDDLE: [data[MIDDLE:]]})
                await asyncio.sleep(0)
                assert not preparation.done()
                await incoming.write_ranges({1000: [data[1000:MIDDLE]]})
                assert await preparation > 0
                assert await locate_range(1000, size) is None
                assert await read_range(read_chunks, 1000, size) == data[1000:]
                await incoming.write_ranges({0: [data[:1000]]})
                await incoming.publish()
            assert await read_range(read_chunks, 0, size) == data

    asyncio.run(follow_transfer())
