"""Open faults of repair while disks fail."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DO3: a cache cannot know of a loss that no hub reported")
def test_site_keeps_the_last_copy_before_it_learns_of_the_loss(world):
    [segment_id] = world.add_segments(1)
    for hub in world.list_holders(segment_id):
        del hub.disk.durable.names[segment_id]
    cache = world.site.node.cache
    cache.get_capacity_bytes = lambda: 0
    world.run_coroutine(cache.reclaim_space(0), world.site)
    assert segment_id in cache
