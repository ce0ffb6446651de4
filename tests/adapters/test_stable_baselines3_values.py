"""The adapter preserves values, and removes pruned rows."""

import numpy as np
import pytest

from replayhub import InvalidRequestError, InvalidSegmentError
from replayhub.transport.messages.admin import PruneSegments
from tests.harness import wait_until

stable_baselines3 = pytest.importorskip("stable_baselines3")

import gymnasium  # noqa: E402
from stable_baselines3.common.buffers import ReplayBuffer  # noqa: E402

from replayhub.adapters.stable_baselines3 import export_transitions, import_transitions, remove_pruned  # noqa: E402


def create_buffer():
    return ReplayBuffer(10, gymnasium.spaces.Box(-128, 127, (1,), np.int8), gymnasium.spaces.Discrete(2), device="cpu")


def create_transitions(value, row_count):
    observations, zeros = np.full((row_count, 1), value), np.zeros(row_count, int)
    columns = dict.fromkeys(["action", "reward", "terminated", "truncated"], zeros)
    return columns | {"observation": observations, "next_observation": observations}


def test_segments_have_the_actions_that_the_environment_executed():
    executed_actions, environment = [], gymnasium.make("Pendulum-v1")

    def record_action(action):
        executed_actions.append(action.copy())
        return action

    wrapper = gymnasium.wrappers.TransformAction(environment, record_action, None)
    source = stable_baselines3.SAC("MlpPolicy", wrapper, buffer_size=50, seed=0).learn(50).replay_buffer
    arrays = export_transitions(source, 50)
    np.testing.assert_array_equal(arrays["action"], executed_actions)
    target = ReplayBuffer(50, environment.observation_space, environment.action_space, device="cpu")
    import_transitions(target, arrays)
    np.testing.assert_allclose(target.actions, source.actions, atol=1e-6)


@pytest.mark.parametrize(
    ("name", "value"),
    [("observation", 300), ("reward", 1e40), ("reward", 2**24 + 1), ("action", 2), ("terminated", 0.5)],
)
def test_a_value_that_the_buffer_cannot_hold_is_refused(name, value):
    with pytest.raises(InvalidSegmentError, match=f"'{name}' has the value"):
        import_transitions(
            create_buffer(), create_transitions(0, 1) | {name: [[value] if name == "observation" else value]}
        )


def test_pruned_rows_are_removed_and_own_rows_that_replaced_them_stay(shared_network):
    agent, buffer = shared_network.open_agent("learner"), create_buffer()
    segment_ids = [agent.publish(create_transitions(value, 5), "task").segment_id for value in (1, 2)]
    shared_network.wait_until_listed(segment_ids)
    for segment_id in segment_ids:
        import_transitions(buffer, agent.create_reader().get_segment(segment_id))
    for _ in range(2):
        buffer.add(np.array([[9]]), np.array([[9]]), np.array([0]), np.array([1.0]), np.array([False]), [{}])
    shared_network.hubs[0].channel.call(PruneSegments(segment_ids[:1], "recall"))
    wait_until(agent.list_pruned)
    remove_pruned(buffer, agent)
    assert buffer.observations.ravel().tolist() == [2] * 5 + [9] * 2 + [0] * 3
    assert set(buffer.sample(500).observations.ravel().tolist()) == {2, 9}
    assert export_transitions(buffer, 2)["observation"].tolist() == [[9], [9]]
    with pytest.raises(InvalidRequestError, match="imported"):
        export_transitions(buffer, 3)
