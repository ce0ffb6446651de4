"""The checkpoint of an agent that reuses a removed name restores its own rejections."""

import pytest

from replayhub.transport.messages.safety import RemoveAgent


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="FH4: the checkpoint counts as the removed agent's")
def test_checkpoint_of_a_successor_restores_its_rejections_after_a_reissue_and_restore(world):
    [segment_id] = world.add_segments(1)
    world.open_agent()
    world.call_node(world.site, RemoveAgent("learner"))
    world.site.take_backup()
    world.advance_time(10)
    agent = world.open_agent()
    agent.reject(segment_id, "other columns")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    world.rebuild_site(world.site.backup)
    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    assert not list(agent.pull())
