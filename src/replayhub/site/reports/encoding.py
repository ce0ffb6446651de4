"""Encodes the agents' commits and rejections for a report of bounded size."""

import asyncio
import zlib
from typing import NamedTuple

import msgspec

from replayhub.catalog.dot_sets import DotSet, export_dot_set
from replayhub.catalog.view import CatalogView
from replayhub.site.agents.cursors import Cursor
from replayhub.site.agents.rejections import find_rejected_positions
from replayhub.transport.messages.replication import MAX_MIRRORED_BYTES

EMPTY_PORTABLE_SET = zlib.compress(msgspec.msgpack.encode([1, [], [], {}]))  # It names no stream.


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
            positions = find_rejected_positions(self._catalog, cursor.rejections)
            rejected = export_dot_set(self._catalog, DotSet(positions)) if positions else b""
        return _Export(cursor, export_dot_set(self._catalog, cursor.committed), rejected)
