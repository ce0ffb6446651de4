"""Encodes the agents' commits and rejections for a report of bounded size, and decodes the rejections again."""

import asyncio
import zlib
from typing import NamedTuple

import msgspec

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import DotSet, export_dot_set, import_dot_set
from replayhub.catalog.view import CatalogView
from replayhub.site.cursors import Cursor
from replayhub.transport.messages.replication import MAX_MIRRORED_BYTES, SiteReport
from replayhub.transport.messages.status import MAX_REJECTION_COUNT, AgentStatus

EMPTY_PORTABLE_SET = zlib.compress(msgspec.msgpack.encode([1, [], [], {}]))  # It names no stream.
LOST_REASON = "reason lost with the site's disk"


class ExportedCursors(NamedTuple):
    committed: dict[str, bytes]
    rejected: dict[str, bytes]
    omitted_names: list[str]  # These agents exceed MAX_MIRRORED_BYTES, and are mirrored with an empty cursor.


class _Export(NamedTuple):
    cursor: Cursor
    committed: bytes
    rejected: bytes

    @property
    def size(self) -> int:
        return len(self.committed) + len(self.rejected)


class CursorExporter:
    def __init__(self, catalog: CatalogView) -> None:
        self._catalog = catalog
        self._exports: dict[str, _Export] = {}

    async def export_cursors(self, cursors: list[Cursor]) -> ExportedCursors:
        """Encode the smallest cursors first, so that a fragmented one displaces no other."""
        self._exports = {cursor.agent: await self._export_cursor(cursor) for cursor in cursors}
        result, total_bytes = ExportedCursors({}, {}, []), 0
        for name, export in sorted(self._exports.items(), key=lambda item: item[1].size):
            total_bytes += export.size
            if total_bytes > MAX_MIRRORED_BYTES:
                result.omitted_names.append(name)
                result.committed[name] = EMPTY_PORTABLE_SET
                continue
            result.committed[name] = export.committed
            if export.rejected:
                result.rejected[name] = export.rejected
        return result

    async def _export_cursor(self, cursor: Cursor) -> _Export:
        previous = self._exports.get(cursor.agent)
        if previous and previous.cursor is cursor:
            return previous
        await asyncio.sleep(0)
        if previous and previous.cursor.rejections is cursor.rejections:
            rejected = previous.rejected
        else:
            adds_by_id = self._catalog.look_up(cursor.rejections, skip_damaged_adds=True).adds
            positions = BitMap64(map(min, adds_by_id.values()))
            rejected = export_dot_set(self._catalog, DotSet(positions)) if positions else b""
        return _Export(cursor, export_dot_set(self._catalog, cursor.committed), rejected)


def import_rejections(catalog: CatalogView, report: SiteReport, agent: AgentStatus) -> dict[str, str]:
    """Return the reasons by segment ID. A report has every rejection as a dot, but only the latest reasons."""
    data = report.rejected_sets.get(agent.name)
    positions = list(import_dot_set(catalog, data)[0].any_task)[:MAX_REJECTION_COUNT] if data else []
    return {add.id: LOST_REASON for add in catalog.read_adds(positions).values()} | agent.rejections
