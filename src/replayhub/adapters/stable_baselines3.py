"""Copies transitions between segments and a `ReplayBuffer` or `DictReplayBuffer` of Stable-Baselines3.

Those buffers are rings of the shape (step, environment, ...). Segments have the columns `observation`, `action`,
`reward`, `next_observation`, `terminated` and `truncated`, with each environment's rows contiguous and in time order.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray
from stable_baselines3 import HerReplayBuffer
from stable_baselines3.common.buffers import ReplayBuffer

from replayhub.client.arguments import validate_count
from replayhub.errors import InvalidRequestError, InvalidSegmentError
from replayhub.segment.encoding import flatten_columns, nest_columns
from replayhub.segment.header import NAME_SEPARATOR

# The library's `add` counts no rows. So an import leaves copies of its last steps in this attribute of the buffer, by
# index, and has been overwritten once they differ.
IMPORT_ATTRIBUTE = "replayhub_imported_steps"
COMPARED_STEP_COUNT = 16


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
    if not allow_imported and _includes_imported(buffer, len(steps)):
        raise InvalidRequestError(
            f"The newest {row_count} rows include imported ones, which would be published as this agent's own. "
            "Export before importing, and at most the rows collected since the last import."
        )
    columns = {
        name: storage[steps].swapaxes(0, 1).reshape(row_count, *shape) for name, storage, shape in _list_columns(buffer)
    }
    is_done = buffer.dones[steps].T.astype(bool)
    terminated = is_done & (buffer.timeouts[steps].T == 0)
    is_done[:, -1] = True
    columns |= {"terminated": terminated.ravel(), "truncated": (is_done & ~terminated).ravel()}
    return nest_columns(columns.items())


def import_transitions(buffer: ReplayBuffer, arrays: Mapping[str, Any]) -> None:
    """Append the rows of `arrays`. If they do not fit the buffer's spaces, raise InvalidSegmentError without effect.

    The first rows are repeated up to a multiple of `n_envs`. A full buffer overwrites its oldest rows.
    """
    _check_supported(buffer)
    columns = dict(flatten_columns(arrays))
    row_count = _validate_columns(buffer, columns)
    step_count = -(-row_count // buffer.n_envs)
    rows = (np.arange(step_count * buffer.n_envs) % row_count).reshape(buffer.n_envs, -1).T[-buffer.buffer_size :]
    steps = np.arange(buffer.pos, buffer.pos + len(rows)) % buffer.buffer_size
    # Wherever the next row belongs to another episode, a timeout keeps n-step returns from crossing into it.
    if buffer.size():
        buffer.timeouts[buffer.pos - 1, buffer.dones[buffer.pos - 1] == 0] = 1
        buffer.dones[buffer.pos - 1] = 1
    terminated = columns["terminated"][rows].astype(bool)
    is_done = terminated | columns["truncated"][rows].astype(bool) | (rows == row_count - 1)
    is_done[-1] = True
    buffer.dones[steps], buffer.timeouts[steps] = is_done, is_done & ~terminated
    for name, storage, _ in _list_columns(buffer):
        storage[steps] = columns[name][rows].reshape(len(rows), *storage.shape[1:])
    buffer.full |= buffer.pos + len(rows) >= buffer.buffer_size
    buffer.pos = (buffer.pos + len(rows)) % buffer.buffer_size
    setattr(buffer, IMPORT_ATTRIBUTE, _copy_steps(buffer, steps[-COMPARED_STEP_COUNT:].tolist()))


def _includes_imported(buffer: ReplayBuffer, step_count: int) -> bool:
    """Return whether the newest `step_count` steps reach back to the last import."""
    imported: dict[int, bytes] = getattr(buffer, IMPORT_ATTRIBUTE, {})
    if not imported:
        return False
    steps = list(reversed(imported))
    overlap_count = step_count - (buffer.pos - 1 - steps[0]) % buffer.buffer_size
    return overlap_count > 0 and _copy_steps(buffer, steps[:overlap_count]).items() <= imported.items()


def _copy_steps(buffer: ReplayBuffer, steps: Iterable[int]) -> dict[int, bytes]:
    return {step: b"".join(storage[step].tobytes() for _, storage, _ in _list_columns(buffer)) for step in steps}


def _check_supported(buffer: ReplayBuffer) -> None:
    if not isinstance(buffer, ReplayBuffer) or isinstance(buffer, HerReplayBuffer):
        raise InvalidRequestError(f"buffer must be a ReplayBuffer or a DictReplayBuffer, not {type(buffer).__name__}.")
    if buffer.optimize_memory_usage or not buffer.handle_timeout_termination:
        raise InvalidRequestError(
            "The buffer does not record how episodes end. "
            "Use optimize_memory_usage=False and handle_timeout_termination=True, which are the defaults."
        )


def _list_columns(buffer: ReplayBuffer) -> Iterator[tuple[str, NDArray[Any], tuple[int, ...]]]:
    """Yield the name, the buffer's array and the row shape of each column that is copied unchanged."""
    for name, storage in (("observation", buffer.observations), ("next_observation", buffer.next_observations)):
        if isinstance(storage, dict):
            for key, array in flatten_columns(storage):
                yield f"{name}{NAME_SEPARATOR}{key}", array, buffer.observation_space[key].shape
        else:
            yield name, storage, buffer.observation_space.shape
    yield "action", buffer.actions, buffer.action_space.shape
    yield "reward", buffer.rewards, ()


def _validate_columns(buffer: ReplayBuffer, columns: Mapping[str, NDArray[Any]]) -> int:
    """Return the row count."""
    row_count = max(1, np.size(columns.get("reward", ())))
    flags = [("terminated", buffer.dones, ()), ("truncated", buffer.timeouts, ())]
    for name, storage, shape in [*_list_columns(buffer), *flags]:
        column, expected_shape = columns.get(name), (row_count, *shape)
        if column is None:
            raise InvalidSegmentError(f"The segment has no column {name!r}. It has {sorted(columns)}.")
        if column.shape != expected_shape or not np.can_cast(column.dtype, storage.dtype, "same_kind"):
            raise InvalidSegmentError(
                f"Column {name!r} is {column.dtype}{column.shape}; the buffer needs {storage.dtype}{expected_shape}."
            )
    return row_count
