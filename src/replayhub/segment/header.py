"""The canonical safetensors header. A task and its columns have exactly one encoding, and so one segment ID."""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from replayhub.errors import InvalidRequestError, InvalidSegmentError, LimitExceededError
from replayhub.names import validate_name

FORMAT = "replayhub/1"
MAX_SEGMENT_BYTES = 4 * 10**9
MAX_HEADER_BYTES = 128 * 1024
MAX_COLUMN_COUNT = 256
MAX_COLUMN_NAME_BYTES = 200
MAX_NESTING_DEPTH = 8
MAX_DIMENSION_COUNT = 16
LENGTH_PREFIX_BYTES = 8
NAME_SEPARATOR = "/"
METADATA_KEY = "__metadata__"

NUMPY_TYPES = {
    "BOOL": "|b1", "U8": "|u1", "I8": "|i1", "U16": "<u2", "I16": "<i2", "F16": "<f2", "U32": "<u4", "I32": "<i4",
    "F32": "<f4", "U64": "<u8", "I64": "<i8", "F64": "<f8", "C64": "<c8",
}  # fmt: skip


class Column(NamedTuple):
    name: str  # Nested keys are joined by NAME_SEPARATOR.
    dtype: str  # A key of NUMPY_TYPES.
    shape: tuple[int, ...]

    @property
    def item_size(self) -> int:
        return int(NUMPY_TYPES[self.dtype][2:])

    @property
    def byte_count(self) -> int:
        return self.item_size * math.prod(self.shape)


class SegmentHeader(NamedTuple):
    task: str
    columns: tuple[Column, ...]  # In file order.
    encoded: bytes  # With its length prefix. The first column follows it directly.
    size: int  # Of the whole segment.

    @property
    def row_count(self) -> int:
        return self.columns[0].shape[0]

    def locate_columns(self) -> Iterator[tuple[Column, int]]:
        """Yield each column with its offset in the segment."""
        offset = len(self.encoded)
        for column in self.columns:
            yield column, offset
            offset += column.byte_count


class _HeaderEntry(msgspec.Struct):
    dtype: str = ""
    shape: tuple[int, ...] = ()
    format: str = ""
    task: str = ""


def create_header(task: str, columns: Iterable[Column]) -> SegmentHeader:
    try:
        task = validate_name(task, "task")
    except InvalidRequestError as error:
        raise InvalidSegmentError(str(error)) from None
    columns = list(columns)
    _validate_columns(columns)
    columns.sort(key=lambda column: (-column.item_size, column.name))  # Wider types first, which aligns every column.
    entries: dict[str, object] = {METADATA_KEY: {"format": FORMAT, "task": task}}
    offset = 0
    for column in columns:
        end_offset = offset + column.byte_count
        entries[column.name] = {"dtype": column.dtype, "shape": column.shape, "data_offsets": (offset, end_offset)}
        offset = end_offset
    text = msgspec.json.encode(entries)
    text += b" " * (-len(text) % 8)
    encoded = len(text).to_bytes(LENGTH_PREFIX_BYTES, "little") + text
    read_header_length(encoded)
    return SegmentHeader(task, tuple(columns), encoded, validate_size(len(encoded) + offset))


def validate_size(size: int) -> int:
    if size > MAX_SEGMENT_BYTES:
        raise LimitExceededError(f"The segment has {size} bytes; the limit is {MAX_SEGMENT_BYTES}. Use fewer rows.")
    return size


def _validate_columns(columns: list[Column]) -> None:
    if not 1 <= len(columns) <= MAX_COLUMN_COUNT:
        raise InvalidSegmentError(f"A segment needs 1 to {MAX_COLUMN_COUNT} columns, not {len(columns)}.")
    for column in columns:
        _validate_column(column)
        if column.shape[0] != columns[0].shape[0]:
            raise InvalidSegmentError(
                f"All columns need one row count, but {columns[0].name!r} has {columns[0].shape[0]} rows "
                f"and {column.name!r} has {column.shape[0]}."
            )
    previous_path = None
    for path in sorted(column.name.split(NAME_SEPARATOR) for column in columns):
        if previous_path and path[: len(previous_path)] == previous_path:
            raise InvalidSegmentError(f"The column name {NAME_SEPARATOR.join(previous_path)!r} is used twice.")
        previous_path = path


def _validate_column(column: Column) -> None:
    name, keys = column.name, column.name.split(NAME_SEPARATOR)
    # Not `isprintable`, whose answer depends on the Unicode version, and so could differ between nodes.
    has_invalid_character = any(character < " " or "\ud800" <= character <= "\udfff" for character in name)
    if has_invalid_character or not all(keys) or name == METADATA_KEY or len(name.encode()) > MAX_COLUMN_NAME_BYTES:
        raise InvalidSegmentError(
            f"Invalid column name {name!r:.100}: use 1 to {MAX_COLUMN_NAME_BYTES} bytes without control characters, "
            f"other than {METADATA_KEY!r}."
        )
    if len(keys) > MAX_NESTING_DEPTH:
        raise InvalidSegmentError(f"Column {name!r} is nested deeper than the limit of {MAX_NESTING_DEPTH} levels.")
    if column.dtype not in NUMPY_TYPES:
        raise InvalidSegmentError(
            f"Column {name!r} has the unsupported dtype {column.dtype!r:.50}. Use bool, an integer type, "
            "float16, float32, float64 or complex64."
        )
    if not 1 <= len(column.shape) <= MAX_DIMENSION_COUNT or column.shape[0] < 1 or min(column.shape) < 0:
        raise InvalidSegmentError(
            f"Column {name!r} has the shape {column.shape!r:.100}; it needs at least one row, "
            f"and at most {MAX_DIMENSION_COUNT} dimensions."
        )
    if max(column.shape) > MAX_SEGMENT_BYTES or math.prod(filter(None, column.shape)) > MAX_SEGMENT_BYTES:
        raise LimitExceededError(f"Column {name!r} exceeds the segment limit of {MAX_SEGMENT_BYTES} bytes.")


def read_header_length(prefix: bytes | bytearray | memoryview) -> int:
    """Return the length of the header, length prefix included, from the first bytes of a segment."""
    length = LENGTH_PREFIX_BYTES + int.from_bytes(prefix[:LENGTH_PREFIX_BYTES], "little")
    if length > MAX_HEADER_BYTES:
        raise InvalidSegmentError(
            f"Not a valid segment: its header claims {length} bytes; the limit is {MAX_HEADER_BYTES}."
        )
    return length


def has_complete_header(prefix: bytes | bytearray) -> bool:
    return len(prefix) >= LENGTH_PREFIX_BYTES and len(prefix) >= read_header_length(prefix)


def decode_header(prefix: bytes | bytearray) -> SegmentHeader:
    """Parse the header at the start of `prefix`. It is accepted only if encoding the result gives the same bytes."""
    encoded = bytes(prefix[: read_header_length(prefix)])
    try:
        entries = msgspec.json.decode(encoded[LENGTH_PREFIX_BYTES:], type=dict[str, _HeaderEntry])
    except (ValueError, RecursionError) as error:
        raise InvalidSegmentError(f"Not a valid segment: its header is malformed: {error}.") from error
    metadata = entries.pop(METADATA_KEY, _HeaderEntry())
    remedy = "Convert the file with 'replayhub publish'."
    if metadata.format != FORMAT:
        raise InvalidSegmentError(
            f"The segment is not canonical: format is {metadata.format!r:.50}, not {FORMAT!r}. {remedy}"
        )
    header = create_header(metadata.task, (Column(name, entry.dtype, entry.shape) for name, entry in entries.items()))
    if header.encoded != encoded:
        raise InvalidSegmentError(
            f"The segment is not canonical: its header's order, offsets or spacing differ. {remedy}"
        )
    return header
