"""Checks segments against the schema of their task."""

from collections.abc import AsyncGenerator, AsyncIterable, Iterator

from replayhub.catalog.settings import ColumnSchema, Settings, TaskSchema
from replayhub.catalog.view import CatalogView
from replayhub.errors import InvalidSegmentError, SchemaMismatchError
from replayhub.segment.header import SegmentHeader
from replayhub.segment.stored_file import MAX_PREAMBLE_BYTES, decode_stored_header, has_complete_stored_header
from replayhub.store.volume import Chunk

MAX_REPORTED_DIFFERENCE_COUNT = 5


def check_schema(settings: Settings, header: SegmentHeader) -> None:
    schema = settings.get(TaskSchema, header.task)
    if schema is None or not schema.columns:
        if settings.requires_schemas:
            raise SchemaMismatchError(
                f"Task {header.task} has no schema, and this network requires one. "
                "Check the task name, or have an operator run 'replayhub schema set'."
            )
    else:
        check_columns(schema.columns, header, "schema")


def check_columns(columns: dict[str, ColumnSchema], header: SegmentHeader, schema_kind: str) -> None:
    if differences := list(_find_differences(columns, header))[:MAX_REPORTED_DIFFERENCE_COUNT]:
        raise SchemaMismatchError(
            f"The segment does not match the {schema_kind} of task {header.task}: {'; '.join(differences)}. "
            "See 'replayhub schema list'."
        )


def _find_differences(columns: dict[str, ColumnSchema], header: SegmentHeader) -> Iterator[str]:
    actual_columns = {column.name: ColumnSchema.from_column(column) for column in header.columns}
    for name, actual in actual_columns.items():
        if (expected := columns.get(name)) is None:
            yield f"column {name!r} is not allowed"
        elif not expected.accepts(actual):
            yield f"column {name!r} is {actual}, expected {expected}"
    yield from (f"column {name!r} is missing" for name in columns if name not in actual_columns)


async def enforce_schema(
    catalog: CatalogView, segment_id: str, chunks: AsyncIterable[Chunk]
) -> AsyncGenerator[Chunk, None]:
    """Yield the bytes of a segment, but none before its header has passed `check_schema`.

    A listed segment is exempt, so that a retry still learns that it was saved before the schema changed (P1).
    """
    prefix: bytearray | None = bytearray()
    async for chunk in chunks:
        if prefix is None:
            yield chunk
            continue
        withheld_bytes = len(prefix)
        prefix += chunk[:MAX_PREAMBLE_BYTES]
        if has_complete_stored_header(prefix):
            if catalog.get_add(segment_id) is None:
                check_schema(catalog.settings, decode_stored_header(prefix))
            yield bytes(prefix[:withheld_bytes]) + chunk if withheld_bytes else chunk
            prefix = None
    if prefix:
        raise InvalidSegmentError(f"Not a valid segment: its {len(prefix)} bytes end inside the header.")
