"""The synthetic landmark task as the Gymnasium environment `replayhub/Landmark-v0`."""

from typing import Any

import gymnasium
import numpy as np

from replayhub.errors import InvalidRequestError
from replayhub.learning.episodes import MAX_STEP_COUNT
from replayhub.learning.tasks import CROP_SHAPE, MOVES, TASKS, Array, SiteDataset


class LandmarkEnv(gymnasium.Env[Array, int]):
    """Moves a crop through a volume, one voxel at a time, until it is within one voxel of the landmark."""

    def __init__(
        self, task: str = TASKS[0], site_index: int = 0, *, held_out: bool = False, render_mode: str | None = None
    ) -> None:
        if render_mode is not None:
            raise InvalidRequestError(f"Rendering is unsupported: render_mode must be None, not {render_mode!r}.")
        if task not in TASKS:
            raise InvalidRequestError(f"task must be one of {TASKS}, not {task!r}.")
        self.observation_space = gymnasium.spaces.Box(0, 255, CROP_SHAPE, np.uint8)
        self.action_space = gymnasium.spaces.Discrete(len(MOVES))
        dataset = SiteDataset(site_index)
        self._volumes = (dataset.held_out if held_out else dataset.training)[task]

    def reset(self, *, seed: int | None = None, options: dict[str, Any] | None = None) -> tuple[Array, dict[str, Any]]:
        super().reset(seed=seed)
        self._volume_indices = self.np_random.integers(len(self._volumes.landmarks), size=1)
        _, self._positions = self._volumes.sample_starts(1, self.np_random)
        return self._get_observation(), self._get_info()

    def step(self, action: int) -> tuple[Array, float, bool, bool, dict[str, Any]]:
        """Never truncates: `gymnasium.make` adds the time limit."""
        if not self.action_space.contains(action):
            raise InvalidRequestError(f"action must be an integer from 0 to {len(MOVES) - 1}, not {action!r}.")
        result = self._volumes.apply_actions(self._volume_indices, self._positions, np.array([action]))
        self._positions = result.positions
        return self._get_observation(), float(result.rewards[0]), bool(result.terminated[0]), False, self._get_info()

    def _get_observation(self) -> Array:
        return np.asarray(self._volumes.get_observations(self._volume_indices, self._positions)[0])

    def _get_info(self) -> dict[str, Any]:
        return {"distance": float(self._volumes.measure_distances(self._volume_indices, self._positions)[0])}


gymnasium.register("replayhub/Landmark-v0", f"{__name__}:LandmarkEnv", max_episode_steps=MAX_STEP_COUNT)
