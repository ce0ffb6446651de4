import itertools

import numpy as np
import pytest

from replayhub import ReplayBuffer
from replayhub.learning.agent_loop import AgentLoop
from replayhub.learning.episodes import MAX_STEP_COUNT, collect_episodes
from replayhub.learning.q_learner import INPUT_SIZE, QLearner
from replayhub.learning.tasks import CROP_SHAPE, TASKS, VOLUME_SIZE, LandmarkVolumes, SiteDataset


@pytest.fixture
def volumes():
    return LandmarkVolumes("bright-peak", 45, np.random.default_rng(0))


def test_crops_are_centered_and_exist_at_every_corner(volumes):
    mean_crop = volumes.get_observations(np.arange(8), volumes.landmarks).mean(axis=0)
    assert np.unravel_index(mean_crop.argmax(), CROP_SHAPE) == (2, 2, 1)
    corners = np.array(list(itertools.product([0, VOLUME_SIZE - 1], repeat=3)))
    assert volumes.get_observations(np.arange(8), corners).shape == (8, *CROP_SHAPE)


def test_reward_is_the_decrease_in_distance_or_a_boundary_penalty(volumes):
    x, y, z = volumes.landmarks[0]
    positions = np.array([[x - 2, y, z], [x - 2, y, z], [0, 0, 0]])
    result = volumes.apply_actions(np.zeros(3, int), positions, np.array([0, 2, 1]))
    assert result.positions.tolist() == [[x - 1, y, z], [x - 2, y + 1, z], [0, 0, 0]]
    assert result.rewards.tolist() == pytest.approx([1, 2 - 5**0.5, -1])
    assert result.terminated.tolist() == [True, False, False]


def test_rows_are_in_episode_order(volumes):
    generator = np.random.default_rng(1)
    columns = collect_episodes(volumes, QLearner(generator).select_actions, generator, episode_count=500)
    is_last = columns["terminated"] ^ columns["truncated"]
    assert is_last.sum() == 500
    assert columns["terminated"].any()
    assert np.diff(np.flatnonzero(is_last)).max() == MAX_STEP_COUNT
    rows = np.flatnonzero(~is_last)
    np.testing.assert_array_equal(columns["next_observation"][rows], columns["observation"][rows + 1])


def test_gradient_matches_finite_differences_of_the_huber_loss():
    generator = np.random.default_rng(2)
    learner = QLearner(generator)
    inputs, actions, targets = generator.normal(size=(6, INPUT_SIZE)), np.arange(6), np.linspace(-3, 3, 6)

    def compute_loss():
        errors = abs(learner._run_network(inputs)[1].diagonal() - targets)
        return np.where(errors < 1, errors**2 / 2, errors - 0.5).mean()

    gradient, initial_loss = learner._compute_gradient(inputs, actions, targets), compute_loss()
    for index in range(0, len(gradient), 5):
        original_value = learner.parameters[index]
        learner.parameters[index] += 1e-4
        assert (compute_loss() - initial_loss) / 1e-4 == pytest.approx(gradient[index], abs=1e-3)
        learner.parameters[index] = original_value


def test_a_task_is_learned_only_once_its_experience_is_shared():
    own_task, other_task = TASKS[:2]
    shared_errors = []
    for first_seed in range(0, 16, 2):
        loop, peer = (AgentLoop(None, ReplayBuffer(8_000_000), first_seed + offset) for offset in range(2))
        dataset = SiteDataset(1)
        for index in range(2):
            loop.buffer.add_arrays(f"own-{index}", own_task, "site-1", loop.collect_experience(dataset, own_task))
            loop.train_learner()
        errors = loop.measure_errors(dataset)
        assert errors[own_task] < 2
        assert errors[other_task] > 10
        for index in range(2):
            arrays = peer.collect_experience(dataset, other_task)
            loop.buffer.add_arrays(f"shared-{index}", other_task, "site-2", arrays)
            loop.train_learner()
        errors = loop.measure_errors(dataset)
        assert errors[own_task] < 2
        shared_errors.append(errors[other_task])
    assert sorted(shared_errors)[-2] < 2
    assert max(shared_errors) < 2.5
    assert np.mean(shared_errors) < 1.2  # BLAS rounding changes one seed's error by up to 0.4.
