"""Open faults of the send window, in simulated time."""

import asyncio

import pytest

from replayhub.transfer.flow_control import RANGE_BYTES
from tests.harness.coroutines import run_simulated
from tests.transport.model_sender import ModelSender


@run_simulated
async def check_queue_after_a_slowdown(start_seconds):
    await asyncio.sleep(start_seconds)
    sender = ModelSender(600e6)
    sender.start_controller(0.06)
    sender.start_clients("abcdefgh", round_trip_seconds=0.06)
    await asyncio.sleep(16)
    sender.link_rate = 125e6
    await sender.measure_rate(4, warm_up_seconds=12)
    assert max(sender.backlog_seconds) < 0.1 + 2 * RANGE_BYTES / sender.link_rate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SW1: the window keeps the size of the faster link")
def test_queue_is_short_again_after_the_link_has_slowed_down():
    for start_seconds in (0, 5, 16, 32, 33):
        check_queue_after_a_slowdown(start_seconds=start_seconds)
