"""An agent's requests at the moments around a save, a removal and a restore."""

import pytest

from replayhub import InvalidCheckpointError
from tests.harness import create_arrays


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
