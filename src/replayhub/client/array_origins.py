"""Finds the segments that plain arrays were read from or published as, so that a buffer can follow their prunes."""

import weakref
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from replayhub.errors import InvalidSegmentError
from replayhub.segment.encoding import compute_segment_id, flatten_columns
from replayhub.segment.header import MAX_HEADER_BYTES, decode_header

RowMasks = dict[str, NDArray[np.bool_]]  # By segment ID, the rows that were published in that segment.

_publications: dict[int, RowMasks] = {}  # By the `id` of a live array.


def track_publications(columns: Iterable[NDArray[Any]]) -> RowMasks:
    """Return a mapping that receives each publication by this process of any of `columns`, or of a view of one.

    `columns` must have equal lengths, be C-contiguous and own their data.
    """
    row_masks: RowMasks = {}
    for column in columns:
        _publications[id(column)] = row_masks
        weakref.finalize(column, _publications.pop, id(column))
    return row_masks


def record_publication(arrays: Mapping[Any, Any], segment_id: str) -> None:
    if not _publications:
        return
    for _, column in flatten_columns(arrays):
        owner = column.base if isinstance(column.base, np.ndarray) else column
        if (row_masks := _publications.get(id(owner))) is not None and column.ndim and column.size:
            row_bytes = owner.nbytes // len(owner)
            offsets = column.ctypes.data - owner.ctypes.data + np.arange(len(column)) * column.strides[0]
            for size, stride in zip(column.shape[1:], column.strides[1:], strict=True):
                if abs(stride) >= row_bytes:  # This axis spans rows of `owner`, as that of a sequence does.
                    offsets = np.add.outer(offsets, np.arange(size) * stride)
            row_mask = row_masks.setdefault(segment_id, np.zeros(len(owner), bool))
            row_mask[offsets // row_bytes] = True


def find_source_id(columns: Iterable[NDArray[Any]]) -> str | None:
    """Return the ID of a segment if one of `columns` is a view of its bytes, as those of `Segment.arrays` are."""
    for column in columns:
        base: Any = column
        while isinstance(base, np.ndarray):
            base = base.base
        if isinstance(base, memoryview) and (whole := memoryview(base.obj)).c_contiguous:
            data = whole.cast("B")
            try:
                if decode_header(bytes(data[: 2 * MAX_HEADER_BYTES])).size == len(data):
                    return compute_segment_id([data])
            except InvalidSegmentError:
                continue
    return None
