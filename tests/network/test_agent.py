"""The behaviour of `Agent` on a healthy network."""

import json
from collections import Counter

import numpy as np
import pytest

import replayhub
from tests.harness import get_sorted_ids, publish_saved, wait_until


@pytest.fixture
def open_consumer(shared_network, unique_name):
    """Return a function that opens one name, which skips the segments of earlier tests."""
    shared_network.open_agent(unique_name, "site-2", start="now")
    return lambda **options: shared_network.open_agent(unique_name, "site-2", **options)


@pytest.fixture
def publish_cached(shared_network):
    """Return a function that publishes segments, and returns their IDs once site-2 lists and caches them."""

    def publish_cached(count, task="liver", agent=None):
        segment_ids = publish_saved(agent or shared_network.open_agent("producer"), count, task)
        site = shared_network.nodes["site-2"]
        wait_until(lambda: set(segment_ids) <= set(site.list_segment_ids()))
        wait_until(lambda: all(site.get_segment_path(segment_id, "cache").exists() for segment_id in segment_ids))
        return sorted(segment_ids)

    return publish_cached


@pytest.mark.parametrize("is_remote", [False, True])
def test_nested_arrays_arrive_unchanged_and_read_only(shared_network, open_consumer, is_remote):
    pixels = np.random.default_rng(is_remote).random((100, 32, 32), dtype=np.float32)
    arrays = {"observation": {"pixels": np.asfortranarray(pixels)}, "action": np.arange(100)}
    receipt = shared_network.open_agent("producer").publish(arrays, task="aorta")
    consumer = open_consumer(kit=shared_network.create_remote_kit("site-2")) if is_remote else open_consumer()

    (segment,) = wait_until(lambda: list(consumer.pull()))
    consumer.close()

    assert (segment.id, segment.task, segment.site, segment.agent) == (
        receipt.segment_id,
        "aorta",
        "site-1",
        "producer",
    )
    assert not segment.redelivered
    np.testing.assert_equal(segment.arrays, arrays)
    assert not segment.arrays["observation"]["pixels"].flags.writeable


def test_own_segments_are_listed_but_not_pulled(shared_network, open_consumer, publish_cached, unique_name):
    consumer = open_consumer()
    own_ids = publish_cached(2, unique_name, consumer)
    same_name_ids = publish_cached(2, unique_name, shared_network.open_agent(consumer.name, "site-1"))
    same_site_ids = publish_cached(2, unique_name, shared_network.open_agent("producer", "site-2"))

    assert get_sorted_ids(consumer.pull()) == sorted(same_name_ids + same_site_ids)
    assert get_sorted_ids(consumer.list_available([unique_name])) == sorted(own_ids + same_name_ids + same_site_ids)


def test_second_process_fences_the_first(open_consumer, publish_cached):
    segment_ids = publish_cached(3)
    first = open_consumer()
    state = first.state_dict()
    assert get_sorted_ids(first.pull()) == segment_ids
    second = open_consumer()

    for operation in first.commit, first.state_dict, lambda: list(first.pull()), lambda: first.load_state_dict(state):
        with pytest.raises(replayhub.AgentFencedError):
            operation()
    assert get_sorted_ids(segment for segment in second.pull() if segment.redelivered) == segment_ids


def test_limit_and_tasks_skip_nothing(open_consumer, publish_cached):
    liver_ids, aorta_ids = publish_cached(5, "liver"), publish_cached(5, "aorta")
    consumer = open_consumer()

    assert list(consumer.pull(limit=0)) == list(consumer.pull(tasks=["absent"])) == []
    batches = [list(consumer.pull(limit=2, tasks=["aorta"])) for _ in range(4)]
    assert [len(batch) for batch in batches] == [2, 2, 1, 0]
    assert get_sorted_ids(segment for batch in batches for segment in batch) == aorta_ids
    consumer.commit()

    remaining = list(open_consumer().pull())
    assert get_sorted_ids(remaining) == liver_ids
    assert not any(segment.redelivered for segment in remaining)


def test_pull_interleaves_tasks_and_sites(shared_network, open_consumer, publish_cached):
    publish_cached(30, "liver")
    publish_cached(3, "aorta")
    publish_cached(3, "liver", shared_network.open_agent("producer", "site-2"))

    counts = Counter((segment.task, segment.site) for segment in open_consumer().pull(limit=12))

    assert counts == {("liver", "site-1"): 6, ("aorta", "site-1"): 3, ("liver", "site-2"): 3}


def test_commit_covers_only_what_was_yielded(open_consumer, publish_cached):
    segment_ids = publish_cached(6)
    consumer = open_consumer()
    yielded = [next(consumer.pull()), next(consumer.pull())]
    assert not any(segment.redelivered for segment in yielded)
    consumer.commit()

    assert get_sorted_ids([*yielded, *open_consumer().pull()]) == segment_ids


def test_loading_a_checkpoint_redelivers_what_followed_it(open_consumer, publish_cached):
    publish_cached(6)
    consumer = open_consumer()
    assert len(list(consumer.pull(limit=2))) == 2
    state = json.loads(json.dumps(consumer.state_dict()))
    later_ids = get_sorted_ids(consumer.pull())
    consumer.commit()

    consumer.load_state_dict(state)

    assert len(later_ids) == 4
    assert sorted((segment.id, segment.redelivered) for segment in consumer.pull()) == [
        (segment_id, True) for segment_id in later_ids
    ]


def test_invalid_checkpoint_leaves_the_cursor_unchanged(shared_network, open_consumer, publish_cached):
    segment_ids = publish_cached(2)
    consumer = open_consumer()
    first = next(consumer.pull())
    other_site_state = shared_network.open_agent(consumer.name, "site-1").state_dict()
    for state in {}, other_site_state, consumer.state_dict() | {"cursor": "AAAA"}:
        with pytest.raises(replayhub.InvalidCheckpointError):
            consumer.load_state_dict(state)
    assert get_sorted_ids([first, *consumer.pull()]) == segment_ids


@pytest.mark.parametrize(("start", "skipped_count"), [("all", 0), ("now", 4), (0, 4), (3, 1), (9, 0)])
def test_start_applies_to_a_new_name_only(shared_network, publish_cached, unique_name, start, skipped_count):
    tasks = [f"{unique_name}-a", f"{unique_name}-b"]
    histories = [[publish_cached(1, task)[0] for _ in range(4)] for task in tasks]
    shared_network.open_agent(unique_name, "site-2", start=start)
    expected_ids = publish_cached(1, tasks[0]) + histories[0][skipped_count:] + histories[1][skipped_count:]

    reopened = shared_network.open_agent(unique_name, "site-2", start="all" if skipped_count else "now")

    assert get_sorted_ids(reopened.pull(tasks=tasks)) == sorted(expected_ids)


def test_rejection_survives_a_load_and_shows_in_status(shared_network, open_consumer, publish_cached):
    rejected_id, *other_ids = publish_cached(3)
    consumer = open_consumer()
    state = consumer.state_dict()
    assert len(list(consumer.pull())) == 3
    consumer.reject(rejected_id, reason="NaN reward")

    resumed = open_consumer()
    resumed.load_state_dict(state)

    assert get_sorted_ids(resumed.pull()) == other_ids
    rejections = {agent.name: agent.rejections for agent in shared_network.nodes["site-2"].get_status().agents}
    assert rejections[consumer.name] == {rejected_id: "NaN reward"}


@pytest.mark.parametrize("auto_commit", [False, True])
def test_only_auto_commit_commits_implicitly(open_consumer, publish_cached, auto_commit):
    segment_ids = publish_cached(3)
    with open_consumer(auto_commit=auto_commit) as consumer:
        assert get_sorted_ids(consumer.pull()) == segment_ids
    assert get_sorted_ids(open_consumer().pull()) == ([] if auto_commit else segment_ids)


def test_auto_commit_commits_nothing_after_an_exception(open_consumer, publish_cached):
    segment_ids = publish_cached(3)
    with pytest.raises(FloatingPointError), open_consumer(auto_commit=True) as consumer:
        for _ in consumer.pull():
            raise FloatingPointError
    assert get_sorted_ids(open_consumer().pull()) == segment_ids


def test_numpy_scalars_and_undecodable_reasons_are_accepted(open_consumer, publish_cached):
    rejected_id, other_id = publish_cached(2)
    consumer = open_consumer(start=np.int64(3), timeout=np.float32(60))
    consumer.reject(rejected_id, reason="caf\udce9.nii is truncated")
    assert get_sorted_ids(consumer.pull(limit=np.int64(2), timeout=np.int64(60))) == [other_id]


@pytest.mark.parametrize("start", ["latest", True, -1, 10_001, 2.0])
def test_invalid_start_is_refused(open_consumer, start):
    with pytest.raises(replayhub.InvalidRequestError, match='"all" or "now"'):
        open_consumer(start=start)
