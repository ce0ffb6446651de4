"""The adapter knows which rows it imported, and imports all of a segment or nothing."""

import copy
import pickle
import random
import time

import numpy as np
import pytest

from replayhub import InvalidRequestError, InvalidSegmentError
from replayhub.segment.encoding import decode_arrays, encode_segment
from tests.harness.interrupts import run_with_interrupt

pytest.importorskip("stable_baselines3")

from gymnasium import spaces
from stable_baselines3.common.buffers import DictReplayBuffer, ReplayBuffer

from replayhub.adapters.stable_baselines3 import export_transitions, import_transitions, remove_pruned
from tests.adapters.test_stable_baselines3_values import create_buffer, create_transitions


def import_rejected_segment(agent, buffer, arrays):
    segment_id = agent.publish(arrays, agent.name).segment_id
    import_transitions(buffer, agent.create_reader().get_segment(segment_id))
    agent.reject(segment_id, "invalid")


def test_own_rows_stay_although_they_equal_the_imported_rows_that_they_replaced(shared_network, unique_name):
    agent, buffer = shared_network.open_agent(unique_name), create_buffer()
    import_rejected_segment(agent, buffer, create_transitions(1, 10))
    buffer = pickle.loads(pickle.dumps(buffer))
    for _ in range(7):
        buffer.add(np.array([[1]]), np.array([[1]]), np.array([0]), np.array([0.0]), np.array([False]), [{}])
    remove_pruned(buffer, agent)
    assert buffer.size() == 7
    assert export_transitions(buffer, 7)["observation"].tolist() == [[1]] * 7


def test_imported_arrays_are_not_exported_after_a_later_import_is_removed(shared_network, unique_name):
    agent, buffer = shared_network.open_agent(unique_name), create_buffer()
    import_transitions(buffer, create_transitions(1, 4))
    import_rejected_segment(agent, buffer, create_transitions(2, 4))
    remove_pruned(buffer, agent)
    with pytest.raises(InvalidRequestError, match="imported"):
        export_transitions(buffer, 4)


def test_interrupted_import_mixes_no_columns():
    buffer = ReplayBuffer(200, spaces.Box(0, 255, (20_000,), np.uint8), spaces.Discrete(2), device="cpu")
    observations = [np.full((200, 20_000), value, np.uint8) for value in (0, 1)]
    sources = [
        create_transitions(0, 200) | {"observation": array, "next_observation": array, "action": array[:, 0]}
        for array in observations
    ]

    def import_other_source():
        import_transitions(buffer, sources[1 - buffer.actions.item(0)])

    start_time = time.monotonic()
    import_other_source()
    delay_seconds, generator = time.monotonic() - start_time, random.Random(0)
    for _ in range(200):  # The delay converges to the end of the call, where it writes.
        is_interrupted = run_with_interrupt(import_other_source, delay_seconds * generator.uniform(0.8, 1.2))
        delay_seconds *= 1.03 if is_interrupted else 0.9
        assert (buffer.observations[:, 0, 0] == buffer.actions.ravel()).all()


@pytest.mark.parametrize(("space", "value"), [(spaces.Discrete(16), 27), (spaces.MultiDiscrete([30, 16]), [27, 27])])
def test_discrete_observation_outside_its_space_is_refused(space, value):
    buffer = ReplayBuffer(10, space, spaces.Discrete(2), device="cpu")
    with pytest.raises(InvalidSegmentError, match="'observation' has the value 27"):
        import_transitions(buffer, create_transitions(0, 1) | {"observation": [value], "next_observation": [value]})


@pytest.mark.parametrize("key", ["walker/position", "/camera/image", "camera/depth"])
def test_observation_key_with_a_slash_round_trips(key):
    space = spaces.Dict(dict.fromkeys(["camera", key], spaces.Box(0, 9, (1,))))
    source, target = (DictReplayBuffer(10, space, spaces.Discrete(2), device="cpu") for _ in range(2))
    observation = {"camera": np.array([[1.0]]), key: np.array([[7.0]])}
    source.add(observation, observation, np.array([0]), np.array([0.0]), np.array([False]), [{}])
    segment = encode_segment(export_transitions(source, 1), "liver")
    import_transitions(target, decode_arrays(b"".join(segment.buffers)))
    assert target.observations[key][: target.size()].ravel().tolist() == [7]


def test_shallow_copy_adds_to_itself():
    import_transitions(buffer := create_buffer(), create_transitions(1, 4))
    buffer_copy = copy.copy(buffer)
    buffer_copy.add(np.array([[1]]), np.array([[1]]), np.array([0]), np.array([0.0]), np.array([False]), [{}])
    assert (buffer.size(), buffer_copy.size()) == (4, 5)


def test_import_that_an_earlier_release_recorded_is_not_exported():
    buffer = create_buffer()
    buffer.add(np.array([[1]]), np.array([[2]]), np.array([0]), np.array([0.0]), np.array([False]), [{}])
    buffer.replayhub_imported_steps = {0: bytes([1, 2]) + bytes(12)}  # Observations, action and reward.
    with pytest.raises(InvalidRequestError, match="imported"):
        export_transitions(buffer, 1)


def test_binary_observation_outside_its_space_is_refused():
    buffer = ReplayBuffer(10, spaces.MultiBinary(1), spaces.Discrete(2), device="cpu")
    with pytest.raises(InvalidSegmentError, match="'observation' has the value 7"):
        import_transitions(buffer, create_transitions(0, 1) | {"observation": [[7]], "next_observation": [[1]]})


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("scaled_action", [-1, 1])
def test_action_is_imported_at_its_bound_and_refused_beyond_it(dtype, scaled_action):
    space = spaces.Box(-0.3, 0.1, (1,), dtype)
    source, target = (ReplayBuffer(10, space, space, device="cpu") for _ in range(2))
    source.add(np.zeros((1, 1)), np.zeros((1, 1)), np.full((1, 1), scaled_action), np.ones(1), np.zeros(1), [{}])
    columns = export_transitions(source, 1)
    import_transitions(target, columns)
    with pytest.raises(InvalidSegmentError, match="'action' has the value"):
        import_transitions(target, columns | {"action": columns["action"] * 1.01})
    assert target.actions[: target.size()].ravel() == pytest.approx([scaled_action])


def test_stable_baselines3_buffer_drops_own_rows_of_a_pruned_segment(world):
    agent, buffer = world.open_agent(), ReplayBuffer(4, spaces.Box(0, 9, (1,)), spaces.Discrete(2), "cpu")
    buffer.add(np.ones((1, 1)), np.ones((1, 1)), np.zeros(1), np.zeros(1), np.zeros(1), [{}])
    receipt = agent.publish(export_transitions(buffer, 1), "liver")
    receipt.wait()
    world.apply_prune([receipt.segment_id])
    remove_pruned(buffer, agent)
    assert buffer.size() == 0


def add_own_steps(buffer, values):
    for value in values:
        buffer.add(np.array([[value]]), np.array([[value]]), np.array([0]), np.array([0.0]), np.array([False]), [{}])


def list_observations(buffer):
    return buffer.observations[: buffer.size()].ravel().tolist()


def test_overlapping_exports_are_tracked_across_a_pickle_and_a_removal(world):
    agent, buffer, segment_ids = world.open_agent(), create_buffer(), []
    for values, row_count in (([1, 2], 2), ([3], 2), ([4, 5], 1)):
        add_own_steps(buffer, values)
        segment_ids.append(agent.publish(export_transitions(buffer, row_count), "liver").segment_id)
    buffer = pickle.loads(pickle.dumps(buffer))
    for segment_id, expected in zip(segment_ids, ([3, 4, 5], [4, 5], [4]), strict=True):
        agent.reject(segment_id, "invalid")
        remove_pruned(buffer, agent)
        assert list_observations(buffer) == expected


@pytest.mark.parametrize("is_imported", [False, True])
def test_rows_stay_although_they_equal_the_exported_rows_that_they_replaced(world, is_imported):
    agent, buffer = world.open_agent(), create_buffer()
    add_own_steps(buffer, [1] * 10)
    agent.reject(agent.publish(export_transitions(buffer, 10), "liver").segment_id, "invalid")
    if is_imported:
        import_transitions(buffer, create_transitions(1, 4))
    else:
        add_own_steps(buffer, [1] * 4)
    remove_pruned(buffer, agent)
    assert buffer.size() == 4


@pytest.mark.parametrize("row_count", [4, 20_000])  # The larger segment is mapped.
def test_rows_imported_from_the_arrays_of_a_segment_are_removed(shared_network, unique_name, row_count):
    agent, buffer = shared_network.open_agent(unique_name), create_buffer()
    (receipt := agent.publish(create_transitions(1, row_count), unique_name)).wait()
    import_transitions(buffer, agent.create_reader().get_segment(receipt.segment_id).arrays)
    add_own_steps(buffer, [2])
    agent.reject(receipt.segment_id, "invalid")
    remove_pruned(buffer, agent)
    assert list_observations(buffer) == [2]


@pytest.mark.parametrize(
    ("rows", "expected"), [(slice(1, 3), [1, 4, 5]), (slice(None, None, 2), [2, 4]), (slice(None, 2, -1), [1, 2, 3])]
)
def test_only_the_rows_of_a_published_slice_are_removed(world, rows, expected):
    agent, buffer = world.open_agent(), create_buffer()
    add_own_steps(buffer, [1, 2, 3, 4, 5])
    receipt = agent.publish({name: column[rows] for name, column in export_transitions(buffer, 5).items()}, "liver")
    agent.reject(receipt.segment_id, "invalid")
    remove_pruned(buffer, agent)
    assert list_observations(buffer) == expected


def test_step_is_removed_with_the_row_of_one_environment(world):
    agent, buffer = world.open_agent(), ReplayBuffer(10, spaces.Box(0, 9, (1,)), spaces.Discrete(2), "cpu", n_envs=2)
    for values in np.arange(6).reshape(3, 2, 1):
        buffer.add(values, values, np.zeros(2), np.zeros(2), np.zeros(2), [{}, {}])
    arrays = {name: column[4:5] for name, column in export_transitions(buffer, 6).items()}
    assert arrays["observation"].tolist() == [[3]]
    agent.reject(agent.publish(arrays, "liver").segment_id, "invalid")
    remove_pruned(buffer, agent)
    assert list_observations(buffer) == [0, 1, 4, 5]
