import pickle

import numpy as np
import pytest

from replayhub import InvalidRequestError, InvalidSegmentError
from replayhub.learning.episodes import collect_episodes
from replayhub.learning.tasks import TASKS, SiteDataset
from replayhub.segment.encoding import decode_arrays, encode_segment

buffers = pytest.importorskip("stable_baselines3.common.buffers")

from gymnasium import spaces  # noqa: E402

from replayhub.adapters.gymnasium import LandmarkEnv  # noqa: E402
from replayhub.adapters.stable_baselines3 import export_transitions, import_transitions  # noqa: E402

BOX = spaces.Box(0, 255, (1,), np.uint8)


def create_buffer(size, buffer_type=buffers.ReplayBuffer, **options):
    return buffer_type(size, BOX, spaces.Discrete(6), device="cpu", **options)


@pytest.fixture
def arrays():
    """Steps 4 to 6 of two environments, from a ring that has wrapped. At step 5 one terminates and one times out."""
    buffer = create_buffer(10, n_envs=2)
    for step in range(7):
        values, infos = np.array([step, 100 + step]), [{}, {"TimeLimit.truncated": step == 5}]
        buffer.add(values[:, None], values[:, None] + 1, values % 6, values / 2, np.full(2, step == 5), infos)
    return decode_arrays(b"".join(encode_segment(export_transitions(buffer, 6), "task").buffers))


def test_export_keeps_each_environment_in_time_order(arrays):
    assert {name: column.tolist() for name, column in arrays.items()} == {
        "observation": [[4], [5], [6], [104], [105], [106]],
        "next_observation": [[5], [6], [7], [105], [106], [107]],
        "action": [4, 5, 0, 2, 3, 4],
        "reward": [2, 2.5, 3, 52, 52.5, 53],
        "terminated": [False, True, False, False, False, False],
        "truncated": [False, False, True, False, True, True],
    }


@pytest.mark.parametrize(("size", "environment_count"), [(6, 1), (8, 1), (100, 1), (8, 2), (12, 4), (100, 10)])
def test_the_library_samples_every_imported_row(arrays, size, environment_count):
    buffer = create_buffer(size, n_envs=environment_count)
    for _ in range(2):
        import_transitions(buffer, arrays)
        sample = buffer.sample(1000)
        assert set(sample.observations.ravel().tolist()) == {4, 5, 6, 104, 105, 106}
        assert (sample.next_observations == sample.observations + 1).all()
        assert (sample.actions == sample.observations % 6).all()
        assert (sample.rewards == sample.observations / 2).all()
        assert (sample.dones == (sample.observations == 5)).all()  # A timeout is not terminal.


def test_a_segment_larger_than_the_buffer_leaves_its_last_rows(arrays):
    buffer = create_buffer(4)
    import_transitions(buffer, arrays)
    np.testing.assert_equal(
        export_transitions(buffer, 4, allow_imported=True), {name: column[2:] for name, column in arrays.items()}
    )


def test_n_step_returns_do_not_cross_into_imported_rows(arrays):
    buffer = create_buffer(100, buffers.NStepReplayBuffer, n_steps=3, gamma=1)
    buffer.add(np.array([[50]]), np.array([[51]]), np.array([0]), np.array([1.0]), np.array([False]), [{}])
    import_transitions(buffer, arrays)
    sample = buffer.sample(1000)
    pairs = zip(sample.observations.ravel().tolist(), sample.next_observations.ravel().tolist(), strict=True)
    assert dict(pairs) == {50: 51, 4: 6, 5: 6, 6: 7, 104: 106, 105: 106, 106: 107}


def test_dictionary_observations_round_trip(arrays):
    for name in ("observation", "next_observation"):
        arrays[name] = {"crop": arrays[name], "scale": np.arange(6)}
    space = spaces.Dict({"crop": BOX, "scale": spaces.Discrete(6)})
    buffer = buffers.DictReplayBuffer(10, space, spaces.Discrete(6), device="cpu", n_envs=2)
    import_transitions(buffer, arrays)
    np.testing.assert_equal(export_transitions(buffer, 6, allow_imported=True), arrays)


def test_segments_of_the_numpy_learner_fit_the_gymnasium_spaces():
    environment, volumes = LandmarkEnv(), SiteDataset(0).training[TASKS[0]]
    arrays = collect_episodes(volumes, lambda _task, _observations: 0, np.random.default_rng(0), 5)
    buffer = buffers.ReplayBuffer(1000, environment.observation_space, environment.action_space, device="cpu")
    import_transitions(buffer, arrays)
    np.testing.assert_equal(export_transitions(buffer, buffer.size(), allow_imported=True), arrays)


@pytest.mark.parametrize(
    "changes", [{"action": np.zeros((6, 2), int)}, {"next_observation": np.zeros((6, 1))}, {"truncated": {"a": [0]}}]
)
def test_incompatible_columns_are_refused_without_effect(arrays, changes):
    buffer = create_buffer(10)
    initial_state = pickle.dumps(buffer)
    with pytest.raises(InvalidSegmentError, match=next(iter(changes))):
        import_transitions(buffer, arrays | changes)
    assert pickle.dumps(buffer) == initial_state


def test_an_export_that_would_be_wrong_is_refused(arrays):
    buffer = create_buffer(100, n_envs=2)
    import_transitions(buffer, arrays)
    for row_count in (0, 3, 8):
        with pytest.raises(InvalidRequestError, match="row_count"):
            export_transitions(buffer, row_count)
    with pytest.raises(InvalidRequestError, match="optimize_memory_usage"):
        export_transitions(create_buffer(10, optimize_memory_usage=True, handle_timeout_termination=False), 1)


@pytest.mark.parametrize("own_count", [0, 1, 4, 9, 10, 11, 25])
def test_only_rows_collected_since_the_last_import_are_exported(arrays, own_count):
    buffer = create_buffer(10)
    import_transitions(buffer, arrays)
    for _ in range(own_count):
        buffer.add(np.array([[50]]), np.array([[51]]), np.array([0]), np.array([1.0]), np.array([False]), [{}])
    buffer = pickle.loads(pickle.dumps(buffer))
    for row_count in range(1, buffer.size() + 1):
        if row_count <= own_count:
            assert (export_transitions(buffer, row_count)["observation"] == 50).all()
        else:
            with pytest.raises(InvalidRequestError, match="imported"):
                export_transitions(buffer, row_count)
