"""The outbox's tables, and their queries."""

from collections.abc import Iterable

from replayhub.catalog.database import ID_IN_LIST, Database, Transaction, encode_list
from replayhub.site.outbox.publication_records import Publication
from replayhub.transport.messages.agent import PublicationStatus

SCHEMA = """
CREATE TABLE IF NOT EXISTS publications (
    id BLOB, agent TEXT, status TEXT NOT NULL, time REAL NOT NULL, PRIMARY KEY (id, agent)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS unsaved_segments (id BLOB PRIMARY KEY, size INTEGER NOT NULL) WITHOUT ROWID;
"""
INSERT_UNSAVED = """
INSERT INTO unsaved_segments VALUES (unhex(?1), ?2) ON CONFLICT DO UPDATE SET size = ?2 WHERE size != ?2
"""
INSERT_PUBLICATION = """
INSERT INTO publications VALUES (unhex(?1), ?2, 'queued', ?3)
ON CONFLICT DO UPDATE SET time = ?3, status = iif(status = 'unknown', status, 'queued')
"""
# An add or outcome that precedes a repeat is no evidence of replicas now (R4). `complete_entry` resets this status.
INVALIDATE_OUTCOME = "UPDATE publications SET status = 'unknown' WHERE id = unhex(?)"
DELETE_UNSAVED = "DELETE FROM unsaved_segments WHERE id = unhex(?)"


def read_unsaved_sizes(database: Database) -> dict[str, int]:
    """Return the size of each unsaved segment by ID. A new database, or one of release 0.1.0, lacks the table."""
    if not database.query("SELECT 1 FROM sqlite_schema WHERE name = 'unsaved_segments'"):
        return {}
    return dict(database.query("SELECT lower(hex(id)), size FROM unsaved_segments"))


def read_publications(database: Database, segment_id: str) -> list[Publication]:
    sql = "SELECT agent, time FROM publications WHERE id = unhex(?) ORDER BY time"
    return [Publication(segment_id, agent, time) for agent, time in database.query(sql, segment_id)]


def has_status(database: Database, segment_id: str, status: PublicationStatus) -> bool:
    return bool(database.query("SELECT 1 FROM publications WHERE id = unhex(?) AND status = ?", segment_id, status))


def find_published(database: Database, agent_name: str, segment_ids: Iterable[str]) -> set[str]:
    sql = f"SELECT id FROM publications WHERE {ID_IN_LIST} AND agent = ?"
    return {digest.hex() for (digest,) in database.query(sql, encode_list(segment_ids), agent_name)}


def find_first_publication(database: Database, segment_id: str) -> tuple[str, float] | None:
    """Return the agent that first published a segment at this site, and the time."""
    sql = "SELECT agent, time FROM publications WHERE id = unhex(?) ORDER BY time LIMIT 1"
    return next(iter(database.query(sql, segment_id)), None)


def read_outcomes(database: Database, segment_ids: Iterable[str]) -> dict[str, PublicationStatus]:
    sql = f"SELECT lower(hex(id)), status FROM publications WHERE {ID_IN_LIST} AND status != 'queued' ORDER BY status"
    return dict(database.query(sql, encode_list(segment_ids)))


def record_outcome(transaction: Transaction, segment_id: str, status: PublicationStatus) -> None:
    transaction.execute("UPDATE publications SET status = ? WHERE id = unhex(?)", status, segment_id)
    transaction.execute(DELETE_UNSAVED, segment_id)


def delete_publications(transaction: Transaction, segment_ids: Iterable[str]) -> None:
    transaction.execute(f"DELETE FROM publications WHERE {ID_IN_LIST}", encode_list(segment_ids))
