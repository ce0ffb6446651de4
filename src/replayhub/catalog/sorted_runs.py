"""Index entries in memory, as a few sorted arrays of 16 bytes for each entry. Only a bulk load imports this module."""

from array import array
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

MAX_RUN_ENTRY_COUNT = 2**21  # A merge of two runs blocks the event loop, and needs temporary copies of both.


class SortedRun(NamedTuple):
    prefixes: NDArray[np.int64]
    positions: NDArray[np.int64]

    @classmethod
    def from_entries(cls, prefixes: Sequence[int], positions: Sequence[int]) -> "SortedRun":
        return _merge_runs([cls(_create_array(prefixes), _create_array(positions))])

    def serialize(self) -> bytes:
        return np.concatenate(self).astype("<i8").tobytes()

    @classmethod
    def deserialize(cls, data: bytes) -> "SortedRun":
        return cls(*np.frombuffer(data, "<i8").reshape(2, -1))


def _create_array(values: Sequence[int]) -> NDArray[np.int64]:
    return np.frombuffer(array("q", values), np.int64)


def _merge_runs(runs: Iterable[SortedRun]) -> SortedRun:
    prefixes, positions = map(np.concatenate, zip(*runs, strict=True))
    order = np.argsort(prefixes, kind="stable")  # Linear for sorted parts.
    return SortedRun(prefixes[order], positions[order])


def append_run(runs: list[SortedRun], run: SortedRun) -> None:
    """Append `run`, and merge runs of similar length, so that a search visits few."""
    while runs and len(runs[-1].prefixes) <= min(2 * len(run.prefixes), MAX_RUN_ENTRY_COUNT - len(run.prefixes)):
        run = _merge_runs([runs.pop(), run])
    runs.append(run)


def search_runs(runs: Iterable[SortedRun], prefixes: Sequence[int]) -> Iterator[tuple[int, int]]:
    """Yield the index into `prefixes` and the position of each entry that has one of them."""
    keys, indexes = SortedRun.from_entries(prefixes, range(len(prefixes)))
    for run in runs:
        starts = np.searchsorted(run.prefixes, keys)
        for match in np.flatnonzero(run.prefixes.take(starts, mode="clip") == keys).tolist():
            stop = run.prefixes.searchsorted(keys[match], "right")
            yield from ((int(indexes[match]), position) for position in run.positions[starts[match] : stop].tolist())


def iterate_slices(runs: Sequence[SortedRun], prefixes: range, slice_size: int) -> Iterator[SortedRun]:
    """Yield all entries in order, about `slice_size` at a time if they are uniformly distributed over `prefixes`."""
    step = max(1, len(prefixes) * slice_size // sum(len(run.prefixes) for run in runs))
    for start in prefixes[::step]:
        spans = (slice(*run.prefixes.searchsorted([start, start + step])) for run in runs)
        yield _merge_runs(
            SortedRun(run.prefixes[span], run.positions[span]) for run, span in zip(runs, spans, strict=True)
        )
