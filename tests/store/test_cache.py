import asyncio
import mmap
import os

import numpy as np
import pytest

from replayhub.concurrency import run_in_thread
from replayhub.segment.encoding import encode_segment
from replayhub.store import cache as cache_module
from replayhub.store.disk import DiskVolume
from replayhub.store.files import SegmentFiles


async def generate_chunks(buffers):
    for buffer in buffers:
        yield buffer


@pytest.mark.parametrize("size", [10, 2**21, 5_000_001])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_read_back_trusts_only_what_the_disk_returns(tmp_path, monkeypatch, size, is_damaged):
    monkeypatch.setattr(cache_module, "READ_BACK_DELAY_SECONDS", 0)
    segment = encode_segment({"x": np.frombuffer(os.urandom(size), np.uint8)}, "liver")
    files = SegmentFiles(DiskVolume(tmp_path, is_durable=False), run_in_thread)

    async def read_back():
        cache = cache_module.SegmentCache(files, lambda: 10**9, lambda _segment_id: None)
        async with files.create_incoming(segment.id, segment.size) as incoming:
            await incoming.receive(generate_chunks(segment.buffers))
            await cache.insert(incoming)
        assert not cache.get_trusted_entry(segment.id).is_read_back
        if is_damaged:
            with open(files.volume.get_path(segment.id), "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:  # noqa: PTH123
                mapping[-1] ^= 1
        await cache.read_back_next()
        return cache.get_trusted_entry(segment.id)

    entry = asyncio.run(read_back())
    assert entry is None if is_damaged else entry.is_read_back
