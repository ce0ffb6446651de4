"""A replay buffer with a byte budget, in which busy tasks and sites cannot displace the others."""

from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from replayhub.client.agent import Agent
from replayhub.client.arguments import DEFAULT_BALANCE, normalize_balance, validate_count
from replayhub.client.segments import Segment
from replayhub.errors import InvalidCheckpointError, InvalidRequestError, InvalidSegmentError
from replayhub.segment.encoding import flatten_columns, nest_columns

Array = NDArray[Any]
Seed = int | np.random.Generator | None


class ReplaySample(NamedTuple):
    tasks: Array  # The task of each row or sequence.
    arrays: dict[str, Any]  # Nested as they were added.


class _Entry:
    """A copy of the last `row_count` rows of a segment. A view would keep the whole segment in memory."""

    def __init__(self, task: str, site: str, columns: Mapping[str, Array], row_count: int) -> None:
        self.task, self.site, self.row_count = task, site, row_count
        self.columns = {name: column[-row_count:].copy() for name, column in columns.items()}
        self._cached_starts: tuple[tuple[int, Sequence[str]], Array] | None = None

    def find_sequence_starts(self, length: int, end_columns: Sequence[str]) -> Array:
        """Return each row at which `length` rows start, of which only the last may end an episode."""
        if self._cached_starts is None or self._cached_starts[0] != (length, end_columns):
            is_end = np.hstack([self.columns[name].reshape(self.row_count, -1) for name in end_columns]).any(axis=1)
            episode_numbers = is_end.cumsum() - is_end
            last_numbers = episode_numbers[length - 1 :]
            starts = np.flatnonzero(episode_numbers[: len(last_numbers)] == last_numbers)
            self._cached_starts = (length, end_columns), starts
        return self._cached_starts[1]


@dataclass
class _Stratum:
    """The entries that agree in every balanced field, by segment ID, oldest first."""

    entries: dict[str, _Entry] = field(default_factory=dict)
    row_count: int = 0

    def remove_entry(self, segment_id: str) -> None:
        self.row_count -= self.entries.pop(segment_id).row_count

    def evict_oldest_rows(self, max_row_count: int) -> None:
        while (excess_count := self.row_count - max_row_count) > 0:
            segment_id, entry = next(iter(self.entries.items()))
            if entry.row_count <= excess_count:
                self.remove_entry(segment_id)
            else:
                self.entries[segment_id] = _Entry(entry.task, entry.site, entry.columns, entry.row_count - excess_count)
                self.row_count = max_row_count


class _State(msgspec.Struct):
    version: Literal[1]
    prune_position: str | None
    segments: list[tuple[str, str, str, bytes]]  # ID, task, site, and the retained rows as safetensors.


def _allocate_fairly(capacity: int, demands: Mapping[str, int]) -> dict[str, int]:
    """Return max-min fair shares: what one key does not need is split evenly among the others."""
    shares: dict[str, int] = {}
    for demand, key in sorted((demand, key) for key, demand in demands.items()):
        shares[key] = min(demand, capacity // (len(demands) - len(shares)))
        capacity -= shares[key]
    return shares


class ReplayBuffer:
    """Holds copies of the newest rows, in their published order. All segments need the same columns.

    Eviction deletes only this buffer's copy; the segment stays available in the network.

    Args:
        max_bytes: The budget for array data.
        balance: By default, space and samples are split evenly among tasks, and within a task among sites.
            With `()` the buffer is a first-in, first-out queue with uniform sampling.
    """

    def __init__(self, max_bytes: int, balance: str | Iterable[str] = DEFAULT_BALANCE) -> None:
        self.max_bytes = validate_count(max_bytes, "max_bytes", minimum=1)
        self.balance = normalize_balance(balance)
        self._strata: dict[tuple[str, str], _Stratum] = {}
        self._schema: dict[str, tuple[str, tuple[int, ...]]] = {}
        self._row_bytes = 0
        self._prune_position: str | None = None

    def __contains__(self, segment_id: str) -> bool:
        return any(segment_id in stratum.entries for stratum in self._strata.values())

    def __len__(self) -> int:
        return sum(stratum.row_count for stratum in self._strata.values())

    @property
    def byte_count(self) -> int:
        return self._row_bytes * len(self)

    def get_row_counts(self) -> dict[tuple[str, str], int]:
        """Return the number of rows held for each (task, site) that has any."""
        row_counts: Counter[tuple[str, str]] = Counter()
        for stratum in self._strata.values():
            for entry in stratum.entries.values():
                row_counts[entry.task, entry.site] += entry.row_count
        return dict(row_counts)

    def add_segment(self, segment: Segment) -> None:
        """Add a segment, unless the buffer already holds rows of it. Raise InvalidSegmentError for other columns."""
        self.add_arrays(segment.id, segment.task, segment.site, segment.arrays)

    def add_arrays(self, segment_id: str, task: str, site: str, arrays: Mapping[Any, Any]) -> None:
        """Like `add_segment`, for what this agent published: a pull omits an agent's own segments."""
        if segment_id in self:
            return
        columns = dict(flatten_columns(arrays))
        row_count = min(self._validate_columns(columns), self.max_bytes // self._row_bytes)
        outer_key, inner_key, *_ = [*({"task": task, "site": site}[name] for name in self.balance), "", ""]
        stratum = self._strata.setdefault((outer_key, inner_key), _Stratum())
        stratum.entries[segment_id] = _Entry(task, site, columns, row_count)
        stratum.row_count += row_count
        if self.byte_count > self.max_bytes:
            self._evict_excess_rows()

    def remove_segments(self, segment_ids: str | Iterable[str]) -> None:
        removed_ids = {segment_ids} if isinstance(segment_ids, str) else set(segment_ids)
        if not all(isinstance(segment_id, str) for segment_id in removed_ids):  # They would silently match nothing.
            raise InvalidRequestError("segment_ids must hold strings. Pass each segment's id.")
        for stratum in self._strata.values():
            for segment_id in removed_ids.intersection(stratum.entries):
                stratum.remove_entry(segment_id)

    def remove_pruned(self, agent: Agent) -> None:
        """Remove the segments that were pruned since the previous call. Call it after adding a round's segments."""
        pruned_segments = agent.list_pruned(self._prune_position)
        self.remove_segments(pruned.id for pruned in pruned_segments)
        self._prune_position = pruned_segments.position

    def sample_rows(self, count: int, seed: Seed = None) -> ReplaySample:
        """Sample with replacement: by default a uniform task, then a uniform site of that task, then a uniform row."""
        return self._sample_at_offsets(count, seed, np.array(0), lambda entry: range(entry.row_count))

    def sample_sequences(
        self, count: int, length: int, seed: Seed = None, end_columns: Sequence[str] = ("terminated", "truncated")
    ) -> ReplaySample:
        """Sample `length` consecutive rows of one episode, `count` times. Arrays have the shape (count, length, ...).

        An episode ends with its segment, or at a row in which any of `end_columns` is true.
        """
        offsets, names = np.arange(validate_count(length, "length", minimum=1)), tuple(end_columns)
        if self._schema and not (names and self._schema.keys() >= set(names)):
            raise InvalidRequestError(f"end_columns must list some of {list(self._schema)}, not {end_columns!r}.")
        return self._sample_at_offsets(count, seed, offsets, lambda entry: entry.find_sequence_starts(length, names))

    def state_dict(self) -> dict[str, Any]:
        """Return a copy of the contents, in built-in types."""
        segments = [
            (segment_id, entry.task, entry.site, safetensors.numpy.save(entry.columns))
            for stratum in self._strata.values()
            for segment_id, entry in stratum.entries.items()
        ]
        return msgspec.structs.asdict(_State(1, self._prune_position, segments))

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Replace the contents. This buffer's `max_bytes` and `balance` apply."""
        loaded = ReplayBuffer(self.max_bytes, self.balance)
        try:
            parsed_state = msgspec.convert(state, _State)
            for segment_id, task, site, data in parsed_state.segments:
                loaded.add_arrays(segment_id, task, site, nest_columns(safetensors.numpy.load(data).items()))
        except (msgspec.ValidationError, safetensors.SafetensorError) as error:
            raise InvalidCheckpointError(f"state is not the result of ReplayBuffer.state_dict(): {error}.") from error
        loaded._prune_position = parsed_state.prune_position
        vars(self).update(vars(loaded))

    def _sample_at_offsets(
        self, count: int, seed: Seed, offsets: Array, find_starts: Callable[[_Entry], Array | range]
    ) -> ReplaySample:
        count, generator = validate_count(count, "count", minimum=1), np.random.default_rng(seed)
        sources = [
            (key, entry, starts)
            for key in sorted(self._strata)  # The result must not depend on strata that a checkpoint omits.
            for entry in self._strata[key].entries.values()
            if len(starts := find_starts(entry))
        ]
        if not sources:
            raise InvalidRequestError("The replay buffer is empty, or has no episode of that length. Add segments.")
        start_counts: Counter[tuple[str, str]] = Counter()
        for key, _, starts in sources:
            start_counts[key] += len(starts)
        stratum_counts = Counter(outer_key for outer_key, _ in start_counts)
        weights = np.array([len(starts) / (start_counts[key] * stratum_counts[key[0]]) for key, _, starts in sources])
        counts = generator.multinomial(count, weights / weights.sum())
        selections = [
            (entry, np.add.outer(generator.choice(len(starts) if isinstance(starts, range) else starts, size), offsets))
            for (_, entry, starts), size in zip(sources, counts, strict=True)
            if size
        ]
        order = generator.permutation(count)
        return ReplaySample(
            np.repeat([entry.task for _, entry, _ in sources], counts)[order],
            nest_columns(
                (name, np.concatenate([entry.columns[name][rows] for entry, rows in selections])[order])
                for name in self._schema
            ),
        )

    def _validate_columns(self, columns: Mapping[str, Array]) -> int:
        """Return the row count. The first valid segment defines the schema."""
        row_counts = {len(column) if column.ndim else 0 for column in columns.values()}
        if len(row_counts) != 1 or 0 in row_counts:
            raise InvalidSegmentError(f"The columns need one non-zero row count, but have {sorted(row_counts)}.")
        schema = {name: (columns[name].dtype.name, columns[name].shape[1:]) for name in sorted(columns)}
        if self._schema and schema != self._schema:
            raise InvalidSegmentError(f"The segment has the columns {schema}, but the buffer holds {self._schema}.")
        row_bytes = sum(column[:1].nbytes for column in columns.values())
        if not 0 < row_bytes <= self.max_bytes:
            raise InvalidSegmentError(f"A row has {row_bytes} bytes; it needs 1 to max_bytes={self.max_bytes}.")
        self._schema, self._row_bytes = schema, row_bytes
        return row_counts.pop()

    def _evict_excess_rows(self) -> None:
        demands: dict[str, dict[str, int]] = {}
        for (outer_key, inner_key), stratum in self._strata.items():
            demands.setdefault(outer_key, {})[inner_key] = stratum.row_count
        outer_demands = {outer_key: sum(inner_demands.values()) for outer_key, inner_demands in demands.items()}
        for outer_key, outer_share in _allocate_fairly(self.max_bytes // self._row_bytes, outer_demands).items():
            for inner_key, share in _allocate_fairly(outer_share, demands[outer_key]).items():
                self._strata[outer_key, inner_key].evict_oldest_rows(share)
