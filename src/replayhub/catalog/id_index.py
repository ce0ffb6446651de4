"""The index from segment IDs to the positions of their adds and prunes.

IDs are random, so each entry of a large batch would rewrite another page of `id_index`. Such a batch is stored as one
row of `id_index_buffer` instead, in the transaction of its records, and is searched in memory. `flush_buffer` later
inserts all buffered entries in key order, which writes each page once. A large prune is buffered too, and the flush of
its entries deletes those of its adds. Until then they name gaps, which lookups ignore.

R8: a search covers the table and the buffer, so a pruned ID is refused at every point of a load, and after a crash.
"""

import asyncio
import functools
from collections.abc import Collection, Iterable, Sequence
from typing import TYPE_CHECKING

from replayhub.catalog.database import Database, Reader, Transaction, encode_list
from replayhub.catalog.rows import PREFIXES, get_prefixes
from replayhub.concurrency import Signal, get_time

if TYPE_CHECKING:  # The methods import it on demand, because NumPy adds 0.1 s to a node's start.
    from replayhub.catalog.sorted_runs import PrefixFilter, SortedRun

FLUSH_SLICE_SIZE = 8192
FLUSH_SLICE_PAGE_COUNT = 256
ENTRIES_PER_PAGE = 200
DELETED_ROWS_PER_COMMIT = 16

_SCHEMA = """
CREATE TABLE IF NOT EXISTS id_index_buffer (number INTEGER PRIMARY KEY, entries BLOB NOT NULL);
-- The positions whose entries in `id_index_buffer` are void.
CREATE TABLE IF NOT EXISTS id_index_deletions (position INTEGER PRIMARY KEY);
"""
_SEARCH_QUERY = "SELECT key, position FROM json_each(?) CROSS JOIN id_index ON prefix = value"
# R8: only an add's position is in `id_index_deletions`. One that has a record again was restored and indexed anew.
_DELETE_COLLECTED = """
DELETE FROM id_index WHERE prefix IN (SELECT value FROM json_each(?)) AND +position IN id_index_deletions
AND NOT EXISTS (SELECT 1 FROM records WHERE position = id_index.position)
"""


class IdIndex:
    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA)
        self.changed = Signal()
        self._database = database
        self._runs: list[SortedRun] = []
        self._flushing_runs: list[SortedRun] = []
        self._filter: PrefixFilter | None = None  # Covers every buffer row, committed or not.
        self._loaded_number = 0  # The committed rows up to this number are in memory.
        self._next_number = 1
        for (number,) in database.query("SELECT number FROM id_index_buffer ORDER BY number"):
            self._load_row(number)
            self._next_number = number + 1

    @property
    def buffered_count(self) -> int:
        return sum(len(run.prefixes) for run in (*self._runs, *self._flushing_runs))

    @property
    def _may_have_buffer(self) -> bool:
        return bool(self._runs or self._flushing_runs) or self._next_number > self._loaded_number + 1

    def _get_filter(self, reader: Reader) -> "PrefixFilter":
        from replayhub.catalog.sorted_runs import PrefixFilter

        if self._filter is None:
            self._filter = PrefixFilter()
            for run in self._list_runs(reader):
                self._filter.add_prefixes(run.prefixes)
        return self._filter

    def _load_row(self, number: int) -> None:
        from replayhub.catalog.sorted_runs import SortedRun, append_run

        [(entries,)] = self._database.query("SELECT entries FROM id_index_buffer WHERE number = ?", number)
        append_run(self._runs, SortedRun.deserialize(entries))
        self._loaded_number = number
        self.changed.notify()

    def search(self, reader: Reader, segment_ids: list[str]) -> list[tuple[str, int]]:
        """Return (ID, position) for each record that may name one of `segment_ids`. Prefixes can collide."""
        prefixes = get_prefixes(segment_ids)
        matches = reader.query(_SEARCH_QUERY, encode_list(prefixes))
        if self._may_have_buffer and (buffered := self._search_buffer(reader, prefixes)):
            matches = sorted({*matches, *buffered})
        return [(segment_ids[index], position) for index, position in matches]

    def _list_runs(self, reader: Reader) -> list["SortedRun"]:
        from replayhub.catalog.sorted_runs import SortedRun

        # A transaction also sees the rows of its group commit, which are not in memory yet.
        uncommitted = reader.query("SELECT entries FROM id_index_buffer WHERE number > ?", self._loaded_number)
        return [*self._flushing_runs, *self._runs, *(SortedRun.deserialize(entries) for (entries,) in uncommitted)]

    def _search_buffer(self, reader: Reader, prefixes: list[int]) -> list[tuple[int, int]]:
        from replayhub.catalog.sorted_runs import search_runs

        return _omit_deleted(reader, list(search_runs(self._list_runs(reader), prefixes)))

    def read_entries(self, prefixes: range) -> list[tuple[int, int]]:
        """Return the prefix and position of each entry within `prefixes`, in order."""
        sql = "SELECT prefix, position FROM id_index WHERE prefix >= ? AND prefix < ? ORDER BY 1, 2"
        entries = self._database.query(sql, prefixes.start, prefixes.stop)
        if runs := [*self._flushing_runs, *self._runs]:
            from replayhub.catalog.sorted_runs import read_slice

            buffered = list(zip(*(column.tolist() for column in read_slice(runs, prefixes)), strict=True))
            entries = sorted({*entries, *_omit_deleted(self._database, buffered)})
        return entries

    def insert_entries(
        self, transaction: Transaction, segment_ids: Sequence[str], positions: Sequence[int], *, is_buffered: bool
    ) -> None:
        """Index each ID at its position. Only positions that never had an entry may be buffered."""
        prefixes = get_prefixes(segment_ids)
        if is_buffered and prefixes:
            from replayhub.catalog.sorted_runs import SortedRun

            self._insert_run(transaction, SortedRun.from_entries(prefixes, positions))
        else:
            rows = sorted(zip(prefixes, positions, strict=True))
            transaction.execute_many("INSERT OR IGNORE INTO id_index VALUES (?, ?)", rows)

    def buffer_unique_entries(self, transaction: Transaction, digests: bytes, positions: Iterable[int]) -> list[int]:
        """Buffer each of the packed `digests` whose prefix occurs neither twice in them nor in the index.

        Return the positions of the others, in order. None of `positions` may have had an entry.
        """
        from replayhub.catalog.sorted_runs import SortedRun, find_shared_entries

        run = SortedRun.from_digests(digests, positions)
        is_shared = find_shared_entries(run, self._list_runs(transaction), self._get_filter(transaction))
        if transaction.query("SELECT 1 FROM id_index LIMIT 1"):
            is_shared[[index for index, _ in transaction.query(_SEARCH_QUERY, encode_list(run.prefixes.tolist()))]] = (
                True
            )
        if not is_shared.all():
            self._insert_run(transaction, SortedRun(run.prefixes[~is_shared], run.positions[~is_shared]))
        return sorted(run.positions[is_shared].tolist())

    def _insert_run(self, transaction: Transaction, run: "SortedRun") -> None:
        number, self._next_number = self._next_number, self._next_number + 1
        transaction.execute("INSERT INTO id_index_buffer VALUES (?, ?)", number, run.serialize())
        if self._filter:
            self._filter.add_prefixes(run.prefixes)
        transaction.on_commit(functools.partial(self._load_row, number))

    def delete_entries(self, transaction: Transaction, entries: Collection[tuple[str, int]]) -> None:
        """Delete the entries of adds, each of which is the only one of its position."""
        positions = [position for _, position in entries]
        rows = zip(get_prefixes(segment_id for segment_id, _ in entries), positions, strict=True)
        transaction.execute_many("DELETE FROM id_index WHERE prefix = ? AND position = ?", sorted(rows))
        if self._may_have_buffer:
            self.defer_deletions(transaction, positions)

    def defer_deletions(self, transaction: Transaction, positions: Iterable[int]) -> None:
        """Void the buffered entries of `positions`. Those in `id_index` go with the flush of their prune's entries."""
        transaction.execute(
            "INSERT OR IGNORE INTO id_index_deletions SELECT value FROM json_each(?)", encode_list(positions)
        )

    async def flush_buffer(self, total_count: int = 1) -> None:
        """Move the buffered entries to `id_index`, in at most half of the database's time. It can be repeated.

        `total_count` estimates the entries of the whole index, and so the pages that a slice of the buffer rewrites.
        """
        if not self.buffered_count:
            return
        from replayhub.catalog.sorted_runs import iterate_slices

        self._flushing_runs, self._runs, last_number = self._flushing_runs + self._runs, [], self._loaded_number
        entries_per_page = max(1, ENTRIES_PER_PAGE * self.buffered_count // max(1, total_count))
        slice_size = min(FLUSH_SLICE_SIZE, FLUSH_SLICE_PAGE_COUNT * entries_per_page)
        for run in iterate_slices(self._flushing_runs, PREFIXES, slice_size):
            start_time = get_time()
            await self._database.write(functools.partial(_insert_slice, run))
            await asyncio.sleep(get_time() - start_time)
        # Each entry of these rows is now in `id_index`, or void.
        while await self._database.write(functools.partial(self._delete_rows, last_number)):
            pass

    def _delete_rows(self, last_number: int, transaction: Transaction) -> bool:
        """Delete some buffer rows up to `last_number`, and return whether there were any."""
        select = "SELECT number FROM id_index_buffer WHERE number <= ? LIMIT ?"
        sql = f"DELETE FROM id_index_buffer WHERE number IN ({select}) RETURNING number"
        if transaction.query(sql, last_number, DELETED_ROWS_PER_COMMIT):
            return True
        transaction.execute("DELETE FROM id_index_deletions WHERE NOT EXISTS (SELECT 1 FROM id_index_buffer)")
        transaction.on_commit(self._flushing_runs.clear)
        self._filter = None
        return False


def _omit_deleted(reader: Reader, entries: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """`entries` are from the buffer, and end with a position."""
    sql = "SELECT position FROM id_index_deletions JOIN json_each(?) ON position = value"
    deleted = {row[0] for row in reader.query(sql, encode_list(position for _, position in entries))}
    return [entry for entry in entries if entry[1] not in deleted]


def _insert_slice(run: "SortedRun", transaction: Transaction) -> None:
    prefixes, positions = run.prefixes.tolist(), run.positions.tolist()
    if transaction.query("SELECT 1 FROM id_index_deletions LIMIT 1"):
        transaction.execute(_DELETE_COLLECTED, encode_list(prefixes))
        sql = "INSERT OR IGNORE INTO id_index SELECT ?1, ?2 WHERE ?2 NOT IN id_index_deletions"
        transaction.execute_many(sql, zip(prefixes, positions, strict=True))
    else:
        transaction.insert_columns("INSERT OR IGNORE INTO id_index", prefixes, positions)
