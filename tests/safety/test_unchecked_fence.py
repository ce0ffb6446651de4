"""A rolled-back site serves no process until its start has shown which ones it has fenced since the snapshot."""

import pytest

from replayhub import AgentFencedError
from replayhub.transport.messages.safety import RemoveAgent


def test_fenced_process_is_refused_before_the_start(world):
    agent = world.open_agent()
    checkpoint = agent.state_dict()
    world.site.take_backup()
    world.open_agent()
    world.roll_back_site()
    with pytest.raises(AgentFencedError):
        agent.load_state_dict(checkpoint)


def test_rejection_by_a_fenced_process_does_not_return_through_a_successor(world):
    [segment_id] = world.add_segments(1)
    fenced = world.open_agent()
    checkpoint = fenced.state_dict()
    world.site.take_backup()
    world.open_agent()
    world.roll_back_site(offline_seconds=20)
    with pytest.raises(AgentFencedError):
        fenced.reject(segment_id, "fenced")
    successor = world.open_agent()
    successor.load_state_dict(checkpoint)
    world.advance_time(60)
    assert [segment.id for segment in successor.pull()] == [segment_id]


def test_offline_rejection_by_a_removed_agents_successor_outlasts_a_restart(world):
    [segment_id] = world.add_segments(1)
    world.open_agent()
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    world.open_agent()
    world.roll_back_site(offline_seconds=20)
    world.open_agent().reject(segment_id, "rightful")
    world.site.crash()
    world.site.start()
    world.advance_time(60)
    assert not list(world.open_agent().pull())


def test_removed_agents_checkpoint_that_is_loaded_offline_withholds_no_rejected_segment(world):
    rejected_id, _ = world.add_segments(2)
    agent = world.open_agent()
    agent.reject(rejected_id, "unusable")
    list(agent.pull())
    checkpoint = agent.state_dict()
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    world.open_agent()
    world.roll_back_site(offline_seconds=20)
    world.open_agent().load_state_dict(checkpoint)
    world.advance_time(60)
    assert [segment.id for segment in world.open_agent().pull()] == [rejected_id]


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_load_by_a_removed_agents_successor_outlasts_its_process(world, is_rolled_back):
    world.add_segments(1)
    agent = world.open_agent()
    list(agent.pull())
    checkpoint = agent.state_dict()
    world.site.take_backup()
    world.call_node(world.site, RemoveAgent("learner"))
    if is_rolled_back:
        world.roll_back_site(offline_seconds=20)
    world.open_agent().load_state_dict(checkpoint)
    world.advance_time(60)
    assert not list(world.open_agent().pull())
