"""A pull takes account of what happens after its start."""

import pytest

from replayhub.client.session import ClientSession
from tests.harness import get_sorted_ids, publish_saved, pull_segments, wait_until


def lose_first_batch(agent, task, monkeypatch):
    receive_batch = ClientSession.receive_batch

    def drop_batch(session, batch):
        if batch.deliveries:
            raise KeyboardInterrupt
        receive_batch(session, batch)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(ClientSession, "receive_batch", drop_batch)
        pull_segments(agent, 1, tasks=task)


def publish_listed(network, count, task):
    producer = network.open_agent("producer")
    segment_ids = publish_saved(producer, count, task)
    wait_until(lambda: len(list(producer.list_available(task))) == count)
    return segment_ids


def test_open_pull_omits_segments_rejected_since_its_start(shared_network, unique_name, monkeypatch):
    monkeypatch.setattr("replayhub.client.session.MAX_PULL_BATCH_SIZE", 2)
    segment_ids, agent = publish_listed(shared_network, 8, unique_name), shared_network.open_agent(unique_name)
    pull = agent.pull(tasks=unique_name)
    segment_ids.remove(next(pull).id)
    for segment_id in segment_ids[1:]:
        agent.reject(segment_id, "invalid")
    assert (get_sorted_ids(pull), pull.pending_count) == (segment_ids[:1], 0)


def test_repeated_batch_omits_a_rejected_segment(shared_network, unique_name, monkeypatch):
    (segment_id,), agent = publish_listed(shared_network, 1, unique_name), shared_network.open_agent(unique_name)
    lose_first_batch(agent, unique_name, monkeypatch)
    agent.reject(segment_id, "invalid")
    assert list(agent.pull(tasks=unique_name)) == []


def test_pending_count_after_a_lost_response_is_that_of_the_new_pull(shared_network, unique_name, monkeypatch):
    agent, other_task = shared_network.open_agent(unique_name), f"{unique_name}-other"
    publish_listed(shared_network, 1, unique_name)
    publish_listed(shared_network, 5, other_task)
    lose_first_batch(agent, unique_name, monkeypatch)
    pull = agent.pull(tasks=other_task, timeout=0)
    assert len(list(pull)) + pull.pending_count == 5
