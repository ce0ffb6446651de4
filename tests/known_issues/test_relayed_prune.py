"""An open fault of a site that a hub tells of a prune before the site has applied it."""

import asyncio

import pytest

from replayhub import SegmentPrunedError
from tests.learning.test_reader_faults import evict_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NF1: the site relays a hub's 410 and stores nothing")
def test_site_does_not_list_a_segment_that_it_has_reported_as_pruned(world, monkeypatch):
    [segment_id], agent = world.add_segments(1), world.open_agent()
    evict_segments(world, world.site, [segment_id])
    runner = world.site.node.database.runner
    run_blocking = runner._run_blocking

    async def commit_slowly(function):
        await asyncio.sleep(3)
        return await run_blocking(function)

    monkeypatch.setattr(runner, "_run_blocking", commit_slowly)
    world.run_coroutine(world.prune_segments(world.hubs[0], [segment_id]))
    with pytest.raises(SegmentPrunedError):
        agent.create_reader().get_segment(segment_id)
    assert not list(agent.list_available())
