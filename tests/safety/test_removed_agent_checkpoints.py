"""The checkpoint of a removed agent withholds none of its rejected segments from a successor."""

import pytest

from replayhub.transport.messages.safety import RemoveAgent


@pytest.mark.parametrize("is_removed", [False, True])
def test_rejected_segment_that_a_pull_passed_returns_only_after_a_removal(world, is_removed):
    rejected_id, learned_id = world.add_segments(2)
    agent = world.open_agent()
    agent.reject(rejected_id, "unusable")
    assert [segment.id for segment in agent.pull()] == [learned_id]
    checkpoint = agent.state_dict()
    if is_removed:
        world.call_node(world.site, RemoveAgent("learner"))
    successor = world.open_agent()
    successor.load_state_dict(checkpoint)
    assert [segment.id for segment in successor.pull()] == ([rejected_id] if is_removed else [])
    successor.load_state_dict(successor.state_dict())
    assert not list(successor.pull())
