"""Stores the `UsageIndex` in blocks of positions, so that a start need not read every add again.

R10: a row holds no sum, only copies of the fields of immutable adds, under a checksum. It may lack any add, and still
has the collected ones. It is deleted in the transaction that restores a record of its block.
"""

import struct
from collections.abc import Iterable

import msgspec

from replayhub.catalog import rows
from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.database import Database, Transaction, encode_list
from replayhub.catalog.group_blocks import BLOCK_BITS, Group

_SCHEMA = "CREATE TABLE IF NOT EXISTS usage_blocks (number INTEGER PRIMARY KEY, checksum INTEGER, body BLOB NOT NULL)"
_INDEX_MASK = (1 << BLOCK_BITS) - 1
_ENTRY = struct.Struct("<If")  # The stored size, and `Add.time` minus `base_time`. The time only orders segments.


class BlockEntries(msgspec.Struct, array_like=True, gc=False):
    """The size and time of each position of one block, up to the last one that was set."""

    base_time: float
    data: bytearray = msgspec.field(default_factory=bytearray)

    def set_entry(self, position: int, size: int, time: float) -> None:
        offset = (position & _INDEX_MASK) * _ENTRY.size
        if offset > len(self.data):
            self.data += bytes(offset - len(self.data))
        self.data[offset : offset + _ENTRY.size] = _ENTRY.pack(size, time - self.base_time)

    def get_entry(self, position: int) -> tuple[int, float]:
        size, time_offset = _ENTRY.unpack_from(self.data, (position & _INDEX_MASK) * _ENTRY.size)
        return size, self.base_time + time_offset

    def sum_sizes(self, positions: Iterable[int]) -> int:
        data = self.data
        return sum([_ENTRY.unpack_from(data, (position & _INDEX_MASK) * _ENTRY.size)[0] for position in positions])


class _StoredBlock(msgspec.Struct, array_like=True):
    entries: BlockEntries
    groups: list[tuple[Group, bytes]]


class UsageBlocks:
    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA)
        self._database = database

    def list_numbers(self) -> list[int]:
        return [number for (number,) in self._database.query("SELECT number FROM usage_blocks")]

    def read_block(self, number: int) -> tuple[BlockEntries, dict[Group, BitMap64]] | None:
        """Return None for an absent or damaged row."""
        sql = "SELECT checksum, CAST(body AS BLOB) FROM usage_blocks WHERE number = ?"
        for checksum, body in self._database.query(sql, number):
            if checksum == rows.compute_checksum(number, body):
                stored = msgspec.msgpack.decode(body, type=_StoredBlock)
                return stored.entries, {group: BitMap64.deserialize(data) for group, data in stored.groups}
        return None


def write_block(transaction: Transaction, number: int, entries: BlockEntries, groups: dict[Group, BitMap64]) -> None:
    body = msgspec.msgpack.encode(_StoredBlock(entries, [(group, item.serialize()) for group, item in groups.items()]))
    checksum = rows.compute_checksum(number, body)
    transaction.execute("INSERT OR REPLACE INTO usage_blocks VALUES (?, ?, ?)", number, checksum, body)


def delete_blocks(transaction: Transaction, numbers: Iterable[int]) -> None:
    transaction.execute(
        "DELETE FROM usage_blocks WHERE number IN (SELECT value FROM json_each(?))", encode_list(numbers)
    )
