"""Detects two kinds of damage that SQLite accepts: lost or altered rows, and a WAL beside another database file."""

import io
import os
import zlib
from pathlib import Path
from typing import Any

import apsw

from replayhub.catalog.page_checksums import read_with_retries

APPLICATION_ID_OFFSET = 68  # In the header of an SQLite database file.


def read_file_epoch(path: Path) -> int:
    """Return the durable `application_id` of a database file that is not open, regardless of its WAL.

    The first commit after a checkpoint sets it to the file's value plus one, and the last commit before the next one
    to that value plus two. So the value seen through the WAL exceeds the file's by 0 to 2, unless one of the two files
    was restored without the other, or damage made SQLite drop the end of a WAL that the file already contains.
    """
    if not path.exists():
        return 0
    with io.FileIO(path) as file:
        os.fsync(file.fileno())  # A killed checkpoint may have left the header unsynced.
        return int.from_bytes(read_with_retries(file, 4, APPLICATION_ID_OFFSET))


def enable_table_checksums(connection: apsw.Connection) -> None:
    connection.create_scalar_function("compute_row_checksum", _compute_row_checksum, deterministic=True)
    connection.pragma("recursive_triggers", "on")  # Otherwise, REPLACE fires no delete trigger.


def maintain_table_checksum(connection: apsw.Connection, table: str, condition: str) -> bool:
    """Keep a checksum of the rows of `table` that satisfy `condition`, and return whether it matches them now.

    The triggers are temporary, so only the writes of `connection` update the checksum.
    """
    checksum, key, sum_query = _create_checksum_sql(connection, table, condition)
    connection.execute(f"INSERT OR IGNORE INTO node_state VALUES ({key}, ({sum_query}))")
    for event, row, sign in (
        ("INSERT", "new", "+"),
        ("UPDATE", "new", "+"),
        ("UPDATE", "old", "-"),
        ("DELETE", "old", "-"),
    ):
        connection.execute(
            f"CREATE TEMP TRIGGER IF NOT EXISTS {table}_{event}_{row} AFTER {event} ON main.{table} WHEN {condition} "
            f"BEGIN UPDATE node_state SET value = value {sign} {checksum} WHERE key = {key}; END".format(row=row)
        )
    return matches_table_checksum(connection, table, condition)


def matches_table_checksum(connection: apsw.Connection, table: str, condition: str) -> bool:
    _, key, sum_query = _create_checksum_sql(connection, table, condition)
    return bool(connection.execute(f"SELECT value = ({sum_query}) FROM node_state WHERE key = {key}").get)


def _create_checksum_sql(connection: apsw.Connection, table: str, condition: str) -> tuple[str, str, str]:
    """Return the expression for the checksum of `{row}`, the key of the stored sum, and the query for the sum."""
    names = [name for (name,) in connection.execute("SELECT name FROM pragma_table_info(?)", (table,))]
    checksum = f"compute_row_checksum({', '.join(f'CAST({{row}}.{name} AS BLOB)' for name in names)})"
    sum_query = f"SELECT coalesce(sum({checksum}), 0) FROM {table} WHERE {condition}".format(row=table)
    return checksum, f"'checksum/{table}'", sum_query


def _compute_row_checksum(*columns: Any) -> int:
    return zlib.crc32(b"\0".join(column or b"" for column in columns))
