"""What may leave a site: the network's schemas and the hospital's `export_schemas` must both allow a segment."""

import contextlib
from collections.abc import AsyncGenerator, AsyncIterable

from replayhub.catalog.settings import TaskColumns, TaskSchema
from replayhub.catalog.view import CatalogView
from replayhub.errors import SchemaMismatchError
from replayhub.node.schemas import check_columns, check_schema, enforce_schema
from replayhub.segment.header import MAX_HEADER_BYTES, SegmentHeader, decode_header
from replayhub.site.outbox.value_checks import ColumnScanner
from replayhub.store.chunks import ChunkReader
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Upload


class ExportPolicy:
    """Its methods raise SchemaMismatchError. Hubs check no values, so these checks are the only ones."""

    def __init__(self, catalog: CatalogView, export_schemas: TaskColumns | None) -> None:
        self._catalog = catalog
        self._export_schemas = export_schemas

    def check_header(self, header: SegmentHeader) -> None:
        check_schema(self._catalog.settings, header)
        self._check_export_schema(header)

    async def check_arrival(self, segment_id: str, chunks: AsyncIterable[Chunk]) -> AsyncGenerator[Chunk, None]:
        """Yield each chunk of a publication once it has passed."""
        scanners, offset = [], 0
        async with contextlib.aclosing(enforce_schema(self._catalog, segment_id, chunks)) as chunks:
            async for chunk in chunks:
                if not offset:  # `enforce_schema` yields the whole header at once.
                    scanners = self._create_scanners(segment_id, decode_header(bytes(chunk[:MAX_HEADER_BYTES])))
                for scanner in scanners:
                    if scanner.start < offset + len(chunk) and offset < scanner.stop:
                        scanner.check_values(memoryview(chunk)[max(0, scanner.start - offset) : scanner.stop - offset])
                offset += len(chunk)
                yield chunk

    async def check_segment(self, upload: Upload, read_chunks: ChunkReader) -> None:
        """Check a queued or arriving segment. Only its header and the columns with limits are read."""
        async with contextlib.aclosing(read_chunks(0, min(upload.size, MAX_HEADER_BYTES))) as chunks:
            prefix = b"".join([chunk async for chunk in enforce_schema(self._catalog, upload.id, chunks)])
        for scanner in self._create_scanners(upload.id, decode_header(prefix)):
            async with contextlib.aclosing(read_chunks(scanner.start, min(upload.size, scanner.stop))) as chunks:
                async for chunk in chunks:
                    scanner.check_values(chunk)

    def _check_export_schema(self, header: SegmentHeader) -> None:
        if self._export_schemas is None:
            return
        if header.task not in self._export_schemas:
            raise SchemaMismatchError(
                f"Task {header.task} is not in this site's export_schemas. "
                "Check the task name, or ask the site's administrator."
            )
        check_columns(self._export_schemas[header.task], header, "export schema")

    def _create_scanners(self, segment_id: str, header: SegmentHeader) -> list[ColumnScanner]:
        """A listed segment is exempt only from the network's schemas, so no record of a hub overrides the hospital."""
        self._check_export_schema(header)
        schemas = {"export schema": self._export_schemas[header.task]} if self._export_schemas else {}
        if (schema := self._catalog.settings.get(TaskSchema, header.task)) and not self._catalog.get_add(segment_id):
            schemas["schema"] = schema.columns
        return [
            ColumnScanner(column, start, limits, f"The segment does not match the {kind} of task {header.task}")
            for column, start in header.locate_columns()
            for kind, columns in schemas.items()
            if (limits := columns.get(column.name)) and limits.has_limits
        ]
