"""Converts a catalog of format 1, which has no page checksums, to format 2.

A checksum would make existing damage permanent, so whatever can be verified is verified first, and whatever can be
derived is derived again. This module names the tables of format 1, and does not follow later changes to them.
"""

import contextlib
import io
import logging
import zlib
from collections.abc import Iterator
from pathlib import Path

import apsw
import msgspec

from replayhub.catalog import rows
from replayhub.catalog.database import DatabaseDamagedError, translate_damage_errors
from replayhub.catalog.integrity import enable_table_checksums, maintain_table_checksum, read_file_epoch
from replayhub.catalog.page_checksums import TRAILER_BYTES, VFS_NAME, open_connection, read_with_retries
from replayhub.catalog.records import Kind, decode_add, decode_prune, get_kind
from replayhub.catalog.view import Totals
from replayhub.errors import StorageFullError
from replayhub.store.disk import sync_path
from replayhub.store.volume import DiskError
from replayhub.transport.messages.replication import SiteReport

logger = logging.getLogger(__name__)

TRAILER_SIZE_OFFSET = 20  # In the header of an SQLite database file. The size is 0 in format 1.

_SCHEMA_SQL = "SELECT CAST(group_concat(concat(type, name, sql), '' ORDER BY name) AS BLOB) FROM sqlite_schema"
# The CRC-32 of each table's definition, with its indexes and triggers.
_SCHEMA_CHECKSUMS = {
    "cursors": 0x940D0752,
    "duplicate_adds": 0x55DC5FC6,
    "gaps": 0xCACCC3A5,
    "home_segments": 0x5C6D5B8A,
    "home_usage": 0xD331365F,
    "hourly_output": 0xE500547C,
    "id_index": 0x23F133EE,
    "node_state": 0xDB6BBCE3,
    "publications": 0xBEF314E5,
    "records": 0xBC6C0C0D,
    "removed_agents": 0xB10FB885,
    "replica_totals": 0x6CBB5996,
    "replicas": 0x1E130C62,
    "site_reports": 0xDA3FCDA8,
    "streams": 0x5DB00FDE,
}

_CATALOG_SQL = """
DELETE FROM id_index;
INSERT OR IGNORE INTO id_index SELECT prefix, position FROM entries ORDER BY 1, 2;
DELETE FROM duplicate_adds;
INSERT INTO duplicate_adds SELECT position FROM entries AS later
WHERE size AND EXISTS (SELECT 1 FROM entries WHERE id = later.id AND size AND position < later.position);
UPDATE gaps SET bits = bits & coalesce((
    SELECT (1 << max(0, min(32, (number << 32) + effective_head + 1 - (block << 5)))) - 1
    FROM streams WHERE number = block >> 27), 0);
UPDATE gaps SET bits = bits & ~coalesce((
    SELECT sum(1 << (position & 31)) FROM records WHERE position BETWEEN block << 5 AND (block << 5) + 31), 0);
-- It only estimates a rate, and cannot be derived from the adds that remain. The node creates it again.
DROP TABLE IF EXISTS hourly_output;
"""
_HUB_SQL = """
DELETE FROM home_segments;
DELETE FROM home_usage;
DELETE FROM node_state WHERE key = 'home_index_basis';  -- The hub then rebuilds both tables.
-- No file is deleted. Each start adopts the files that have no row.
DELETE FROM replicas WHERE NOT EXISTS (
    SELECT 1 FROM entries WHERE id = replicas.id AND iif(size, size = replicas.size AND state IN (0, 1), state = 2));
UPDATE replicas SET site = entries.site, agent = entries.agent FROM entries
WHERE entries.id = replicas.id AND (entries.site, entries.agent) != (replicas.site, replicas.agent);
UPDATE replicas SET due = 0, attempt_count = 0, partner = '?', partner_generation = 0
WHERE state != 0 OR due IS NOT NULL OR (partner, partner_generation) NOT IN (SELECT key, value FROM json_each(?));
DELETE FROM replica_totals;
INSERT INTO replica_totals
SELECT state, due IS NOT NULL, partner, partner_generation, count(*), sum(size) FROM replicas GROUP BY 1, 2, 3, 4;
"""


def migrate_catalog(path: Path) -> None:
    """Convert the catalog at `path` if it has format 1. Raise DatabaseDamagedError if it must be rebuilt instead."""
    with translate_damage_errors(), io.FileIO(path) as file:
        if read_with_retries(file, 1, TRAILER_SIZE_OFFSET) != b"\0":
            return
    logger.info("Verifying %s, and adding page checksums.", path)
    try:
        _convert_catalog(path)
    except DatabaseDamagedError as error:  # SQLite's own VFS reports a failed read as damage, so damage must repeat.
        logger.warning("Verifying %s again, because the first attempt failed: %s.", path, error)
        _convert_catalog(path)


@contextlib.contextmanager
def _translate_copy_errors() -> Iterator[None]:
    """Once the pages of the catalog are verified, a bad page is a fault of the copy."""
    try:
        yield
    except (apsw.CorruptError, apsw.NotADBError, apsw.IOError) as error:
        raise DiskError(
            f"The copy for the upgrade failed: {error}. Check the disk, and start again. The catalog is unchanged."
        ) from error


def _convert_catalog(path: Path) -> None:
    new_path = path.with_name("migrating.db")
    new_path.unlink(missing_ok=True)  # An interrupted migration left it, and `path` still holds everything.
    new_path.touch(mode=0o600)
    try:
        with translate_damage_errors():
            _copy_verified_file(path, new_path)
            with _translate_copy_errors(), contextlib.closing(open_connection(new_path)) as connection:
                connection.pragma("journal_mode", "memory")
                connection.pragma("temp_store", "memory")
                with connection:
                    _rebuild_derived_rows(connection)
        # The old file's WAL is gone for good before the rename, and the new file is synced. So a crash leaves one
        # complete catalog or the other.
        sync_path(path.parent)
        new_path.replace(path)
        sync_path(path.parent)
    except (apsw.SQLError, apsw.ConstraintError, apsw.ReadOnlyError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DatabaseDamagedError(f"its header, schema or rows are invalid: {error}") from error
    except apsw.FullError as error:
        raise StorageFullError(
            f"Upgrading {path} needs {path.stat().st_size} free bytes on its disk. Free them, for example by deleting "
            f"files in {path.with_name('cache')}, and start again. The catalog is unchanged."
        ) from error
    finally:
        new_path.unlink(missing_ok=True)


def _require_intact(is_intact: bool, description: str) -> None:
    if not is_intact:
        raise DatabaseDamagedError(f"verification of {description} failed")


def _list_tables(connection: apsw.Connection) -> list[str]:
    return [name for (name,) in connection.execute("SELECT DISTINCT tbl_name FROM sqlite_schema")]


def _copy_verified_file(path: Path, new_path: Path) -> None:
    file_epoch = read_file_epoch(path)
    flags = apsw.SQLITE_OPEN_READWRITE | apsw.SQLITE_OPEN_URI
    with contextlib.closing(apsw.Connection(path.resolve().as_uri(), flags=flags)) as connection:
        connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)  # A failed attempt must not merge a foreign WAL.
        # A file of format 2 gets here only if its header is damaged.
        _require_intact(connection.pragma("user_version") == 1, "the header")
        _require_intact(connection.pragma("application_id") - file_epoch in {0, 1}, "the write-ahead log")
        for table in _list_tables(connection):
            definition = connection.execute(f"{_SCHEMA_SQL} WHERE tbl_name IS ?", (table,)).get
            _require_intact(zlib.crc32(definition) == _SCHEMA_CHECKSUMS.get(table), f"the definition of {table!r}")
        _require_intact(connection.execute("PRAGMA integrity_check(1)").get == "ok", "the tables and indexes")
        _require_intact(connection.pragma("journal_mode", "delete") == "delete", "the final checkpoint")
        connection.reserve_bytes("main", TRAILER_BYTES)
        with _translate_copy_errors():
            connection.execute("VACUUM INTO ?", (f"{new_path.resolve().as_uri()}?vfs={VFS_NAME}",))


def _rebuild_derived_rows(connection: apsw.Connection) -> None:
    tables = _list_tables(connection)
    keys = {key for (key,) in connection.execute("SELECT key FROM node_state")}
    enable_table_checksums(connection)
    for table in sorted({"node_state", "streams", "cursors", "removed_agents"}.intersection(tables)):
        _require_intact(f"checksum/{table}" in keys, f"the checksum of the table {table}")
        condition = "typeof({row}.value) != 'integer'" if table == "node_state" else "true"
        _require_intact(maintain_table_checksum(connection, table, condition), f"the table {table}")

    connection.execute("CREATE TEMP TABLE entries (id BLOB, prefix, position, size, site TEXT, agent TEXT)")
    connection.executemany("INSERT INTO entries VALUES (unhex(?), ?, ?, ?, ?, ?)", _iterate_entries(connection))
    connection.execute("CREATE INDEX entries_by_id ON entries (id)")
    connection.execute(_CATALOG_SQL)
    sql = "SELECT count(*), coalesce(sum(size), 0) FROM entries WHERE size AND position NOT IN duplicate_adds"
    totals = msgspec.msgpack.encode(Totals(*connection.execute(sql).get))
    connection.execute("INSERT OR REPLACE INTO node_state VALUES ('catalog_totals', ?)", (totals,))

    if "replicas" in tables:
        view = connection.execute("SELECT value FROM node_state WHERE key = 'swept_view'").get
        generations = msgspec.msgpack.decode(view)["generations"] if view else {}
        connection.execute(_HUB_SQL, (msgspec.json.encode(generations).decode(),))
        for site, time, report in connection.execute("SELECT site, time, CAST(report AS BLOB) FROM site_reports"):
            reported_site = msgspec.msgpack.decode(report, type=SiteReport).status.name
            _require_intact(reported_site == site and isinstance(time, float), f"the report of {site!r}")
    if "publications" in tables:
        for *row, status in connection.execute("SELECT id, agent, time, status FROM publications"):
            has_valid_types = list(map(type, row)) == [bytes, str, float]
            _require_intact(has_valid_types and status in {"queued", "saved", "pruned"}, "a publication")
    connection.pragma("user_version", 2)


def _iterate_entries(connection: apsw.Connection) -> Iterator[tuple[str, int, int, int, str, str]]:
    """Verify every record. Yield a row of `entries` for each ID of those in effect, with the size 0 for a prune."""
    streams = {number: row for number, *row in connection.execute("SELECT number, id, effective_head FROM streams")}
    for position, checksum, body in connection.execute("SELECT position, checksum, CAST(body AS BLOB) FROM records"):
        number, sequence = rows.split_position(position)
        _require_intact(number in streams and checksum == rows.compute_checksum(position, body), "a record")
        stream, effective_head = streams[number]
        if sequence <= effective_head and get_kind(stream) == Kind.ADD:
            add = decode_add(body)
            yield add.id, rows.get_prefixes([add.id])[0], position, add.size, add.site, add.agent
        elif sequence <= effective_head and get_kind(stream) == Kind.PRUNE:
            for segment_id in decode_prune(body).ids:
                yield segment_id, rows.get_prefixes([segment_id])[0], position, 0, "", ""
