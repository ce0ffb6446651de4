"""Statements of the manual about hedges, diverted downloads, moves and download slots, on real processes."""

import contextlib

from tests.harness import compute_sorted_hashes, create_arrays, publish_saved, pull_segments, wait_until
from tests.harness.https import send_request, start_request, sum_metric
from tests.harness.waiting import TIMEOUT_SECONDS

SITE_DOWNLOAD_LIMIT = 8


def test_upload_is_saved_elsewhere_if_its_hub_freezes_midway(start_network):
    network = start_network(3, 1, use_proxy=True)
    preferred_hub, *other_hubs = network.hubs
    agent = network.open_agent("writer")
    wait_until(lambda: all(link.is_up for link in network.sites[0].get_status().links))
    network.wait_until_listed(publish_saved(agent))
    network.throttle_links(network.sites, [preferred_hub], 1_000_000)
    receipt = agent.publish(create_arrays(20_000_000), "liver")
    wait_until(preferred_hub.list_temporary_files)
    preferred_hub.pause()

    receipt.wait(timeout=TIMEOUT_SECONDS)
    assert network.list_holders(receipt.segment_id) == other_hubs


def test_large_replicas_move_to_a_hub_that_was_absent_during_their_saves(start_network):
    network = start_network(3, 1)
    absent_hub = network.hubs[2]
    absent_hub.kill()
    segment_ids = publish_saved(network.open_agent("writer"), 20, size_bytes=200_000)
    absent_hub.restart()

    wait_until(lambda: any(absent_hub in network.list_holders(segment_id) for segment_id in segment_ids))
    network.wait_until_settled(segment_ids)
    network.wait_until_verified()


def test_backlog_is_also_downloaded_from_another_hub(start_network):
    network = start_network(2, 2, use_proxy=True)
    site, size_bytes = network.sites[0], 2_000_000
    reader = network.open_agent("reader")
    site.kill()
    segment_ids = publish_saved(network.open_agent("writer", "site-2"), 16, size_bytes=size_bytes)
    network.wait_until_settled(segment_ids)
    initial_bytes = [sum_metric(hub, "transfer_bytes_total", route="download") for hub in network.hubs]
    for hub in network.hubs:
        network.proxy.limit_total_rate(site.name, hub.name, 5_000_000)
    site.restart()

    assert compute_sorted_hashes(pull_segments(reader, len(segment_ids))) == sorted(segment_ids)
    for hub, byte_count in zip(network.hubs, initial_bytes, strict=True):
        assert sum_metric(hub, "transfer_bytes_total", route="download") - byte_count >= size_bytes


def test_ninth_download_of_a_site_is_refused_while_another_site_is_served(start_network):
    network = start_network(2, 2)
    (segment_id,) = publish_saved(network.open_agent("writer"), size_bytes=40_000_000)
    channel, other_channel = (network.create_site_channel(site, network.hubs[0]) for site in network.sites)
    path = f"/v1/segments/{segment_id}"
    with contextlib.ExitStack() as stack:
        for _ in range(SITE_DOWNLOAD_LIMIT):
            connection = stack.enter_context(contextlib.closing(start_request(channel, "GET", path)))
            assert stack.enter_context(connection.getresponse()).status == 200
        assert send_request(channel, "GET", path).status == 429
        assert send_request(other_channel, "GET", path).status == 200
