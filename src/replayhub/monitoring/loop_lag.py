"""Measures how long ready work waits for the event loop."""

import asyncio
import time
from typing import NoReturn

from prometheus_client import Histogram

SAMPLE_INTERVAL_SECONDS = 0.02  # A blocking call is underestimated by at most this.
LAG_BUCKETS = (0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10)


async def measure_loop_lag(histogram: Histogram) -> NoReturn:
    while True:
        due_time = time.monotonic() + SAMPLE_INTERVAL_SECONDS
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        histogram.observe(max(0.0, time.monotonic() - due_time))
