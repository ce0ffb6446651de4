"""Open faults of publications whose content another agent published first."""

import pytest

from replayhub.transport.messages.agent import GetReceipts
from tests.harness import create_arrays


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CL10: a request without receipt_ids gets the latest")
def test_saved_status_without_receipt_ids_outlasts_a_repeat(world):
    arrays = create_arrays()
    (receipt := world.open_agent("writer").publish(arrays, "liver")).wait()
    world.advance_time(7)
    world.partition_machines([world.site])
    world.open_agent().publish(arrays, "liver")
    assert world.call_node(world.site, GetReceipts([receipt.segment_id])) == ["saved"]
