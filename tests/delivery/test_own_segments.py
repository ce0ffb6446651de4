"""Publishing a segment counts as being yielded it, so a cursor covers exactly the publications that precede it."""

import pytest

from replayhub.site.agents.own_segments import MAX_UNCHECKED_ID_COUNT
from replayhub.transport.messages.agent import CreateCheckpoint, OpenAgent, Pull, ReportProgress
from tests.harness import create_arrays, get_sorted_ids


def save_arrays(world, agent, arrays=None):
    (receipt := agent.publish(arrays or create_arrays(), "liver")).wait()
    world.advance_time(2)
    return receipt.segment_id


@pytest.mark.parametrize("is_duplicate", [False, True])
def test_learner_gets_exactly_the_publications_after_its_checkpoint(world, inject_site_fault, is_duplicate):
    agent, contents = world.open_agent(), [create_arrays() for _ in range(3)]
    if is_duplicate:
        for arrays in contents:
            world.open_agent("first").publish(arrays, "liver").wait()
    covered_id = save_arrays(world, agent, contents[0])
    checkpoint = agent.state_dict()
    later_ids = sorted(save_arrays(world, agent, arrays) for arrays in contents[1:])
    agent.state_dict()
    inject_site_fault()
    assert not list(agent.pull())
    agent.commit()

    agent = world.open_agent()
    assert not list(agent.pull())
    agent.load_state_dict(checkpoint)
    inject_site_fault()
    assert get_sorted_ids(agent.pull()) == later_ids
    agent.rewind()
    assert get_sorted_ids(agent.pull()) == sorted([covered_id, *later_ids])


@pytest.mark.parametrize("is_loaded", [False, True])
def test_cursor_covers_a_publication_that_is_saved_later(world, is_loaded):
    agent = world.open_agent()
    world.advance_time(7)
    world.partition_machines([world.site])
    agent.publish(create_arrays(), "liver")
    checkpoint = agent.state_dict()
    agent.commit()
    later_receipt = agent.publish(create_arrays(), "liver")
    world.network.dropped_pairs.clear()
    world.advance_time(60)
    world.rebuild_site()
    agent = world.open_agent()
    if is_loaded:
        agent.load_state_dict(checkpoint)
    assert get_sorted_ids(agent.pull()) == [later_receipt.segment_id]


def test_load_in_the_publishing_process_delivers_only_earlier_publications(world):
    agent = world.open_agent()
    checkpoint = agent.state_dict()
    earlier_id = save_arrays(world, agent)
    with pytest.raises(ValueError, match="damaged"):
        agent.load_state_dict(checkpoint | {"cursor": "AAAA"})
    assert not list(agent.pull())
    unreported_id = save_arrays(world, agent)
    agent.load_state_dict(checkpoint)
    save_arrays(world, agent)
    assert get_sorted_ids(agent.pull()) == sorted([earlier_id, unreported_id])


@pytest.mark.parametrize("batch_size", [1, 512])
def test_open_pull_omits_content_that_the_learner_publishes_meanwhile(world, monkeypatch, batch_size):
    monkeypatch.setattr("replayhub.client.session.MAX_PULL_BATCH_SIZE", batch_size)
    first, agent, contents = world.open_agent("first"), world.open_agent(), [create_arrays() for _ in range(2)]
    for arrays in contents:
        save_arrays(world, first, arrays)
    next(pull := agent.pull())
    agent.publish(contents[1], "liver")
    assert not list(pull)
    agent.commit()
    assert not list(world.open_agent().pull())


def test_learner_that_never_commits_keeps_its_publications_across_a_rebuild(world, monkeypatch):
    for module in ("session", "session_channel"):
        monkeypatch.setattr(f"replayhub.client.{module}.MAX_BATCH_ID_COUNT", 4)
    agent = world.open_agent()
    for _ in range(10):
        save_arrays(world, agent)
    assert len(agent._session.published_ids) == 2
    world.rebuild_site()
    assert not list(agent.pull())


def test_ids_that_were_never_published_do_not_accumulate(world):
    world.call_node(world.site, OpenAgent("learner", "session"))
    segment_ids = [(index * 7**80).to_bytes(32).hex() for index in range(MAX_UNCHECKED_ID_COUNT + 1)]
    world.call_node(world.site, ReportProgress("learner", "session", 1, segment_ids))
    assert len(world.call_node(world.site, CreateCheckpoint("learner", "session", 1)).cursor) < 200


@pytest.mark.parametrize("include_own", [False, True])
def test_http_pull_includes_the_segments_of_its_name_only_on_request(world, include_own):
    world.add_segments(1)
    world.call_node(world.site, OpenAgent("producer", "session"))
    batch = world.call_node(world.site, Pull("producer", "session", 1, 1, wait_seconds=5, include_own=include_own))
    assert len(batch.deliveries) == include_own
