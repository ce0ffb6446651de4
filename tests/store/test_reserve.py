"""A quota fails writes with EDQUOT although the disk reports free space."""

import asyncio
import contextlib
import errno
import os

import pytest

from replayhub.catalog.database import Database
from replayhub.concurrency import cancel_tasks, run_in_thread
from replayhub.errors import StorageFullError
from replayhub.store.reserve import RESERVE_BYTES, ReserveFile
from tests.harness.coroutines import run_async


@run_async
async def test_catalog_at_its_quota_gets_space_from_the_reserve_each_time(tmp_path, monkeypatch):
    def write_within_quota(*arguments, write=os.pwrite):
        if (tmp_path / "reserve").stat().st_size == RESERVE_BYTES:
            raise OSError(errno.EDQUOT, os.strerror(errno.EDQUOT))
        return write(*arguments)

    monkeypatch.setattr("replayhub.store.reserve.ALLOCATION_DELAY_SECONDS", 0)
    reserve = ReserveFile(tmp_path / "reserve")
    database = Database(tmp_path / "catalog.db", run_in_thread, release_reserve=reserve.release_space)
    monkeypatch.setattr(os, "pwrite", write_within_quota)
    with contextlib.closing(database):
        writer = asyncio.create_task(database.run())
        for value in range(3):
            reserve.allocate_space()
            with pytest.raises(StorageFullError):
                await database.set_value("key", value)
            await database.set_value("key", value)
            assert database.get_value("key", int) == value
        await cancel_tasks([writer])


def test_allocation_that_exceeds_the_quota_keeps_no_space(tmp_path, monkeypatch):
    def allocate_partially(descriptor, offset, length):
        os.ftruncate(descriptor, offset + length // 2)
        raise OSError(errno.EDQUOT, os.strerror(errno.EDQUOT))

    monkeypatch.setattr(os, "posix_fallocate", allocate_partially)
    ReserveFile(tmp_path / "reserve").allocate_space()
    assert (tmp_path / "reserve").stat().st_size == 0


def test_reserve_holds_space_if_fallocate_allocates_no_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "posix_fallocate", lambda descriptor, offset, size: os.ftruncate(descriptor, offset + size))
    ReserveFile(tmp_path / "reserve").allocate_space()
    assert (tmp_path / "reserve").stat().st_blocks * 512 >= RESERVE_BYTES
