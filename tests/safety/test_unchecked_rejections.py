"""A rolled-back, offline site takes rejections only from the name's rightful owner, once it has started."""

import pytest

from replayhub import AgentFencedError
from replayhub.transport.messages.safety import RemoveAgent


@pytest.mark.parametrize("has_offline_successor", [False, True])
@pytest.mark.parametrize("has_load", [False, True])
@pytest.mark.parametrize("later_steps", [["open"], ["remove"], ["remove", "open"]], ids="-".join)
def test_rejection_by_a_fenced_process_is_refused(world, later_steps, has_load, has_offline_successor):
    segment_ids = world.add_segments(3)
    fenced = world.open_agent()
    checkpoint = fenced.state_dict()
    world.site.take_backup()
    if "remove" in later_steps:
        world.call_node(world.site, RemoveAgent("learner"))
    if "open" in later_steps:
        world.open_agent()
    world.roll_back_site(offline_seconds=20)
    if has_load:
        with pytest.raises(AgentFencedError):
            fenced.load_state_dict(checkpoint)
    with pytest.raises(AgentFencedError):
        fenced.reject(segment_ids[0], "fenced")
    if has_offline_successor:
        world.open_agent().reject(segment_ids.pop(), "rightful")
    world.advance_time(60)
    assert {segment.id for segment in world.open_agent().pull()} == set(segment_ids)


@pytest.mark.parametrize("has_successor", [False, True])
def test_rejections_by_a_process_that_was_not_fenced_remain(world, has_successor):
    segment_ids = world.add_segments(3)
    agent = world.open_agent()
    agent.reject(segment_ids.pop(), "before the snapshot")
    world.site.take_backup()
    world.open_agent("other")
    world.roll_back_site(offline_seconds=20)
    agent.reject(segment_ids.pop(), "offline")
    if has_successor:
        world.open_agent()
    world.advance_time(60)
    assert [segment.id for segment in world.open_agent().pull()] == segment_ids
