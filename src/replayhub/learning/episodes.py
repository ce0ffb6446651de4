"""Runs all episodes of a round at once, with one policy call for each time step."""

from collections.abc import Callable

import numpy as np

from replayhub.learning.tasks import MOVES, Array, LandmarkVolumes

Policy = Callable[[str, Array], Array]  # Maps a task and a batch of observations to actions.

MAX_STEP_COUNT = 40
EXPLORATION_PROBABILITY = 0.5
OSCILLATION_VISIT_COUNT = 4
OSCILLATION_WINDOW = 20


def collect_episodes(
    volumes: LandmarkVolumes,
    policy: Policy,
    generator: np.random.Generator,
    episode_count: int = 50,
) -> dict[str, Array]:
    """Return the transitions of epsilon-greedy episodes. Each episode's rows are contiguous and in time order."""
    volume_indices, positions = volumes.sample_starts(episode_count, generator)
    observations = volumes.get_observations(volume_indices, positions)
    is_active = np.ones(episode_count, bool)
    steps: list[dict[str, Array]] = []
    active_masks = []
    for step_number in range(1, MAX_STEP_COUNT + 1):
        random_actions = generator.integers(0, len(MOVES), episode_count)
        is_random = generator.random(episode_count) < EXPLORATION_PROBABILITY
        actions = np.where(is_random, random_actions, policy(volumes.task, observations))
        positions, rewards, terminated = volumes.apply_actions(volume_indices, positions, actions)
        next_observations = volumes.get_observations(volume_indices, positions)
        steps.append(
            {
                "observation": observations,
                "action": actions.astype(np.uint8),
                "reward": rewards,
                "next_observation": next_observations,
                "terminated": terminated,
                "truncated": ~terminated & (step_number == MAX_STEP_COUNT),
            }
        )
        active_masks.append(is_active)
        observations, is_active = next_observations, is_active & ~terminated
    row_mask = np.stack(active_masks, axis=1)
    return {name: np.stack([step[name] for step in steps], axis=1)[row_mask] for name in steps[0]}


def measure_landmark_error(volumes: LandmarkVolumes, policy: Policy, episode_count: int = 32) -> float:
    """Return the mean final distance, in voxels, of greedy episodes from fixed starts.

    An episode stops when it oscillates, so the landmark is used only for scoring.
    """
    volume_indices, positions = volumes.sample_starts(episode_count, np.random.default_rng(0))
    history = [positions]
    is_active = np.ones(episode_count, bool)
    while is_active.any() and len(history) <= MAX_STEP_COUNT:
        actions = policy(volumes.task, volumes.get_observations(volume_indices, positions))
        next_positions = volumes.apply_actions(volume_indices, positions, actions).positions
        positions = np.where(is_active[:, None], next_positions, positions)
        history.append(positions)
        visit_counts = (np.stack(history[-OSCILLATION_WINDOW:]) == positions).all(axis=2).sum(axis=0)
        is_active &= visit_counts < OSCILLATION_VISIT_COUNT
    return float(volumes.measure_distances(volume_indices, positions).mean())
