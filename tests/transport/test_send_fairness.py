"""The shares of many clients of a `SendScheduler`, in simulated time."""

import asyncio

import pytest

from tests.harness.coroutines import run_simulated
from tests.transport.model_sender import ModelSender

RATE = 20e6


@pytest.mark.parametrize("is_range", [False, True])
@run_simulated
async def test_20_clients_get_equal_bytes_with_stalled_cancelled_and_parallel_downloads(is_range):
    sender, clients = ModelSender(1e12, rate_limit=RATE), [f"site-{index}" for index in range(20)]
    options = {"request_count": 1, "round_trip_seconds": 0, "is_range": is_range}
    sender.start_clients([clients[0]] * 7 + clients, size=100_000, **options)
    sender.start_clients(["stalled"], max_rate=0, **options)
    await asyncio.sleep(1)
    sender.tasks[3].cancel()
    await sender.measure_rate(40)
    assert dict(+sender.sent_bytes) == pytest.approx(dict.fromkeys(clients, 2 * RATE), rel=0.015)
