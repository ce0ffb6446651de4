"""Open faults of publications whose content another agent published first."""

import pytest

from replayhub.transport.messages.agent import GetReceipts
from tests.harness import create_arrays


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="GL5: only the site and the process had the repeat")
def test_own_repeat_is_not_delivered_after_the_loss_of_the_site_disk_and_the_process(world):
    agent, arrays = world.open_agent(), create_arrays()
    world.open_agent("writer").publish(arrays, "liver").wait()
    world.advance_time(7)
    world.partition_machines([world.site])
    agent.publish(arrays, "liver")
    world.reconnect_wiped_site()
    assert not list(world.open_agent().pull())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CL10: a request without receipt_ids gets the latest")
def test_saved_status_without_receipt_ids_outlasts_a_repeat(world):
    arrays = create_arrays()
    (receipt := world.open_agent("writer").publish(arrays, "liver")).wait()
    world.advance_time(7)
    world.partition_machines([world.site])
    world.open_agent().publish(arrays, "liver")
    assert world.call_node(world.site, GetReceipts([receipt.segment_id])) == ["saved"]
