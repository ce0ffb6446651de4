"""Finds the segments that plain arrays were read from or published as, so that a buffer can follow their prunes."""

import weakref
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from replayhub.errors import InvalidSegmentError
from replayhub.segment.encoding import compute_segment_id, flatten_columns
from replayhub.segment.header import MAX_HEADER_BYTES, decode_header

_publications: dict[int, set[str]] = {}  # By the `id` of a live array.


def track_publications(columns: Iterable[NDArray[Any]]) -> set[str]:
    """Return a set that receives the ID of each segment that this process publishes with any of `columns`."""
    segment_ids: set[str] = set()
    for column in columns:
        _publications[id(column)] = segment_ids
        weakref.finalize(column, _publications.pop, id(column))
    return segment_ids


def record_publication(arrays: Mapping[Any, Any], segment_id: str) -> None:
    if _publications:
        for _, column in flatten_columns(arrays):
            _publications.get(id(column), set()).add(segment_id)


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
