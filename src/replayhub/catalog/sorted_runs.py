"""Index entries in memory, as a few sorted arrays of 16 bytes for each entry. Only a bulk load imports this module."""

from array import array
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from replayhub.catalog.records import ID_BYTES
from replayhub.catalog.rows import PREFIXES

MAX_RUN_ENTRY_COUNT = 2**21  # A merge of two runs blocks the event loop, and needs temporary copies of both.
FILTER_BITS = 28  # 32 MiB. With 20 million entries, 7% of new IDs are candidates.


class SortedRun(NamedTuple):
    prefixes: NDArray[np.int64]
    positions: NDArray[np.int64]

    @classmethod
    def from_entries(cls, prefixes: Sequence[int], positions: Sequence[int]) -> "SortedRun":
        return _merge_runs([cls(_create_array(prefixes), _create_array(positions))])

    @classmethod
    def from_digests(cls, digests: bytes, positions: Iterable[int]) -> "SortedRun":
        """Index packed IDs by the keys of `rows.get_prefixes`."""
        prefixes = (np.frombuffer(digests, ">u8")[:: ID_BYTES // 8] >> 16).astype(np.int64) + PREFIXES.start
        order = np.argsort(prefixes)
        return cls(prefixes[order], np.fromiter(positions, np.int64)[order])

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


class PrefixFilter:
    """One bit for each value of the first FILTER_BITS of a prefix. It spares most new IDs a search of every run."""

    def __init__(self) -> None:
        self._bytes = np.zeros(1 << (FILTER_BITS - 3), np.uint8)

    def _locate_bits(self, prefixes: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
        numbers = (prefixes - PREFIXES.start) // (len(PREFIXES) >> FILTER_BITS)
        return numbers >> 3, (1 << (numbers & 7)).astype(np.uint8)

    def add_prefixes(self, prefixes: NDArray[np.int64]) -> None:
        np.bitwise_or.at(self._bytes, *self._locate_bits(prefixes))

    def select_candidates(self, prefixes: NDArray[np.int64]) -> NDArray[np.intp]:
        """Return the indexes of those `prefixes` that may have been added."""
        offsets, masks = self._locate_bits(prefixes)
        return np.flatnonzero(self._bytes[offsets] & masks)


def find_shared_entries(run: SortedRun, other_runs: Iterable[SortedRun], others: PrefixFilter) -> NDArray[np.bool_]:
    """Return, for each entry of `run`, whether another entry of it or of `other_runs` has the same prefix."""
    keys, is_shared = run.prefixes, np.zeros(len(run.prefixes), np.bool_)
    repeats = np.flatnonzero(keys[1:] == keys[:-1])
    is_shared[repeats] = is_shared[repeats + 1] = True
    indexes = others.select_candidates(keys)
    candidates = keys[indexes]
    for other in other_runs:
        is_shared[indexes] |= other.prefixes.take(other.prefixes.searchsorted(candidates), mode="clip") == candidates
    return is_shared


def iterate_slices(runs: Sequence[SortedRun], prefixes: range, slice_size: int) -> Iterator[SortedRun]:
    """Yield all entries in order, about `slice_size` at a time if they are uniformly distributed over `prefixes`."""
    step = max(1, len(prefixes) * slice_size // sum(len(run.prefixes) for run in runs))
    for start in prefixes[::step]:
        yield read_slice(runs, range(start, start + step))


def read_slice(runs: Sequence[SortedRun], prefixes: range) -> SortedRun:
    spans = (slice(*run.prefixes.searchsorted([prefixes.start, prefixes.stop])) for run in runs)
    return _merge_runs(
        SortedRun(run.prefixes[span], run.positions[span]) for run, span in zip(runs, spans, strict=True)
    )
