"""The outbox's tables."""

from replayhub.catalog.database import Database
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
