"""Replicas stay where they are while only some pairs of hubs are cut off from each other."""

import time

from replayhub.node.placement import Placement
from tests.harness import publish_saved, wait_until


def cut_first_link(network):
    first, second, _ = network.hubs
    network.partition_nodes([first], [second])
    wait_until(lambda: not any(all(link.is_up for link in hub.get_status().links) for hub in (first, second)))


def save_with_first_two_homes(network):
    producer, placement = network.open_agent("producer"), Placement({hub.name: 1 for hub in network.hubs})
    while network.hubs[2].name in placement.select_homes(segment_id := publish_saved(producer)[0]):
        pass
    return segment_id


def check_holders_stay_until_the_heal(network, segment_id, expected_holders):
    for _ in range(150):
        assert network.list_holders(segment_id) == expected_holders
        time.sleep(0.02)
    network.heal_links()
    wait_until(lambda: network.list_holders(segment_id) == network.hubs[:2])


def test_third_hub_keeps_its_replica_while_the_homes_cannot_connect(start_network):
    network = start_network(3, 1, use_proxy=True, hub_config={"repair_delay": "2s"})
    segment_id = save_with_first_two_homes(network)
    wait_until(lambda: network.list_holders(segment_id) == network.hubs[:2])
    cut_first_link(network)
    wait_until(lambda: network.list_holders(segment_id) == network.hubs)
    check_holders_stay_until_the_heal(network, segment_id, network.hubs)


def test_segment_that_is_saved_while_the_homes_cannot_connect_gets_no_surplus_copy(start_network):
    network = start_network(3, 1, use_proxy=True)
    cut_first_link(network)
    segment_id = save_with_first_two_homes(network)
    first_holder, second_holder = network.list_holders(segment_id)
    assert second_holder is network.hubs[2]
    check_holders_stay_until_the_heal(network, segment_id, [first_holder, second_holder])
