"""The table of this hub's replicas, which is also the queue of work on them."""

import enum
from collections.abc import Iterable
from typing import Any, NamedTuple

from replayhub.catalog.database import ID_IN_LIST, Database, Transaction, encode_list
from replayhub.concurrency import BackgroundPacer, Signal, get_time
from replayhub.node.placement import COPY_COUNT
from replayhub.transport.messages.base import Upload

FIRST_CHECK_DELAY_SECONDS = 0.5
MAX_RETRY_DELAY_SECONDS = 600.0
SMALL_BACKLOG_RETRY_SECONDS = 10.0
RETRIES_PER_SECOND = 100.0
FIRST_RETRIES_PER_SECOND = 1000.0
BATCHING_DELAY_SECONDS = 0.1
PRIORITY_STEP_SECONDS = 1e8  # Each missing copy makes a row due this much earlier, ahead of any backlog.

# The values of `partner` that are not hub names.
NO_PARTNER = ""  # No other replica is known.
UNCHECKED_PARTNER = "?"  # A new replica until its first check, or a missing one that another hub holds.
UNAVAILABLE = "-"  # A missing replica of which no hub that answered has a copy, even in its cache.
LOST = "!"  # The same, and every member answered.

_IS_UNAVAILABLE = f"state = 1 AND partner IN ('{UNAVAILABLE}', '{LOST}')"
_IS_LOST = f"state = 1 AND partner = '{LOST}'"
# The size of a row whose state becomes ?1. A missing replica has no reserved space, so its prune must add no bytes.
_NEW_SIZE = "iif(state = 1 AND ?1 = 2, 0, size)"
_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS replicas (
    id BLOB PRIMARY KEY, size INTEGER NOT NULL, site TEXT NOT NULL, agent TEXT NOT NULL, state INTEGER NOT NULL,
    due REAL, attempt_count INTEGER NOT NULL DEFAULT 0,
    partner TEXT NOT NULL DEFAULT '', partner_generation INTEGER NOT NULL DEFAULT 0) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS due_replicas ON replicas (state, due) WHERE due IS NOT NULL;
CREATE INDEX IF NOT EXISTS unavailable_replicas ON replicas (id) WHERE {_IS_UNAVAILABLE};
CREATE INDEX IF NOT EXISTS lost_replicas ON replicas (id) WHERE {_IS_LOST};
CREATE TABLE IF NOT EXISTS replica_totals (
    state INTEGER, is_due INTEGER, partner TEXT, partner_generation INTEGER, count INTEGER, bytes INTEGER,
    PRIMARY KEY (state, is_due, partner, partner_generation)) WITHOUT ROWID;
"""
_ADJUST_TOTALS = """
INSERT INTO replica_totals
VALUES ({row}.state, {row}.due IS NOT NULL, {row}.partner, {row}.partner_generation, {sign}1, {sign}{row}.size)
ON CONFLICT DO UPDATE SET count = count + excluded.count, bytes = bytes + excluded.bytes;
"""
_ADD, _SUBTRACT = _ADJUST_TOTALS.format(row="new", sign="+"), _ADJUST_TOTALS.format(row="old", sign="-")
_TRIGGERS = f"""
CREATE TRIGGER IF NOT EXISTS replica_inserted AFTER INSERT ON replicas BEGIN {_ADD} END;
CREATE TRIGGER IF NOT EXISTS replica_updated AFTER UPDATE ON replicas BEGIN {_SUBTRACT} {_ADD} END;
CREATE TRIGGER IF NOT EXISTS replica_deleted AFTER DELETE ON replicas BEGIN {_SUBTRACT} END;
"""


class ReplicaState(enum.IntEnum):
    HELD = 0
    MISSING = 1  # This hub should hold it, and has no good file.
    PRUNED = 2  # Its file awaits deletion.


class Replica(NamedTuple):
    id: str
    size: int
    site: str  # With `agent`, the metadata that completes an interrupted upload (R5).
    agent: str
    state: ReplicaState
    due: float | None  # None once both homes are known to hold the segment.
    attempt_count: int
    partner: str  # Another hub that was seen to hold it, or one of the constants above.
    partner_generation: int

    def get_upload(self) -> Upload:
        return Upload(self.id, self.size, self.agent, self.site, is_replica=True)


class ReplicaGroup(NamedTuple):
    state: ReplicaState
    is_due: bool
    partner: str
    partner_generation: int
    replica_count: int
    byte_count: int


class ReplicaIndex:
    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA + _TRIGGERS)
        self.pacer = BackgroundPacer(idle_fraction=1.0)  # For the tasks that work through many rows.
        self._database = database
        self._scheduled = {state: Signal() for state in ReplicaState}
        # Due times use a clock that resumes after the latest one, so a restart retries everything and no change of
        # the wall clock delays anything.
        self._clock_offset = max(self._get_due("max", state) or 0.0 for state in ReplicaState) - get_time()

    def _get_now(self) -> float:
        return get_time() + self._clock_offset

    def _get_priority_due(self, copy_count: int) -> float:
        """Return a due time that has passed, and that sorts the segments with the fewest copies first."""
        return self._get_now() - max(0, COPY_COUNT - copy_count) * PRIORITY_STEP_SECONDS

    def _get_due(self, aggregate: str, state: ReplicaState) -> float | None:
        sql = f"SELECT {aggregate}(due) FROM replicas WHERE state = ? AND due IS NOT NULL"
        due: float | None = self._database.query(sql, state)[0][0]
        return due

    def _select_rows(self, condition: str, *parameters: Any, index_name: str | None = None) -> list[Replica]:
        table = f"replicas INDEXED BY {index_name}" if index_name else "replicas"
        rows = self._database.query(f"SELECT * FROM {table} WHERE {condition}", *parameters)
        return [Replica(digest.hex(), *columns) for digest, *columns in rows]

    def get_replicas(self, segment_ids: Iterable[str]) -> list[Replica]:
        return self._select_rows(ID_IN_LIST, encode_list(segment_ids))

    def get_state(self, segment_id: str) -> ReplicaState | None:
        return next((replica.state for replica in self.get_replicas([segment_id])), None)

    def list_ids(self, shard: str) -> list[str]:
        """Return the IDs that start with `shard`. SQLite joins them, which is faster than returning a row for each."""
        sql = "SELECT group_concat(hex(id), ' ') FROM replicas WHERE id BETWEEN unhex(?) AND unhex(?)"
        joined_ids: str = self._database.query(sql, shard, shard.ljust(64, "f"))[0][0] or ""
        return joined_ids.lower().split()

    def list_due_ids(self, shard: str, site_names: Iterable[str]) -> list[str]:
        """Return the IDs in `shard` of the held replicas that one of `site_names` uploaded, and that are unsettled."""
        sql = (  # `+state` keeps SQLite from scanning `due_replicas` for each shard.
            "SELECT id FROM replicas WHERE id BETWEEN unhex(?) AND unhex(?) AND +state = ? "
            "AND due IS NOT NULL AND site IN (SELECT value FROM json_each(?))"
        )
        rows = self._database.query(sql, shard, shard.ljust(64, "f"), ReplicaState.HELD, encode_list(site_names))
        return [digest.hex() for (digest,) in rows]

    def list_page(self, after_id: str, limit: int) -> list[Replica]:
        return self._select_rows("id > unhex(?) ORDER BY id LIMIT ?", after_id, limit)

    def list_range(self, first_id: str, last_id: str, limit: int) -> list[Replica]:
        return self._select_rows("id BETWEEN unhex(?) AND unhex(?) ORDER BY id LIMIT ?", first_id, last_id, limit)

    def list_unavailable(self, after_id: str, limit: int) -> list[Replica]:
        """Return a page of the missing replicas that have no source, lost ones included."""
        condition = f"{_IS_UNAVAILABLE} AND id > unhex(?) ORDER BY id LIMIT ?"
        return self._select_rows(condition, after_id, limit, index_name="unavailable_replicas")

    def list_lost_ids(self, limit: int) -> list[str]:
        return [
            row.id for row in self._select_rows(f"{_IS_LOST} ORDER BY id LIMIT ?", limit, index_name="lost_replicas")
        ]

    def count_missing(self, *partners: str) -> int:
        """Return the number of missing replicas whose `partner` is one of `partners`."""
        sql = "SELECT total(count) FROM replica_totals WHERE state = ? AND partner IN (SELECT value FROM json_each(?))"
        return int(self._database.query(sql, ReplicaState.MISSING, encode_list(partners))[0][0])

    def list_groups(self) -> list[ReplicaGroup]:
        return [ReplicaGroup(*row) for row in self._database.query("SELECT * FROM replica_totals WHERE count > 0")]

    def get_stored_bytes(self) -> int:
        return sum(group.byte_count for group in self.list_groups() if group.state != ReplicaState.MISSING)

    async def wait_for_due(self, state: ReplicaState, limit: int) -> list[Replica]:
        condition = "state = ? AND due <= ? ORDER BY due LIMIT ?"
        while not (due := self._select_rows(condition, state, self._get_now(), limit)):
            next_due = self._get_due("min", state)
            delay_seconds = None if next_due is None else next_due - self._get_now() + BATCHING_DELAY_SECONDS
            await self._scheduled[state].wait(delay_seconds)
        return due

    def expedite_retries(self) -> None:
        self._clock_offset += MAX_RETRY_DELAY_SECONDS
        self._notify_waiters()

    def _notify_waiters(self, states: Iterable[ReplicaState] = ReplicaState) -> None:
        for state in states:
            self._scheduled[state].notify()

    async def _write_rows(
        self, sql: str, rows: list[tuple[Any, ...]], due_states: Iterable[ReplicaState] = ReplicaState
    ) -> None:
        def write_rows(transaction: Transaction) -> None:
            transaction.execute_many(sql, rows)
            transaction.on_commit(lambda: self._notify_waiters(due_states))

        if rows:
            await self._database.write(write_rows)

    async def insert_held(self, uploads: Iterable[Upload]) -> None:
        due = self._get_now() + FIRST_CHECK_DELAY_SECONDS
        update = (
            "UPDATE SET state = excluded.state, size = excluded.size, due = excluded.due, attempt_count = 0, "
            f"partner = iif({_IS_UNAVAILABLE}, '{NO_PARTNER}', partner)"
        )
        await self._insert_rows(uploads, ReplicaState.HELD, due, UNCHECKED_PARTNER, on_conflict=update)

    async def insert_missing(
        self, uploads: Iterable[Upload], copy_count: int = COPY_COUNT, *, is_requested: bool = True
    ) -> None:
        """Queue the acquisition of segments that have `copy_count` replicas. A shortfall also promotes a queued row.

        If the acquisition `is_requested` by a holder, that hub reports the shortfall. Otherwise this one does.
        """
        promotion = "UPDATE SET due = excluded.due WHERE state = excluded.state AND due > excluded.due"
        await self._insert_rows(
            uploads,
            ReplicaState.MISSING,
            self._get_priority_due(copy_count),
            UNCHECKED_PARTNER if copy_count and is_requested else NO_PARTNER,
            on_conflict=promotion if copy_count < COPY_COUNT else "NOTHING",
        )

    async def _insert_rows(
        self, uploads: Iterable[Upload], state: ReplicaState, due: float, partner: str, on_conflict: str
    ) -> None:
        await self._write_rows(
            "INSERT INTO replicas (id, size, site, agent, state, due, partner) VALUES (unhex(?), ?, ?, ?, ?, ?, ?) "
            f"ON CONFLICT DO {on_conflict}",
            [(upload.id, upload.size, upload.site, upload.agent, state, due, partner) for upload in uploads],
            due_states=[state],
        )

    async def set_state(self, segment_ids: Iterable[str], state: ReplicaState) -> None:
        due = self._get_priority_due(COPY_COUNT - (state == ReplicaState.MISSING))
        await self._write_rows(
            f"UPDATE replicas SET state = ?1, size = {_NEW_SIZE}, due = ?2, attempt_count = 0, partner = '' "
            "WHERE id = unhex(?3)",
            [(state, due, segment_id) for segment_id in segment_ids],
        )

    def mark_pruned(self, transaction: Transaction, segment_ids: list[str]) -> None:
        sql = f"UPDATE replicas SET state = ?1, size = {_NEW_SIZE}, due = 0 WHERE {ID_IN_LIST}"
        transaction.execute(sql, ReplicaState.PRUNED, encode_list(segment_ids))
        transaction.on_commit(self._scheduled[ReplicaState.PRUNED].notify)

    async def schedule_checks(self, segment_ids: Iterable[str], copy_count: int = COPY_COUNT) -> None:
        """Make rows due without lowering their priority. `due` always changes, which `record_attempts` detects."""
        rows = [(self._get_priority_due(copy_count), segment_id) for segment_id in segment_ids]
        await self._write_rows(
            "UPDATE replicas SET due = min(?1, ifnull(due - 0.001, ?1)), attempt_count = 0 WHERE id = unhex(?2)", rows
        )

    async def record_attempts(self, settled: Iterable[Replica], unsettled: Iterable[Replica]) -> None:
        """Store each replica's partner, and retry the unsettled ones later. A row that was rescheduled stays due."""
        next_dues: list[tuple[Replica, float | None]] = [(replica, None) for replica in settled]
        # Back-off exists to bound the cost of a large backlog. A small one is retried soon, however often it failed.
        backlog_count = sum(group.replica_count for group in self.list_groups() if group.is_due)
        max_delay_seconds = min(
            MAX_RETRY_DELAY_SECONDS, SMALL_BACKLOG_RETRY_SECONDS + backlog_count / RETRIES_PER_SECOND
        )
        first_delay_seconds = max(FIRST_CHECK_DELAY_SECONDS, backlog_count / FIRST_RETRIES_PER_SECOND)
        for replica in unsettled:
            delay_seconds = first_delay_seconds * 1.5 ** min(replica.attempt_count, 32)
            next_dues.append((replica, self._get_now() + min(delay_seconds, max_delay_seconds)))
        await self._write_rows(
            "UPDATE replicas SET due = ?, attempt_count = attempt_count + 1, partner = ?, partner_generation = ? "
            "WHERE id = unhex(?) AND state = ? AND due = ?",
            [(due, row.partner, row.partner_generation, row.id, row.state, row.due) for row, due in next_dues],
        )

    async def delete_rows(self, segment_ids: Iterable[str]) -> None:
        await self._write_rows("DELETE FROM replicas WHERE id = unhex(?)", [(item,) for item in segment_ids])
