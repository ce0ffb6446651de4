"""Records cross any connected graph of one-way links."""

import pytest

from replayhub.errors import UnavailableError
from replayhub.transport.messages.status import ListSegments
from tests.simulation import test_one_way_links
from tests.simulation.test_rollback_witnesses import restart_machines
from tests.simulation.test_unconfirmed_hubs import add_hub


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="K1: the listeners cannot rule out the dialler's removal"
)
@pytest.mark.parametrize("world", [4], indirect=True)
def test_prune_takes_effect_if_one_of_four_hubs_can_dial(world):
    test_one_way_links.test_prune_reaches_every_connected_hub_after_a_restart(world, {0: [1, 2, 3]})


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="FH3: an unstarted hub counts as a missing report")
def test_prune_takes_effect_if_one_of_three_hubs_can_dial_and_a_fourth_has_not_started(world, monkeypatch):
    segment_ids = world.add_segments(1)  # It waits for all members, so it must precede the addition.
    monkeypatch.setattr(world, "add_segments", lambda _count: segment_ids)
    started_hubs = list(world.hubs)
    add_hub(world, "added-1")
    world.hubs[:] = started_hubs
    world.advance_time(5)
    test_one_way_links.test_prune_reaches_every_connected_hub_after_a_restart(world, {0: [1, 2]})


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="X3: a starting hub syncs only with peers that it dials"
)
def test_restarted_hub_lists_although_only_its_peers_can_dial(world):
    world.add_segments(1)
    listener, *diallers = world.hubs
    world.network.refused_pairs |= {(listener.name, hub.name) for hub in diallers}
    restart_machines(world, [listener])
    world.advance_time(60)
    assert world.call_node(listener, ListSegments()).segments
