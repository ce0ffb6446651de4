"""An agent's requests at the moments around a save, a removal and a restore."""

import pytest

from replayhub import AgentFencedError, InvalidCheckpointError
from replayhub.transport.messages.safety import RemoveAgent
from tests.harness import create_arrays
from tests.simulation.agent import AGENT_TOKEN


@pytest.mark.parametrize("change", [{"version": 2**70}, {"cursor": "\ud800"}])
def test_checkpoint_that_cannot_be_encoded_leaves_the_agent_usable(world, change):
    agent = world.open_agent()
    state = agent.state_dict()
    with pytest.raises(InvalidCheckpointError):
        agent.load_state_dict(state | change)
    assert agent.state_dict() == state


def test_saved_segment_is_readable_if_it_is_evicted_before_its_add_arrives(world, monkeypatch):
    agent, site = world.open_agent(), world.site.node
    receipt = agent.publish(create_arrays(), "liver")
    receipt.wait()
    world.advance_time(1)
    site.cache.discard([receipt.segment_id])
    get_add, arrival_time = site.catalog.get_add, world.loop.time() + 2
    monkeypatch.setattr(site.catalog, "get_add", lambda key: get_add(key) if world.loop.time() > arrival_time else None)
    assert agent.create_reader().get_segment(receipt.segment_id).id == receipt.segment_id


def test_rejection_survives_an_immediate_loss_of_the_site_disk(world):
    agent, (rejected_id, kept_id) = world.open_agent(), world.add_segments(2)
    world.advance_time(7)
    agent.reject(rejected_id, "invalid")
    world.site.replace_disk()
    world.site.start()
    assert [segment.id for segment in agent.pull()] == [kept_id]


def test_removed_agent_neither_publishes_nor_continues_its_pull(world):
    world.add_segments(3)
    agent = world.open_agent()
    world.advance_time(2)
    next(iterator := agent.pull())
    world.call_node(world.site, RemoveAgent(agent.name), AGENT_TOKEN)
    with pytest.raises(AgentFencedError, match="was removed"):
        next(iterator)
    with pytest.raises(AgentFencedError, match="was removed"):
        agent.publish(create_arrays(), "liver")
    world.open_agent().publish(create_arrays(), "liver").wait()


def test_offline_rejection_survives_the_loss_of_the_site_disk(world):
    agent, (rejected_id, kept_id) = world.open_agent(), world.add_segments(2)
    world.advance_time(7)
    world.partition_machines([world.site])
    agent.reject(rejected_id, "invalid")
    world.reconnect_wiped_site()
    assert [segment.id for segment in agent.pull()] == [kept_id]


def test_offline_rejection_survives_a_rollback_that_no_hub_can_reveal(world):
    agent, (rejected_id, kept_id) = world.open_agent(), world.add_segments(2)
    world.advance_time(7)
    world.partition_machines([world.site])
    world.site.take_backup()
    agent.reject(rejected_id, "invalid")
    world.roll_back_site()
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    assert [segment.id for segment in agent.pull()] == [kept_id]


def test_running_agent_keeps_its_rejections_after_a_reissue_and_rebuild(world):
    agent, (rejected_id, kept_id) = world.open_agent(), world.add_segments(2)
    checkpoint = agent.state_dict()
    agent.reject(rejected_id, "invalid")
    world.reissue_site_token()
    world.rebuild_site()
    agent.load_state_dict(checkpoint)
    assert [segment.id for segment in agent.pull()] == [kept_id]
