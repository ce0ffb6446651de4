"""Synthetic landmark tasks. A task imitates an MRI sequence, and a site's intensity offset imitates its scanner."""

from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

VOLUME_COUNT = 8
VOLUME_SIZE = 24
PADDING = 2
CROP_SHAPE = (5, 5, 3)
LANDMARK_MARGIN = 6
CONTRAST = 110
NOISE_DEVIATION = 2
SITE_OFFSETS = (0, 45, 100, 145)
MOVES = np.array([[1, 0, 0], [-1, 0, 0], [0, 1, 0], [0, -1, 0], [0, 0, 1], [0, 0, -1]])

# Intensity, from 0 to 1, as a function of the distance to the landmark.
_INTENSITY_PROFILES: dict[str, Callable[[Array], Array]] = {
    "bright-peak": lambda distance: np.exp(-distance / 10),
    "dark-peak": lambda distance: 1 - np.exp(-distance / 10),
    "bright-ramp": lambda distance: np.clip(1 - distance / 30, 0, 1),
    "dark-ramp": lambda distance: np.clip(distance / 30, 0, 1),
}
TASKS = tuple(_INTENSITY_PROFILES)


class StepResult(NamedTuple):
    positions: Array
    rewards: Array
    terminated: Array


class LandmarkVolumes:
    """Volumes of one task at one site. Methods take one volume index and one position for each concurrent episode."""

    def __init__(self, task: str, site_offset: int, generator: np.random.Generator) -> None:
        self.task = task
        self.landmarks = generator.integers(LANDMARK_MARGIN, VOLUME_SIZE - LANDMARK_MARGIN, (VOLUME_COUNT, 3))
        coordinates = np.moveaxis(np.indices((VOLUME_SIZE + 2 * PADDING,) * 3), 0, -1) - PADDING
        distances = np.stack([np.linalg.norm(coordinates - landmark, axis=-1) for landmark in self.landmarks])
        voxels = generator.normal(site_offset + CONTRAST * _INTENSITY_PROFILES[task](distances), NOISE_DEVIATION)
        self._crops = np.lib.stride_tricks.sliding_window_view(voxels.clip(0, 255).astype(np.uint8), (1, *CROP_SHAPE))

    def sample_starts(self, episode_count: int, generator: np.random.Generator) -> tuple[Array, Array]:
        """Return volume indices and start positions."""
        return np.arange(episode_count) % len(self.landmarks), generator.integers(0, VOLUME_SIZE, (episode_count, 3))

    def get_observations(self, volume_indices: Array, positions: Array) -> Array:
        x, y, z = (positions + PADDING - np.array(CROP_SHAPE) // 2).T
        return np.asarray(self._crops[volume_indices, x, y, z, 0])

    def measure_distances(self, volume_indices: Array, positions: Array) -> Array:
        return np.asarray(np.linalg.norm(positions - self.landmarks[volume_indices], axis=-1))

    def apply_actions(self, volume_indices: Array, positions: Array, actions: Array) -> StepResult:
        """The reward is the decrease in distance, or -1 for a move out of the volume, which has no effect."""
        next_positions = np.clip(positions + MOVES[actions], 0, VOLUME_SIZE - 1)
        distances = self.measure_distances(volume_indices, next_positions)
        is_blocked = (next_positions == positions).all(axis=1)
        rewards = np.where(is_blocked, -1, self.measure_distances(volume_indices, positions) - distances)
        return StepResult(next_positions, rewards.astype(np.float32), distances <= 1)


class SiteDataset:
    """The training and the held-out volumes of one site, by task."""

    def __init__(self, site_index: int, seed: int = 0) -> None:
        self.site = format_site_name(site_index)
        generator, offset = np.random.default_rng([seed, site_index, 1]), SITE_OFFSETS[site_index % len(SITE_OFFSETS)]
        self.training = {task: LandmarkVolumes(task, offset, generator) for task in TASKS}
        self.held_out = {task: LandmarkVolumes(task, offset, generator) for task in TASKS}


def format_site_name(site_index: int) -> str:
    return f"site-{site_index + 1}"
