"""Copies transitions between segments and a `ReplayBuffer` or `DictReplayBuffer` of Stable-Baselines3.

Those buffers are rings of the shape (step, environment, ...). Segments have the columns `observation`, `action`,
`reward`, `next_observation`, `terminated` and `truncated`, with each environment's rows contiguous and in time order.
A segment has the actions that the environment executed. The library stores those of a `Box` space scaled to [-1, 1].

To tell the rows apart, the adapter wraps `add` of the library's buffer classes, and keeps 26 bytes for each step. An
import pads its last step to `n_envs` rows, so the adapter also wraps `sample`, which then skips the padding, as an
export does. A `/` in an observation key becomes `%2F` in its column's name.
"""

import copy
from collections.abc import Callable, Iterator, Mapping
from functools import partial, wraps
from typing import Any

import numpy as np
import torch
from gymnasium import spaces
from numpy.typing import NDArray
from stable_baselines3 import HerReplayBuffer
from stable_baselines3.common.buffers import DictReplayBuffer, ReplayBuffer

from replayhub.adapters.ring_compaction import prepare_compaction
from replayhub.adapters.step_records import StepRecords, has_records
from replayhub.client.agent import Agent
from replayhub.client.arguments import validate_count
from replayhub.client.array_origins import find_source_id, track_publications
from replayhub.client.interrupts import run_uninterrupted
from replayhub.client.segments import Segment
from replayhub.errors import InvalidRequestError, InvalidSegmentError
from replayhub.names import validate_segment_id
from replayhub.segment.encoding import flatten_columns, nest_columns
from replayhub.segment.header import NAME_SEPARATOR

SCALAR_SPACE = spaces.Box(-np.inf, np.inf, ())


def _track_additions(add: Callable[..., None]) -> Callable[..., None]:
    """The library's `add` leaves no trace if the model's step equals the imported one that it overwrites."""

    @wraps(add)
    def add_own_step(buffer: ReplayBuffer, /, *arguments: Any, **options: Any) -> None:
        step = buffer.pos
        add(buffer, *arguments, **options)
        if has_records(buffer):
            StepRecords(buffer).clear_steps(step)

    return add_own_step


def _skip_padding(sample: Callable[..., Any]) -> Callable[..., Any]:
    """The library's `sample` draws from all environments of a step, but an import may fill only the first ones."""

    @wraps(sample)
    def sample_rows(buffer: ReplayBuffer, batch_size: int, env: Any = None) -> Any:
        if buffer.n_envs == 1 or not has_records(buffer) or not batch_size:
            return sample(buffer, batch_size, env)
        records, steps = StepRecords(buffer), np.random.randint(buffer.size(), size=batch_size)
        padded = np.flatnonzero(records.padding_counts[steps])
        if not len(padded):
            return buffer._get_samples(steps, env=env)
        records.clear_overwritten_steps(_list_storages(buffer), np.unique(steps[padded]))
        # Rejection sampling: each step's probability is proportional to its number of rows.
        while len(
            padded := padded[np.random.rand(len(padded)) * buffer.n_envs < records.padding_counts[steps[padded]]]
        ):
            steps[padded] = np.random.randint(buffer.size(), size=len(padded))
        padding_counts, narrowed_buffer, parts = records.padding_counts[steps], copy.copy(buffer), []
        for padding_count in np.unique(padding_counts).tolist():
            narrowed_buffer.n_envs = buffer.n_envs - padding_count
            parts.append(narrowed_buffer._get_samples(steps[padding_counts == padding_count], env=env))
        order = torch.from_numpy(np.random.permutation(batch_size))
        return type(parts[0])(*(_join_tensors(field, order) for field in zip(*parts, strict=True)))

    return sample_rows


def _join_tensors(parts: tuple[Any, ...], order: Any) -> Any:
    if isinstance(parts[0], dict):
        return {key: _join_tensors(tuple(part[key] for part in parts), order) for key in parts[0]}
    return None if parts[0] is None else torch.cat(parts)[order]


for _buffer_type in (ReplayBuffer, DictReplayBuffer):
    _buffer_type.add, _buffer_type.sample = _track_additions(_buffer_type.add), _skip_padding(_buffer_type.sample)


def export_transitions(buffer: ReplayBuffer, row_count: int, *, allow_imported: bool = False) -> dict[str, Any]:
    """Return a copy of the newest `row_count` transitions, for `Agent.publish`.

    Unless `allow_imported` is set, raise InvalidRequestError if any of them was imported. The padding of an import
    counts towards `row_count`, and is omitted. An unfinished episode is marked as truncated.
    """
    _check_supported(buffer)
    row_count = validate_count(row_count, "row_count", 1, buffer.size() * buffer.n_envs)
    if row_count % buffer.n_envs:
        raise InvalidRequestError(f"row_count must be a multiple of n_envs={buffer.n_envs}, not {row_count}.")
    steps = np.arange(buffer.pos - row_count // buffer.n_envs, buffer.pos) % buffer.buffer_size
    records, storages = StepRecords(buffer), _list_storages(buffer)
    records.clear_overwritten_steps(storages, steps)
    if not allow_imported and records.is_imported[steps].any():
        raise InvalidRequestError(
            f"The newest {row_count} rows include imported ones, which would be published as this agent's own. "
            "Export before importing, and at most the rows collected since the last import."
        )
    environments, indices = np.nonzero(
        np.arange(buffer.n_envs)[:, None] + records.padding_counts[steps] < buffer.n_envs
    )
    rows = steps[indices], environments
    columns = {
        name: storage.reshape(*storage.shape[:2], *space.shape)[rows] for name, storage, space in _list_columns(buffer)
    }
    if isinstance(space := buffer.action_space, spaces.Box):  # The arithmetic of the policy's `unscale_action`.
        actions = space.low + 0.5 * (columns["action"] + 1.0) * (space.high - space.low)
        columns["action"] = actions.astype(buffer.actions.dtype)
    is_done = buffer.dones[rows].astype(bool)
    terminated = is_done & (buffer.timeouts[rows] == 0)
    columns |= {"terminated": terminated, "truncated": (is_done | (indices == len(steps) - 1)) & ~terminated}
    columns = {name: np.require(column, requirements=["C", "O"]) for name, column in columns.items()}
    records.record_export(storages, steps, rows[0], track_publications(columns.values()))
    return nest_columns(columns.items())


def import_transitions(
    buffer: ReplayBuffer, arrays: Segment | Mapping[str, Any], *, segment_id: str | None = None
) -> None:
    """Append the rows of `arrays`. If they do not fit the buffer's spaces, raise InvalidSegmentError without effect.

    So that `remove_pruned` can find the rows, pass a `Segment` or its `arrays`, or the `segment_id` of arrays that were
    copied or transformed. The last step is padded to `n_envs` rows, and `buffer.sample` skips the padding. A full
    buffer overwrites its oldest rows.
    """
    _check_supported(buffer)
    if segment_id is not None:
        segment_id = str(validate_segment_id(segment_id))
    segment_id, source = (arrays.id, arrays.arrays) if isinstance(arrays, Segment) else (segment_id, arrays)
    try:
        source_columns = dict(flatten_columns(source))
        columns = _convert_columns(buffer, source_columns)
    except InvalidSegmentError as error:
        raise InvalidSegmentError(f"Cannot import {'the arrays' if source is arrays else arrays}. {error}") from None
    segment_id = segment_id or find_source_id(source_columns[name] for name in columns)
    first_row = max(0, len(columns["reward"]) - buffer.buffer_size * buffer.n_envs)
    rows, is_last, padding_counts = _arrange_rows(len(columns["reward"]) - first_row, buffer.n_envs)
    rows += first_row
    steps = np.arange(buffer.pos, buffer.pos + len(rows)) % buffer.buffer_size
    terminated = columns["terminated"][rows]
    is_done = terminated | columns["truncated"][rows] | is_last
    values = [columns[name][rows].reshape(len(rows), *storage.shape[1:]) for name, storage, _ in _list_columns(buffer)]
    record_calls = StepRecords(buffer).prepare_import(segment_id, steps, values, padding_counts)
    if buffer.size():
        _truncate_episodes(buffer, np.array([buffer.pos - 1]))
    storages = [*_list_storages(buffer), buffer.dones, buffer.timeouts]
    writes = zip(storages, [*values, is_done, is_done & ~terminated], strict=True)
    run_uninterrupted(
        *(partial(storage.__setitem__, steps, value) for storage, value in writes),
        *record_calls,
        partial(setattr, buffer, "full", buffer.full or buffer.pos + len(rows) >= buffer.buffer_size),
        partial(setattr, buffer, "pos", (buffer.pos + len(rows)) % buffer.buffer_size),
    )


def _arrange_rows(row_count: int, environment_count: int) -> tuple[NDArray[Any], NDArray[Any], NDArray[Any]]:
    """Give each environment consecutive rows.

    Return the row at each (step, environment), whether it is that environment's last, and each step's padding count.
    Padding repeats a row, so that a process without this adapter still samples valid transitions.
    """
    lengths = (row_count + np.arange(environment_count)[::-1]) // environment_count
    steps = np.arange(lengths[0])[:, None]
    rows = (lengths.cumsum() - lengths + steps) % row_count
    return rows, steps >= lengths - 1, (steps >= lengths).sum(axis=1)


def remove_pruned(buffer: ReplayBuffer, agent: Agent) -> None:
    """Remove the rows of each imported or exported segment that is pruned, or that `agent` has rejected."""
    _check_supported(buffer)
    records = StepRecords(buffer)
    if not (excluded_ids := agent.create_reader().find_excluded(records.list_segment_ids(), may_be_incomplete=True)):
        return
    storages, size = _list_storages(buffer), buffer.size()
    steps = records.find_steps(excluded_ids)
    records.clear_overwritten_steps(storages, steps)
    # Each of these was imported from an excluded segment or published in one, and nothing has overwritten it since.
    steps = steps[(records.serials[steps] != 0) & (steps < size)]
    if len(steps):
        _truncate_episodes(buffer, steps[steps != buffer.pos % size] - 1)  # The oldest step has no predecessor.
        is_kept = np.ones(size, bool)
        is_kept[steps] = False
        kept_steps = np.flatnonzero(is_kept)
        arrays = [*storages, buffer.dones, buffer.timeouts, *records.list_arrays()]
        run_uninterrupted(
            *(call for array in arrays for call in prepare_compaction(array, kept_steps, buffer.pos, size)),
            partial(setattr, buffer, "full", False),
            partial(setattr, buffer, "pos", len(kept_steps)),
        )
    records.forget_segments(excluded_ids)


def _truncate_episodes(buffer: ReplayBuffer, steps: NDArray[Any]) -> None:
    """Where the next row belongs to another episode, a timeout keeps n-step returns from crossing into it."""
    timeouts = np.where(buffer.dones[steps], buffer.timeouts[steps], 1)
    run_uninterrupted(
        partial(buffer.timeouts.__setitem__, steps, timeouts), partial(buffer.dones.__setitem__, steps, 1)
    )


def _check_supported(buffer: ReplayBuffer) -> None:
    if not isinstance(buffer, ReplayBuffer) or isinstance(buffer, HerReplayBuffer):
        raise InvalidRequestError(f"buffer must be a ReplayBuffer or a DictReplayBuffer, not {type(buffer).__name__}.")
    if buffer.optimize_memory_usage or not buffer.handle_timeout_termination:
        raise InvalidRequestError(
            "The buffer does not record how episodes end. "
            "Use optimize_memory_usage=False and handle_timeout_termination=True, which are the defaults."
        )
    space = buffer.action_space
    if isinstance(space, spaces.Box) and not (
        space.dtype.kind == "f" and space.is_bounded() and (space.low < space.high).all()
    ):
        raise InvalidRequestError(f"Scaling needs a floating-point action_space with finite low < high, not {space}.")


def _list_storages(buffer: ReplayBuffer) -> list[NDArray[Any]]:
    return [storage for _, storage, _ in _list_columns(buffer)]


def _list_columns(buffer: ReplayBuffer) -> Iterator[tuple[str, NDArray[Any], Any]]:
    """Yield the name, the buffer's array and the space of each column other than the episode flags."""
    for name, storage in (("observation", buffer.observations), ("next_observation", buffer.next_observations)):
        if isinstance(storage, dict):
            for key, array in storage.items():
                yield name + NAME_SEPARATOR + key.replace(NAME_SEPARATOR, "%2F"), array, buffer.observation_space[key]
        else:
            yield name, storage, buffer.observation_space
    yield "action", buffer.actions, buffer.action_space
    yield "reward", buffer.rewards, SCALAR_SPACE


def _convert_columns(buffer: ReplayBuffer, columns: Mapping[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
    """Validate `columns`, and return them as the buffer stores them."""
    row_count = max(1, np.size(columns.get("reward", ())))
    flags = [(name, buffer.dones, SCALAR_SPACE) for name in ("terminated", "truncated")]
    converted = {}
    for name, storage, space in [*_list_columns(buffer), *flags]:
        column, dtype, expected_shape = columns.get(name), storage.dtype, (row_count, *space.shape)
        if column is None:
            raise InvalidSegmentError(f"The segment has no column {name!r}. It has {sorted(columns)}.")
        if column.shape != expected_shape or not np.can_cast(column.dtype, dtype, "same_kind"):
            raise InvalidSegmentError(
                f"Column {name!r} is {column.dtype}{column.shape}; the buffer needs {dtype}{expected_shape}."
            )
        if name == "action" and isinstance(space, spaces.Box):
            _check_action_bounds(column, space, dtype)
            column = 2.0 * (column.astype(np.float64) - space.low) / (space.high - space.low) - 1.0
        if isinstance(space, spaces.Discrete | spaces.MultiDiscrete):
            stop = space.start + (space.n if isinstance(space, spaces.Discrete) else space.nvec)
            _check_values(name, column, (space.start <= column) & (column < stop), space)
        if isinstance(space, spaces.MultiBinary):
            _check_values(name, column, np.isin(column, (0, 1)), space)
        converted[name] = _cast_column(name, column, np.dtype(bool) if name in {"terminated", "truncated"} else dtype)
    return converted


def _check_action_bounds(column: NDArray[Any], space: spaces.Box, dtype: np.dtype[Any]) -> None:
    """Refuse an action that exceeds `space` by more than the rounding error of its scaling in `dtype`."""
    low, high = space.low.astype(np.float64), space.high.astype(np.float64)
    tolerance = 4 * float(np.finfo(dtype).eps) * np.maximum(abs(low), abs(high))
    _check_values("action", column, ~((column < low - tolerance) | (column > high + tolerance)), space)


def _cast_column(name: str, column: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Floats are rounded to the precision of `dtype`, as the buffer's own are. Refuse any other change of a value."""
    if column.dtype == dtype:
        return column
    with np.errstate(all="ignore"):
        result = column.astype(dtype)
        if column.dtype.kind == dtype.kind == "f":
            limits = np.finfo(dtype)
            is_preserved = np.isclose(result, column, limits.eps, limits.smallest_subnormal, equal_nan=True)
        else:  # The first comparison misses the rounding of a large integer, and the second a change of sign.
            is_preserved = (result == column) & (result.astype(column.dtype) == column)
    _check_values(name, column, is_preserved, dtype)
    return result


def _check_values(name: str, column: NDArray[Any], is_valid: NDArray[Any], target: object) -> None:
    if not is_valid.all():
        raise InvalidSegmentError(f"Column {name!r} has the value {column[~is_valid][0]}, which {target} cannot hold.")
