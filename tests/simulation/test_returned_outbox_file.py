"""An outbox file that was missing, and returns intact, is queued again."""

import pytest

from replayhub.transport.messages.safety import AcknowledgeLosses
from tests.harness import create_arrays


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_returned_file_is_saved(world, is_acknowledged):
    site = world.site
    world.partition_machines([site])
    segment_id = world.open_agent().publish(create_arrays(), "liver").segment_id
    file = site.disk.durable.names.pop(segment_id)
    world.advance_time(10)
    assert segment_id in site.node.outbox.lost_entries
    site.disk.durable.names[segment_id] = file
    if is_acknowledged:
        assert world.call_node(site, AcknowledgeLosses([segment_id])) == []
    world.advance_time(10)
    assert segment_id in site.node.outbox.entries
    world.network.dropped_pairs.clear()
    world.advance_time(60)
    assert len(world.list_holders(segment_id)) == 2
    assert not site.node.outbox.lost_entries
