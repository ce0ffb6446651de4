"""Records the unreadable files that no longer count as replicas, so that a prune still deletes them (P5)."""

from collections.abc import Collection

from replayhub.catalog.database import ID_IN_LIST, Database, Transaction, encode_list
from replayhub.hub.replicas.index import ReplicaState

_SCHEMA = """
CREATE TABLE IF NOT EXISTS abandoned_files (
    id BLOB PRIMARY KEY, size INTEGER NOT NULL, site TEXT NOT NULL, agent TEXT NOT NULL) WITHOUT ROWID;
"""
_COLUMNS = "id, size, site, agent"


class UnreadableFiles:
    def __init__(self, database: Database) -> None:
        database.create_tables(_SCHEMA)
        self._database = database

    async def delete_missing_rows(self, segment_ids: Collection[str], file_ids: Collection[str]) -> None:
        """Delete the rows of the missing replicas of `segment_ids`, of which `file_ids` may still have a file."""

        def move_rows(transaction: Transaction) -> None:
            source = f"FROM replicas WHERE {ID_IN_LIST} AND state = ?"
            insertion = f"INSERT OR IGNORE INTO abandoned_files SELECT {_COLUMNS} {source}"
            transaction.execute(insertion, encode_list(file_ids), ReplicaState.MISSING)
            transaction.execute(f"DELETE {source}", encode_list(segment_ids), ReplicaState.MISSING)

        if segment_ids:
            await self._database.write(move_rows)

    def restore_pruned_rows(self, transaction: Transaction, segment_ids: list[str]) -> None:
        """Give the abandoned files of `segment_ids` the rows that queue their deletion."""
        source, encoded_ids = f"FROM abandoned_files WHERE {ID_IN_LIST}", encode_list(segment_ids)
        insertion = f"INSERT OR IGNORE INTO replicas ({_COLUMNS}, state, due) SELECT {_COLUMNS}, ?, 0 {source}"
        transaction.execute(insertion, ReplicaState.PRUNED, encoded_ids)
        transaction.execute(f"DELETE {source}", encoded_ids)
