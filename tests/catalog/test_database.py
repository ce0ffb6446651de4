import asyncio
import contextlib

import apsw
import pytest

from benchmarks.scale.history import open_database
from replayhub.catalog.database import FORMAT_VERSION, Database, DatabaseDamagedError
from replayhub.catalog.page_checksums import open_connection
from replayhub.concurrency import cancel_tasks, run_in_thread
from replayhub.errors import ConfigurationError, ConflictError, StorageFullError
from tests.harness.coroutines import run_async


@run_async
async def test_refused_operation_does_not_affect_its_group_commit(tmp_path):
    def write_and_refuse(transaction):
        transaction.set_value("refused", 1)
        transaction.on_commit(pytest.fail)
        raise ConflictError("Refused.")

    async with open_database(tmp_path / "catalog.db") as database:
        writes = database.set_value("first", 1), database.write(write_and_refuse), database.set_value("last", 2)
        results = await asyncio.gather(*writes, return_exceptions=True)
        assert isinstance(results[1], ConflictError)
        assert [database.get_value(key, int) for key in ("first", "refused", "last")] == [1, None, 2]
        assert database.commit_count == 1


@run_async
async def test_commit_is_invisible_until_its_callbacks_run(tmp_path):
    observed = []

    async def run_and_observe(function):
        function()
        observed.append(database.get_value("key", int))

    def write_value(transaction):
        transaction.set_value("key", 1)
        transaction.on_commit(lambda: observed.append(database.get_value("key", int)))

    with contextlib.closing(Database(tmp_path / "catalog.db", run_and_observe)) as database:
        writer = asyncio.create_task(database.run())
        await database.write(write_value)
        await cancel_tasks([writer])
    assert observed == [None, 1]


@run_async
async def test_commit_that_reports_an_error_stays_invisible(tmp_path):
    async def run_and_fail(function):
        function()
        raise apsw.IOError("fsync failed")

    with contextlib.closing(Database(tmp_path / "catalog.db", run_and_fail)) as database:
        results = await asyncio.gather(database.run(), database.set_value("key", 1), return_exceptions=True)
        assert isinstance(results[0], apsw.IOError)
        assert database.get_value("key", int) is None


@run_async
async def test_cancelled_write_returns_only_after_its_commit(tmp_path):
    async with open_database(tmp_path / "catalog.db") as database:
        write = asyncio.create_task(database.set_value("key", 1))
        await asyncio.sleep(0)
        await cancel_tasks([write])
        assert write.cancelled()
        assert database.get_value("key", int) == 1


def test_newer_format_is_refused(tmp_path):
    with contextlib.closing(open_connection(tmp_path / "catalog.db")) as connection:
        connection.pragma("user_version", FORMAT_VERSION + 1)
    with pytest.raises(ConfigurationError, match="Upgrade"):
        Database(tmp_path / "catalog.db", run_in_thread)


def test_overwritten_file_is_reported_as_damaged(tmp_path):
    (tmp_path / "catalog.db").write_bytes(b"\xa5" * 8192)
    with pytest.raises(DatabaseDamagedError):
        Database(tmp_path / "catalog.db", run_in_thread)


@run_async
async def test_full_disk_during_a_statement_fails_only_its_group_commit(tmp_path):
    """SQLite then rolls back the whole transaction, savepoints included."""

    def write_past_the_limit(transaction):
        transaction.execute("CREATE TABLE filler (content)")
        transaction.execute("PRAGMA max_page_count = 100")
        transaction.execute("INSERT INTO filler VALUES (?)", bytes(1_000_000))

    async with open_database(tmp_path / "catalog.db") as database:
        writes = database.set_value("first", 1), database.write(write_past_the_limit), database.set_value("last", 2)
        results = await asyncio.gather(*writes, return_exceptions=True)
        assert list(map(type, results)) == [StorageFullError] * 3
        await database.set_value("later", 3)
        assert [database.get_value(key, int) for key in ("first", "last", "later")] == [None, None, 3]
