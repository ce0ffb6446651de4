"""A copy of a node that runs beside its original is detected."""

import contextlib

import pytest

from replayhub import UnavailableError
from tests.harness.blocking_world import MIRROR_SECONDS
from tests.harness.scripted_world import list_segment_ids


@contextlib.contextmanager
def run_clone(world, machine):
    clone = machine.create_clone()
    clone.start()
    try:
        world.advance_time(MIRROR_SECONDS)
        yield clone
    finally:
        clone.crash()


def test_prune_that_was_confirmed_beside_a_hub_clone_outlasts_a_disk_loss(world):
    first_hub, *other_hubs = world.hubs
    segment_ids, confirmed_ids = world.add_segments(1), set()
    other_hubs[0].take_backup()
    with run_clone(world, other_hubs[0]):
        for hub in other_hubs:
            hub.crash()
        world.advance_time(4)
        with contextlib.suppress(UnavailableError):
            world.apply_prune(segment_ids)
            confirmed_ids.update(segment_ids)
    first_hub.replace_disk()
    for hub in world.hubs:
        hub.start()
    world.advance_time(30)
    assert not confirmed_ids & list_segment_ids(first_hub)


@pytest.mark.parametrize("world", [2], indirect=True)
def test_site_detects_a_clone_with_which_it_shares_no_hub(world):
    site, (first_hub, second_hub) = world.site, world.hubs
    site.take_backup()
    site.crash()
    world.network.refused_pairs.add((site.name, first_hub.name))
    with run_clone(world, site):
        pass
    world.network.refused_pairs = {(site.name, second_hub.name)}
    site.start()
    world.advance_time(15)
    assert site.node.disk.recovery_count > 0
