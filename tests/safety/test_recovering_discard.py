"""`outbox discard` at a recovering site needs a reissued kit, and then reports that the segments need a prune."""

from tests.harness import create_arrays, create_segment, publish_saved, upload_segment, wait_until
from tests.safety.test_outbox import discard_entries


def test_discard_at_a_recovering_site_needs_a_prune_although_it_reaches_two_hubs(start_network):
    network = start_network(4, 1, use_proxy=True)
    site, new_segment = network.sites[0], create_segment()
    network.isolate_site()
    restored_id = network.open_agent("writer").publish(create_arrays(), "liver").segment_id
    site.kill()
    site.restore_data(site.back_up_data())
    network.heal_links()
    network.partition_nodes([site, *network.hubs[:2]], network.hubs[2:])  # The recovery needs three hubs.
    site.start()
    wait_until(lambda: sorted(site.get_status().waiting_for) == ["hub-3", "hub-4"])

    result = discard_entries(network, restored_id, "--timeout", "1s", expected_exit_code=1)
    assert result["discarded_ids"] == []
    assert site.find_segment_files(restored_id)

    site.reissue_agent_kit()
    assert upload_segment(site.channel, new_segment) == "queued"  # Unlike `restored_id`, it cannot have reached a hub.
    result = discard_entries(network, "--all", expected_exit_code=1)
    expected_ids = sorted([restored_id, new_segment.id])
    assert result == {"discarded_ids": expected_ids, "needs_prune_ids": expected_ids}
    assert not any(site.find_segment_files(segment_id) for segment_id in expected_ids)
    assert site.get_status().state == "recovering"

    network.heal_links()
    site.wait_until_ready()
    network.wait_until_listed(publish_saved(network.open_agent("later-writer")))
