"""Sequences stay within one episode, under each library's convention for its end."""

import numpy as np
import pytest

from replayhub import InvalidRequestError, ReplayBuffer

VALUES = np.arange(
    9
)  # Episodes of three rows. The first terminates, the second times out, and the third is unfinished.
TERMINATED, TRUNCATED, UNSET = VALUES == 2, VALUES == 5, np.zeros(9, bool)
DONE, FIRST = TERMINATED | TRUNCATED, VALUES % 3 == 0
TORCHRL_ROOT = dict.fromkeys(["done", "terminated", "truncated"], UNSET[:, None])


def create_buffer(flags, max_bytes=1000):
    buffer = ReplayBuffer(max_bytes)
    buffer.add_arrays("id", "task", "site", {"value": VALUES} | flags)
    return buffer


def sample_distinct_sequences(buffer, length, **options):
    return sorted(set(map(tuple, buffer.sample_sequences(500, length, seed=0, **options).arrays["value"].tolist())))


@pytest.mark.parametrize(
    "flags",
    [
        {"terminated": TERMINATED, "truncated": TRUNCATED},
        {"terminations": TERMINATED, "truncations": TRUNCATED},
        TORCHRL_ROOT | {"next": {"done": DONE[:, None]}},
        TORCHRL_ROOT | {"next": {"terminated": TERMINATED[:, None], "truncated": TRUNCATED[:, None]}},
        {"next": {"done": TERMINATED[:, None]}, "collector": {"traj_ids": VALUES // 6}},
        {"next": {"done": TERMINATED[:, None]}, "is_init": FIRST[:, None]},
        {"done": DONE},
        {"dones": DONE.astype(np.float32), "timeouts": TRUNCATED.astype(np.float32)},
        {"episode_starts": FIRST.astype(np.float32)},
        {"is_last": DONE, "is_terminal": TERMINATED},
        {"is_first": FIRST},
    ],
    ids="+".join,
)
def test_no_sequence_spans_two_episodes(flags):
    assert sample_distinct_sequences(create_buffer(flags), 2) == [(0, 1), (1, 2), (3, 4), (4, 5), (6, 7), (7, 8)]


@pytest.mark.parametrize("flags", [{}, {"terminated": TERMINATED}, {"next": {"done": np.zeros((9, 5, 1), bool)}}])
def test_flags_that_may_miss_an_end_are_refused(flags):
    with pytest.raises(InvalidRequestError, match="end_columns"):
        create_buffer(flags).sample_sequences(1, 2)


def test_end_columns_replace_the_known_flags():
    buffer = create_buffer({"done": DONE, "game_over": TRUNCATED})
    assert sample_distinct_sequences(buffer, 6, end_columns=["game_over"]) == [(0, 1, 2, 3, 4, 5)]


def test_padding_repeats_the_first_row_and_ends_in_every_row_equally_often():
    buffer = create_buffer({"done": DONE})
    expected = [
        tuple(first + offset for offset in offsets)
        for first in (0, 3, 6)
        for offsets in [(0, 0, 0, 0), (0, 0, 0, 1), (0, 0, 1, 2)]
    ]
    assert sample_distinct_sequences(buffer, 4, padding="repeat") == expected
    last_values = buffer.sample_sequences(9000, 2, seed=0, padding="repeat").arrays["value"][:, -1]
    assert np.bincount(last_values) == pytest.approx([1000] * 9, rel=0.15)


@pytest.mark.parametrize("is_evicted_later", [False, True])
def test_episode_whose_first_row_is_evicted_is_not_padded(is_evicted_later):
    buffer = create_buffer({"done": DONE}, max_bytes=9 * (9 if is_evicted_later else 5))
    if is_evicted_later:
        buffer.add_arrays("later", "task", "site", {"value": VALUES[:4], "done": DONE[:4]})
        buffer.remove_segments("later")
    assert sample_distinct_sequences(buffer, 2, padding="repeat") == [(4, 5), (6, 6), (6, 7), (7, 8)]


@pytest.mark.parametrize("row_count", [1, 127, 128, 129])
def test_sequence_may_be_longer_than_its_segment(row_count):
    buffer = ReplayBuffer(10_000)
    buffer.add_arrays("id", "task", "site", {"value": np.arange(row_count), "done": np.zeros(row_count, bool)})
    for sequence in sample_distinct_sequences(buffer, 300, padding="repeat"):
        assert sequence == tuple(max(0, sequence[-1] - offset) for offset in range(299, -1, -1))
