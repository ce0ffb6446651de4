"""Writes the segments of each task as the Minari dataset TASK-v0, in HDF5."""

import itertools
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import h5py  # noqa: F401  # Minari imports this and PIL only at its first write.
import minari
import numpy as np
import PIL  # noqa: F401
from gymnasium import spaces
from minari.data_collector import EpisodeBuffer
from minari.dataset.minari_storage import MinariStorage
from numpy.typing import NDArray

from replayhub.client.episodes import find_episode_ends
from replayhub.client.segments import Segment
from replayhub.errors import InvalidRequestError, InvalidSegmentError
from replayhub.segment.encoding import flatten_columns, nest_columns
from replayhub.segment.header import NAME_SEPARATOR
from replayhub.store.disk import sync_path
from replayhub.transport.messages.status import SegmentEntry

Columns = dict[str, NDArray[Any]]

# The columns that can supply each field, in order of preference. TorchRL's are under "next".
FIELD_COLUMNS = {
    "observation": ["observation"],
    "next_observation": ["next/observation", "next_observation"],
    "action": ["action"],
    "reward": ["next/reward", "reward"],
    "terminated": ["next/terminated", "terminated", "terminations", "next/done", "done"],
}


class _Dataset(NamedTuple):
    task: str
    storage: Any
    layout: list[tuple[str, np.dtype[Any], tuple[int, ...]]]  # Of the observations and actions.


class MinariWriter:
    """A dataset has a hidden name until `finish_export`, so Minari never lists an incomplete one."""

    def __init__(self, output_directory: Path) -> None:
        self._output_directory = output_directory.absolute()  # Minari joins a relative path to itself.
        self._datasets: dict[str, _Dataset] = {}  # By dataset ID.

    def needs_segment(self, entry: SegmentEntry) -> bool:
        if (path := self._output_directory / _get_dataset_id(entry.task)).exists():
            raise InvalidRequestError(f"{path} already exists. Delete it, or choose another --output.")
        return True

    def write_segment(self, entry: SegmentEntry, segment: Segment) -> None:
        columns = dict(flatten_columns(segment.arrays))
        try:
            fields, infos = _split_columns(columns)
            episodes = list(_generate_episodes(fields, infos, find_episode_ends(columns)))
            storage = self._get_storage(entry.task, fields["observation"] | fields["action"])
        except InvalidRequestError as error:
            raise InvalidSegmentError(f"Cannot export {segment} to Minari. {error}") from error
        first_index = storage.total_episodes
        storage.update_episodes(episodes)
        provenance = {"segment_id": entry.id, "task": entry.task, "site": entry.site, "agent": entry.agent}
        metadata = [provenance | {"time": entry.time}] * len(episodes)
        storage.update_episode_metadata(metadata, range(first_index, first_index + len(episodes)))

    def finish_export(self) -> None:
        for dataset_id, dataset in self._datasets.items():
            data_path = dataset.storage.data_path
            for path in (*data_path.iterdir(), data_path, data_path.parent):
                sync_path(path)
            data_path.parent.rename(self._output_directory / dataset_id)
        sync_path(self._output_directory)

    def close(self) -> None:
        """Delete the datasets that `finish_export` has not renamed."""
        for dataset in self._datasets.values():
            shutil.rmtree(dataset.storage.data_path.parent, ignore_errors=True)

    def _get_storage(self, task: str, columns: Columns) -> Any:
        dataset_id, layout = _get_dataset_id(task), _get_layout(columns)
        if dataset_id not in self._datasets:
            path = self._output_directory / f".{dataset_id}.partial"
            shutil.rmtree(path, ignore_errors=True)  # Only an export that did not finish leaves this name.
            nested = nest_columns(columns.items())
            observation_space, action_space = _create_space(nested["observation"]), _create_space(nested["action"])
            path.mkdir(0o700)
            storage = MinariStorage.new(
                path / "data", observation_space, action_space, jpeg_encoding=False
            )  # Lossless.
            storage.update_metadata({"dataset_id": dataset_id, "minari_version": minari.__version__})
            self._datasets[dataset_id] = _Dataset(task, storage, layout)
        dataset = self._datasets[dataset_id]
        if dataset.task != task:
            raise InvalidRequestError(f"The task {dataset.task} also has the ID {dataset_id}. Export them separately.")
        if dataset.layout != layout:
            raise InvalidRequestError(f"It has the columns {layout}, but an earlier segment has {dataset.layout}.")
        return dataset.storage


def _get_dataset_id(task: str) -> str:
    return f"{task.replace('.', '_')}-v0"  # Minari allows no period.


def _get_layout(columns: Columns) -> list[tuple[str, np.dtype[Any], tuple[int, ...]]]:
    return [(name, columns[name].dtype, columns[name].shape[1:]) for name in sorted(columns)]


def _split_columns(columns: Columns) -> tuple[dict[str, Columns], Columns]:
    """Return the columns of each field, and the others. Both kinds of observation get the name "observation"."""
    fields, others = {}, dict(columns)
    for field, prefixes in FIELD_COLUMNS.items():
        for prefix in prefixes:
            if names := [name for name in others if (name + NAME_SEPARATOR).startswith(prefix + NAME_SEPARATOR)]:
                fields[field] = {field.removeprefix("next_") + name[len(prefix) :]: others.pop(name) for name in names}
                break
        else:
            raise InvalidRequestError(f"It needs one of the columns {prefixes}, but has {sorted(columns)}.")
    if _get_layout(fields["observation"]) != _get_layout(fields["next_observation"]):
        raise InvalidRequestError("Its observations and next observations differ in dtype or shape.")
    for field in ("reward", "terminated"):
        if field not in fields[field] or fields[field][field].size != len(fields[field][field]):
            raise InvalidRequestError(f"It needs one value of {field!r} in each row.")
    return fields, others


def _generate_episodes(fields: dict[str, Columns], infos: Columns, is_end: NDArray[np.bool_]) -> Iterator[Any]:
    """Minari stores each observation once, so an episode also ends where a row does not continue the previous one."""
    observations, next_observations = fields["observation"], fields["next_observation"]
    for name, column in observations.items():
        current, previous = (item.reshape(len(item), -1).view(np.uint8) for item in (column, next_observations[name]))
        is_end[:-1] |= (current[1:] != previous[:-1]).any(axis=1)
    rewards, terminations = fields["reward"]["reward"].ravel(), fields["terminated"]["terminated"].ravel() != 0
    is_end |= terminations
    truncations = is_end & ~terminations
    for start, stop in itertools.pairwise([0, *(np.flatnonzero(is_end) + 1).tolist()]):
        episode_observations = (
            (name, np.concatenate([column[start:stop], next_observations[name][stop - 1 : stop]]))
            for name, column in observations.items()
        )
        yield EpisodeBuffer(
            observations=nest_columns(episode_observations)["observation"],
            actions=nest_columns((name, column[start:stop]) for name, column in fields["action"].items())["action"],
            rewards=rewards[start:stop],
            terminations=terminations[start:stop],
            truncations=truncations[start:stop],
            infos=nest_columns((name, column[start:stop]) for name, column in infos.items()),
        )


def _create_space(column: dict[str, Any] | NDArray[Any]) -> Any:
    """A segment does not record its spaces, so each is a `Box` with the whole range of its dtype."""
    if isinstance(column, dict):
        return spaces.Dict({key: _create_space(value) for key, value in column.items()})
    if column.dtype.kind == "c":
        raise InvalidRequestError(f"No space has the dtype {column.dtype}.")
    if column.dtype.kind in "iu":
        return spaces.Box(np.iinfo(column.dtype).min, np.iinfo(column.dtype).max, column.shape[1:], column.dtype)
    low, high = (0, 1) if column.dtype.kind == "b" else (-np.inf, np.inf)
    return spaces.Box(low, high, column.shape[1:], column.dtype)
