"""The rows of one stratum of a `ReplayBuffer`: a queue of segments with random access by row."""

import bisect
import itertools
import math
from collections.abc import Set
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from replayhub.client.episodes import Columns, SequenceOptions, Sequences
from replayhub.client.interrupts import run_uninterrupted
from replayhub.errors import InvalidSegmentError

RowType = np.dtype[Any]  # One field for each column.


def create_row_type(columns: Columns) -> RowType:
    """Raise InvalidSegmentError unless `columns` form rows."""
    row_counts = {len(column) if column.ndim else 0 for column in columns.values()}
    if len(row_counts) != 1 or 0 in row_counts:
        raise InvalidSegmentError(f"The columns need one non-zero row count, but have {sorted(row_counts)}.")
    fields = [(name, columns[name].dtype.newbyteorder("="), columns[name].shape[1:]) for name in sorted(columns)]
    if (row_type := np.dtype(fields)).hasobject:
        raise InvalidSegmentError(f"The columns must not have the dtype object, but are {row_type}.")
    return row_type


def pack_rows(columns: Columns, row_type: RowType, first_row: int = 0) -> NDArray[np.uint8]:
    """Return a copy of `columns`, as `Entry.rows`."""
    records = np.empty(len(next(iter(columns.values()))) - first_row, row_type)
    for name, column in columns.items():
        records[name] = column[first_row:]
    return records.view(np.uint8).reshape(-1, row_type.itemsize)


def view_columns(rows: NDArray[np.uint8], row_type: RowType) -> Columns:
    records = rows.view(row_type)[..., 0]
    return {name: records[name] for name in row_type.names or ()}


@dataclass
class Entry:
    """The retained rows of one segment. The columns of a row are adjacent, so one slice copies it."""

    segment_id: str
    task: str
    site: str
    rows: NDArray[np.uint8]  # Of the shape (row count, bytes in a row).
    time: float = 0.0  # The order of eviction.
    is_trimmed: bool = False  # Whether earlier rows of the segment were evicted.
    file_name: str = ""  # In a `RowDirectory`, once a state has these rows.
    _cached_sequences: Sequences | None = field(default=None, init=False)

    def find_sequences(self, row_type: RowType, options: SequenceOptions) -> Sequences:
        if self._cached_sequences is None or self._cached_sequences.options != options:
            self._cached_sequences = Sequences(view_columns(self.rows, row_type), options, is_trimmed=self.is_trimmed)
        return self._cached_sequences


class RowQueue:
    """Entries, oldest first. Each change takes effect completely or not at all."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.segment_ids: set[str] = set()
        self._offsets = [0]  # Cumulative row counts: where each entry starts, and where the last one ends.

    def __len__(self) -> int:
        return self._offsets[-1] - self._offsets[0]

    def copy(self) -> "RowQueue":
        """Return an independent queue. It shares the entries, whose rows never change."""
        queue = RowQueue()
        queue._replace_entries(0, 0, self.entries, 0)
        return queue

    def locate_rows(self, index: int) -> tuple[Entry, slice]:
        """Return the entry that has row `index` of the queue, and that row's slice in the entry."""
        offset = self._offsets[0] + index
        entry_index = bisect.bisect(self._offsets, offset) - 1
        start = offset - self._offsets[entry_index]
        return self.entries[entry_index], slice(start, start + 1)

    def get_latest_time(self) -> float:
        """Return the latest finite time."""
        return next((entry.time for entry in reversed(self.entries) if math.isfinite(entry.time)), 0.0)

    def resolve_infinite_times(self) -> None:
        """Replace each infinite time by the latest finite one, which keeps the order."""
        latest_time = self.get_latest_time()
        for entry in self.entries[bisect.bisect(self.entries, latest_time, key=lambda other: other.time) :]:
            entry.time = latest_time

    def insert_entry(self, entry: Entry) -> None:
        index = bisect.bisect(self.entries, entry.time, key=lambda other: other.time)
        self._replace_entries(index, len(self.entries), [entry, *self.entries[index:]], self._offsets[index])

    def remove_segments(self, segment_ids: Set[str]) -> None:
        if not self.segment_ids.isdisjoint(segment_ids):
            kept_entries = [entry for entry in self.entries if entry.segment_id not in segment_ids]
            self._replace_entries(0, len(self.entries), kept_entries, 0)

    def evict_oldest_rows(self, max_row_count: int) -> None:
        if len(self) > max_row_count:
            first_offset = self._offsets[-1] - max_row_count
            stop = bisect.bisect_left(self._offsets, first_offset)
            entry = self.entries[stop - 1]
            rows = entry.rows[first_offset - self._offsets[stop - 1] :].copy()  # A view would retain the evicted rows.
            kept_entries = [replace(entry, rows=rows, is_trimmed=True)] if len(rows) else []
            self._replace_entries(0, stop, kept_entries, first_offset)

    def _replace_entries(self, start: int, stop: int, entries: list[Entry], first_offset: int) -> None:
        offsets = list(itertools.accumulate((len(entry.rows) for entry in entries), initial=first_offset))
        run_uninterrupted(
            partial(self.segment_ids.difference_update, [entry.segment_id for entry in self.entries[start:stop]]),
            partial(self.segment_ids.update, [entry.segment_id for entry in entries]),
            partial(self.entries.__setitem__, slice(start, stop), entries),
            partial(self._offsets.__setitem__, slice(start, stop + 1), offsets),
        )


class QueueSequences:
    """The sequences of all entries of a `RowQueue`."""

    def __init__(self, queue: RowQueue, row_type: RowType, options: SequenceOptions) -> None:
        self._entries = queue.entries
        self._sequences = [entry.find_sequences(row_type, options) for entry in queue.entries]
        self._offsets = list(itertools.accumulate(map(len, self._sequences), initial=0))

    def __len__(self) -> int:
        return self._offsets[-1]

    def locate_rows(self, index: int) -> tuple[Entry, slice | NDArray[Any]]:
        entry_index = bisect.bisect(self._offsets, index) - 1
        selector = self._sequences[entry_index].get_row_selector(index - self._offsets[entry_index])
        return self._entries[entry_index], selector
