"""Copies transitions between segments and a `ReplayBuffer` or `DictReplayBuffer` of Stable-Baselines3.

Those buffers are rings of the shape (step, environment, ...). Segments have the columns `observation`, `action`,
`reward`, `next_observation`, `terminated` and `truncated`, with each environment's rows contiguous and in time order.
A segment has the actions that the environment executed. The library stores those of a `Box` space scaled to [-1, 1].
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial, wraps
from typing import Any, TypeVar

import numpy as np
from blake3 import blake3
from gymnasium import spaces
from numpy.typing import NDArray
from stable_baselines3 import HerReplayBuffer
from stable_baselines3.common.buffers import DictReplayBuffer, ReplayBuffer

from replayhub.client.agent import Agent
from replayhub.client.arguments import validate_count
from replayhub.client.array_origins import RowMasks, find_source_id, track_publications
from replayhub.client.interrupts import run_uninterrupted
from replayhub.client.segments import Segment
from replayhub.errors import InvalidRequestError, InvalidSegmentError
from replayhub.segment.encoding import flatten_columns, nest_columns
from replayhub.segment.header import NAME_SEPARATOR

# By index, the segment ID (None if unknown) and the digest of each imported step. `add` removes the
# steps that it overwrites. A step with another digest was overwritten without `_track_additions`.
ORIGIN_ATTRIBUTE = "replayhub_step_origins"
# Likewise for each exported step. It has one `_Export` for each export.
EXPORT_ATTRIBUTE = "replayhub_step_exports"
# In a buffer that an earlier release saved: by index, copies of the last steps of its last import.
LEGACY_IMPORT_ATTRIBUTE = "replayhub_imported_steps"
DIGEST_BYTES = 8
SCALAR_SPACE = spaces.Box(-np.inf, np.inf, ())

T = TypeVar("T")
_StepRecords = dict[int, tuple[T, bytes]]
_Export = tuple[RowMasks, slice]  # The publications of the exported arrays, and the rows of one step in those.


def _track_additions(add: Callable[..., None]) -> Callable[..., None]:
    """The library's `add` leaves no trace if the model's step equals the imported one that it overwrites."""

    @wraps(add)
    def add_own_step(buffer: ReplayBuffer, /, *arguments: Any, **options: Any) -> None:
        step = buffer.pos
        add(buffer, *arguments, **options)
        getattr(buffer, ORIGIN_ATTRIBUTE, {}).pop(step, None)
        getattr(buffer, EXPORT_ATTRIBUTE, {}).pop(step, None)

    return add_own_step


ReplayBuffer.add = _track_additions(ReplayBuffer.add)
DictReplayBuffer.add = _track_additions(DictReplayBuffer.add)


def export_transitions(buffer: ReplayBuffer, row_count: int, *, allow_imported: bool = False) -> dict[str, Any]:
    """Return a copy of the newest `row_count` transitions, for `Agent.publish`.

    Unless `allow_imported` is set, raise InvalidRequestError if any of them was imported. An unfinished episode is
    marked as truncated.
    """
    _check_supported(buffer)
    row_count = validate_count(row_count, "row_count", 1, buffer.size() * buffer.n_envs)
    if row_count % buffer.n_envs:
        raise InvalidRequestError(f"row_count must be a multiple of n_envs={buffer.n_envs}, not {row_count}.")
    steps = np.arange(buffer.pos - row_count // buffer.n_envs, buffer.pos) % buffer.buffer_size
    if not allow_imported and _find_origins(buffer, steps.tolist()):
        raise InvalidRequestError(
            f"The newest {row_count} rows include imported ones, which would be published as this agent's own. "
            "Export before importing, and at most the rows collected since the last import."
        )
    columns = {
        name: storage[steps].swapaxes(0, 1).reshape(row_count, *space.shape)
        for name, storage, space in _list_columns(buffer)
    }
    if isinstance(space := buffer.action_space, spaces.Box):  # The arithmetic of the policy's `unscale_action`.
        actions = space.low + 0.5 * (columns["action"] + 1.0) * (space.high - space.low)
        columns["action"] = actions.astype(buffer.actions.dtype)
    is_done = buffer.dones[steps].T.astype(bool)
    terminated = is_done & (buffer.timeouts[steps].T == 0)
    is_done[:, -1] = True
    columns |= {"terminated": terminated.ravel(), "truncated": (is_done & ~terminated).ravel()}
    columns = {name: np.require(column, requirements=["C", "O"]) for name, column in columns.items()}
    row_masks, earlier_exports = track_publications(columns.values()), _find_exports(buffer, steps.tolist())
    exports, storages = _get_exports(buffer), _list_storages(buffer)
    for index, step in enumerate(steps.tolist()):
        step_exports, digest = earlier_exports.get(step) or ((), _hash_step(storages, step))
        exports[step] = (*step_exports, (row_masks, slice(index, None, len(steps)))), digest
    return nest_columns(columns.items())


def import_transitions(buffer: ReplayBuffer, arrays: Segment | Mapping[str, Any]) -> None:
    """Append the rows of `arrays`. If they do not fit the buffer's spaces, raise InvalidSegmentError without effect.

    Pass a `Segment` or its `arrays`, so that `remove_pruned` can find its rows. The first rows are repeated up to a
    multiple of `n_envs`. A full buffer overwrites its oldest rows.
    """
    _check_supported(buffer)
    segment_id, source = (arrays.id, arrays.arrays) if isinstance(arrays, Segment) else (None, arrays)
    try:
        source_columns = dict(flatten_columns(source))
        columns = _convert_columns(buffer, source_columns)
    except InvalidSegmentError as error:
        raise InvalidSegmentError(f"Cannot import {arrays if segment_id else 'the arrays'}. {error}") from None
    segment_id = segment_id or find_source_id(source_columns[name] for name in columns)
    row_count = len(columns["reward"])
    step_count = -(-row_count // buffer.n_envs)
    rows = (np.arange(step_count * buffer.n_envs) % row_count).reshape(buffer.n_envs, -1).T[-buffer.buffer_size :]
    steps = np.arange(buffer.pos, buffer.pos + len(rows)) % buffer.buffer_size
    terminated = columns["terminated"][rows]
    is_done = terminated | columns["truncated"][rows] | (rows == row_count - 1)
    is_done[-1] = True
    values = [columns[name][rows].reshape(len(rows), *storage.shape[1:]) for name, storage, _ in _list_columns(buffer)]
    origins = {step: (segment_id, _hash_step(values, index)) for index, step in enumerate(steps.tolist())}
    exports = _get_exports(buffer)
    if buffer.size():
        _truncate_episodes(buffer, [buffer.pos - 1])
    run_uninterrupted(
        *_prepare_writes(buffer, steps, [*values, is_done, is_done & ~terminated]),
        partial(_get_origins(buffer).update, origins),
        *(partial(exports.pop, step) for step in origins if step in exports),
        partial(setattr, buffer, "full", buffer.full or buffer.pos + len(rows) >= buffer.buffer_size),
        partial(setattr, buffer, "pos", (buffer.pos + len(rows)) % buffer.buffer_size),
    )


def remove_pruned(buffer: ReplayBuffer, agent: Agent) -> None:
    """Remove the rows of each imported or exported segment that is pruned, or that `agent` has rejected."""
    _check_supported(buffer)
    segment_ids = {segment_id for segment_id, _ in _get_origins(buffer).values() if segment_id}
    segment_ids.update(key for items, _ in _get_exports(buffer).values() for masks, _ in items for key in masks)
    if not (excluded_ids := agent.create_reader().find_excluded(segment_ids, may_be_incomplete=True)):
        return
    steps = (np.arange(buffer.pos - buffer.size(), buffer.pos) % buffer.buffer_size).tolist()  # Oldest first.
    origins, exports = _find_origins(buffer, steps), _find_exports(buffer, steps)
    # Each of these was imported from an excluded segment or published in one, and nothing has overwritten it since.
    removed_steps = {step for step, (segment_id, _) in origins.items() if segment_id in excluded_ids}
    removed_steps |= {
        step
        for step, (items, _) in exports.items()
        if any(masks[key][rows].any() for masks, rows in items for key in excluded_ids.intersection(masks))
    }
    kept_steps = [step for step in steps if step not in removed_steps]
    kept_origins = {index: origins[step] for index, step in enumerate(kept_steps) if step in origins}
    kept_exports = {index: exports[step] for index, step in enumerate(kept_steps) if step in exports}
    _truncate_episodes(buffer, [step - 1 for step in removed_steps if step != steps[0]])
    values = [storage[kept_steps] for storage in (*_list_storages(buffer), buffer.dones, buffer.timeouts)]
    run_uninterrupted(
        *_prepare_writes(buffer, slice(len(kept_steps)), values),
        *_prepare_writes(
            buffer, slice(len(kept_steps), len(steps)), [0] * len(values)
        ),  # A saved buffer has these too.
        partial(setattr, buffer, ORIGIN_ATTRIBUTE, kept_origins),
        partial(setattr, buffer, EXPORT_ATTRIBUTE, kept_exports),
        partial(setattr, buffer, "full", len(kept_steps) == buffer.buffer_size),
        partial(setattr, buffer, "pos", len(kept_steps) % buffer.buffer_size),
    )


def _prepare_writes(buffer: ReplayBuffer, steps: NDArray[Any] | slice, values: list[Any]) -> list[partial[None]]:
    """Return the calls that assign `values` to `steps`: one for each column, then `dones` and `timeouts`."""
    storages = [*_list_storages(buffer), buffer.dones, buffer.timeouts]
    return [partial(storage.__setitem__, steps, value) for storage, value in zip(storages, values, strict=True)]


def _truncate_episodes(buffer: ReplayBuffer, steps: list[int]) -> None:
    """Where the next row belongs to another episode, a timeout keeps n-step returns from crossing into it."""
    indices = np.array(steps, int)
    timeouts = np.where(buffer.dones[indices], buffer.timeouts[indices], 1)
    run_uninterrupted(
        partial(buffer.timeouts.__setitem__, indices, timeouts), partial(buffer.dones.__setitem__, indices, 1)
    )


def _get_origins(buffer: ReplayBuffer) -> dict[int, tuple[str | None, bytes]]:
    origins: dict[int, tuple[str | None, bytes]] = vars(buffer).setdefault(ORIGIN_ATTRIBUTE, {})
    for step, data in vars(buffer).pop(LEGACY_IMPORT_ATTRIBUTE, {}).items():
        digest = blake3(data).digest(DIGEST_BYTES)
        if step not in origins or origins[step][1] != digest:
            origins[step] = None, digest
    return origins


def _find_origins(buffer: ReplayBuffer, steps: list[int]) -> dict[int, tuple[str | None, bytes]]:
    """Return the origin of each of `steps` that holds imported rows."""
    return _select_unchanged(buffer, _get_origins(buffer), steps)


def _get_exports(buffer: ReplayBuffer) -> _StepRecords[tuple[_Export, ...]]:
    exports: _StepRecords[tuple[_Export, ...]] = vars(buffer).setdefault(EXPORT_ATTRIBUTE, {})
    return exports


def _find_exports(buffer: ReplayBuffer, steps: list[int]) -> _StepRecords[tuple[_Export, ...]]:
    return _select_unchanged(buffer, _get_exports(buffer), steps)


def _select_unchanged(buffer: ReplayBuffer, records: _StepRecords[T], steps: list[int]) -> _StepRecords[T]:
    """Return the `records` of those of `steps` that still have the recorded digest."""
    storages = _list_storages(buffer)
    return {step: records[step] for step in steps if step in records and records[step][1] == _hash_step(storages, step)}


def _hash_step(columns: Iterable[NDArray[Any]], step: int) -> bytes:
    return blake3(b"".join([column[step].tobytes() for column in columns])).digest(DIGEST_BYTES)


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
