"""The buffer keeps the newest rows within `max_bytes`, whatever the order of delivery."""

import random

import pytest

from replayhub import ReplayBuffer
from tests.harness import create_arrays, publish_saved, pull_segments
from tests.harness.interrupts import run_with_interrupt


@pytest.fixture
def history(shared_network, unique_name):
    """An agent, and the six segments that it has pulled, oldest first."""
    producer, agent = shared_network.open_agent("producer"), shared_network.open_agent(unique_name)
    segment_ids = [publish_saved(producer, task=unique_name)[0] for _ in range(6)]
    return agent, sorted(pull_segments(agent, 6, tasks=unique_name), key=lambda item: segment_ids.index(item.id))


@pytest.mark.parametrize(("balance", "expected_indices"), [(("task", "site"), [4, 5]), ((), [2, 3])])
def test_older_segments_that_arrive_later_displace_newer_ones_only_in_a_fifo(history, balance, expected_indices):
    (_, segments), buffer = history, ReplayBuffer(2000, balance)
    for segment in segments[4:] + segments[:4]:
        buffer.load_state_dict(buffer.state_dict())
        buffer.add_segment(segment)
    assert [index for index, segment in enumerate(segments) if segment.id in buffer] == expected_indices


def test_old_segment_from_a_reader_enters_a_full_buffer(history):
    (agent, segments), buffer = history, ReplayBuffer(2000)
    for segment in [*segments, agent.create_reader().get_segment(segments[0].id)]:
        buffer.add_segment(segment)
    assert [index for index, segment in enumerate(segments) if segment.id in buffer] == [0, 5]


def test_interrupted_addition_stays_within_max_bytes():
    buffer, arrays, generator = ReplayBuffer(1500), create_arrays(1000), random.Random(0)

    def add_segments():
        for _ in range(100):
            buffer.add_arrays(str(generator.random()), "liver", "site", arrays)

    for _ in range(200):
        run_with_interrupt(add_segments, generator.uniform(0.0001, 0.001))
        assert buffer.byte_count <= buffer.max_bytes


def test_own_arrays_are_newer_than_saved_segments_that_are_pulled_after_them(history):
    (agent, segments), buffer = history, ReplayBuffer(2000)
    buffer.add_arrays("own", segments[0].task, agent.site, segments[0].arrays)
    for segment in segments:
        buffer.load_state_dict(buffer.state_dict())
        buffer.add_segment(segment)
    assert "own" in buffer
    assert [index for index, segment in enumerate(segments) if segment.id in buffer] == [5]


def test_old_segments_from_a_reader_do_not_evict_a_later_pull(history):
    (agent, segments), buffer = history, ReplayBuffer(2000)
    reader = agent.create_reader()
    for segment in [*(reader.get_segment(item.id) for item in segments[:2]), *segments[4:]]:
        buffer.add_segment(segment)
    assert [index for index, segment in enumerate(segments) if segment.id in buffer] == [4, 5]


def test_segments_that_are_pulled_after_a_sample_evict_own_arrays(history):
    (agent, segments), buffer = history, ReplayBuffer(2000)
    buffer.add_arrays("own", segments[0].task, agent.site, segments[0].arrays)
    buffer.sample_rows(1)
    for segment in segments:
        buffer.add_segment(segment)
    assert "own" not in buffer


def test_several_own_arrays_outlast_a_pull_before_the_next_sample(history):
    (agent, segments), buffer = history, ReplayBuffer(3000)
    for name in ("first", "second"):
        buffer.add_arrays(name, segments[0].task, agent.site, segments[0].arrays)
    for segment in segments:
        buffer.add_segment(segment)
    assert "first" in buffer
    assert "second" in buffer


def test_own_arrays_of_merged_strata_are_evicted_after_a_sample(history):
    (agent, segments), original, merged = history, ReplayBuffer(2000), ReplayBuffer(2000, ("site",))
    for name in ("first", "second"):
        original.add_arrays(name, name, agent.site, segments[0].arrays)
    merged.load_state_dict(original.state_dict())
    merged.sample_rows(1)
    for segment in segments:
        merged.add_segment(segment)
    assert [index for index, segment in enumerate(segments) if segment.id in merged] == [4, 5]
