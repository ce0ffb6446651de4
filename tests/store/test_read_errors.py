"""A failed or short read is no evidence of damage, and a check reads the disk rather than the page cache."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path

import pytest

from replayhub.concurrency import run_in_thread
from replayhub.store import disk, small_segments
from replayhub.store.cache import SegmentCache
from replayhub.store.chunks import create_chunk_reader
from replayhub.store.files import SegmentFiles
from replayhub.store.volume import DiskError
from tests.harness import create_segment


@pytest.fixture
def files(tmp_path):
    return SegmentFiles(disk.DiskVolume(tmp_path, is_durable=True), run_in_thread)


def store_segment(files, size_bytes=20_000):
    segment = create_segment(size_bytes=size_bytes)
    small_segments.write_intact(files.volume, {segment.id: b"".join(segment.buffers)})
    return segment.id


def inject_bad_block(monkeypatch, bad_offset):
    """Like Linux, return the bytes before `bad_offset` without an error, and fail a read that starts there."""
    pread = os.pread

    def read_until_bad_block(descriptor, length, offset):
        if offset == bad_offset:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, min(length, bad_offset - offset) if offset < bad_offset else length, offset)

    monkeypatch.setattr(os, "pread", read_until_bad_block)


def test_bad_block_makes_a_file_unreadable_and_not_damaged(files, monkeypatch):
    segment_id = store_segment(files)
    inject_bad_block(monkeypatch, 8192)
    with pytest.raises(DiskError, match="Input/output error"):
        asyncio.run(files.verify_file(segment_id))


def test_verification_continues_after_short_reads(files, monkeypatch):
    segment_id, pread = store_segment(files), os.pread
    monkeypatch.setattr(os, "pread", lambda descriptor, length, offset: pread(descriptor, min(length, 4096), offset))
    assert asyncio.run(files.verify_file(segment_id))


def test_cache_keeps_an_unreadable_file_and_serves_it_once_it_is_readable(files, monkeypatch):
    async def run_scenario():
        segment_id, cache = store_segment(files), SegmentCache(files, lambda: 10**9, lambda _segment_id: None)
        await cache.load_entries()
        assert await cache.verify_entry(segment_id)
        with monkeypatch.context() as patches:
            inject_bad_block(patches, 0)
            assert not await cache.verify_entry(segment_id)
            assert not cache.is_ready(segment_id)
        assert await cache.verify_entry(segment_id)

    asyncio.run(run_scenario())


def test_cache_loads_the_directories_beside_an_unreadable_one(files):
    segment_id, cache = store_segment(files), SegmentCache(files, lambda: 10**9, lambda _segment_id: None)
    path = files.volume.root / ("01" if segment_id.startswith("00") else "00")
    path.symlink_to(path)  # Unlike a mode of 000, the loop also fails for root.
    asyncio.run(cache.load_entries())
    assert segment_id in cache


@pytest.mark.parametrize("name", ["tmp", "quarantine", "00"])
@pytest.mark.parametrize("create_entry", [Path.touch, lambda path: path.symlink_to(path)], ids=["file", "loop"])
def test_volume_opens_with_an_unusable_directory(tmp_path, name, create_entry):
    create_entry(tmp_path / name)
    volume = disk.DiskVolume(tmp_path, is_durable=True)
    file = volume.create_temporary_file()
    file.publish("f" * 64)
    file.close()
    assert volume.list_ids("ff") == ["f" * 64]


@pytest.mark.parametrize("is_batched", [False, True])
def test_check_finds_damage_beneath_cached_pages_where_direct_io_is_ignored(files, monkeypatch, is_batched):
    """As on ext4 with `data=journal`, reads return the intact pages until the file is evicted from the page cache."""
    segment_id = store_segment(files)
    path = Path(files.volume.get_path(segment_id))

    def expose_damage(_descriptor, offset, length, advice):
        if (offset, length, advice) == (0, 0, os.POSIX_FADV_DONTNEED):
            content = bytearray(path.read_bytes())
            content[-1] ^= 1
            path.write_bytes(content)

    monkeypatch.setattr(os, "posix_fadvise", expose_damage)
    assert asyncio.run(files.verify_file(segment_id))
    if is_batched:
        assert not small_segments.read_intact(files.volume, [segment_id])
    else:
        assert not asyncio.run(files.verify_file(segment_id, from_disk=True))


@pytest.mark.parametrize("method_name", ["stat", "read_bytes"])
def test_unreadable_metadata_file_keeps_its_name(files, monkeypatch, method_name):
    files.volume.write_metadata("publications", {"intact": b"1", "unreadable": b"2"})
    method = getattr(Path, method_name)

    def fail_for_one_file(path, **options):
        if path.name == "unreadable":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return method(path, **options)

    monkeypatch.setattr(Path, method_name, fail_for_one_file)
    assert files.volume.read_metadata("publications") == {"intact": b"1", "unreadable": b""}


def test_segment_is_served_by_a_python_build_without_rwf_nowait(files, monkeypatch):
    async def read_segment(file):
        return b"".join([chunk async for chunk in create_chunk_reader(file, run_in_thread)(0, file.size)])

    segment = create_segment()
    small_segments.write_intact(files.volume, {segment.id: b"".join(segment.buffers)})
    monkeypatch.delattr(os, "RWF_NOWAIT", raising=False)
    with contextlib.closing(files.volume.open_file(segment.id)) as file:
        assert asyncio.run(read_segment(file)) == b"".join(segment.buffers)
