"""P5: a pruned segment never reappears."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayhub.errors import SegmentPrunedError, UnavailableError
from replayhub.transport.messages.admin import PruneSegments, ScrubReplicas
from replayhub.transport.messages.agent import ListPruned
from tests.harness import (
    create_arrays,
    create_segment,
    get_sorted_ids,
    publish_saved,
    pull_segments,
    upload_segment,
    wait_until,
)

DAY_SECONDS = 86_400


def save_segments(network, size_bytes=1000):
    """Return a saved segment to prune, and the IDs of others that must remain."""
    segment = create_segment(size_bytes)
    upload_segment(network.sites[0].channel, segment)
    kept_ids = sorted(publish_saved(network.open_agent("producer"), 3))
    network.wait_until_listed([segment.id, *kept_ids])
    network.wait_until_settled([segment.id, *kept_ids])
    return segment, kept_ids


def prune_segment(hub, segment_id):
    wait_until(lambda: any(link.is_up for link in hub.get_status().links))
    hub.channel.call(PruneSegments([segment_id], "consent withdrawn"))


def wait_until_collected(nodes, segment_id):
    for node in nodes:
        wait_until(
            lambda node=node: segment_id not in node.list_segment_ids() and not node.find_segment_files(segment_id)
        )


def assert_pruned_everywhere(network, segment_id, kept_ids):
    network.wait_until_listed(kept_ids)
    wait_until(lambda: not any(node.list_temporary_files() for node in network.nodes.values()))
    wait_until_collected(network.nodes.values(), segment_id)
    for node in network.nodes.values():
        with pytest.raises(SegmentPrunedError), node.channel.get_segment(segment_id):
            pass
    for site in network.sites:
        assert get_sorted_ids(network.open_agent("auditor", site.name).pull()) == kept_ids


def test_prune_reaches_agents_and_refuses_a_reupload(start_network):
    network = start_network(3, 2)
    segment, kept_ids = save_segments(network)
    learner = network.open_agent("learner", "site-2")
    state = learner.state_dict()
    pull_segments(learner, 4)
    channels = [network.create_site_channel(network.sites[0], hub) for hub in network.hubs]

    prune_segment(network.hubs[0], segment.id)

    with pytest.raises(SegmentPrunedError):
        upload_segment(channels[0], segment)
    wait_until_collected(network.nodes.values(), segment.id)
    for node in network.nodes.values():
        node.kill()
    network.start_nodes()
    for channel in channels + [site.channel for site in network.sites]:
        with pytest.raises(SegmentPrunedError):
            upload_segment(channel, segment)
    assert_pruned_everywhere(network, segment.id, kept_ids)
    learner.load_state_dict(state)
    assert get_sorted_ids(learner.pull()) == kept_ids
    assert (pruned := learner.list_pruned()) == [(segment.id, "consent withdrawn")]
    assert learner.list_pruned(since=pruned.position) == []


def test_segment_pruned_during_a_pull_is_not_yielded(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"), 5)
    network.wait_until_listed(segment_ids)
    pull = network.open_agent("learner").pull()
    next(pull)

    network.hubs[0].channel.call(PruneSegments(segment_ids, "consent withdrawn"))

    for segment_id in segment_ids:
        wait_until_collected(network.sites, segment_id)
    assert (list(pull), pull.pending_count) == ([], 0)


@pytest.mark.parametrize(("is_collected", "skew_days"), [(False, 0), (True, 0), (True, 40)])
def test_partitioned_holders_that_save_it_again_do_not_resurrect_it(create_network, is_collected, skew_days):
    network = create_network(4, 1, use_proxy=True)
    for index, node in enumerate(network.nodes.values()):
        node.set_clock_offset((-1) ** index * index * skew_days * DAY_SECONDS)
    network.start_nodes()
    segment, kept_ids = save_segments(network)
    holders = network.list_holders(segment.id)
    others = [hub for hub in network.hubs if hub not in holders]
    network.partition_nodes(others)

    prune_segment(others[0], segment.id)
    assert upload_segment(network.create_site_channel(network.sites[0], holders[0]), segment) == "saved"
    if is_collected:
        wait_until_collected(others, segment.id)
        for hub in others:
            hub.restart()
    network.heal_links()

    assert_pruned_everywhere(network, segment.id, kept_ids)


def test_prune_wins_over_an_add_with_a_later_timestamp(create_network):
    network = create_network(4, 1, use_proxy=True)
    for hub, skew_days in zip(network.hubs, (400, 400, -400, -400), strict=True):
        hub.set_clock_offset(skew_days * DAY_SECONDS)
    network.start_nodes()
    network.partition_nodes(network.hubs[2:])
    segment = create_segment()
    prune_segment(network.hubs[2], segment.id)
    upload_segment(network.sites[0].channel, segment)
    network.wait_until_listed([segment.id], network.sites)

    network.heal_links()

    assert_pruned_everywhere(network, segment.id, [])
    (prune,) = network.sites[0].channel.call(ListPruned()).prunes
    assert prune.time < time.time() - 399 * DAY_SECONDS  # The skew applied.


@pytest.mark.parametrize("is_collected", [False, True])
def test_two_restored_hubs_list_nothing_until_they_learn_the_prune(start_network, is_collected):
    network = start_network(4, 1, use_proxy=True)
    segment, kept_ids = save_segments(network)
    holders = network.list_holders(segment.id)
    others = [hub for hub in network.hubs if hub not in holders]
    backup_paths = {hub: hub.back_up_data() for hub in holders}
    prune_segment(others[0], segment.id)
    if is_collected:
        wait_until_collected(network.nodes.values(), segment.id)

    network.partition_nodes(holders, others)
    for hub in holders:
        hub.restore_data(backup_paths[hub])
    for hub in holders:
        hub.start()

    for hub in holders:  # They have synced with each other, which is not enough.
        wait_until(lambda hub=hub: hub.get_status().waiting_for == [other.name for other in others])
        with pytest.raises(UnavailableError, match="recovering"):
            hub.list_segment_ids()
        with pytest.raises(UnavailableError, match="recovering"), hub.channel.get_segment(segment.id):
            pass
    network.heal_links()
    for hub in holders:
        assert wait_until(hub.list_segment_ids) == kept_ids
    assert_pruned_everywhere(network, segment.id, kept_ids)


def test_old_outbox_does_not_resurrect_it(start_network):
    network = start_network(2, 1, use_proxy=True)
    site = network.sites[0]
    network.partition_nodes([site])
    receipt = network.open_agent("producer").publish(create_arrays(), task="liver")
    site.kill()
    backup_path = site.back_up_data()
    network.heal_links()
    site.restart()
    receipt.wait(timeout=60)
    prune_segment(network.hubs[0], receipt.segment_id)

    for _ in range(2):  # The second restore follows the collection.
        site.restore_data(backup_path)
        assert site.get_segment_path(receipt.segment_id).exists()
        site.restart()
        with pytest.raises(SegmentPrunedError):
            receipt.wait(timeout=60)
        assert_pruned_everywhere(network, receipt.segment_id, [])


def test_upload_in_flight_does_not_resurrect_it(start_network):
    network = start_network(2, 1, use_proxy=True)
    network.throttle_links(network.sites, network.hubs, 200_000)
    receipt = network.open_agent("producer").publish(create_arrays(8_000_000), task="liver")
    wait_until(network.hubs[0].list_temporary_files)

    prune_segment(network.hubs[1], receipt.segment_id)
    network.heal_links()

    with pytest.raises(SegmentPrunedError):
        receipt.wait(timeout=60)
    assert_pruned_everywhere(network, receipt.segment_id, [])


@pytest.mark.parametrize("transfer", ["download", "repair"])
def test_transfer_in_flight_does_not_resurrect_it(start_network, transfer):
    network = start_network(2, 2, site_config={"prefetch_tasks": []}, use_proxy=True)
    segment, kept_ids = save_segments(network, 8_000_000)
    receiver = network.sites[1] if transfer == "download" else network.hubs[1]
    network.throttle_links([receiver], network.hubs, 200_000)

    def is_receiving_large_segment():
        with contextlib.suppress(FileNotFoundError):  # The file of a small segment was renamed.
            return any(path.stat().st_size > 100_000 for path in receiver.list_temporary_files())

    with ThreadPoolExecutor(1) as executor:
        if transfer == "download":  # A pull lasts for as long as its download makes progress.
            pull = executor.submit(list, network.open_agent("learner", receiver.name).pull(timeout=60))
        else:
            receiver.wipe_data()
            receiver.restart("--rebuild")
        wait_until(is_receiving_large_segment)

        prune_segment(network.hubs[0], segment.id)
        network.wait_until_listed(kept_ids)
        network.heal_links()

    if transfer == "download":
        assert get_sorted_ids(pull.result()) == kept_ids
    assert_pruned_everywhere(network, segment.id, kept_ids)


def test_prune_deletes_quarantined_bytes(start_network):
    network = start_network(2, 1, can_pause_checks=True)
    segment, kept_ids = save_segments(network)
    hub = network.hubs[0]
    with network.pause_background_checks():
        hub.damage_segment(segment.id)
        assert hub.channel.call(ScrubReplicas()).faulty_ids == [segment.id]

    prune_segment(hub, segment.id)

    assert_pruned_everywhere(network, segment.id, kept_ids)


def test_prune_deletes_a_quarantined_outbox_file(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, segment = network.sites[0], create_segment()
    network.isolate_site()
    upload_segment(site.channel, segment)
    site.damage_segment(segment.id)
    network.heal_links()
    wait_until(lambda: [path.parent.name for path in site.find_segment_files(segment.id)] == ["quarantine"])

    prune_segment(network.hubs[0], segment.id)

    assert_pruned_everywhere(network, segment.id, [])
