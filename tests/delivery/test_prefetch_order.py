"""A site prefetches the oldest first while it keeps up, by turns when it cannot, and what agents ask for first."""

import asyncio

import pytest

from replayhub.site.delivery.prefetch_queue import MAX_LAG_SECONDS

TASKS = ["liver"] * 4 + ["spleen"] * 2


@pytest.mark.parametrize(
    ("pull_options", "lag_seconds", "expected_indexes"),
    [
        ({}, 10, [0, 1, 2, 3, 4, 5]),
        ({}, MAX_LAG_SECONDS + 1, [0, 4, 1, 5, 2, 3]),
        ({"tasks": "spleen"}, 10, [4, 5, 0, 1, 2, 3]),
        ({"order": "newest"}, 10, [3, 5, 2, 4, 1, 0]),
    ],
)
def test_prefetch_order(world, save_segment, pull_options, lag_seconds, expected_indexes):
    async def record_fetch(segment_id, _should_suspend, **_options):
        fetched_ids.append(segment_id)
        await asyncio.sleep(0 if is_link_up else lag_seconds + 10)

    fetched_ids, is_link_up = [], False
    assert not list(world.open_agent().pull(**pull_options))
    world.site.node.fetcher.fetch_segment = record_fetch
    for _ in range(3):  # They occupy the workers.
        save_segment("spleen")
    world.advance_time(1)
    segment_ids, is_link_up = [save_segment(task) for task in TASKS], True
    world.advance_time(lag_seconds + 20)
    assert [segment_ids.index(key) for key in fetched_ids[3:]] == expected_indexes
