"""Removes items from ring buffers in place, through one small temporary array for each."""

from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

MAX_CHUNK_COUNT = 128  # Bounds both the number of calls and, as a fraction of the array, the temporary memory.
MIN_CHUNK_BYTES = 64 * 1024


def prepare_compaction(array: NDArray[Any], kept_indices: NDArray[Any], position: int, size: int) -> list[partial[Any]]:
    """Return calls for `run_uninterrupted` that leave `kept_indices` at the start of `array`, oldest first.

    The ring has `size` items, and its newest is before `position`. `kept_indices` ascend. Freed items become zero.
    """
    count = len(kept_indices)
    chunk_length = max(-(-size // MAX_CHUNK_COUNT), MIN_CHUNK_BYTES // max(1, array[:1].nbytes))
    chunk = np.empty_like(array[:chunk_length])
    calls: list[partial[Any]] = []
    for start in range(0, count, chunk_length):  # Items move only down, so no call overwrites a later call's source.
        indices = kept_indices[start : start + chunk_length]
        if indices[-1] != start + len(indices) - 1:
            part = chunk[: len(indices)]
            calls.append(partial(array.take, indices, 0, part, "clip"))  # The default mode would allocate.
            calls.append(partial(array.__setitem__, slice(start, start + len(indices)), part))
    if 0 < (newer_count := int(np.searchsorted(kept_indices, position))) < count:
        for part in (array[:newer_count], array[newer_count:count], array[:count]):  # Three reversals rotate.
            calls.extend(_prepare_reversal(part, chunk))
    return [*calls, partial(array.__setitem__, slice(count, size), 0)]


def _prepare_reversal(array: NDArray[Any], chunk: NDArray[Any]) -> Iterator[partial[None]]:
    half_length = len(array) // 2
    for start in range(0, half_length, len(chunk)):
        rows = slice(start, min(start + len(chunk), half_length))
        front, back, part = array[rows], array[::-1][rows], chunk[: rows.stop - start]
        for target, source in ((part, front), (front, back), (back, part)):
            yield partial(target.__setitem__, ..., source)
