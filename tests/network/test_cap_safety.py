"""A storage cap prunes only what it must, with consent, and says so (R10)."""

import msgspec
import pytest

from replayhub.catalog.view import Totals
from replayhub.transport.messages.replication import GetSiteReport
from tests.harness import create_arrays, publish_saved, pull_segments, wait_until

SEGMENT_BYTES = 20_000
HUB_CONFIG = {"storage_cap": "1 MB"}
RETAINED_COUNT = 44  # With two or three hubs. One more is within the tolerance.


def wait_until_limit(network, limit_bytes):
    for hub in filter(lambda hub: hub.is_running, network.hubs):
        wait_until(lambda hub=hub: hub.get_status().retention.limit_bytes == limit_bytes)


def wait_until_pruned(network):
    """Return the IDs that remain once the hubs agree and are within the limit."""

    def get_remaining_ids():
        first, *others = (set(hub.list_segment_ids()) for hub in network.hubs)
        return len(first) <= RETAINED_COUNT + 1 and all(other == first for other in others) and first

    return wait_until(get_remaining_ids)


def publish_under_distinct_tasks(agent, prefix, count):
    receipts = [agent.publish(create_arrays(SEGMENT_BYTES), task=f"{prefix}-{index}") for index in range(count)]
    agent.flush(timeout=60)
    return {receipt.segment_id for receipt in receipts}


def test_wrong_stored_totals_prune_nothing(start_network):
    network = start_network(2, 1, hub_config=HUB_CONFIG)
    agent = network.open_agent("producer")
    segment_ids = publish_saved(agent, 10)
    for hub in network.hubs:
        totals = msgspec.msgpack.encode(Totals(10, 2**40))
        hub.execute_sql("UPDATE node_state SET value = ? WHERE key = 'catalog_totals'", totals)
        hub.restart()

    network.wait_until_listed(segment_ids + publish_saved(agent, 10))
    assert [hub.get_status().retention.pruned_count for hub in network.hubs] == [0, 0]


def test_full_network_replaces_a_dead_hub_and_raises_its_caps_without_a_prune(start_network):
    network = start_network(3, 1, hub_config=HUB_CONFIG)
    agent = network.open_agent("producer")
    wait_until_limit(network, 900_000)
    segment_ids = publish_saved(agent, RETAINED_COUNT + 1, size_bytes=SEGMENT_BYTES)
    network.wait_until_settled(segment_ids)

    network.hubs[2].kill()
    arguments = "hub", "remove", "hub-3", "--dead", "--yes"
    wait_until(lambda: network.run_admin_cli(*arguments, expected_exit_code=None).returncode == 0)
    network.run_admin_cli("hub", "add", "hub-4", "--address", network.allocate_address())
    network.register_node(network.directory / "hub-4" / "hub.toml").restart()
    for hub in filter(lambda hub: hub.is_running, network.hubs):
        hub.update_config(storage_cap="4 MB")
        hub.restart()

    wait_until_limit(network, 3_600_000)
    network.wait_until_listed(segment_ids + publish_saved(agent, 20, size_bytes=SEGMENT_BYTES))


def test_repeated_removal_with_allow_shrink_lowers_the_limit(start_network):
    network = start_network(4, 1, hub_config=HUB_CONFIG)
    wait_until_limit(network, 1_350_000)
    network.hubs[3].kill()
    arguments = "hub", "remove", "hub-4", "--dead", "--yes"
    wait_until(lambda: network.run_admin_cli(*arguments, expected_exit_code=None).returncode == 0)
    assert network.hubs[0].get_status().retention.limit_bytes == 1_350_000

    network.run_admin_cli(*arguments, "--allow-shrink")

    wait_until_limit(network, 900_000)


def test_task_names_gain_a_site_no_space_and_prunes_are_reported(start_network):
    network = start_network(2, 2, hub_config=HUB_CONFIG)
    wait_until_limit(network, 900_000)
    minority_ids = publish_saved(network.open_agent("minority"), 15, size_bytes=SEGMENT_BYTES)
    publish_under_distinct_tasks(network.open_agent("majority", "site-2"), "task", 60)

    remaining_ids = wait_until_pruned(network)
    assert remaining_ids >= set(minority_ids)
    counters = [hub.get_status().retention for hub in network.hubs]
    assert sum(item.pruned_count for item in counters) >= 75 - len(remaining_ids)
    assert all(item.unlearned_bytes == item.pruned_bytes for item in counters)
    assert any("are unlearned" in hub.log_path.read_text() for hub in network.hubs)


@pytest.mark.parametrize("site_offset_days", [0, -20])
def test_committed_segments_of_any_task_are_pruned_before_unlearned_ones(create_network, site_offset_days):
    network = create_network(2, 1, hub_config=HUB_CONFIG)
    network.sites[0].set_clock_offset(site_offset_days * 86_400)
    network.start_nodes()
    wait_until_limit(network, 900_000)
    producer, learner = network.open_agent("producer"), network.open_agent("learner")
    publish_under_distinct_tasks(producer, "old", 40)
    pull_segments(learner, 40)
    learner.commit()
    network.open_agent("latest")  # A report that names this agent follows the commit.
    for hub in network.hubs:
        channel = network.create_site_channel(network.sites[0], hub)
        wait_until(lambda call=channel.call: (report := call(GetSiteReport())) and "latest" in report.committed_cursors)

    unlearned_ids = publish_under_distinct_tasks(producer, "new", 10)
    unlearned_ids.update(publish_saved(producer, 10, "largest", SEGMENT_BYTES))

    assert wait_until_pruned(network) >= unlearned_ids
    assert [hub.get_status().retention.unlearned_count for hub in network.hubs] == [0, 0]


def test_one_capped_hub_prunes_nothing_while_the_others_have_room(start_network):
    network = start_network(3, 1)
    network.hubs[0].update_config(**HUB_CONFIG)
    network.hubs[0].restart("--allow-shrink")

    segment_ids = publish_saved(network.open_agent("producer"), 40, size_bytes=100_000)

    network.wait_until_listed(segment_ids)
    wait_until(lambda: all(len(network.list_holders(segment_id)) >= 2 for segment_id in segment_ids))
    assert network.hubs[0].get_status().replica_bytes <= 1_000_000
    network.run_admin_cli("hub", "wait", "--timeout", "30s")


def test_concurrent_downloads_leave_a_hub_within_its_cap(start_network):
    network = start_network(3, 2, use_proxy=True)
    hub, site = network.hubs[2], network.sites[1]
    hub.update_config(**HUB_CONFIG)
    hub.restart()
    site.stop()
    publish_saved(network.open_agent("producer"), 8, size_bytes=1_200_000)
    network.partition_nodes([site], network.hubs[:2])
    site.restart()

    pull_segments(network.open_agent("learner", site.name), 8)

    wait_until(lambda: (status := hub.get_status()).replica_bytes + status.cache_bytes <= 1_000_000)
    wait_until(lambda: not list(hub.data_path.glob("cache/??/*")))
