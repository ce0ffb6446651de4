"""Public reports of corruption on one node that destroyed acknowledged data."""

import os

import pytest

from tests.harness import compute_sorted_hashes, publish_saved, pull_segments, wait_until


@pytest.mark.parametrize("remaining_bytes", [0, 10_000])
def test_truncated_catalog_deletes_no_segment_file(start_network, remaining_bytes):
    """NATS took the intact files of a stream with corrupt metadata for orphans, and removed them.

    https://github.com/nats-io/nats-server/issues/7556
    """
    network = start_network(3, 2, hub_config={"scrub_interval": "1s"}, site_config={"prefetch_tasks": []})
    [segment_id] = publish_saved(network.open_agent("producer"))
    network.wait_until_settled([segment_id])
    hub, partner = network.list_holders(segment_id)
    partner.kill()
    hub.stop()
    expected_bytes, log_length = hub.read_segment(segment_id), len(hub.log_path.read_text())
    os.truncate(hub.data_path / "catalog.db", remaining_bytes)

    hub.start()

    wait_until(lambda: hub.get_status().waiting_for == [partner.name] and hub.get_status().replica_count == 1)
    assert hub.get_status().state == "recovering"
    assert ("catalog is damaged" if remaining_bytes else "recover") in hub.log_path.read_text()[log_length:]
    assert hub.read_segment(segment_id) == expected_bytes
    partner.get_segment_path(segment_id).unlink()  # Only the damaged hub's copy can now reach the agent.
    network.start_nodes()
    assert compute_sorted_hashes(pull_segments(network.open_agent("learner", "site-2"), 1)) == [segment_id]
    network.wait_until_settled([segment_id])


def test_flipped_bit_in_one_replica_is_quarantined_and_replaced(start_network):
    """NATS lost acknowledged records after single-bit errors on a minority of its nodes.

    https://github.com/nats-io/nats-server/issues/7549
    """
    network = start_network(3, 2, site_config={"prefetch_tasks": []}, use_proxy=True, can_pause_checks=True)
    [segment_id] = publish_saved(network.open_agent("producer"))
    network.wait_until_settled([segment_id])
    hub = network.list_holders(segment_id)[0]
    network.partition_nodes(network.sites[1:], [other for other in network.hubs if other is not hub])

    with network.pause_background_checks():
        hub.damage_segment(segment_id)
        damaged_bytes = hub.get_segment_path(segment_id).read_bytes()
        assert compute_sorted_hashes(pull_segments(network.open_agent("learner", "site-2"), 1)) == [segment_id]
        wait_until(lambda: hub.has_intact_segment(segment_id))

    assert (hub.data_path / "segments" / "quarantine" / segment_id).read_bytes() == damaged_bytes
