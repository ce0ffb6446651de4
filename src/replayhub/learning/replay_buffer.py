"""A replay buffer with a byte budget, in which busy tasks and sites cannot displace the others."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from replayhub.errors import InvalidRequestError, InvalidSegmentError
from replayhub.learning.tasks import Array

Columns = dict[str, Array]


class ReplaySample(NamedTuple):
    tasks: Array  # The task of each row.
    columns: Columns


def _count_rows(columns: Mapping[str, Array]) -> int:
    return len(next(iter(columns.values())))


def _copy_last_rows(columns: Mapping[str, Array], row_count: int) -> Columns:
    """A view would keep the whole segment in memory."""
    return {name: column[-row_count:].copy() for name, column in columns.items()}


@dataclass
class _Stratum:
    """The rows of one task from one site, by segment ID, oldest first."""

    segments: dict[str, Columns] = field(default_factory=dict)
    row_count: int = 0

    def remove_segment(self, segment_id: str) -> None:
        self.row_count -= _count_rows(self.segments.pop(segment_id))

    def evict_oldest_rows(self, max_row_count: int) -> None:
        while (excess_count := self.row_count - max_row_count) > 0:
            segment_id, columns = next(iter(self.segments.items()))
            if _count_rows(columns) <= excess_count:
                self.remove_segment(segment_id)
            else:
                self.segments[segment_id] = _copy_last_rows(columns, _count_rows(columns) - excess_count)
                self.row_count = max_row_count


def _allocate_fairly(capacity: int, demands: Mapping[str, int]) -> dict[str, int]:
    """Return max-min fair shares: what one key does not need is split evenly among the others."""
    shares: dict[str, int] = {}
    for key in sorted(demands, key=demands.__getitem__):
        shares[key] = min(demands[key], capacity // (len(demands) - len(shares)))
        capacity -= shares[key]
    return shares


class ReplayBuffer:
    """Holds copies of the newest rows, in their published order, in at most `max_bytes` of array data.

    Space and samples are split evenly among tasks, and within a task among sites. All segments need the same flat
    columns. Eviction deletes only this buffer's copy; the segment stays available in the network.
    """

    def __init__(self, max_bytes: int) -> None:
        self.max_bytes = max_bytes
        self._strata: dict[tuple[str, str], _Stratum] = {}
        self._schema: dict[str, tuple[str, tuple[int, ...]]] = {}
        self._row_bytes = 0

    def __contains__(self, segment_id: str) -> bool:
        return any(segment_id in stratum.segments for stratum in self._strata.values())

    @property
    def byte_count(self) -> int:
        return self._row_bytes * sum(self.get_row_counts().values())

    def get_row_counts(self) -> dict[tuple[str, str], int]:
        """Return the number of rows held for each (task, site) that has any."""
        return {key: stratum.row_count for key, stratum in self._strata.items() if stratum.row_count}

    def add_segment(self, segment_id: str, task: str, site: str, columns: Mapping[str, Array]) -> None:
        """Add a segment, unless the buffer already holds rows of it."""
        if segment_id in self:
            return
        self._check_schema(columns)
        stratum = self._strata.setdefault((task, site), _Stratum())
        stratum.segments[segment_id] = _copy_last_rows(columns, self.max_bytes // self._row_bytes)
        stratum.row_count += _count_rows(stratum.segments[segment_id])
        if self.byte_count > self.max_bytes:
            self._evict_excess_rows()

    def remove_segments(self, segment_ids: Iterable[str]) -> None:
        removed_ids = set(segment_ids)
        for stratum in self._strata.values():
            for segment_id in removed_ids.intersection(stratum.segments):
                stratum.remove_segment(segment_id)

    def sample_rows(self, row_count: int, generator: np.random.Generator) -> ReplaySample:
        """Sample with replacement: a uniform task, then a uniform site of that task, then a uniform row."""
        site_counts = Counter(task for task, _ in self.get_row_counts())
        if not site_counts:
            raise InvalidRequestError("The replay buffer is empty. Add a segment before sampling.")
        sources = [
            (task, columns, _count_rows(columns) / (stratum.row_count * site_counts[task] * len(site_counts)))
            for (task, _), stratum in self._strata.items()
            for columns in stratum.segments.values()
        ]
        tasks, segments, probabilities = zip(*sources, strict=True)
        counts = generator.multinomial(row_count, probabilities)
        selections = [
            (columns, generator.integers(0, _count_rows(columns), count))
            for columns, count in zip(segments, counts, strict=True)
        ]
        order = generator.permutation(row_count)
        return ReplaySample(
            np.repeat(tasks, counts)[order],
            {name: np.concatenate([part[name][rows] for part, rows in selections])[order] for name in self._schema},
        )

    def _check_schema(self, columns: Mapping[str, Array]) -> None:
        """Validate `columns`. The first valid segment defines the schema."""
        row_counts = {len(column) if getattr(column, "ndim", 0) else 0 for column in columns.values()}
        if len(row_counts) != 1 or 0 in row_counts:
            raise InvalidSegmentError("columns must be arrays, not nested mappings, with one non-zero row count.")
        schema = {name: (column.dtype.str, column.shape[1:]) for name, column in columns.items()}
        if self._schema and schema != self._schema:
            raise InvalidSegmentError(f"The segment has the columns {schema}, but the buffer holds {self._schema}.")
        row_bytes = sum(column[:1].nbytes for column in columns.values())
        if not 0 < row_bytes <= self.max_bytes:
            raise InvalidSegmentError(f"A row has {row_bytes} bytes; it needs 1 to max_bytes={self.max_bytes}.")
        self._schema, self._row_bytes = schema, row_bytes

    def _evict_excess_rows(self) -> None:
        demands: dict[str, dict[str, int]] = {}
        for (task, site), row_count in self.get_row_counts().items():
            demands.setdefault(task, {})[site] = row_count
        task_demands = {task: sum(site_demands.values()) for task, site_demands in demands.items()}
        for task, task_share in _allocate_fairly(self.max_bytes // self._row_bytes, task_demands).items():
            for site, share in _allocate_fairly(task_share, demands[task]).items():
                self._strata[task, site].evict_oldest_rows(share)
