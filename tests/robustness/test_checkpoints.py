"""A database file and a WAL are accepted together only if no checkpoint separates them."""

import shutil

import pytest

from benchmarks.scale.history import open_database
from replayhub.catalog.database import Database, DatabaseDamagedError
from replayhub.concurrency import run_in_thread
from tests.harness.coroutines import run_async


@run_async
async def test_wal_is_accepted_only_beside_its_own_database_file(tmp_path, monkeypatch):
    monkeypatch.setattr("replayhub.catalog.database.CHECKPOINT_PAGE_COUNT", 20)
    (tmp_path / "live").mkdir()
    async with open_database(tmp_path / "live/catalog.db") as database:
        for index in range(12):
            await database.set_value(str(index), bytes(20_000))
            await database.wait_for_writes()  # Any checkpoint has ended, so the copy is what a crash would leave.
            shutil.copytree(tmp_path / "live", tmp_path / str(index))
    shutil.copy(tmp_path / "0/catalog.db", tmp_path / "11")
    for index in range(11):
        async with open_database(tmp_path / f"{index}/catalog.db") as database:
            assert database.commit_count == index + 1
    with pytest.raises(DatabaseDamagedError):
        Database(tmp_path / "11/catalog.db", run_in_thread)
