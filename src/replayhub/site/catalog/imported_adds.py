"""Indexes the adds of `hub import`, because cursors from before the import name the adds that they replace."""

import itertools

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import ID_IN_LIST, Transaction, encode_list
from replayhub.catalog.records import Add, Dot
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT

_SCHEMA = "CREATE TABLE IF NOT EXISTS imported_segments (id BLOB PRIMARY KEY) WITHOUT ROWID"


class ImportedAdds:
    def __init__(self, catalog: Catalog) -> None:
        catalog.database.create_tables(_SCHEMA)
        self._catalog = catalog
        catalog.add_listeners.append(self._insert_rows)
        catalog.prune_listeners.append(self._delete_rows)

    def find_replacements(self) -> dict[Dot, int]:
        """The dots come from the verified records, so a wrong row cannot make an agent skip a segment."""
        segment_ids = (row[0] for row in self._catalog.database.query("SELECT lower(hex(id)) FROM imported_segments"))
        replacements: dict[Dot, int] = {}
        while batch := list(itertools.islice(segment_ids, MAX_BATCH_ID_COUNT)):
            for adds in self._catalog.look_up(batch, skip_damaged_adds=True).adds.values():
                replacements |= {add.replaced_dot: position for position, add in adds.items() if add.replaced_dot}
        return replacements

    def _insert_rows(self, transaction: Transaction, adds: list[Add]) -> None:
        if rows := [(add.digest,) for add in adds if add.replaced_dot]:
            transaction.execute_many("INSERT OR IGNORE INTO imported_segments VALUES (?)", rows)

    def _delete_rows(self, transaction: Transaction, segment_ids: list[str]) -> None:
        transaction.execute(f"DELETE FROM imported_segments WHERE {ID_IN_LIST}", encode_list(segment_ids))
