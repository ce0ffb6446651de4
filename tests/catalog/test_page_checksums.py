"""No query returns content from a damaged page of the database file or its write-ahead log (WAL)."""

import asyncio
import contextlib
import errno
import os
import shutil

import pytest

from replayhub.catalog.database import Database, DatabaseDamagedError
from replayhub.catalog.page_checksums import FRAME_BYTES, FRAME_HEADER_BYTES, PAGE_BYTES, WAL_HEADER_BYTES
from replayhub.concurrency import cancel_tasks, run_in_thread

ROW_COUNT = 12


@contextlib.contextmanager
def open_database(directory):
    with contextlib.closing(Database(directory / "catalog.db", run_in_thread)) as database:
        database.create_tables("CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, content)")
        yield database


def create_rows(version):
    return [(index, bytes([version, index]) * (300 * index)) for index in range(ROW_COUNT)]  # Some overflow a page.


def write_rows(database, version):
    asyncio.run(commit_rows(database, version))


async def commit_rows(database, version):
    writer = asyncio.create_task(database.run())
    sql = "INSERT OR REPLACE INTO items VALUES (?, ?)"
    await database.write(lambda transaction: transaction.execute_many(sql, create_rows(version)))
    await database.wait_for_writes()  # Any checkpoint has ended.
    await cancel_tasks([writer])


def store_version(directory, version):
    with open_database(directory) as database:
        write_rows(database, version)
    return (directory / "catalog.db").read_bytes()


def read_rows(directory):
    with open_database(directory) as database:
        return database.query("SELECT * FROM items")


def overwrite_bytes(path, offset, data):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), data, offset)


def flip_bit(path, offset, bit=0):
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1 << bit]))


def test_every_flipped_bit_of_the_header_is_detected(tmp_path):
    content = store_version(tmp_path, 1)
    for bit_index in range(100 * 8):
        (tmp_path / "catalog.db").write_bytes(content)
        flip_bit(tmp_path / "catalog.db", *divmod(bit_index, 8))
        with pytest.raises(DatabaseDamagedError):
            read_rows(tmp_path)


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("fault", ["flipped", "zeroed", "misplaced", "outdated"])
def test_damage_to_any_page_is_detected(tmp_path, fault, is_open):
    old_content, content = store_version(tmp_path, 1), store_version(tmp_path, 2)
    with open_database(tmp_path) as database:  # Opening reads the other tables, and nothing reads a free page.
        offsets = database.query("SELECT (pageno - 1) * pgsize FROM dbstat WHERE name = 'items' OR NOT ?", is_open)
    for (offset,) in offsets:
        page = content[offset:][:PAGE_BYTES]
        replacement = {
            "flipped": page[:2000] + bytes([page[2000] ^ 1]),
            "zeroed": bytes(PAGE_BYTES),
            "misplaced": content[offset - PAGE_BYTES :][:PAGE_BYTES],
            "outdated": old_content[offset:][:PAGE_BYTES],
        }[fault]
        if replacement in {page, b""}:
            continue
        (directory := tmp_path / str(offset)).mkdir()
        (directory / "catalog.db").write_bytes(content)
        with pytest.raises(DatabaseDamagedError), contextlib.ExitStack() as stack:
            database = is_open and stack.enter_context(open_database(directory))
            overwrite_bytes(directory / "catalog.db", offset, replacement)
            (database or stack.enter_context(open_database(directory))).query("SELECT * FROM items")
    assert len(list(tmp_path.glob("*/catalog.db"))) > 8


def test_wal_that_is_damaged_while_open_is_neither_read_nor_checkpointed(tmp_path):
    store_version(tmp_path, 1)
    wal_path = tmp_path / "catalog.db-wal"
    with open_database(tmp_path) as database:
        write_rows(database, 2)
        flip_bit(wal_path, wal_path.read_bytes().rindex(bytes([2, 5]) * 100))
        with open_database(tmp_path) as other, pytest.raises(DatabaseDamagedError, match="-wal fails its checksum"):
            other.query("SELECT * FROM items")
    with pytest.raises(DatabaseDamagedError):  # The checkpoint of `close` stopped at the damaged frame.
        read_rows(tmp_path)


def test_damaged_wal_is_never_combined_with_its_own_checkpoint(tmp_path, monkeypatch):
    """SQLite drops the frames from the damaged one on. The earlier ones would hide only some of the newer pages."""
    (live_directory := tmp_path / "live").mkdir()
    with open_database(live_directory) as database:
        monkeypatch.setattr("replayhub.catalog.database.CHECKPOINT_PAGE_COUNT", 1)
        write_rows(database, 2)
        wal_size = (live_directory / "catalog.db-wal").stat().st_size
        for offset in range(WAL_HEADER_BYTES + FRAME_HEADER_BYTES, wal_size, FRAME_BYTES):
            directory = shutil.copytree(live_directory, tmp_path / str(offset))
            flip_bit(directory / "catalog.db-wal", offset)
            with contextlib.suppress(DatabaseDamagedError):
                assert read_rows(directory) == create_rows(2)


def test_power_loss_during_a_checkpoint_is_not_damage(tmp_path, monkeypatch):
    (live_directory := tmp_path / "live").mkdir()
    old_content = store_version(live_directory, 1)
    with open_database(live_directory) as database:
        with monkeypatch.context() as patches:
            patches.setattr("replayhub.catalog.database.CHECKPOINT_PAGE_COUNT", 1)
            write_rows(database, 2)
        for offset in range(0, len(old_content), PAGE_BYTES // 2):
            directory = shutil.copytree(live_directory, tmp_path / str(offset))
            overwrite_bytes(directory / "catalog.db", offset, old_content[offset:][:PAGE_BYTES])
            with open_database(directory) as restarted:
                assert restarted.query("SELECT * FROM items") == create_rows(2)
                write_rows(restarted, 3)
                assert read_rows(shutil.copytree(directory, tmp_path / f"{offset}-killed")) == create_rows(3)
            assert read_rows(directory) == create_rows(3)


def test_unreadable_page_is_damage(tmp_path, monkeypatch):
    def fail_read(*_arguments):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store_version(tmp_path, 1)
    with open_database(tmp_path) as database, pytest.raises(DatabaseDamagedError, match="unreadable"):
        monkeypatch.setattr(os, "pread", fail_read)
        database.query("SELECT * FROM items")
    with pytest.raises(DatabaseDamagedError, match="unreadable"):
        read_rows(tmp_path)


@pytest.mark.parametrize("is_short_read", [False, True])
def test_transient_read_fault_is_no_damage(tmp_path, monkeypatch, is_short_read):
    pread = os.pread

    def fail_once(descriptor, amount, offset):
        monkeypatch.setattr(os, "pread", pread)
        if is_short_read:
            return pread(descriptor, amount // 2, offset)
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store_version(tmp_path, 1)
    monkeypatch.setattr(os, "pread", fail_once)
    with open_database(tmp_path) as database:
        monkeypatch.setattr(os, "pread", fail_once)
        assert database.query("SELECT * FROM items") == create_rows(1)
        assert os.pread is pread
