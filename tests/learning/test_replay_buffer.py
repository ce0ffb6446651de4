import numpy as np
import pytest

from replayhub import InvalidCheckpointError, InvalidRequestError, InvalidSegmentError, ReplayBuffer

ROW_BYTES = 8


def sample_distinct_values(buffer):
    return set(buffer.sample_rows(5000, np.random.default_rng(0)).arrays["value"].tolist())


def test_a_busy_site_displaces_only_its_own_rows():
    buffer = ReplayBuffer(400 * ROW_BYTES)
    buffer.add_arrays("slow", "common", "slow", {"value": np.arange(30)})
    buffer.add_arrays("rare", "rare", "slow", {"value": np.arange(300)})
    for index in range(50):
        buffer.add_arrays(str(index), "common", "fast", {"value": np.arange(70)})
    assert buffer.get_row_counts() == {("rare", "slow"): 200, ("common", "slow"): 30, ("common", "fast"): 170}


@pytest.mark.parametrize("max_row_count", [1, 7, 500])
def test_budget_is_filled_and_never_exceeded(max_row_count):
    generator, buffer, added_count = np.random.default_rng(0), ReplayBuffer(max_row_count * ROW_BYTES), 0
    for index in range(200):
        task, site, row_count = generator.integers(1, [5, 9, 80])
        buffer.add_arrays(str(index), str(task), str(site), {"value": np.arange(row_count)})
        added_count += row_count
        assert buffer.byte_count == min(added_count, max_row_count) * ROW_BYTES


def test_samples_are_balanced_by_task_and_then_site_and_rows_stay_aligned():
    buffer = ReplayBuffer(10**6)
    for label, (task, site, row_count) in enumerate([("a", "x", 5000), ("a", "y", 10), ("b", "x", 100)]):
        values = np.arange(row_count) * 3 + label
        buffer.add_arrays(str(label), task, site, {"value": values, "negated": -values})
    tasks, columns = buffer.sample_rows(20_000, np.random.default_rng(0))
    assert np.bincount(columns["value"] % 3) / 20_000 == pytest.approx([0.25, 0.25, 0.5], abs=0.02)
    np.testing.assert_array_equal(tasks == "b", columns["value"] % 3 == 2)
    np.testing.assert_array_equal(columns["value"], -columns["negated"])


def test_oldest_rows_are_evicted_and_input_is_copied():
    buffer, values = ReplayBuffer(10 * ROW_BYTES), np.arange(18)
    for index, part in enumerate(np.split(values, 3)):
        buffer.add_arrays(str(index), "task", "site", {"value": part})
    values[:] = -1
    assert sample_distinct_values(buffer) == set(range(8, 18))


def test_duplicates_are_ignored_and_removed_segments_are_not_sampled():
    buffer = ReplayBuffer(1000)
    for segment_id, value in [("kept", 1), ("pruned", 2), ("kept", 1)]:
        buffer.add_arrays(segment_id, segment_id, "site", {"value": np.array([value])})
    assert buffer.byte_count == 2 * ROW_BYTES
    buffer.remove_segments(["pruned", "unknown"])
    assert sample_distinct_values(buffer) == {1}
    buffer.remove_segments(["kept"])
    with pytest.raises(InvalidRequestError, match="empty"):
        sample_distinct_values(buffer)


@pytest.mark.parametrize(
    "columns",
    [{}, {"other": np.arange(2)}, {"value": np.zeros(2)}, {"value": {"nested": np.arange(2)}}, {"value": np.arange(0)}],
)
def test_incompatible_columns_are_refused_without_effect(columns):
    buffer = ReplayBuffer(1000)
    buffer.add_arrays("valid", "task", "site", {"value": np.array([7])})
    with pytest.raises(InvalidSegmentError):
        buffer.add_arrays("invalid", "task", "site", columns)
    assert sample_distinct_values(buffer) == {7}


def test_without_balance_the_oldest_rows_of_any_task_are_evicted():
    buffer = ReplayBuffer(100 * ROW_BYTES, balance=())
    for index, task in enumerate(["rare", "common", "common"]):
        buffer.add_arrays(str(index), task, "site", {"value": np.arange(45)})
    assert buffer.get_row_counts() == {("rare", "site"): 10, ("common", "site"): 90}
    assert np.mean(buffer.sample_rows(10_000, 0).tasks == "rare") == pytest.approx(0.1, abs=0.02)


def test_sequences_are_in_order_and_cross_no_episode_segment_or_eviction_boundary():
    buffer = ReplayBuffer(19 * (ROW_BYTES + 2))
    for index, values in enumerate(np.split(np.arange(20), 2)):
        arrays = {"next": {"value": values}, "terminated": values == 3, "truncated": values == 11}
        buffer.add_arrays(str(index), "task", "site", arrays)
    for length, expected_starts in [(3, {1, 4, 5, 6, 7, *range(12, 18)}), (8, {12}), (1, set(range(1, 20)))]:
        sequences = buffer.sample_sequences(1000, length, seed=0).arrays["next"]["value"]
        assert set(sequences[:, 0].tolist()) == expected_starts
        np.testing.assert_array_equal(sequences, sequences[:, :1] + np.arange(length))
    with pytest.raises(InvalidRequestError, match="no episode of that length"):
        buffer.sample_sequences(1, 12)
    with pytest.raises(InvalidRequestError, match="end_columns"):
        buffer.sample_sequences(1, 2, end_columns=["done"])


@pytest.mark.parametrize("max_row_count", [7, 500])
def test_a_buffer_that_is_restored_after_every_step_matches_one_that_is_not(max_row_count):
    generator = np.random.default_rng(0)
    original, restored = (ReplayBuffer(max_row_count * ROW_BYTES) for _ in range(2))
    for index in range(60):
        task, site, row_count = generator.integers(1, [4, 5, 80])
        arrays = {"next": {"value": generator.integers(1000, size=(2, row_count), dtype=np.int32).T}}
        for buffer in (original, restored):
            buffer.add_arrays(str(index), str(task), str(site), arrays)
        state, restored = restored.state_dict(), ReplayBuffer(original.max_bytes)
        restored.load_state_dict(state)
        np.testing.assert_equal(restored.sample_rows(50, index), original.sample_rows(50, index))


@pytest.mark.parametrize("changes", [{"version": 4}, {"segments": None}, {"segments": [("id", "task", "site", b"")]}])
def test_an_invalid_checkpoint_is_refused_without_effect(changes):
    buffer = ReplayBuffer(1000)
    buffer.add_arrays("valid", "task", "site", {"value": np.array([7])})
    with pytest.raises(InvalidCheckpointError):
        buffer.load_state_dict(buffer.state_dict() | changes)
    assert sample_distinct_values(buffer) == {7}


def test_removal_accepts_one_id_and_refuses_other_objects():
    buffer = ReplayBuffer(1000)
    buffer.add_arrays("pruned", "task", "site", {"value": np.arange(3)})
    with pytest.raises(InvalidRequestError, match="strings"):
        buffer.remove_segments([("pruned", "reason")])
    buffer.remove_segments("pruned")
    assert len(buffer) == 0
