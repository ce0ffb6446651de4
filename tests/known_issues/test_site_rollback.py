"""A site that was rolled back to a snapshot gives no answer that depends on its unchecked disk."""

import contextlib

import pytest

from replayhub import UnavailableError
from tests.harness import pull_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K7: one uninformed hub completes the rollback check")
def test_site_that_reaches_only_an_uninformed_hub_delivers_nothing_twice_as_unseen(world):
    world.add_segments(2)
    world.advance_time(10)
    world.partition_machines([uninformed_hub := world.hubs[2]])
    world.site.take_backup()
    pull_segments(world.open_agent(), 2)
    world.roll_back_site(offline_seconds=0)
    world.network.dropped_pairs.clear()
    world.partition_machines([world.site, uninformed_hub])
    world.advance_time(10)
    with contextlib.suppress(UnavailableError):
        assert not [segment for segment in world.open_agent().pull() if not segment.redelivered]
