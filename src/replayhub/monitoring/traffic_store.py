"""A hub's `traffic.db`: the transferred bytes by time, hub, site and task. Every method blocks.

It is not part of the catalog, because no promise depends on it.
"""

import contextlib
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import apsw

from replayhub.errors import UnavailableError
from replayhub.transport.messages.usage import MAX_HISTORY_SECONDS, SAMPLE_SECONDS, TrafficRow, TrafficSample, Usage

logger = logging.getLogger(__name__)

T = TypeVar("T")

# Rows that are older than each age, in seconds, are merged into intervals of that many seconds.
RESOLUTIONS_BY_AGE = {0: SAMPLE_SECONDS, MAX_HISTORY_SECONDS + 600: 300, 25 * 3600: 3600, 32 * 86_400: 86_400}
MERGE_INTERVAL_SECONDS = 300.0
BUSY_TIMEOUT_MILLISECONDS = 10_000

_SCHEMA = """
CREATE TABLE IF NOT EXISTS traffic (
    time INTEGER, hub TEXT, site TEXT, task TEXT, uploaded INTEGER NOT NULL, downloaded INTEGER NOT NULL,
    replicated INTEGER NOT NULL, PRIMARY KEY (time, hub, site, task)) WITHOUT ROWID
"""
_SUMS = "sum(uploaded), sum(downloaded), sum(replicated)"
_OR_ADD = """ON CONFLICT DO UPDATE SET uploaded = uploaded + excluded.uploaded,
    downloaded = downloaded + excluded.downloaded, replicated = replicated + excluded.replicated"""
_UNMERGED = "FROM traffic WHERE time >= :start AND time < :stop AND time % :step"
_MERGE = f"""
INSERT INTO traffic SELECT time - time % :step, hub, site, task, {_SUMS} {_UNMERGED} GROUP BY 1, 2, 3, 4 {_OR_ADD};
DELETE {_UNMERGED};
"""


class TrafficStore:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._merge_time = 0.0

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[apsw.Connection]:
        try:
            try:
                self._path.touch(mode=0o600)
                with contextlib.closing(apsw.Connection(str(self._path))) as connection:
                    connection.set_busy_timeout(BUSY_TIMEOUT_MILLISECONDS)
                    connection.pragma("journal_mode", "truncate")  # A copy of the directory sees no file vanish.
                    with connection:
                        connection.execute(_SCHEMA)
                        yield connection
            except (apsw.CorruptError, apsw.NotADBError):
                logger.error("%s is damaged, and is replaced by an empty one.", self._path)
                self._path.replace(self._path.with_suffix(".damaged"))
                raise
        except (apsw.Error, OSError) as error:
            raise UnavailableError(f"Cannot use {self._path}: {error}.") from error

    def add_rows(self, hub_name: str, rows: Iterable[TrafficRow], now: float) -> None:
        is_merge_due = now - self._merge_time >= MERGE_INTERVAL_SECONDS
        with self._open_transaction() as connection:
            sql = f"INSERT INTO traffic VALUES (?2, ?1, ?3, ?4, ?5, ?6, ?7) {_OR_ADD}"
            connection.executemany(sql, [(hub_name, *row) for row in rows])
            for age_seconds, step in RESOLUTIONS_BY_AGE.items() if is_merge_due else ():
                bounds = {"start": self._merge_time - age_seconds, "stop": now - age_seconds}
                connection.execute(_MERGE, bounds | {"step": step})
        if is_merge_due:
            self._merge_time = now

    def sum_usage(self, since: float, now: float) -> dict[str, list[Usage]]:
        """The sums include all of the interval that contains `since`."""
        step = max(step for age_seconds, step in RESOLUTIONS_BY_AGE.items() if age_seconds <= max(0, now - since))
        sql = f"SELECT hub, site, task, 0, 0, 0, {_SUMS} FROM traffic WHERE time >= ? GROUP BY hub, site, task"
        return self._query_by_hub(sql, since - since % step, Usage)

    def list_samples(self, since: float) -> dict[str, list[TrafficSample]]:
        sql = f"SELECT hub, time, {_SUMS} FROM traffic WHERE time >= ? GROUP BY time, hub"
        return self._query_by_hub(sql, since, TrafficSample)

    def _query_by_hub(self, sql: str, since: float, create_item: Callable[..., T]) -> dict[str, list[T]]:
        items: dict[str, list[T]] = defaultdict(list)
        with self._open_transaction() as connection:
            for hub_name, *values in connection.execute(sql, [since]):
                items[str(hub_name)].append(create_item(*values))
        return items
