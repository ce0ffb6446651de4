"""Reads what is left of a damaged catalog. A record is verified by its own checksum, whatever its page's says."""

import contextlib
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, NoReturn

import apsw
import msgspec

from replayhub.catalog import rows
from replayhub.catalog.database import COMMIT_COUNT_QUERY, DatabaseDamagedError, Reader
from replayhub.catalog.integrity import enable_table_checksums, matches_table_checksum
from replayhub.catalog.page_checksums import VFS_NAME, matches_file_checksum

# A damaged row can have columns of any type, and a damaged schema any bytes.
_READ_ERRORS = (apsw.Error, DatabaseDamagedError, msgspec.DecodeError, TypeError, ValueError)


class DamagedStream(NamedTuple):
    number: int
    id: int
    stored_head: int
    effective_head: int


@dataclass(frozen=True)
class DamagedStreams:
    streams: list[DamagedStream] = field(default_factory=list)
    is_complete: bool = False  # Their heads cover every record that the hub has ever acknowledged.


class _DiskIdentity(msgspec.Struct):
    is_recovering: bool = False


def _raise_damage(description: str) -> NoReturn:
    raise DatabaseDamagedError(description)


@contextlib.contextmanager
def _open_unchanged(path: Path, vfs_name: str | None = None) -> Iterator[apsw.Connection]:
    """Open a database with its write-ahead log. This writes no page, and needs no space for a `-shm` file."""
    with contextlib.closing(apsw.Connection(str(path), apsw.SQLITE_OPEN_READWRITE, vfs_name)) as connection:
        connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
        connection.execute("PRAGMA locking_mode = exclusive; PRAGMA query_only = on").fetchall()
        connection.pragma("cell_size_check", "on")
        yield connection


def read_streams(
    path: Path, owner: str, last_commit_count: int | None, known_stream_ids: Container[int]
) -> DamagedStreams:
    """Return the verifiable streams of a catalog of `owner`. Inferred heads may be too low, so they are incomplete."""
    with contextlib.suppress(*_READ_ERRORS), _open_unchanged(path) as connection:
        enable_table_checksums(connection)
        reader = Reader(connection, _raise_damage)
        if reader.get_value("owner", str) == owner and matches_table_checksum(connection, "streams", "true"):
            stream_rows = reader.query("SELECT number, id, stored_head, effective_head FROM streams")
            # SQLite silently drops a write-ahead log from its first damaged frame on.
            commit_count = connection.execute(COMMIT_COUNT_QUERY).get
            is_latest = last_commit_count is not None and commit_count >= last_commit_count
            disk = reader.get_value("disk", _DiskIdentity)
            is_complete = is_latest and disk is not None and not disk.is_recovering
            return DamagedStreams([DamagedStream(*row) for row in stream_rows], is_complete)
    return DamagedStreams(infer_streams(path, owner, known_stream_ids))


def infer_streams(path: Path, owner: str, known_stream_ids: Container[int] = frozenset()) -> list[DamagedStream]:
    """Return the streams without the tables `streams` and `node_state`, if the catalog is provably of this network.

    The index of `streams.id` also maps each number to its ID, and a stream's last intact record is a lower bound of
    its head. Pages in the write-ahead log have no checksum. Any record may have been in effect.

    The catalog must name `owner`, or no owner and one of `known_stream_ids`, which are random. A common segment
    proves nothing, because its ID depends only on its content.
    """
    streams: list[DamagedStream] = []
    if (stored_owner := read_text_value(path, "owner")) in {None, owner}:
        with contextlib.suppress(*_READ_ERRORS), _open_unchanged(path, VFS_NAME) as connection:
            reader = Reader(connection, _raise_damage)
            for number, stream in reader.query("SELECT number, id FROM streams INDEXED BY sqlite_autoindex_streams_1"):
                with contextlib.suppress(*_READ_ERRORS):
                    head = _find_last_intact_sequence(connection, number)
                    streams.append(DamagedStream(number, stream, head, head))
    return streams if stored_owner == owner or any(stream.id in known_stream_ids for stream in streams) else []


def _find_last_intact_sequence(connection: apsw.Connection, stream_number: int) -> int:
    """A record's checksum covers its position, so a damaged position cannot raise the result."""
    reader = Reader(connection, _raise_damage)
    start, stop = rows.create_position(stream_number, 0), rows.create_position(stream_number + 1, 0)
    sql = "SELECT position FROM records WHERE position >= ? AND position < ? ORDER BY position DESC"
    with contextlib.closing(connection.execute(sql, (start, stop))) as cursor:
        for (position,) in cursor:
            if start <= position < stop and _read_readable_bodies(reader, range(position, position + 1)):
                return int(position - start)
    return 0


def read_text_value(path: Path, key: str) -> str | None:
    """Return an unverified value of `node_state`, or None if it is unreadable."""
    with contextlib.suppress(*_READ_ERRORS), _open_unchanged(path) as connection:
        return Reader(connection, _raise_damage).get_value(key, str)
    return None


def read_checkpointed_commit_count(path: Path, owner: str) -> int | None:
    """Return the commit count of a database file without its write-ahead log, if it is intact and names `owner`."""
    uri, flags = f"{path.absolute().as_uri()}?immutable=1", apsw.SQLITE_OPEN_READONLY | apsw.SQLITE_OPEN_URI
    with contextlib.suppress(*_READ_ERRORS), contextlib.closing(apsw.Connection(uri, flags, VFS_NAME)) as connection:
        if Reader(connection, _raise_damage).get_value("owner", str) == owner and matches_file_checksum(connection):
            return int(connection.execute(COMMIT_COUNT_QUERY).get)
    return None


def read_records(path: Path, stream: DamagedStream, sequences: range) -> rows.Bodies:
    """Return the intact records and the gaps among `sequences`, by sequence."""
    offset = rows.create_position(stream.number, 0)
    with contextlib.suppress(*_READ_ERRORS), _open_unchanged(path) as connection:
        positions = range(offset + sequences.start, offset + sequences.stop)
        bodies = _read_readable_bodies(Reader(connection, _raise_damage), positions)
        return {position - offset: body for position, body in bodies.items()}
    return {}


def _read_readable_bodies(reader: Reader, positions: range) -> rows.Bodies:
    """Bisect `positions`, because one malformed page fails a whole query."""
    with contextlib.suppress(*_READ_ERRORS):
        bodies = rows.read_bodies(reader, positions)
        return {position: bodies[position] for position in positions if position in bodies}
    if not (middle := len(positions) // 2):
        return {}
    return _read_readable_bodies(reader, positions[:middle]) | _read_readable_bodies(reader, positions[middle:])
