"""Scans of the catalog share half of the event loop's time."""

import asyncio

import pytest

from replayhub import concurrency
from replayhub.catalog import group_index
from replayhub.hub.retention.usage_index import UsageIndex
from tests.catalog.helpers import create_add, get_id, merge_records, open_catalog
from tests.harness.coroutines import run_async

READ_SECONDS = 0.001


@run_async
async def test_concurrent_scans_pause_for_their_combined_work(monkeypatch):
    """The pacer's clock advances only during reads, so its last delay equals the duration of all reads."""
    read_count, delays = 0, []

    def count_read(positions):
        nonlocal read_count
        read_count += 1
        return read_adds(positions)

    async def record_sleep(seconds, sleep=asyncio.sleep):
        delays.append(seconds)
        await sleep(0)

    async def build_usage_index():
        async with UsageIndex(catalog).hold_current() as totals:
            return totals.live_count

    async with open_catalog() as catalog:
        await merge_records(catalog, 1, [create_add(get_id(number)) for number in range(3000)])
        read_adds, catalog.read_adds = catalog.read_adds, count_read
        monkeypatch.setattr(group_index, "STORE_INTERVAL_SECONDS", 0)
        monkeypatch.setattr(concurrency, "get_time", lambda: read_count * READ_SECONDS)
        monkeypatch.setattr(asyncio, "sleep", record_sleep)
        live_count, _ = await asyncio.gather(build_usage_index(), group_index.GroupIndex(catalog).index_ahead())

    assert live_count == 3000
    assert max(delays) == pytest.approx((read_count - 1) * READ_SECONDS)  # No pause follows the last read.
