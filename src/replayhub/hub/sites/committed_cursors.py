"""Reduces the cursors in a site's report to what its active agents have committed, with bounded work."""

import contextlib
import zlib
from collections.abc import Iterator

from replayhub.catalog.dot_sets import DotSet, import_dot_set
from replayhub.catalog.view import CatalogView
from replayhub.errors import InvalidCheckpointError
from replayhub.transport.messages.replication import SiteReport

# Of decompressed bytes. A cursor beyond either limit counts as empty, so nothing that it covers looks learned.
MAX_CURSOR_BYTES = 32 * 1024
MAX_SITE_BYTES = 1024 * 1024


class CommittedCursors:
    def __init__(self) -> None:
        self._cursors: list[tuple[float, DotSet]] = []  # Each agent's latest pull time and committed cursor.

    def import_cursors(self, catalog: CatalogView, report: SiteReport, receipt_time: float) -> Iterator[int]:
        """Import one cursor in each step, and yield the number of bytes that it decompressed."""
        pull_times = {agent.name: agent.last_pull_time for agent in report.status.agents if agent.last_pull_time}
        # Pull times are by the site's clock. Unconverted, a skew would make active agents look inactive.
        offset_seconds = 0.0 if report.time is None else receipt_time - report.time
        remaining_bytes = MAX_SITE_BYTES
        for name in sorted(pull_times, key=pull_times.__getitem__, reverse=True):
            data, cursor = report.committed_cursors.get(name, b""), DotSet()
            byte_count = limit_bytes = max(0, min(MAX_CURSOR_BYTES, remaining_bytes))
            with contextlib.suppress(InvalidCheckpointError, zlib.error):
                byte_count = len(zlib.decompressobj().decompress(data, limit_bytes + 1))
                if byte_count <= limit_bytes:
                    cursor = import_dot_set(catalog, data)[0]
            self._cursors.append((min(pull_times[name] + offset_seconds, receipt_time), cursor))
            remaining_bytes -= byte_count
            yield byte_count
            if cursor == DotSet():
                return  # This agent is active whenever a further one is, so their intersection is empty.

    def list_cursors(self, earliest_pull_time: float) -> list[DotSet]:
        """Return the committed cursors of the agents with a pull since `earliest_pull_time`."""
        return [cursor for time, cursor in self._cursors if time >= earliest_pull_time]
