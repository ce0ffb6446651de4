"""Derives the outbox's entries at a start from its files, records and rows, which may be of different ages."""

from typing import NamedTuple

from replayhub.node.environment import Environment
from replayhub.site.outbox.entry import OutboxEntry
from replayhub.site.outbox.publication_records import (
    ID_PREFIX_LENGTH,
    UNRECORDED_AGENT,
    Publication,
    PublicationRecords,
)
from replayhub.site.outbox.rows import read_publications, read_unsaved_sizes
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.replication import Discard


class LoadedEntries(NamedTuple):
    entries: list[OutboxEntry]
    incomplete_ids: list[str]  # Entries that lack a record or a row.
    upgraded_times: dict[str, float]  # The modification time for each file of an earlier release.


def merge_stored_state(
    environment: Environment,
    records: PublicationRecords,
    recorded: dict[str, list[Publication]],
    database_discards: set[Discard],
    file_ids: set[str],
    *,
    is_upgrade: bool,
    is_recovering: bool,
) -> LoadedEntries:
    """`file_ids` includes the quarantined files."""
    loaded, sizes = LoadedEntries([], [], {}), read_unsaved_sizes(environment.database)
    for segment_id in sorted({*sizes, *file_ids, *recorded}):
        rows = read_publications(environment.database, segment_id)
        # An earlier release wrote no records. Its discards deleted both the file and the `unsaved_segments` row, so
        # that row follows the database's discards. So does the file, if the directory was not restored.
        if is_upgrade and (segment_id in sizes or not is_recovering):
            nonces, prefix = records.get_discard_nonces(segment_id), segment_id[:ID_PREFIX_LENGTH]
            for row in rows:
                row.earlier_nonces = frozenset(key for key in nonces if Discard(prefix, key) in database_discards)
            if rows and segment_id not in recorded and not is_recovering:
                loaded.upgraded_times[segment_id] = rows[-1].get_modified_time(may_follow_discard=bool(nonces))
        publications = recorded.get(segment_id, rows)
        if segment_id in sizes and all(map(records.is_discarded, publications)):
            # A database that is newer than the files may know of a later publication, which needs this file.
            names = {item.file_name for item in publications}
            publications += [row for row in rows[-1:] if row.file_name not in names]
        status = environment.durable_volume.get_status(segment_id)
        upload = Upload(segment_id, sizes.get(segment_id, status.size if status else 0), UNRECORDED_AGENT)
        entry = OutboxEntry(upload, environment.get_wall_time(), publications)
        loaded.entries.append(entry)
        row_agents = {UNRECORDED_AGENT, *(row.agent for row in rows)}
        if segment_id not in recorded or any(item.agent not in row_agents for item in entry.publications):
            loaded.incomplete_ids.append(segment_id)
    return loaded
