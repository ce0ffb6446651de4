"""Finds the episodes in the columns of a segment, and the sequences of rows that stay within one."""

from collections.abc import Iterable, Mapping
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from replayhub.client.arguments import validate_count
from replayhub.errors import InvalidRequestError

Columns = Mapping[str, NDArray[Any]]  # By flat name, such as "next/done".
Padding = Literal["repeat"] | None

# Each of these sets of columns marks every episode boundary. One flag of a pair would miss some.
_CONVENTIONS = [
    {"terminated", "truncated"},  # Gymnasium
    {"terminations", "truncations"},  # Minari
    {"next/done"},  # TorchRL. Its flags at the root describe the state before the step.
    {"next/terminated", "next/truncated"},
    {"done"},  # Gym
    {"dones"},  # Stable-Baselines3 replay buffers
    {"episode_starts"},  # Stable-Baselines3 rollout buffers
    {"is_last"},  # RLDS
    {"is_first"},
]
_START_FLAGS = {"episode_starts", "is_first", "is_init"}
_END_FLAGS = {"is_terminal", "timeouts"}.union(*_CONVENTIONS) - _START_FLAGS
_EPISODE_ID_COLUMNS = {"collector/traj_ids", "traj_ids", "episode"}  # TorchRL's. They also change between environments.


def find_episode_ends(columns: Columns, end_columns: tuple[str, ...] | None = None) -> NDArray[np.bool_]:
    """Return whether each row is the last of its episode, which the last row always is.

    Without `end_columns`, every column of a known convention counts.
    """
    names = set(columns)
    if end_columns is None:
        if not any(convention <= names for convention in _CONVENTIONS):
            raise InvalidRequestError(
                f"The columns {sorted(names)} have no known flags for the end of an episode, such as 'terminated' and "
                "'truncated'. Name them in end_columns."
            )
        if (done := columns.get("next/done")) is not None and done.ndim > 2 and done[0].size > 1:
            raise InvalidRequestError(
                f"'next/done' has the shape {done.shape}, so a row is not one step. Add each environment's rollout "
                "separately, or name the flags in end_columns."
            )
    elif not (end_columns and names.issuperset(end_columns)):
        raise InvalidRequestError(f"end_columns must list some of {sorted(names)}, not {end_columns!r}.")
    is_end = np.zeros(len(next(iter(columns.values()))), bool)
    for name in end_columns or names & _END_FLAGS:
        is_end |= _reduce_rows(columns[name])
    if end_columns is None:
        for name in names & _START_FLAGS:
            is_end[:-1] |= _reduce_rows(columns[name][1:])
        for name in names & _EPISODE_ID_COLUMNS:
            is_end[:-1] |= _reduce_rows(columns[name][1:] != columns[name][:-1])
    is_end[-1] = True
    return is_end


def _reduce_rows(flags: NDArray[Any]) -> Any:
    return flags.any(axis=tuple(range(1, flags.ndim)))


class SequenceOptions(NamedTuple):
    length: int
    end_columns: tuple[str, ...] | None
    padding: Padding


def create_sequence_options(length: int, end_columns: Iterable[str] | None, padding: Padding) -> SequenceOptions:
    if end_columns is not None and (isinstance(end_columns, str) or not isinstance(end_columns, Iterable)):
        raise InvalidRequestError(f"end_columns must be a sequence of column names, not {end_columns!r}.")
    if padding not in (None, "repeat"):
        raise InvalidRequestError(f'padding must be None or "repeat", not {padding!r}.')
    names = None if end_columns is None else tuple(end_columns)
    return SequenceOptions(validate_count(length, "length", minimum=1), names, padding)


class Sequences:
    """Every sequence of `options.length` consecutive rows of one episode, in the order of their last rows.

    With `is_trimmed`, earlier rows of the first episode may be missing, so it is not padded.
    """

    def __init__(self, columns: Columns, options: SequenceOptions, *, is_trimmed: bool = False) -> None:
        self.options = options
        is_end = find_episode_ends(columns, options.end_columns)
        rows = np.arange(len(is_end), dtype=np.min_scalar_type(-len(is_end) - 1))
        first_rows = np.maximum.accumulate(rows * np.roll(is_end, 1))  # Of each row's episode.
        is_last_row = rows - first_rows >= options.length - 1
        if options.padding:
            is_last_row |= first_rows >= int(is_trimmed)
        self._last_rows, self._first_rows = rows[is_last_row], first_rows[is_last_row]

    def __len__(self) -> int:
        return len(self._last_rows)

    def get_rows(self, indices: int | NDArray[Any]) -> NDArray[Any]:
        """Return the row indices of sequences, on a new last axis."""
        rows = self._last_rows[indices, None] + np.arange(1 - self.options.length, 1)
        return np.asarray(np.maximum(rows, self._first_rows[indices, None]))

    def get_row_selector(self, index: int) -> slice | NDArray[Any]:
        """Like `get_rows`, but a slice unless the sequence is padded, because that is faster."""
        stop = self._last_rows.item(index) + 1
        start = stop - self.options.length
        return slice(start, stop) if start >= self._first_rows.item(index) else self.get_rows(index)
