"""Gives each publication of a segment that was saved before its own outcome, so that it changes no earlier receipt.

All other publications of a segment share FIRST_RECEIPT_ID, and need no row until the segment is repeated.
"""

from collections.abc import Iterable

from replayhub.catalog.database import ID_IN_LIST, Database, Transaction, encode_list

FIRST_RECEIPT_ID = "first"

_SCHEMA = """
CREATE TABLE IF NOT EXISTS receipts (
    id BLOB, is_saved INTEGER, receipt_id TEXT, PRIMARY KEY (id, is_saved, receipt_id)) WITHOUT ROWID
"""
_INSERT_ROW = "INSERT OR IGNORE INTO receipts VALUES (unhex(?), ?, ?)"


class ReceiptLog:
    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA)
        self._database = database

    def has_rows(self, segment_id: str) -> bool:
        return bool(self._database.query("SELECT 1 FROM receipts WHERE id = unhex(?) LIMIT 1", segment_id))

    def list_unsaved_ids(self) -> set[str]:
        """Return the segments with a repeat that no upload has followed."""
        return {digest.hex() for (digest,) in self._database.query("SELECT id FROM receipts WHERE NOT is_saved")}

    def is_saved(self, segment_id: str, receipt_id: str) -> bool:
        sql = "SELECT 1 FROM receipts WHERE id = unhex(?) AND is_saved = 1 AND receipt_id = ?"
        return bool(self._database.query(sql, segment_id, receipt_id))

    async def record_repeat(self, segment_id: str, receipt_id: str, *, is_first_saved: bool) -> None:
        """Call before the repeat changes the status of its segment, from which FIRST_RECEIPT_ID has its own."""
        rows = [(segment_id, 0, receipt_id)] + [(segment_id, 1, FIRST_RECEIPT_ID)] * is_first_saved
        await self._database.write(lambda transaction: transaction.execute_many(_INSERT_ROW, rows))

    def record_upload(self, transaction: Transaction, segment_id: str, receipt_ids: Iterable[str]) -> None:
        """P1: a hub's answer saves every repeat so far, and `receipt_ids`, whose rows a restore may have lost."""
        transaction.execute(
            "UPDATE OR REPLACE receipts SET is_saved = 1 WHERE id = unhex(?) AND is_saved = 0", segment_id
        )
        transaction.execute_many(_INSERT_ROW, [(segment_id, 1, receipt_id) for receipt_id in receipt_ids])

    def delete_rows(self, transaction: Transaction, segment_ids: list[str]) -> None:
        transaction.execute(f"DELETE FROM receipts WHERE {ID_IN_LIST}", encode_list(segment_ids))
