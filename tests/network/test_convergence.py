"""P4: catalogs converge over whatever connectivity remains."""

import pytest

from replayhub.errors import UnavailableError
from replayhub.transport.messages.admin import PruneSegments
from tests.harness import get_sorted_ids, publish_saved, pull_segments, wait_until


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
    assert get_sorted_ids(pull_segments(first_agent, 10)) == sorted(second_ids)
    assert get_sorted_ids(pull_segments(second_agent, 10)) == sorted(first_ids)


def test_hubs_relay_records_along_a_chain(start_network):
    network = start_network(4, 2, use_proxy=True)
    chain = [network.sites[0], *network.hubs, network.sites[1]]
    for index, node in enumerate(chain[:-2]):
        network.partition_nodes([node], chain[index + 2 :])

    segment_ids = [
        *publish_saved(network.open_agent("first"), 5),
        *publish_saved(network.open_agent("last", "site-2"), 5),
    ]

    network.wait_until_listed(segment_ids)
    network.hubs[-1].channel.call(PruneSegments(segment_ids[:1], "recalled"))
    network.wait_until_listed(segment_ids[1:])


def test_one_dialling_direction_syncs_both_ways(start_network):
    network = start_network(2, 2, use_proxy=True)
    passive_hub, dialling_hub = network.hubs
    network.partition_nodes([passive_hub], [dialling_hub], one_way=True)

    segment_ids = publish_saved(network.open_agent("producer"), 5)
    network.wait_until_listed(segment_ids)
    passive_hub.channel.call(PruneSegments(segment_ids[:1], "recalled"))

    network.wait_until_listed(segment_ids[1:])
    assert get_sorted_ids(pull_segments(network.open_agent("consumer", "site-2"), 4)) == sorted(segment_ids[1:])


def test_available_set_does_not_shrink_on_failover_to_a_lagging_hub(start_network):
    network = start_network(4, 1, use_proxy=True)
    agent = network.open_agent("producer")
    current_hubs, lagging_hubs = network.hubs[:2], network.hubs[2:]
    network.partition_nodes(lagging_hubs)
    earlier_ids = publish_saved(agent, 10)
    network.wait_until_listed(earlier_ids, network.sites)

    for hub in current_hubs:
        hub.kill()
    network.heal_links()
    later_ids = publish_saved(agent, 3)

    def check_available_set():
        available_ids = {entry.id for entry in agent.list_available()}
        assert available_ids >= set(earlier_ids)
        return available_ids == {*earlier_ids, *later_ids}

    wait_until(check_available_set)
    network.wait_until_listed(later_ids, lagging_hubs)
    (site,) = network.sites
    site.kill()
    site.start()
    wait_until(lambda: site.get_status().waiting_for == [hub.name for hub in current_hubs])
    with pytest.raises(UnavailableError, match="rolled back"):  # Only `current_hubs` could reveal some snapshots.
        site.list_segment_ids()
    current_hubs[0].start()
    assert check_available_set()


def test_restarted_hub_answers_only_after_a_sync(start_network):
    network = start_network(3, 1, use_proxy=True)
    hub = network.hubs[2]
    hub.kill()
    segment_ids = publish_saved(network.open_agent("producer"), 5)
    network.wait_until_listed(segment_ids)
    network.partition_nodes([hub])

    hub.start()
    assert wait_until(hub.get_status).state == "starting"
    with pytest.raises(UnavailableError, match="starting"):
        hub.list_segment_ids()

    network.heal_links()
    hub.wait_until_ready()
    assert hub.list_segment_ids() == sorted(segment_ids)
