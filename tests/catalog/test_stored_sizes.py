"""Hubs agree on a cap prune from their own catalogs, so each must derive the same sizes (R10)."""

import itertools

import pytest
from msgspec.structs import replace

from replayhub.catalog.view import Totals
from replayhub.hub.retention.usage_index import UsageIndex
from tests.catalog.helpers import create_add, create_prune, get_id, merge_records, open_catalog
from tests.harness.coroutines import run_async


@pytest.mark.parametrize("is_read_between", [False, True])
@pytest.mark.parametrize("compressed_sizes", list(itertools.permutations([10, 30, 20])))
@run_async
async def test_segment_counts_its_largest_stored_size_in_any_order(compressed_sizes, is_read_between):
    async def read_indexed_bytes():
        async with index.hold_current() as totals:
            return totals.live_bytes

    async with open_catalog() as catalog:
        index = UsageIndex(catalog)
        await merge_records(catalog, 9, [create_add(get_id(0))])
        for origin, size in enumerate(compressed_sizes, 1):
            await merge_records(catalog, origin, [replace(create_add(get_id(1)), compressed_size=size)])
            if is_read_between:
                assert await read_indexed_bytes() == 100 + max(compressed_sizes[:origin])

        assert (catalog.get_totals(), catalog.get_totals().decoded_bytes) == (Totals(2, 130, 70), 200)
        assert await read_indexed_bytes() == 130

        await merge_records(catalog, 9, [create_prune([get_id(1)])])
        assert (catalog.get_totals(), await read_indexed_bytes()) == (Totals(1, 100), 100)
