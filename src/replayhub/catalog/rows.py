"""The tables that hold records, and the checks that keep a damaged row from being used.

A record's *position* is its dot in this node's compact form: the local number of its stream, then its sequence. Every
position under a stream's head has either a row with a matching checksum or a bit in `gaps`, so a lost row is never
mistaken for a collected one.
"""

import zlib
from collections.abc import Collection, Iterable, Mapping

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.database import Reader, Transaction, encode_list

SEQUENCE_BITS = 32
PREFIXES = range(-(1 << 47), 1 << 47)
PREFIX_DIGIT_COUNT = 12
_SEED_MODULUS = 0xFFFFFFFB

SCHEMA = """
CREATE TABLE IF NOT EXISTS streams (
    number INTEGER PRIMARY KEY, id INTEGER NOT NULL UNIQUE,
    stored_head INTEGER NOT NULL DEFAULT 0, effective_head INTEGER NOT NULL DEFAULT 0);
CREATE TABLE IF NOT EXISTS records (position INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, body BLOB NOT NULL);
-- One bit for each collected add, 32 positions to a row.
CREATE TABLE IF NOT EXISTS gaps (block INTEGER PRIMARY KEY, bits INTEGER NOT NULL);
-- The first six bytes of each ID, to the adds and prunes in effect that may name it.
CREATE TABLE IF NOT EXISTS id_index (prefix INTEGER, position INTEGER, PRIMARY KEY (prefix, position)) WITHOUT ROWID;
-- Adds of a segment that already had one. Listings skip them.
CREATE TABLE IF NOT EXISTS duplicate_adds (position INTEGER PRIMARY KEY);
"""

Bodies = dict[int, bytes | None]
"""Encoded records by position. None is a gap."""


def create_position(stream_number: int, sequence: int) -> int:
    return stream_number << SEQUENCE_BITS | sequence


def split_position(position: int) -> tuple[int, int]:
    """Return the stream number and the sequence."""
    return divmod(position, 1 << SEQUENCE_BITS)


def compute_checksum(position: int, body: bytes) -> int:
    return zlib.crc32(body, position % _SEED_MODULUS)


def get_prefixes(segment_ids: Iterable[str]) -> list[int]:
    """Return the index key of each ID: a signed 48-bit integer, which SQLite stores in six bytes."""
    return [int(segment_id[:PREFIX_DIGIT_COUNT], 16) - (1 << 47) for segment_id in segment_ids]


def format_prefix(prefix: int) -> str:
    """Return the first digits of the IDs that have the index key `prefix`."""
    return (prefix - PREFIXES.start).to_bytes(PREFIX_DIGIT_COUNT // 2).hex()


def read_bodies(reader: Reader, positions: Collection[int]) -> Bodies:
    """Return the intact records and the gaps among `positions`. A position that is left out is damaged."""
    select = "SELECT position, checksum, CAST(body AS BLOB) FROM records"
    if isinstance(positions, range):
        rows = reader.query(f"{select} WHERE position >= ? AND position < ?", positions.start, positions.stop)
    else:
        rows = reader.query(f"{select} JOIN json_each(?) ON position = value", encode_list(positions))
    bodies: Bodies = {
        position: body for position, checksum, body in rows if checksum == zlib.crc32(body, position % _SEED_MODULUS)
    }
    if len(bodies) < len(positions):
        absent = [position for position in positions if position not in bodies]
        blocks = encode_list({position >> 5 for position in absent})
        bits = dict(reader.query("SELECT block, bits FROM gaps JOIN json_each(?) ON block = value", blocks))
        bodies.update((position, None) for position in absent if bits.get(position >> 5, 0) >> (position & 31) & 1)
    return bodies


def read_gaps(reader: Reader, positions: range) -> BitMap64:
    """Return the collected adds among `positions`, whose bounds are multiples of 32."""
    gaps, sql = BitMap64(), "SELECT block << 5, bits FROM gaps WHERE block >= ? AND block < ?"
    for start, bits in reader.query(sql, positions.start >> 5, positions.stop >> 5):
        if bits == 0xFFFFFFFF:
            gaps.add_range(start, start + 32)
        else:
            gaps.update([start + index for index in range(32) if bits >> index & 1])
    return gaps


def write_bodies(transaction: Transaction, bodies: Mapping[int, bytes]) -> None:
    checksums = [zlib.crc32(body, position % _SEED_MODULUS) for position, body in bodies.items()]
    transaction.insert_columns("INSERT OR REPLACE INTO records", list(bodies), checksums, list(bodies.values()))


def write_gaps(transaction: Transaction, positions: Collection[int]) -> None:
    """Replace the adds at `positions` by gaps. The caller holds the prunes that explain them."""
    if not positions:
        return
    encoded = encode_list(positions)
    transaction.execute("DELETE FROM records WHERE position IN (SELECT value FROM json_each(?))", encoded)
    transaction.execute("DELETE FROM duplicate_adds WHERE position IN (SELECT value FROM json_each(?))", encoded)
    transaction.execute(
        "INSERT INTO gaps SELECT value >> 5, 1 << (value & 31) FROM json_each(?) WHERE true "
        "ON CONFLICT DO UPDATE SET bits = bits | excluded.bits",
        encoded,
    )


def clear_gaps(transaction: Transaction, positions: Iterable[int]) -> None:
    transaction.execute_many(
        "UPDATE gaps SET bits = bits & ~(1 << (?1 & 31)) WHERE block = ?1 >> 5", [(position,) for position in positions]
    )


def mark_duplicates(transaction: Transaction, positions: Iterable[int]) -> None:
    transaction.execute_many("INSERT OR IGNORE INTO duplicate_adds VALUES (?)", [(position,) for position in positions])


def find_duplicates(reader: Reader, positions: range) -> set[int]:
    sql = "SELECT position FROM duplicate_adds WHERE position >= ? AND position < ?"
    return {position for (position,) in reader.query(sql, positions.start, positions.stop)}
