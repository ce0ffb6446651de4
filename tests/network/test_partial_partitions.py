"""Replicas stay where they are while only some pairs of hubs are cut off from each other."""

import time

from replayhub.node.placement import Placement
from tests.harness import publish_saved, wait_until


def test_third_hub_keeps_its_replica_while_the_homes_cannot_connect(start_network):
    network = start_network(3, 1, use_proxy=True)
    first, second, third = network.hubs
    network.partition_nodes([first], [second])
    wait_until(lambda: not any(all(link.is_up for link in hub.get_status().links) for hub in (first, second)))
    producer, placement = network.open_agent("producer"), Placement({hub.name: 1 for hub in network.hubs})
    while third.name in placement.select_homes(segment_id := publish_saved(producer)[0]):
        pass

    wait_until(lambda: network.list_holders(segment_id) == network.hubs)
    for _ in range(150):
        assert network.list_holders(segment_id) == network.hubs
        time.sleep(0.02)

    network.heal_links()
    wait_until(lambda: network.list_holders(segment_id) == [first, second])
