"""The bound on cache fills (R18), in simulated time."""

import asyncio
from unittest.mock import Mock

import pytest

from replayhub.errors import OverloadedError, UnreachableError
from replayhub.hub.transfer.cache_fill import CacheFiller
from tests.harness.coroutines import run_simulated
from tests.transport.test_admission import create_pool


@run_simulated
async def test_cache_fills_are_bounded_and_shared_and_local_segments_need_no_slot():
    fetches = {}

    async def fetch_segment(segment_id):
        fetches[segment_id] = asyncio.get_running_loop().create_future()
        await fetches[segment_id]

    node = Mock(start_task=asyncio.create_task, get_cache_capacity=lambda: 10**9)
    node.catalog.get_add.return_value.stored_size = 1000
    node.fetcher.fetch_segment = fetch_segment
    node.durable_files.has_servable_file = lambda segment_id: segment_id == "replica"
    node.cache.is_ready = lambda segment_id: segment_id == "cached"
    filler = CacheFiller(node, pool := create_pool(slot_count=2))
    for segment_id in ("first", "second", "first", "replica", "cached"):
        await filler.start_fill("site", segment_id)
    with pytest.raises(OverloadedError):
        await filler.start_fill("site", "refused")
    assert list(fetches) == ["first", "second"]

    fetches.pop("first").set_exception(UnreachableError("Connection reset."))
    fetches.pop("second").set_result(None)
    await asyncio.gather(filler.start_fill("site", "first"), filler.start_fill("other-site", "first"))
    await asyncio.sleep(1)
    assert (list(fetches), pool.active_count) == (["first"], 1)
