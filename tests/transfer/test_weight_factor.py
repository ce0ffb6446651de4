"""A site with a slow link asks for a larger share of a busy peer's link."""

import asyncio
import math

import pytest

from replayhub.node.meters import PEAK_SAMPLE_COUNT, DownloadMeter
from replayhub.transfer.flow_control import compute_weight_factor
from tests.harness.coroutines import run_simulated


@pytest.mark.parametrize(
    ("megabits", "expected"), [(0, 4), (100, 4), (500, 4), (750, 2), (900, 1), (2500, 1), (math.inf, 1)]
)
def test_factor_falls_with_the_rate_of_the_link(megabits, expected):
    assert compute_weight_factor(megabits * 1e6 / 8) == expected


@run_simulated
async def test_peak_rate_outlasts_busy_hubs_and_idle_time_but_follows_a_slower_link():
    async def receive_bytes(seconds, bytes_per_second):
        async with meter.measure_transfer():
            for _ in range(4 * seconds):
                await asyncio.sleep(0.25)
                meter.record_bytes(bytes_per_second // 4)

    meter = DownloadMeter()
    assert meter.peak_bytes_per_second == math.inf
    await receive_bytes(3, 120_000_000)
    await asyncio.sleep(200)
    await receive_bytes(60, 40_000_000)
    assert meter.peak_bytes_per_second == pytest.approx(120e6)
    await receive_bytes(PEAK_SAMPLE_COUNT + 5, 40_000_000)
    assert meter.peak_bytes_per_second == pytest.approx(40e6)
