"""A running agent's session is evidence of a rollback that no hub can reveal."""

import pytest

from replayhub import AgentFencedError
from tests.harness import pull_segments
from tests.harness.blocking_world import MIRROR_SECONDS


@pytest.mark.xfail(strict=True, raises=AgentFencedError, reason="CO7: an unknown session is taken for an older one")
def test_rollback_that_no_hub_detects_does_not_fence_the_only_process(world):
    world.open_agent()
    world.add_segments(2)
    world.advance_time(MIRROR_SECONDS)
    world.partition_machines([world.site])
    world.site.take_backup()
    agent = world.open_agent()
    pull_segments(agent, 2)
    world.roll_back_site(offline_seconds=0)
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    assert not [segment for segment in agent.pull() if not segment.redelivered]
