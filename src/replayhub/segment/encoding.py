"""Converts between NumPy arrays and canonical segments."""

import functools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from replayhub.errors import InvalidSegmentError
from replayhub.segment.header import (
    MAX_NESTING_DEPTH,
    NAME_SEPARATOR,
    NUMPY_TYPES,
    Column,
    SegmentHeader,
    create_header,
    decode_header,
    read_header_length,
)

HASH_THREAD_COUNT = 4  # An explicit count gives each hasher its own pool. The shared pool would hang after a fork.
MIN_PARALLEL_HASH_BYTES = 4 * 1024 * 1024

_TYPE_NAMES = {numpy_type: name for name, numpy_type in NUMPY_TYPES.items()}


class EncodedSegment(NamedTuple):
    id: str
    header: SegmentHeader
    buffers: list[memoryview]  # Their concatenation is the segment. They share memory with canonical input arrays.

    @property
    def size(self) -> int:
        return self.header.size


def encode_segment(arrays: Mapping[Any, Any], task: str) -> EncodedSegment:
    """Encode columns, which may be nested by mappings or by tuple keys. Memory layout and key order do not matter."""
    if not isinstance(arrays, Mapping):
        raise InvalidSegmentError(f"arrays must map column names to arrays, but it is a {type(arrays).__name__}.")
    named_arrays = list(flatten_columns(arrays))
    header = create_header(task, (Column(name, _get_type_name(array), array.shape) for name, array in named_arrays))
    arrays_by_name = dict(named_arrays)
    buffers = [memoryview(header.encoded)]
    for column in header.columns:
        array = np.ascontiguousarray(arrays_by_name[column.name], NUMPY_TYPES[column.dtype])
        column_bytes = array.reshape(-1).view(np.uint8)
        buffers.append((np.minimum(column_bytes, 1) if column.dtype == "BOOL" else column_bytes).data)
    return EncodedSegment(compute_segment_id(buffers), header, buffers)


def compute_segment_id(buffers: list[memoryview]) -> str:
    is_large = sum(buffer.nbytes for buffer in buffers) >= MIN_PARALLEL_HASH_BYTES
    try:
        hasher = blake3(max_threads=HASH_THREAD_COUNT if is_large else 1)
    except BaseException as error:
        if type(error).__name__ != "PanicException":  # PyO3 does not export the class.
            raise
        hasher = blake3()  # The process cannot start the pool's threads.
    for buffer in buffers:
        hasher.update(buffer)
    return hasher.hexdigest()


def flatten_columns(arrays: Mapping[Any, Any], parent_path: tuple[str, ...] = ()) -> Iterator[tuple[str, NDArray[Any]]]:
    for key, value in arrays.items():
        keys = key if isinstance(key, tuple) else (key,)
        if not keys or not all(isinstance(part, str) and NAME_SEPARATOR not in part for part in keys):
            raise InvalidSegmentError(
                f"Invalid column name {key!r:.100}: use a string without {NAME_SEPARATOR!r}. Nest with a mapping."
            )
        path = (*parent_path, *keys)
        name = NAME_SEPARATOR.join(path)
        if not isinstance(value, Mapping):
            yield name, _convert_to_array(name, value)
        elif len(value) and len(path) < MAX_NESTING_DEPTH:
            yield from flatten_columns(value, path)
        else:
            raise InvalidSegmentError(f"The mapping {name!r:.100} is empty, or nested over {MAX_NESTING_DEPTH} levels.")


def nest_columns(columns: Iterable[tuple[str, NDArray[Any]]]) -> dict[str, Any]:
    """The inverse of `flatten_columns`."""
    arrays: dict[str, Any] = {}
    for name, array in columns:
        *parent_keys, key = name.split(NAME_SEPARATOR)
        parent = arrays
        for parent_key in parent_keys:
            parent = parent.setdefault(parent_key, {})
        parent[key] = array
    return arrays


def _convert_to_array(name: str, value: object) -> NDArray[Any]:
    try:
        array = np.asarray(value)
    except (ValueError, TypeError, RuntimeError, np.ma.MaskError) as error:
        raise InvalidSegmentError(f"Column {name!r} cannot be converted to an array: {error}") from error
    if _contains_masked_array([value], array.ndim):
        raise InvalidSegmentError(f"Column {name!r} is a masked array. Publish its data and its mask as two columns.")
    return array


def _contains_masked_array(values: Sequence[Any], max_depth: int) -> bool:
    """`np.asarray` drops the masks of rows at every depth."""
    types = set(map(type, values))
    if any(issubclass(value_type, np.ndarray) and hasattr(value_type, "mask") for value_type in types):
        return True
    if not max_depth or not any(issubclass(value_type, Sequence) for value_type in types):
        return False
    sequences = (value for value in values if isinstance(value, Sequence) and not isinstance(value, memoryview))
    return any(_contains_masked_array(sequence, max_depth - 1) for sequence in sequences)


def _get_type_name(array: NDArray[Any]) -> str:
    return _TYPE_NAMES.get(array.dtype.str.replace(">", "<")) or str(array.dtype)


def decode_arrays(data: bytes | bytearray | memoryview) -> dict[str, Any]:
    """Return the columns of a verified segment as read-only views of `data`, nested as they were published."""
    view = memoryview(data).toreadonly()
    return nest_columns(
        (name, np.frombuffer(view, dtype, math.prod(shape), offset).reshape(shape))
        for name, shape, dtype, offset in _get_layout(bytes(view[: read_header_length(view)]))
    )


@functools.lru_cache(maxsize=256)
def _get_layout(encoded_header: bytes) -> list[tuple[str, tuple[int, ...], np.dtype[Any], int]]:
    return [
        (column.name, column.shape, np.dtype(NUMPY_TYPES[column.dtype]), offset)
        for column, offset in decode_header(encoded_header).locate_columns()
    ]
