"""Hubs stay within their caps by pruning fairly, and a fault makes them prune no more (R10)."""

import numpy as np
import pytest

from replayhub.errors import StorageFullError
from tests.harness import create_arrays, create_segment, publish_saved, run_cli, upload_segment, wait_until
from tests.harness.background import repeat_in_background

CAP_BYTES = 1_000_000
HUB_CONFIG = {"storage_cap": f"{CAP_BYTES} B", "repair_delay": "1s"}
SEGMENT_BYTES = 20_000


def assert_within_caps(network):
    for hub in network.hubs:
        status = hub.get_status()
        assert status.replica_bytes <= CAP_BYTES


def test_ten_times_the_caps_flow_and_minorities_keep_their_segments(start_network):
    network = start_network(3, 2, hub_config=HUB_CONFIG)
    fast_agent, slow_agent = network.open_agent("fast"), network.open_agent("slow", "site-2")
    rare_ids = publish_saved(fast_agent, 4, "rare", SEGMENT_BYTES)
    slow_ids = publish_saved(slow_agent, 4, "liver", SEGMENT_BYTES)
    upload_count = 10 * len(network.hubs) * CAP_BYTES // SEGMENT_BYTES

    with repeat_in_background(lambda: assert_within_caps(network)):
        receipts = [fast_agent.publish(create_arrays(SEGMENT_BYTES), task="liver") for _ in range(upload_count)]
        fast_agent.flush(timeout=300)

    for hub in network.hubs:
        wait_until(lambda hub=hub: set(hub.list_segment_ids()) >= {*rare_ids, *slow_ids})
        assert receipts[0].segment_id not in hub.list_segment_ids()
    wait_until(lambda: not any(hub.get_status().repair_backlog_count for hub in network.hubs))
    for hub in network.hubs:
        hub.stop()
        assert sum(path.stat().st_size for path in hub.data_path.glob("*/*/*")) <= CAP_BYTES  # The cache too.


@pytest.mark.parametrize("fault", ["partition", "dead_hub"])
def test_fault_prunes_nothing_that_a_healthy_network_keeps(start_network, fault):
    """The uploads fit four hubs. Two hubs cannot hold them, and three only in their headroom."""
    network = start_network(4, 1, hub_config=HUB_CONFIG, use_proxy=True)
    if fault == "partition":
        network.partition_nodes(network.hubs[2:])
    else:
        network.hubs[3].kill()
    agent = network.open_agent("producer")
    # Fixed contents give fixed IDs, and so the same home hubs in every run.
    receipts = [agent.publish({"x": np.full(SEGMENT_BYTES, index, np.uint8)}, task="liver") for index in range(55)]

    if fault == "partition":
        wait_until(lambda: network.hubs[0].get_status().segment_bytes > 0.9 * CAP_BYTES)
        with pytest.raises(TimeoutError):
            agent.flush(timeout=2)
    else:
        agent.flush(timeout=60)
    network.heal_links()
    network.start_nodes()
    agent.flush(timeout=60)

    segment_ids = [receipt.segment_id for receipt in receipts]
    network.wait_until_settled(segment_ids)
    network.wait_until_listed(segment_ids)
    assert_within_caps(network)


def test_refusing_one_large_segment_does_not_stop_small_ones(start_network):
    network = start_network(2, 1, hub_config=HUB_CONFIG)
    site = network.sites[0]
    with pytest.raises(StorageFullError):
        upload_segment(network.create_site_channel(site, network.hubs[0]), create_segment(2 * CAP_BYTES))
    network.hubs[1].restart()  # Both nodes now know only the state that hub-1 has after the refusal.
    site.restart()

    network.wait_until_listed(publish_saved(network.open_agent("producer")))


def test_cap_that_would_prune_at_once_needs_allow_shrink(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"), 10, size_bytes=CAP_BYTES // 5)
    network.wait_until_listed(segment_ids)
    hub = network.hubs[0]
    hub.stop()
    hub.update_config(**HUB_CONFIG)

    assert "--allow-shrink" in run_cli("hub", "serve", hub.config_path, expected_exit_code=1).stderr
    assert network.hubs[1].list_segment_ids() == sorted(segment_ids)

    hub.restart("--allow-shrink")
    wait_until(lambda: network.sites[0].get_status().segment_count == 4)
