"""A node's SQLite database, with group commit and one consistency rule.

The rule: between two awaits, code sees a single durable state. Queries see only committed rows, and a commit becomes
visible in the same event loop step in which its `on_commit` callbacks update the state in memory.

Statements run on the event loop, so every operation must be bounded. Only fsync runs in a thread. One connection
performs all writes and checkpoints, and no read transaction spans a network wait.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NoReturn, TypeVar

import apsw
import msgspec

from replayhub.catalog.integrity import enable_table_checksums, maintain_table_checksum, read_file_epoch
from replayhub.catalog.page_checksums import (
    FRAME_BYTES,
    PAGE_BYTES,
    WAL_HEADER_BYTES,
    matches_file_checksum,
    open_connection,
    verify_pages_on_disk,
)
from replayhub.concurrency import BlockingRunner, Signal, TimedRunner, defer_cancellation
from replayhub.errors import ConfigurationError, ReplayHubError, StorageFullError, UnavailableError

T = TypeVar("T")

FORMAT_VERSION = 4  # Earlier releases refuse it. They would quarantine a hub's compressed files.
CHECKPOINT_PAGE_COUNT = 1000
PAGE_CACHE_KIB = 16_384
ROWS_PER_INSERT = 64

ID_IN_LIST = "id IN (SELECT unhex(value) FROM json_each(?))"  # Its parameter is `encode_list(segment_ids)`.

_SCHEMA = "CREATE TABLE IF NOT EXISTS node_state (key TEXT PRIMARY KEY, value NOT NULL) WITHOUT ROWID"
COMMIT_COUNT_QUERY = "SELECT value FROM node_state WHERE key = 'commit_count'"
_DAMAGE_ERRORS = (apsw.CorruptError, apsw.NotADBError)


class DatabaseDamagedError(Exception):
    """The database cannot be repaired row by row. The node must stop, quarantine the file and recover."""


class MismatchedLogError(DatabaseDamagedError):
    """The write-ahead log does not continue the database file."""


class OutdatedLogError(MismatchedLogError):
    """The write-ahead log precedes a checkpoint that the database file contains."""


class MissingCommitsError(Exception):
    """The database is consistent, but SQLite has dropped the end of its write-ahead log. No file was changed."""


@contextlib.contextmanager
def translate_damage_errors() -> Iterator[None]:
    try:
        yield
    except _DAMAGE_ERRORS as error:
        raise DatabaseDamagedError(str(error)) from error


class Reader:
    """Queries on one connection."""

    def __init__(self, connection: apsw.Connection, report_damage: Callable[[str], NoReturn]) -> None:
        self._connection = connection
        self.report_damage = report_damage

    def query(self, sql: str, *parameters: Any) -> list[Any]:
        try:
            return self._connection.execute(sql, parameters).fetchall()
        except _DAMAGE_ERRORS as error:
            self.report_damage(str(error))

    def get_value(self, key: str, value_type: type[T]) -> T | None:
        rows = self.query("SELECT value FROM node_state WHERE key = ?", key)
        return msgspec.msgpack.decode(rows[0][0], type=value_type) if rows else None


class Transaction(Reader):
    """One atomic operation. Its queries also see earlier operations of the same group commit."""

    def __init__(self, connection: apsw.Connection, report_damage: Callable[[str], NoReturn]) -> None:
        super().__init__(connection, report_damage)
        self.callbacks: list[Callable[[], object]] = []

    def execute(self, sql: str, *parameters: Any) -> None:
        self.query(sql, *parameters)

    def execute_many(self, sql: str, rows: Iterable[Sequence[Any]]) -> None:
        self._connection.executemany(sql, rows)

    def insert_columns(self, insert_sql: str, *columns: Sequence[Any]) -> None:
        """Complete `insert_sql` with rows from `columns`. A statement with many rows costs a third for each row."""
        values: list[Any] = [None] * (len(columns) * len(columns[0]))
        for index, column in enumerate(columns):
            values[index :: len(columns)] = column
        row_sql, start = f"({', '.join('?' * len(columns))})", 0
        for row_count in (ROWS_PER_INSERT, 1):
            step = row_count * len(columns)
            if starts := range(start, len(values) - step + 1, step):
                sql = f"{insert_sql} VALUES {', '.join([row_sql] * row_count)}"
                self.execute_many(sql, (values[offset : offset + step] for offset in starts))
                start = starts[-1] + step

    def set_value(self, key: str, value: object) -> None:
        self.execute("INSERT OR REPLACE INTO node_state VALUES (?, ?)", key, msgspec.msgpack.encode(value))

    def on_commit(self, callback: Callable[[], object]) -> None:
        self.callbacks.append(callback)


def encode_list(values: Iterable[int | str]) -> str:
    """Encode `values` as the parameter of `json_each(?)`."""
    return msgspec.json.encode(list(values)).decode()


_Write = tuple[Callable[[Transaction], Any], asyncio.Future[Any]]


class Database(Reader):
    def __init__(
        self,
        path: Path,
        run_blocking: BlockingRunner,
        record_commit: Callable[[int], None] = lambda _commit_count: None,
        release_reserve: Callable[[], None] = lambda: None,
        min_commit_count: int = 0,
    ) -> None:
        """Open or create the database.

        `record_commit` receives the commit count after each commit. `release_reserve` is called when the disk is full.
        A database with fewer commits than `min_commit_count` raises MissingCommitsError.
        """
        self.runner = TimedRunner(run_blocking)
        self.after_commit: Callable[[], None] = lambda: None  # Precedes the callbacks and results of its operations.
        self._record_commit = record_commit
        self._release_reserve = release_reserve
        self._queue: list[_Write] = []
        self._wakeup = Signal()
        self._damage: str | None = None
        self._is_stopped = False
        self._wal_page_count = 0
        self._is_checkpoint_requested = False
        self._checkpoint_lock = asyncio.Lock()  # Only a checkpoint writes to the database file.
        with translate_damage_errors(), contextlib.ExitStack() as on_failure:
            self._file_epoch = read_file_epoch(path)
            self._writer = on_failure.enter_context(contextlib.closing(open_connection(path)))
            self._writer.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
            self.commit_count = self._initialize_writer(path, min_commit_count)
            super().__init__(open_connection(path, apsw.SQLITE_OPEN_READONLY), self._stop_as_damaged)
            on_failure.pop_all()

    def _initialize_writer(self, path: Path, min_commit_count: int) -> int:
        version = self._writer.pragma("user_version")
        if version > FORMAT_VERSION:
            raise ConfigurationError(
                f"{path} has format version {version}, but this release reads up to {FORMAT_VERSION}. "
                "Upgrade replayhub."
            )
        self._check_files_match()
        # Before the first write, which overwrites the frames that SQLite has dropped.
        commit_count = (version and self._writer.execute(COMMIT_COUNT_QUERY).get) or 0
        if commit_count < min_commit_count:
            raise MissingCommitsError(f"{path} has only {commit_count} of its {min_commit_count} commits")
        self._writer.pragma("journal_mode", "wal")
        self._writer.pragma("synchronous", "full")
        self._writer.pragma("temp_store", "memory")
        self._writer.pragma("cache_size", -PAGE_CACHE_KIB)
        self._writer.pragma("journal_size_limit", 2 * CHECKPOINT_PAGE_COUNT * PAGE_BYTES)
        self._writer.set_wal_hook(self._record_wal_size)  # Replaces automatic checkpoints.
        if version < FORMAT_VERSION:  # Versions 2 and 3 need no conversion.
            self.create_tables(f"{_SCHEMA}; PRAGMA user_version = {FORMAT_VERSION}")
        enable_table_checksums(self._writer)
        self.protect_table("node_state", "typeof({row}.value) != 'integer'")  # Not the checksums or the commit count.
        return commit_count

    def _check_files_match(self) -> None:
        epoch = self._writer.pragma("application_id")
        if epoch - self._file_epoch not in {0, 1, 2}:
            error_type = OutdatedLogError if epoch < self._file_epoch else MismatchedLogError
            raise error_type("the database file and its write-ahead log are from different times")
        _, frame_count, _ = self._writer.execute("PRAGMA wal_checkpoint(NOOP)").get
        if frame_count > 0 and epoch != self._file_epoch + 1:
            # A checkpoint began, and may have been interrupted. The WAL holds every page that it had to write.
            self._file_epoch = epoch - 2
        elif not matches_file_checksum(self._writer):
            raise DatabaseDamagedError("pages of the database file are lost, altered or from different times")

    def truncate_dropped_frames(self) -> None:
        """Delete the WAL's frames after its last valid commit. Call it only before `run`.

        SQLite never reads them, and overwrites them. But they keep the current salt, so a later salvage would apply
        them over newer pages. The next commit syncs the WAL's size.
        """
        _, frame_count, _ = self._writer.execute("PRAGMA wal_checkpoint(NOOP)").get
        log_path, valid_bytes = Path(self._writer.filename_wal), WAL_HEADER_BYTES + frame_count * FRAME_BYTES
        if frame_count >= 0 and log_path.stat().st_size > valid_bytes:
            os.truncate(log_path, valid_bytes)

    def create_tables(self, schema: str) -> None:
        """Apply an idempotent `schema`. Call it only before `run`."""
        with translate_damage_errors(), self._writer:
            self._writer.execute(schema)

    def protect_table(self, table: str, condition: str = "true") -> None:
        """Verify a small table whose rows no other node can repair. Call it before `run`, and before reading it."""
        with translate_damage_errors():
            if not maintain_table_checksum(self._writer, table, condition):
                raise DatabaseDamagedError(f"rows of the table {table} are lost or altered")

    def close(self) -> None:
        self._connection.close()
        with contextlib.suppress(apsw.Error):  # The WAL then stays, and the next start reads it.
            if not self._damage and not self._writer.in_transaction:
                self._write_checkpoint()
                self._writer.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0)  # Closing now deletes the WAL.
        self._writer.close()

    async def write(self, operation: Callable[[Transaction], T]) -> T:
        """Run `operation` atomically, after all earlier ones, and return its result once it is durable."""
        if self._is_stopped:
            raise UnavailableError("The node is stopping.")
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._queue.append((operation, future))
        self._wakeup.notify()
        return await defer_cancellation(future)

    async def execute(self, sql: str, *parameters: Any) -> None:
        await self.write(lambda transaction: transaction.execute(sql, *parameters))

    async def set_value(self, key: str, value: object) -> None:
        await self.write(lambda transaction: transaction.set_value(key, value))

    async def wait_for_writes(self) -> None:
        """Wait until every write that has been submitted is durable or has failed."""
        await self.write(lambda _transaction: None)

    async def force_checkpoint(self) -> None:
        """Copy all earlier commits from the WAL to the database file, which verifies their pages."""

        def request_checkpoint(_transaction: Transaction) -> int:
            self._is_checkpoint_requested = True
            return self._file_epoch

        previous_epoch = await self.write(request_checkpoint)
        await self.wait_for_writes()
        if self._file_epoch == previous_epoch:
            raise UnavailableError("The catalog's checkpoint failed: its disk is full, or another program reads it.")

    async def verify_pages(self, first_index: int, limit: int) -> bool:
        """Call `verify_pages_on_disk`, after `force_checkpoint`. A damaged page raises, and stops nothing."""
        path = self._connection.filename
        with translate_damage_errors():
            async with self._checkpoint_lock:
                return await self.runner(lambda: verify_pages_on_disk(path, first_index, limit))

    async def run(self) -> NoReturn:
        """Commit submitted writes. An I/O error ends the node: after a failed fsync the file's state is unknown."""
        batch: list[_Write] = []
        try:
            while True:
                await self._wakeup.wait_until(lambda: self._queue or self._damage)
                if self._damage:
                    raise DatabaseDamagedError(self._damage)
                batch, self._queue = self._queue, []
                try:
                    await self._commit_batch(batch)
                    if self._wal_page_count >= CHECKPOINT_PAGE_COUNT or self._is_checkpoint_requested:
                        self._is_checkpoint_requested = False
                        async with self._checkpoint_lock:
                            await self.runner(self._write_checkpoint)
                except apsw.FullError:
                    if self._writer.in_transaction:
                        self._writer.execute("ROLLBACK")
                    self._release_reserve()
                    _fail_writes(batch, StorageFullError("The disk that holds the catalog is full. Free disk space."))
        except _DAMAGE_ERRORS as error:
            self._stop_as_damaged(str(error))
        finally:
            self._is_stopped = True
            _fail_writes(batch + self._queue, UnavailableError("The node is stopping."))

    def _write_checkpoint(self) -> None:
        self._writer.pragma("application_id", self._file_epoch + 2)  # See `read_file_epoch`.
        frame_count, copied_count = self._writer.wal_checkpoint()
        if copied_count == frame_count >= 0:
            self._file_epoch += 2
            self._wal_page_count = 0

    async def _commit_batch(self, batch: list[_Write]) -> None:
        completed = []
        change_count = self._writer.total_changes()
        self._writer.execute("BEGIN IMMEDIATE")
        for operation, future in batch:
            transaction = Transaction(self._writer, self.report_damage)
            # Not `with self._writer`: a full disk removes the savepoint, and apsw then raises SQLError, not FullError.
            self._writer.execute("SAVEPOINT operation")
            try:
                completed.append((future, operation(transaction), transaction.callbacks))
            except ReplayHubError as error:  # A refused operation does not affect the others.
                self._writer.execute("ROLLBACK TO operation")
                future.set_exception(error)
            self._writer.execute("RELEASE operation")
        if self._writer.total_changes() == change_count:
            self._writer.execute("COMMIT")
        else:
            await self._commit_durably()
        for future, result, callbacks in completed:
            for callback in callbacks:
                callback()
            future.set_result(result)

    async def _commit_durably(self) -> None:
        if self._writer.execute("PRAGMA application_id").get == self._file_epoch:
            self._writer.pragma("application_id", self._file_epoch + 1)
        commit_count = self.commit_count + 1
        self._writer.execute("INSERT OR REPLACE INTO node_state VALUES ('commit_count', ?)", (commit_count,))

        def commit() -> None:
            self._writer.execute("COMMIT")
            self._record_commit(commit_count)

        # Queries stay on the previous snapshot until this task resumes and runs the callbacks. After an I/O error or a
        # cancellation they stay there until the node has stopped: the commit may have succeeded without its callbacks.
        self._connection.execute("BEGIN; SELECT 1 FROM node_state LIMIT 1").fetchall()
        try:
            await self.runner(commit)
        except apsw.FullError:
            self._connection.execute("ROLLBACK")
            raise
        self._connection.execute("ROLLBACK")
        self.commit_count = commit_count
        self.after_commit()

    def _record_wal_size(self, _connection: apsw.Connection, _name: str, page_count: int) -> int:
        self._wal_page_count = page_count
        return apsw.SQLITE_OK

    def _stop_as_damaged(self, description: str) -> NoReturn:
        self._damage = description
        self._wakeup.notify()
        raise DatabaseDamagedError(description)


def _fail_writes(writes: list[_Write], error: Exception) -> None:
    for _, future in writes:
        if not future.done():
            future.set_exception(error)
