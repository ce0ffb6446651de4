"""Processes that continue although they were removed or fenced."""

import pytest

from replayhub import AgentFencedError
from replayhub.transport.messages.safety import RemoveAgent
from tests.harness import create_arrays
from tests.simulation.agent import AGENT_TOKEN


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="DC8: reopening a name ends its removal")
def test_removed_process_does_not_publish_after_its_name_is_reopened(world):
    agent = world.open_agent()
    world.call_node(world.site, RemoveAgent(agent.name), AGENT_TOKEN)
    world.open_agent()
    with pytest.raises(AgentFencedError):
        agent.publish(create_arrays(), "liver")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="SI5: an unreported fence is lost with the disk")
def test_offline_fence_survives_the_loss_of_the_site_disk(world):
    agent = world.open_agent()
    world.add_segments(1)
    world.advance_time(7)
    world.partition_machines([world.site])
    world.open_agent()
    world.site.replace_disk()
    world.network.dropped_pairs.clear()
    world.site.start()
    with pytest.raises(AgentFencedError):
        next(agent.pull())
