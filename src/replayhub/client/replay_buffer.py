"""A replay buffer with a byte budget, in which busy tasks and sites cannot displace the others."""

import contextlib
import math
import os
import threading
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from replayhub.client.agent import Agent
from replayhub.client.arguments import DEFAULT_BALANCE, normalize_balance, normalize_segment_ids, validate_count
from replayhub.client.buffer_state import decode_state, encode_state
from replayhub.client.episodes import Padding, create_sequence_options
from replayhub.client.row_files import RowDirectory
from replayhub.client.row_queue import (
    Entry,
    QueueSequences,
    RowQueue,
    RowType,
    create_row_type,
    pack_rows,
    view_columns,
)
from replayhub.client.segments import Segment
from replayhub.errors import InvalidRequestError, InvalidSegmentError
from replayhub.segment.encoding import flatten_columns, nest_columns

Array = NDArray[Any]
Seed = int | np.random.Generator | None
StratumKey = tuple[str, str]  # The values of the balanced fields, padded with empty strings.


class ReplaySample(NamedTuple):
    tasks: Array  # The task of each row or sequence.
    arrays: dict[str, Any]  # Nested as they were added.


class _Entry:
    """Release 0.1.0 pickled each segment of a buffer under this name, with `task`, `site` and `columns`."""


class _Stratum:
    """Release 0.1.0 pickled each stratum of a buffer under this name, with `entries` by segment ID, oldest first."""


def _allocate_fairly(capacity: int, demands: Mapping[str, int]) -> dict[str, int]:
    """Return max-min fair shares: what one key does not need is split evenly among the others."""
    shares: dict[str, int] = {}
    for demand, key in sorted((demand, key) for key, demand in demands.items()):
        shares[key] = min(demand, capacity // (len(demands) - len(shares)))
        capacity -= shares[key]
    return shares


class ReplayBuffer:
    """Holds copies of the newest rows, in their published order. All segments need the same columns.

    Eviction deletes only this buffer's copy; the segment stays available in the network. Threads may share a buffer.

    Args:
        max_bytes: The budget for array data.
        balance: By default, space and samples are split evenly among tasks, and within a task among sites.
            With `()` the buffer is a first-in, first-out queue with uniform sampling.
        directory: Where `state_dict` writes each segment's rows once, instead of returning them.
    """

    _directory: RowDirectory | None = None  # A pickle has all rows, and no directory.

    def __init__(
        self,
        max_bytes: int,
        balance: str | Iterable[str] = DEFAULT_BALANCE,
        directory: str | os.PathLike[str] | None = None,
    ) -> None:
        self.max_bytes = validate_count(max_bytes, "max_bytes", minimum=1)
        self.balance = normalize_balance(balance)
        self._strata: dict[StratumKey, RowQueue] = {}
        self._row_type: RowType = np.dtype([])  # It can change only while the buffer is empty.
        self._lock = threading.RLock()
        if directory is not None:
            if not isinstance(directory, str | os.PathLike):
                raise InvalidRequestError(f"directory must be a path, not {directory!r}.")
            self._directory = RowDirectory(Path(directory).expanduser().absolute())
            self._directory.create_manifest()

    def __getstate__(self) -> dict[str, Any]:
        with self._lock:  # `pickle` reads the result after the lock is released.
            strata = {key: queue.copy() for key, queue in self._strata.items()}
            return vars(self) | {"_lock": None, "_directory": None, "_strata": strata}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _lock=threading.RLock())
        if "_row_type" in state:
            return
        ReplayBuffer.__init__(self, state["max_bytes"], state["balance"])  # Release 0.1.0 pickled `state`.
        for stratum in state["_strata"].values():
            for segment_id, entry in stratum.entries.items():
                self._add_entry(segment_id, entry.task, entry.site, nest_columns(entry.columns.items()), 0.0)

    def __contains__(self, segment_id: str) -> bool:
        with self._lock:
            return any(segment_id in stratum.segment_ids for stratum in self._strata.values())

    def __len__(self) -> int:
        with self._lock:
            return sum(map(len, self._strata.values()))

    @property
    def byte_count(self) -> int:
        return self._row_type.itemsize * len(self)

    def get_row_counts(self) -> dict[tuple[str, str], int]:
        """Return the number of rows held for each (task, site) that has any."""
        row_counts: Counter[tuple[str, str]] = Counter()
        for entry in self._list_entries():
            row_counts[entry.task, entry.site] += len(entry.rows)
        return dict(row_counts)

    def add_segment(self, segment: Segment) -> None:
        """Add a segment, unless the buffer already holds rows of it. Raise InvalidSegmentError for other columns."""
        if not hasattr(segment, "arrays"):
            raise InvalidRequestError(f"segment must be a Segment, not {type(segment).__name__}. See add_arrays.")
        time = segment.arrival_time if self.balance else None  # A pull yields cached segments before older ones.
        self._add_entry(segment.id, segment.task, segment.site, segment.arrays, time)

    def add_arrays(self, segment_id: str, task: str, site: str, arrays: Mapping[Any, Any]) -> None:
        """Like `add_segment`, for what this agent published: a pull omits an agent's own segments."""
        if not all(isinstance(name, str) for name in (segment_id, task, site)):
            raise InvalidRequestError(f"segment_id, task and site must be strings, not {(segment_id, task, site)!r}.")
        if not isinstance(arrays, Mapping):
            raise InvalidRequestError(f"arrays must map column names to arrays, not be a {type(arrays).__name__}.")
        segment_id, task, site = map(str.__str__, (segment_id, task, site))  # A checkpoint can hold no subclass.
        # Until the next sample, it is also newer than the segments that are pulled after it.
        self._add_entry(segment_id, task, site, arrays, None, min_time=math.inf if self.balance else 0.0)

    def _add_entry(
        self, segment_id: str, task: str, site: str, arrays: Mapping[Any, Any], time: float | None, min_time: float = 0
    ) -> None:
        """Without a `time`, the entry gets the latest finite time of its stratum, or `min_time` if that is later."""
        with self._lock:
            if segment_id in self:
                return
            try:
                row_type = create_row_type(columns := dict(flatten_columns(arrays)))
                self._adopt_row_type(row_type)
            except InvalidSegmentError as error:
                raise InvalidSegmentError(f"Cannot add segment {segment_id} ({task=}, {site=}). {error}") from None
            first_row = max(0, len(next(iter(columns.values()))) - self.max_bytes // row_type.itemsize)
            if time is None:
                time = max(self._get_stratum(task, site).get_latest_time(), min_time)
            self._insert_entry(
                Entry(segment_id, task, site, pack_rows(columns, row_type, first_row), time, first_row > 0)
            )

    def _adopt_row_type(self, row_type: RowType) -> None:
        if row_type != self._row_type and len(self):
            raise InvalidSegmentError(f"The segment has the columns {row_type}, but the buffer holds {self._row_type}.")
        if not 0 < (row_bytes := row_type.itemsize) <= self.max_bytes:
            raise InvalidSegmentError(f"A row has {row_bytes} bytes; it needs 1 to max_bytes={self.max_bytes}.")
        self._row_type = row_type

    def _get_stratum(self, task: str, site: str) -> RowQueue:
        outer_key, inner_key, *_ = [*({"task": task, "site": site}[name] for name in self.balance), "", ""]
        return self._strata.setdefault((outer_key, inner_key), RowQueue())

    def _insert_entry(self, entry: Entry) -> None:
        try:
            self._get_stratum(entry.task, entry.site).insert_entry(entry)
            self._evict_excess_rows()
        except BaseException:  # A signal handler can raise one between the insertion and the last eviction.
            self._evict_excess_rows()
            raise

    def remove_segments(self, segment_ids: str | Iterable[str]) -> None:
        """Also delete them from `directory`, so that earlier states load without them."""
        removed_ids = normalize_segment_ids(segment_ids)
        with self._lock:
            for stratum in self._strata.values():
                stratum.remove_segments(removed_ids)
            if self._directory and removed_ids:
                self._directory.delete_segments(removed_ids)

    def remove_pruned(self, agent: Agent) -> None:
        """Remove what is pruned, or was rejected by `agent`. Call it after adding a round's segments."""
        if not hasattr(agent, "create_reader"):
            raise InvalidRequestError(f"agent must be an Agent, not {type(agent).__name__}.")
        segment_ids = {entry.segment_id for entry in self._list_entries()}
        if self._directory:  # It also has evicted segments, for the previous state.
            segment_ids |= self._directory.list_segment_ids()
        self.remove_segments(agent.create_reader().find_excluded(segment_ids, may_be_incomplete=True))

    def sample_rows(self, count: int, seed: Seed = None) -> ReplaySample:
        """Sample with replacement: by default a uniform task, then a uniform site of that task, then a uniform row."""
        with self._lock:
            return self._draw_sample(self._strata, count, seed)

    def sample_sequences(
        self,
        count: int,
        length: int,
        seed: Seed = None,
        end_columns: Sequence[str] | None = None,
        padding: Padding = None,
    ) -> ReplaySample:
        """Sample `length` consecutive rows of one episode, `count` times. Arrays have the shape (count, length, ...).

        An episode ends with its segment, or at a row in which any of `end_columns` is true. By default, the flags of
        Gymnasium, TorchRL, Stable-Baselines3, RLDS and Minari apply. With `padding="repeat"`, a sequence may also end
        in an episode's first `length - 1` rows, and then begins with repetitions of the first row.
        """
        options = create_sequence_options(length, end_columns, padding)
        with self._lock:
            strata = {key: QueueSequences(queue, self._row_type, options) for key, queue in self._strata.items()}
            return self._draw_sample(strata, count, seed, options.length)

    def state_dict(self) -> dict[str, Any]:
        """Return the contents in built-in types: a copy, or else the names of durable files in `directory`.

        The directory keeps the files of this state and of the previous one, so save each state that you take.
        """
        with self._lock:
            return encode_state(self._row_type, self._list_entries(), self._directory)

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Replace the contents. This buffer's `max_bytes`, `balance` and `directory` apply."""
        loaded = ReplayBuffer(self.max_bytes, self.balance)
        with self._lock, contextlib.closing(decode_state(state, self._directory)) as entries:
            for row_type, entry in entries:
                loaded._adopt_row_type(row_type)
                loaded._insert_entry(entry)
            vars(self).update(_strata=loaded._strata, _row_type=loaded._row_type)

    def _list_entries(self) -> list[Entry]:
        with self._lock:
            return [entry for stratum in self._strata.values() for entry in stratum.entries]

    def _draw_sample(
        self, strata: Mapping[StratumKey, RowQueue | QueueSequences], count: int, seed: Seed, length: int | None = None
    ) -> ReplaySample:
        count = validate_count(count, "count", minimum=1)
        try:
            generator = np.random.default_rng(seed)
        except (TypeError, ValueError) as error:
            raise InvalidRequestError(f"seed must be a non-negative integer or a Generator, not {seed!r}.") from error
        keys = sorted(filter(strata.get, strata))  # The result must not depend on strata that a checkpoint omits.
        if not keys:
            raise InvalidRequestError("The replay buffer is empty, or has no episode of that length. Add segments.")
        for stratum in self._strata.values():
            stratum.resolve_infinite_times()
        sources, stratum_counts = [strata[key] for key in keys], Counter(outer_key for outer_key, _ in keys)
        weights = [1 / (len(stratum_counts) * stratum_counts[outer_key]) for outer_key, _ in keys]
        source_indices = generator.choice(len(sources), count, p=weights)
        row_indices = generator.integers(np.array(list(map(len, sources)))[source_indices])
        locations = [
            sources[source_index].locate_rows(row_index)
            for source_index, row_index in zip(source_indices.tolist(), row_indices.tolist(), strict=True)
        ]
        rows = np.concatenate([entry.rows[selector] for entry, selector in locations])
        views = view_columns(rows.reshape(count, length, -1) if length else rows, self._row_type)
        columns = ((name, view.copy()) for name, view in views.items())
        return ReplaySample(np.array([entry.task for entry, _ in locations]), nest_columns(columns))

    def _evict_excess_rows(self) -> None:
        if self.byte_count <= self.max_bytes:
            return
        demands: dict[str, dict[str, int]] = {}
        for (outer_key, inner_key), stratum in self._strata.items():
            demands.setdefault(outer_key, {})[inner_key] = len(stratum)
        outer_demands = {outer_key: sum(inner_demands.values()) for outer_key, inner_demands in demands.items()}
        max_row_count = self.max_bytes // self._row_type.itemsize
        for outer_key, outer_share in _allocate_fairly(max_row_count, outer_demands).items():
            for inner_key, share in _allocate_fairly(outer_share, demands[outer_key]).items():
                self._strata[outer_key, inner_key].evict_oldest_rows(share)
