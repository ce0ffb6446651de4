"""Stores the `GroupIndex` in blocks of positions, so that a start need not read every add again."""

from typing import NamedTuple

import msgspec

from replayhub.catalog import rows
from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.database import Database

BLOCK_BITS = 16
ZONE_BITS = 10  # The positions that share one time range.

_SCHEMA = "CREATE TABLE IF NOT EXISTS group_blocks (number INTEGER PRIMARY KEY, checksum INTEGER, body BLOB NOT NULL)"


class Group(NamedTuple):
    task: str
    site: str


class TimeRange(NamedTuple):
    earliest_time: float
    latest_time: float


class Block(NamedTuple):
    groups: dict[Group, BitMap64]
    duplicates: BitMap64
    time_ranges: dict[int, TimeRange]  # By zone number. Each covers the zone's adds in `groups`.


class _StoredBlock(msgspec.Struct, array_like=True):
    groups: list[tuple[Group, bytes]]
    duplicates: bytes
    time_ranges: dict[int, TimeRange] | None = None


def get_block_span(number: int) -> range:
    return range(number << BLOCK_BITS, (number + 1) << BLOCK_BITS)


def get_zone_span(number: int) -> range:
    return range(number << ZONE_BITS, (number + 1) << ZONE_BITS)


def list_zone_numbers(span: range) -> range:
    return range(span.start >> ZONE_BITS, (span[-1] >> ZONE_BITS) + 1)


class GroupBlocks:
    """A row may lack any add, and still has the pruned ones. So it need not change together with the catalog."""

    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA)
        self._database = database

    def list_numbers(self) -> list[int]:
        return [number for (number,) in self._database.query("SELECT number FROM group_blocks")]

    def read_block(self, number: int) -> Block:
        """Return an empty block for a damaged or incomplete row."""
        sql = "SELECT checksum, CAST(body AS BLOB) FROM group_blocks WHERE number = ?"
        for checksum, body in self._database.query(sql, number):
            if checksum == rows.compute_checksum(number, body):
                stored = msgspec.msgpack.decode(body, type=_StoredBlock)
                if stored.time_ranges is not None:
                    groups = {key: BitMap64.deserialize(data) for key, data in stored.groups}
                    return Block(groups, BitMap64.deserialize(stored.duplicates), stored.time_ranges)
        return Block({}, BitMap64(), {})

    async def write_block(self, number: int, block: Block) -> None:
        groups = [(group, positions.serialize()) for group, positions in block.groups.items()]
        body = msgspec.msgpack.encode(_StoredBlock(groups, block.duplicates.serialize(), block.time_ranges))
        sql, checksum = "INSERT OR REPLACE INTO group_blocks VALUES (?, ?, ?)", rows.compute_checksum(number, body)
        await self._database.write(lambda transaction: transaction.execute(sql, number, checksum, body))
