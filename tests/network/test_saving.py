"""P1: a segment is saved only on two hubs, and its site keeps it until then."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import replayhub
from tests.harness import (
    create_arrays,
    create_segment,
    get_sorted_ids,
    publish_saved,
    pull_segments,
    upload_segment,
    wait_until,
)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_nothing_is_saved_or_listed_with_one_hub(start_network, fault):
    network = start_network(3, 1)
    for hub in network.hubs[1:]:
        getattr(hub, fault)()
    agent = network.open_agent("producer")
    receipt = agent.publish(create_arrays(), task="liver")

    with pytest.raises(TimeoutError):
        receipt.wait(timeout=2)
    with pytest.raises(TimeoutError):
        agent.flush(timeout=0.2)
    assert receipt.status == "queued"
    assert network.hubs[0].list_segment_ids() == network.sites[0].list_segment_ids() == []

    network.hubs[1].restart()
    receipt.wait(timeout=60)
    assert network.list_holders(receipt.segment_id) == network.hubs[:2]


def test_upload_stops_waiting_for_a_silent_hub_once_another_returns(start_network):
    network = start_network(3, 1, use_proxy=True)
    hub, returning_hub, silent_hub = network.hubs
    channel, segment = network.create_site_channel(network.sites[0], hub), create_segment(4_000_000)
    wait_until(lambda: all(link.is_up for link in hub.get_status().links))
    network.partition_nodes([returning_hub])
    network.throttle_links([hub], [silent_hub], 100_000)

    with ThreadPoolExecutor(1) as executor:
        upload = executor.submit(upload_segment, channel, segment)
        wait_until(silent_hub.list_temporary_files)
        silent_hub.pause()
        wait_until(lambda: not any(link.is_up for link in hub.get_status().links))
        network.heal_links()
        assert upload.result() == "saved"


def test_outbox_survives_sigkill(start_network):
    network = start_network(2, 2, use_proxy=True)
    site = network.sites[0]
    agent = network.open_agent("producer")
    network.partition_nodes([site])
    receipts = [agent.publish(create_arrays(), task="liver") for _ in range(20)]

    site.kill()
    network.heal_links()
    site.restart()

    agent.flush(timeout=60)
    assert {receipt.status for receipt in receipts} == {"saved"}
    segments = pull_segments(network.open_agent("consumer", "site-2"), 20)
    assert get_sorted_ids(segments) == sorted(receipt.segment_id for receipt in receipts)


def test_site_that_starts_without_hubs_accepts_publications(create_network):
    network = create_network(2, 1)
    network.sites[0].start()
    receipt = network.open_agent("producer").publish(create_arrays(), task="liver")
    assert receipt.status == "queued"
    network.start_nodes()
    receipt.wait(timeout=60)


def test_concurrent_duplicate_uploads_give_one_entry_and_one_delivery(start_network):
    network = start_network(3, 2)
    channels = [network.create_site_channel(site, hub) for site, hub in zip(network.sites, network.hubs, strict=False)]
    segments = [create_segment() for _ in range(20)]
    with ThreadPoolExecutor(2) as executor:
        for segment in segments:
            assert list(executor.map(upload_segment, channels, [segment] * 2)) == ["saved", "saved"]

    network.wait_until_listed(get_sorted_ids(segments))
    assert get_sorted_ids(network.open_agent("consumer").pull()) == get_sorted_ids(segments)
    network.wait_until_settled(get_sorted_ids(segments))
    assert {hub.get_status().segment_count for hub in network.hubs} == {20}


def test_duplicate_saved_across_a_partition_is_not_delivered_again(start_network):
    network = start_network(4, 2, use_proxy=True)
    consumer = network.open_agent("consumer")
    producers = [network.open_agent("producer", site.name) for site in network.sites]
    network.partition_nodes([*network.hubs[::2], network.sites[0]])
    arrays = create_arrays()
    for producer in producers:
        producer.publish(arrays, task="liver").wait(timeout=60)
    later_ids = publish_saved(producers[1])
    (duplicate,) = pull_segments(consumer, 1)
    consumer.commit()

    network.heal_links()

    network.wait_until_listed([duplicate.id, *later_ids])
    assert get_sorted_ids(consumer.pull()) == get_sorted_ids(producers[0].pull()) == later_ids
    assert list(producers[1].pull()) == []


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_uploads_and_downloads_bypass_a_failed_hub(start_network, fault):
    network = start_network(3, 2, site_config={"preferred_hub": "hub-1"})
    getattr(network.hubs[0], fault)()
    segment_ids = publish_saved(network.open_agent("producer"), 10)
    assert get_sorted_ids(pull_segments(network.open_agent("consumer", "site-2"), 10)) == sorted(segment_ids)


def test_full_outbox_refuses_and_evicts_nothing(start_network):
    network = start_network(2, 1, site_config={"outbox_size": "1 MB"}, use_proxy=True)
    agent = network.open_agent("producer")
    network.partition_nodes(network.sites)
    queued_ids = [agent.publish(create_arrays(300_000), task="liver").segment_id for _ in range(3)]
    with pytest.raises(replayhub.OutboxFullError):
        network.open_agent("second", timeout=1).publish(create_arrays(300_000), task="liver")

    with ThreadPoolExecutor(1) as executor:
        blocked_publication = executor.submit(publish_saved, agent, size_bytes=300_000)
        network.heal_links()
        network.wait_until_listed(queued_ids + blocked_publication.result())


def test_40_mb_segments_reach_local_and_remote_agents(start_network):
    network = start_network(3, 2)
    producer = network.open_agent("producer")
    published = [create_arrays(40_000_000) for _ in range(3)]
    arrays_by_id = {producer.publish(arrays, task="liver").segment_id: arrays for arrays in published}

    for name, kit in ("local", network.get_agent_kit("site-2")), ("remote", network.create_remote_kit("site-2")):
        segments = pull_segments(network.open_agent(name, kit=kit), 3)
        assert get_sorted_ids(segments) == sorted(arrays_by_id)
        for segment in segments:
            assert np.array_equal(segment.arrays["observation"], arrays_by_id[segment.id]["observation"])
