"""The migration to page checksums survives a crash, and keeps no damage that it can detect."""

import contextlib
import errno
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import apsw
import pytest

from replayhub.catalog.database import Database, DatabaseDamagedError
from replayhub.concurrency import run_in_thread
from replayhub.migrations import catalog_format
from replayhub.migrations.catalog_format import migrate_catalog
from replayhub.store.volume import DiskError

TABLES = ["records", "id_index", "gaps", "duplicate_adds", "home_usage", "replica_totals", "site_reports", "node_state"]


@pytest.fixture
def directory(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("version-1.zip"), tmp_path)
    return tmp_path / "hub-1"


@pytest.fixture
def expected_tables(directory, tmp_path):
    return read_migrated_tables(shutil.copytree(directory, tmp_path / "intact"))


def read_migrated_tables(directory):
    migrate_catalog(directory / "catalog.db")
    with contextlib.closing(Database(directory / "catalog.db", run_in_thread)) as database:
        return {table: database.query(f"SELECT * FROM {table}") for table in TABLES}


def execute_sql(directory, statement):
    with contextlib.closing(apsw.Connection(str(directory / "catalog.db"))) as connection:
        connection.execute(statement)


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO home_usage VALUES ('liver', 'site-1', 1, 1 << 40)",
        "UPDATE replica_totals SET bytes = bytes + (1 << 40)",
        "UPDATE id_index SET prefix = prefix + 1",
        "UPDATE gaps SET bits = 0xfffffffe",
        "INSERT INTO duplicate_adds SELECT position FROM records",
    ],
)
def test_damaged_counters_and_indexes_are_derived_again(directory, expected_tables, statement):
    execute_sql(directory, statement)
    assert read_migrated_tables(directory) == expected_tables


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE records SET checksum = checksum + 1",
        "UPDATE streams SET effective_head = effective_head + 1",
        "UPDATE site_reports SET report = substr(report, 2)",
        "PRAGMA writable_schema = on; UPDATE sqlite_schema SET sql = replace(sql, 'bytes - old', 'bytes + old')",
        "UPDATE node_state SET key = CAST(x'ff' AS TEXT) WHERE key = 'commit_count'",
        "PRAGMA user_version = 3",
    ],
)
def test_other_damage_is_reported(directory, statement):
    execute_sql(directory, statement)
    with pytest.raises(DatabaseDamagedError):
        migrate_catalog(directory / "catalog.db")


def test_migrated_catalog_whose_header_announces_no_checksums_is_damaged(directory):
    migrate_catalog(path := directory / "catalog.db")
    content = bytearray(path.read_bytes())
    content[catalog_format.TRAILER_SIZE_OFFSET] = 0
    path.write_bytes(content)
    with pytest.raises(DatabaseDamagedError):
        migrate_catalog(path)


def test_interrupted_migration_is_repeated(directory, expected_tables, tmp_path, monkeypatch):
    copies = []

    def copy_before(function):
        def call_function(*arguments):
            copies.append(shutil.copytree(directory, tmp_path / f"copy-{len(copies)}"))
            return function(*arguments)

        return call_function

    with monkeypatch.context() as patches:
        for name in "_list_tables", "sync_path":
            patches.setattr(catalog_format, name, copy_before(getattr(catalog_format, name)))
        migrate_catalog(directory / "catalog.db")
    assert list(map(read_migrated_tables, copies)) == 4 * [expected_tables]


def test_unreadable_scratch_file_is_no_damage_of_the_catalog(directory, expected_tables, monkeypatch):
    pread = os.pread

    def fail_scratch_read(descriptor, amount, offset):
        if Path(f"/proc/self/fd/{descriptor}").readlink().name == "migrating.db":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, amount, offset)

    with monkeypatch.context() as patches:
        patches.setattr(os, "pread", fail_scratch_read)
        with pytest.raises(DiskError, match="catalog is unchanged"):
            migrate_catalog(directory / "catalog.db")
    assert read_migrated_tables(directory) == expected_tables


def test_damage_that_does_not_repeat_is_a_read_error(directory, expected_tables, monkeypatch):
    def fail_once(_connection):
        monkeypatch.undo()
        raise apsw.CorruptError("database disk image is malformed")  # SQLite's own VFS reports EIO like this.

    monkeypatch.setattr(catalog_format, "_list_tables", fail_once)
    assert read_migrated_tables(directory) == expected_tables


@pytest.mark.parametrize(("epoch_step", "is_damaged"), [(1, False), (5, True)])
def test_log_of_a_killed_process_is_applied_only_if_it_matches_the_file(directory, tmp_path, epoch_step, is_damaged):
    with contextlib.closing(apsw.Connection(str(directory / "catalog.db"))) as connection:
        epoch = connection.pragma("application_id")
        connection.wal_checkpoint()
        connection.pragma("application_id", epoch + epoch_step)
        connection.execute("UPDATE node_state SET value = 12345 WHERE key = 'commit_count'")
        copy_directory = shutil.copytree(directory, tmp_path / "killed")
    if is_damaged:
        with pytest.raises(DatabaseDamagedError, match="write-ahead log"):
            migrate_catalog(copy_directory / "catalog.db")
    else:
        assert ("commit_count", 12345) in read_migrated_tables(copy_directory)["node_state"]


def test_header_that_stays_unreadable_starts_a_recovery(directory, monkeypatch):
    migrate_catalog(directory / "catalog.db")
    monkeypatch.setattr(os, "pread", Mock(side_effect=OSError(errno.EIO, os.strerror(errno.EIO))))
    with pytest.raises(DatabaseDamagedError, match="unreadable"):
        migrate_catalog(directory / "catalog.db")
