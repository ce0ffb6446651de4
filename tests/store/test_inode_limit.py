"""The cache leaves inodes for other files, and a lack of them is reported."""

import asyncio
import os
from unittest.mock import Mock

import pytest

from replayhub.concurrency import run_in_thread
from replayhub.errors import StorageFullError
from replayhub.store.cache import SegmentCache
from replayhub.store.deferred_file import MAX_DEFERRED_FILE_BYTES
from replayhub.store.disk import DiskVolume
from replayhub.store.files import SegmentFiles
from tests.store.test_read_errors import store_segment


def test_cache_evicts_one_entry_for_each_missing_inode(tmp_path, monkeypatch):
    async def run_scenario():
        files = SegmentFiles(DiskVolume(tmp_path, is_durable=False), run_in_thread)
        for _ in range(5):
            store_segment(files)
        cache = SegmentCache(files, lambda: 10**9, lambda _segment_id: None)
        await cache.load_entries()
        assert len(cache) == 5
        status = os.statvfs(tmp_path)
        monkeypatch.setattr(os, "statvfs", lambda _path: os.statvfs_result((*status[:5], 800, 253, 253, *status[8:])))
        await cache.reclaim_space(0)
        assert len(cache) == 2

    asyncio.run(run_scenario())


def test_creation_that_fails_despite_free_bytes_is_a_fault(tmp_path):
    async def run_scenario():
        files = SegmentFiles(DiskVolume(tmp_path, is_durable=False), run_in_thread)
        files.volume.create_temporary_file = Mock(side_effect=StorageFullError("The disk is full."))
        with pytest.raises(StorageFullError):
            await files.create_incoming("0" * 64, MAX_DEFERRED_FILE_BYTES + 1).__aenter__()
        assert files.list_faults("cache") == ["It cannot create files in cache. The disk is full."]

    asyncio.run(run_scenario())


@pytest.mark.parametrize(("free_count", "expected_count"), [(240, 5), (62, 3)])
def test_unread_entries_are_evicted_only_for_the_last_inodes(tmp_path, free_count, expected_count):
    async def run_scenario():
        files = SegmentFiles(DiskVolume(tmp_path, is_durable=False), run_in_thread)
        for _ in range(5):
            store_segment(files)
        cache = SegmentCache(files, lambda: 10**9, lambda _segment_id: None)
        await cache.load_entries()
        cache.find_readers = lambda _segment_id: {"learner"}
        files.volume.get_free_inode_count = lambda: free_count
        await cache.reclaim_space(0)
        assert len(cache) == expected_count

    asyncio.run(run_scenario())
