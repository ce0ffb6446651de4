"""Reduces the cursors in a site's report to what all its active agents have committed, with bounded work."""

import contextlib
import zlib
from collections.abc import Iterator

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import import_dot_set
from replayhub.catalog.view import CatalogView
from replayhub.errors import InvalidCheckpointError
from replayhub.transport.messages.replication import SiteReport

# Of decompressed bytes. A cursor beyond either limit counts as empty, so nothing that it covers looks learned.
MAX_CURSOR_BYTES = 32 * 1024
MAX_SITE_BYTES = 1024 * 1024


class LearnedSets:
    def __init__(self) -> None:
        # By descending time: the positions that every agent with a pull at or after that time has committed.
        self._intersections: list[tuple[float, BitMap64]] = []

    def import_cursors(self, catalog: CatalogView, report: SiteReport, receipt_time: float) -> Iterator[int]:
        """Import one cursor in each step, and yield the number of bytes that it decompressed."""
        pull_times = {agent.name: agent.last_pull_time for agent in report.status.agents if agent.last_pull_time}
        # Pull times are by the site's clock. Unconverted, a skew would make active agents look inactive.
        offset_seconds = 0.0 if report.time is None else receipt_time - report.time
        remaining_bytes = MAX_SITE_BYTES
        for name in sorted(pull_times, key=pull_times.__getitem__, reverse=True):
            data, positions = report.committed_cursors.get(name, b""), BitMap64()
            byte_count = limit_bytes = max(0, min(MAX_CURSOR_BYTES, remaining_bytes))
            with contextlib.suppress(InvalidCheckpointError, zlib.error):
                byte_count = len(zlib.decompressobj().decompress(data, limit_bytes + 1))
                if byte_count <= limit_bytes:
                    positions = import_dot_set(catalog, data)[0].get_scanned()  # An agent needs nothing it filters out.
            if self._intersections:
                positions &= self._intersections[-1][1]
            self._intersections.append((min(pull_times[name] + offset_seconds, receipt_time), positions))
            remaining_bytes -= byte_count
            yield byte_count
            if not positions:
                return  # Every further intersection is empty too.

    def get_learned_positions(self, earliest_pull_time: float) -> BitMap64 | None:
        """Return what all agents with a pull since `earliest_pull_time` have committed, or None if there is none."""
        return next((item for time, item in reversed(self._intersections) if time >= earliest_pull_time), None)
