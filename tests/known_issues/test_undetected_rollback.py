"""Rollbacks and clones that no answering node can reveal. See journal/rollback-witnesses.md."""

import pytest

from replayhub import SegmentPrunedError, UnavailableError
from tests.simulation.test_hub_clones import run_clone
from tests.simulation.test_rollback_witnesses import roll_back_hub_behind_prune


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K7: an unconfirmed hub serves sites")
def test_rolled_back_hub_serves_no_pruned_segment_to_a_site(world):
    [segment_id] = roll_back_hub_behind_prune(world)

    async def request_segment():
        async with world.create_channel(world.hubs[0], world.site.name).get_segment(segment_id):
            pass

    with pytest.raises((SegmentPrunedError, UnavailableError)):
        world.run_coroutine(request_segment())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="CO3: a clone replaces its stopped original")
def test_clone_of_a_stopped_hub_confirms_no_prune(world):
    segment_ids, (_, original_hub, other_hub) = world.add_segments(1), world.hubs
    original_hub.take_backup()
    original_hub.crash()
    with run_clone(world, original_hub):
        other_hub.crash()
        with pytest.raises(UnavailableError):
            world.apply_prune(segment_ids)
