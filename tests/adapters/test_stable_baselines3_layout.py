"""Each imported row is sampled equally often, and removal keeps the order of the others in little memory."""

import pickle
import tracemalloc
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from replayhub import InvalidRequestError
from replayhub.segment.encoding import decode_arrays, encode_segment

pytest.importorskip("stable_baselines3")

from gymnasium import spaces
from stable_baselines3.common.buffers import DictReplayBuffer, NStepReplayBuffer, ReplayBuffer

from replayhub.adapters import ring_compaction
from replayhub.adapters.stable_baselines3 import export_transitions, import_transitions, remove_pruned
from tests.adapters.test_stable_baselines3_values import create_transitions


def create_buffer(size, width=1, buffer_type=ReplayBuffer, **options):
    return buffer_type(size, spaces.Box(0, 10**6, (width,)), spaces.Discrete(2), "cpu", **options)


def import_values(buffer, values):
    """Import one segment whose observations are `values`, and return its ID."""
    observations = np.repeat(np.array(values, np.float32)[:, None], buffer.obs_shape[0], axis=1)
    arrays = create_transitions(0, len(values)) | {"observation": observations, "next_observation": observations + 1}
    segment = encode_segment(arrays, "task")
    import_transitions(buffer, decode_arrays(b"".join(segment.buffers)))
    return segment.id


def remove_segments(buffer, *segment_ids):
    reader = SimpleNamespace(find_excluded=lambda ids, may_be_incomplete: set(ids) & set(segment_ids))
    remove_pruned(buffer, SimpleNamespace(create_reader=lambda: reader))


def export_values(buffer):
    arrays = export_transitions(buffer, buffer.size() * buffer.n_envs, allow_imported=True)
    return arrays["observation"][:, 0].astype(int).tolist()


def measure_peak_bytes(function, *arguments):
    tracemalloc.start()
    try:
        function(*arguments)
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("buffer_type", [ReplayBuffer, NStepReplayBuffer])
@pytest.mark.parametrize("row_counts", [[20], [1], [20, 3, 16, 47]])
def test_each_row_of_a_vectorized_import_counts_once(buffer_type, row_counts):
    buffer, values = create_buffer(160, 1, buffer_type, n_envs=16), list(range(sum(row_counts)))
    for part in np.split(values, np.cumsum(row_counts)[:-1]):
        import_values(buffer, part)
    np.random.seed(0)
    sample = pickle.loads(pickle.dumps(buffer)).sample(2000 * len(values))
    assert np.bincount(sample.observations.ravel().int()) == pytest.approx([2000] * len(values), rel=0.1)
    step_counts = sample.next_observations - sample.observations
    assert 1 == step_counts.min() <= step_counts.max() <= getattr(buffer, "n_steps", 1)
    assert sorted(export_values(buffer)) == values


def test_dictionary_buffer_skips_padding():
    space, values = spaces.Dict({"value": spaces.Box(0, 9, (1,))}), {"value": np.arange(5.0)[:, None]}
    buffer = DictReplayBuffer(8, space, spaces.Discrete(2), "cpu", n_envs=4)
    import_transitions(buffer, create_transitions(0, 5) | {"observation": values, "next_observation": values})
    np.random.seed(0)
    assert np.bincount(buffer.sample(10_000).observations["value"].ravel().int()) == pytest.approx([2000] * 5, rel=0.1)


@pytest.mark.parametrize("is_wrapped", [True, False])
def test_own_step_that_overwrites_padding_is_sampled_whole(is_wrapped):
    buffer, values = create_buffer(4, n_envs=4), np.arange(10, 14)[:, None]
    import_values(buffer, [1])
    add = ReplayBuffer.add if is_wrapped else ReplayBuffer.add.__wrapped__
    add(buffer, values, values, np.zeros(4), np.zeros(4), np.zeros(4), [{}] * 4)
    assert set(buffer.sample(500).observations.ravel().tolist()) == {10, 11, 12, 13}


@pytest.mark.parametrize("seed", range(5))
def test_imports_and_removals_match_a_queue(seed, monkeypatch):
    monkeypatch.setattr(ring_compaction, "MIN_CHUNK_BYTES", 12)
    generator, buffer, expected, segment_ids = np.random.default_rng(seed), create_buffer(41), [], []
    for index in range(60):
        values = list(range(100 * index, 100 * index + generator.integers(1, 15)))
        segment_ids.append(import_values(buffer, values))
        expected = (expected + values)[-41:]
        if index > 8 and generator.random() < 0.3:
            removed = index - 1 - generator.integers(8, size=2)
            remove_segments(buffer, *(segment_ids[item] for item in removed))
            expected = [value for value in expected if value // 100 not in removed]
        assert export_values(buffer) == expected
        assert not buffer.observations[buffer.size() :].any()


@pytest.mark.parametrize("import_count", [1, 3])  # The ring wraps with the second.
def test_removal_of_ten_image_rows_needs_little_memory(import_count):
    buffer = create_buffer(2000, 1024)
    for index in range(import_count):
        import_values(buffer, np.arange(900) + 1000 * index)
    segment_id = import_values(buffer, range(9000, 9010))
    import_values(buffer, range(5000, 5500))
    expected = [value for value in export_values(buffer) if value < 9000]
    assert measure_peak_bytes(remove_segments, buffer, segment_id) < 0.1 * 2 * buffer.observations.nbytes
    assert export_values(buffer) == expected


def test_records_stay_small_while_the_ring_wraps():
    buffer = create_buffer(2000)
    empty_bytes = len(pickle.dumps(buffer))
    for index in range(30):
        import_values(buffer, np.arange(500) + 500 * index)
        export_transitions(buffer, 500, allow_imported=True)
    assert len(pickle.dumps(buffer)) - empty_bytes < 45 * 2000


@pytest.mark.parametrize(
    ("release", "values_without_own", "values_without_imported"),
    [
        ("9010845", [0, 2, 4, 10, 20, 1, 3, 5, 11, 21], [0, 2, 4, 10, 20, 1, 3, 5, 11, 21]),  # It recorded no origin.
        ("91a5c58", [0, 2, 4, 10, 20, 1, 3, 5, 11, 21], [0, 2, 4, 20, 1, 3, 5, 21]),  # It recorded no export.
        ("0.2.0", [0, 4, 10, 20, 1, 5, 11, 21], [0, 4, 20, 1, 5, 21]),
        ("0.3.0", [0, 4, 10, 20, 1, 5, 11, 21], [0, 4, 20, 1, 5, 21]),
    ],
)
def test_buffer_that_a_release_saved_keeps_its_origins(release, values_without_own, values_without_imported):
    path = Path(__file__).parents[1] / "formats" / f"stable-baselines3-{release}.pickle"
    attributes, imported_id = pickle.loads(path.read_bytes())
    vars(buffer := create_buffer(12, n_envs=2)).update(attributes)
    with pytest.raises(InvalidRequestError, match="imported"):
        export_transitions(buffer, 2)
    remove_segments(buffer, "own")
    assert export_values(buffer) == values_without_own
    remove_segments(buffer, imported_id)
    assert export_values(buffer) == values_without_imported


def test_transformed_rows_follow_the_segment_id_of_their_import():
    buffer, segment_id = create_buffer(10), "a" * 64
    import_transitions(buffer, create_transitions(1, 2), segment_id=segment_id)
    import_values(buffer, [5])
    with pytest.raises(InvalidRequestError):
        import_transitions(buffer, create_transitions(1, 2), segment_id="misspelled")
    remove_segments(buffer, segment_id)
    assert export_values(buffer) == [5]
