"""P4: catalogs converge over whatever connectivity remains."""

import pytest

from tests.harness import publish_saved, pull_segments


@pytest.mark.parametrize("silent", [False, True])
def test_both_sides_of_a_partition_save_and_then_converge(start_network, silent):
    network = start_network(4, 2, use_proxy=True)
    first_side, second_side = [*network.hubs[::2], network.sites[0]], [*network.hubs[1::2], network.sites[1]]
    first_agent, second_agent = network.open_agent("first"), network.open_agent("second", "site-2")
    network.partition_nodes(first_side, silent=silent)
    first_ids, second_ids = publish_saved(first_agent, 10), publish_saved(second_agent, 10)
    network.wait_until_listed(first_ids, first_side)
    network.wait_until_listed(second_ids, second_side)

    network.heal_links()

    network.wait_until_listed(first_ids + second_ids)
    assert sorted(segment.id for segment in pull_segments(first_agent, 10)) == sorted(second_ids)
    assert sorted(segment.id for segment in pull_segments(second_agent, 10)) == sorted(first_ids)
