"""A rolled-back site that has reached no hub cannot know which processes it has fenced since the snapshot."""

import pytest

from replayhub import AgentFencedError


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="ES5: a fenced process is refused only later")
def test_fenced_process_is_refused_before_the_rollback_check(world):
    agent = world.open_agent()
    checkpoint = agent.state_dict()
    world.site.take_backup()
    world.open_agent()
    world.roll_back_site()
    with pytest.raises(AgentFencedError):
        agent.load_state_dict(checkpoint)
