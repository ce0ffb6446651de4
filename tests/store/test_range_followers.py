"""Where a follower finds a range of a file that is still arriving."""

import asyncio
import contextlib
import random
from pathlib import Path

import pytest

from replayhub.concurrency import run_in_thread
from replayhub.store import incoming as incoming_module
from replayhub.store.disk import DiskVolume
from replayhub.store.files import SegmentFiles
from tests.store.test_incoming import create_segment, generate_chunks

SIZE, MIDDLE = 300_000, 100_000
SEGMENT_ID, DATA = create_segment(random.Random(0), SIZE)


@pytest.fixture
def files(tmp_path, monkeypatch):
    monkeypatch.setattr(incoming_module, "MAX_RANGE_WAIT_SECONDS", 60)
    return SegmentFiles(DiskVolume(tmp_path, is_durable=False), run_in_thread)


def test_range_is_located_once_it_is_hashed_and_the_last_one_after_the_rename(files):
    async def follow_transfer():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(SEGMENT_ID, SIZE) as incoming:
                _, locate_range = stack.enter_context(incoming.open_range_follower())
                await incoming.write_range(1000, DATA[1000:MIDDLE])
                first = asyncio.create_task(locate_range(1000, MIDDLE))
                last = asyncio.create_task(locate_range(MIDDLE, SIZE))
                await asyncio.sleep(0)
                assert not first.done()
                await incoming.write_range(0, DATA[:1000])
                assert Path(await first).read_bytes() == DATA[:MIDDLE]
                await incoming.write_range(MIDDLE, DATA[MIDDLE:])
                await incoming.publish()
                assert not last.done()
            assert await last == files.volume.get_path(SEGMENT_ID)

    asyncio.run(follow_transfer())


def test_no_range_of_a_damaged_file_is_located_after_its_hash_has_failed(files, monkeypatch):
    monkeypatch.setattr(incoming_module, "MAX_RANGE_WAIT_SECONDS", 0)

    async def follow_transfer():
        with contextlib.ExitStack() as stack:
            async with files.create_incoming(SEGMENT_ID, SIZE) as incoming:
                _, locate_range = stack.enter_context(incoming.open_range_follower())
                await incoming.write_range(0, DATA[: MIDDLE - 1] + bytes([DATA[MIDDLE - 1] ^ 1]))
                await incoming.write_range(MIDDLE, DATA[MIDDLE:])
                assert await locate_range(MIDDLE, SIZE) is None
                await incoming.write_range(0, DATA[:MIDDLE])
                await incoming.verify_ranges()
                await incoming.publish()
            assert await locate_range(MIDDLE, SIZE) is None  # This follower may have read the damaged byte.

    asyncio.run(follow_transfer())


def test_file_that_is_received_as_a_stream_is_not_located_because_its_writes_follow_its_reads(files):
    async def follow_transfer():
        async with files.create_incoming(SEGMENT_ID, SIZE) as incoming:
            with incoming.open_range_follower() as (_, locate_range):
                await incoming.receive(generate_chunks(random.Random(0), DATA))
                assert await asyncio.wait_for(locate_range(0, MIDDLE), 30) is None

    asyncio.run(follow_transfer())
