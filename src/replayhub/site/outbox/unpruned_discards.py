"""The discarded segments that may need a prune, so that a repeat of an interrupted `outbox discard` selects them."""

import msgspec

from replayhub.catalog.database import ID_IN_LIST, Database, Transaction, encode_list
from replayhub.transport.messages.safety import QueuedSegment

_SCHEMA = "CREATE TABLE IF NOT EXISTS unpruned_discards (id BLOB PRIMARY KEY, segment BLOB NOT NULL) WITHOUT ROWID"


class UnprunedDiscards:
    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA)
        self._database = database

    def list_segments(self, after_id: str, limit: int) -> dict[str, QueuedSegment]:
        sql = "SELECT lower(hex(id)), segment FROM unpruned_discards WHERE id > unhex(?) ORDER BY id LIMIT ?"
        rows = self._database.query(sql, after_id, limit)
        return {segment_id: msgspec.msgpack.decode(data, type=QueuedSegment) for segment_id, data in rows}

    async def insert_segments(self, segments: list[QueuedSegment]) -> None:
        sql = "INSERT OR REPLACE INTO unpruned_discards VALUES (unhex(?), ?)"
        if rows := [(segment.id, msgspec.msgpack.encode(segment)) for segment in segments]:
            await self._database.write(lambda transaction: transaction.execute_many(sql, rows))

    def delete_rows(self, transaction: Transaction, segment_ids: list[str]) -> None:
        transaction.execute(f"DELETE FROM unpruned_discards WHERE {ID_IN_LIST}", encode_list(segment_ids))
