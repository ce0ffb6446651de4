"""Records cross any connected graph of one-way links."""

import pytest

from replayhub.errors import UnavailableError
from tests.simulation import test_one_way_links


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="K1: the listeners cannot rule out the dialler's removal"
)
@pytest.mark.parametrize("world", [4], indirect=True)
def test_prune_takes_effect_if_one_of_four_hubs_can_dial(world):
    test_one_way_links.test_prune_reaches_every_connected_hub_after_a_restart(world, {0: [1, 2, 3]})
