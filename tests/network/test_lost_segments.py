"""A segment that lacks copies fails every check, and repair restores it from any copy to any hub with space."""

import json
import resource
import shutil
from pathlib import Path

import pytest

from replayhub.client.listing import iterate_pages
from replayhub.node.placement import Placement
from replayhub.store.files import CATALOG_RESERVE_BYTES
from replayhub.transport.messages.admin import ScrubReplicas
from replayhub.transport.messages.base import Upload
from tests.harness import (
    create_arrays,
    create_segment,
    get_sorted_ids,
    publish_saved,
    pull_segments,
    upload_segment,
    wait_until,
)
from tests.harness.stored_files import create_transitions, serialize_arrays
from tests.network.test_full_disk import rebuild_on_small_disk  # noqa: F401

CHECK_COMMANDS = (["status", "--check"], ["doctor"], ["hub", "wait", "--timeout", "0.1s"])


def destroy_replicas(network, holders, segment_id):
    """Damage all replicas before any hub can notice it, and repair its replica from another."""
    with network.pause_background_checks():
        for hub in holders:
            hub.damage_segment(segment_id)
        for hub in holders:
            list(iterate_pages(hub.channel.call, ScrubReplicas()))


def delete_cached_copies(nodes, segment_id):
    for node in nodes:
        node.get_segment_path(segment_id, "cache").unlink(missing_ok=True)


def limit_file_size(node, size_bytes):
    resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))


def run_checks(network, expected_exit_code):
    return [network.run_admin_cli(*command, expected_exit_code=expected_exit_code).stdout for command in CHECK_COMMANDS]


def list_lost_ids(network):
    return sorted({item for hub in network.hubs if hub.is_running for item in hub.get_status().lost_ids})


@pytest.mark.parametrize("source", ["publication", "backup"])
def test_segment_without_a_copy_is_named_as_lost_and_delivered_when_it_returns(start_network, source):
    network = start_network(3, 2, site_config={"prefetch_tasks": []}, can_pause_checks=True)
    producer, arrays = network.open_agent("producer"), create_arrays()
    segment_id = producer.publish(arrays, task="liver").segment_id
    producer.flush()
    network.wait_until_settled([segment_id])
    replica_path = network.list_holders(segment_id)[0].get_segment_path(segment_id)
    backup_path = Path(shutil.copy(replica_path, network.directory))
    delete_cached_copies(network.nodes.values(), segment_id)
    destroy_replicas(network, network.list_holders(segment_id), segment_id)

    wait_until(lambda: segment_id in network.run_admin_cli("status").stdout)
    assert all("lost" in output and segment_id in output for output in run_checks(network, expected_exit_code=1))
    learner = network.open_agent("learner", "site-2")
    assert list(learner.pull(timeout=3600)) == []  # Waiting for the segment would exceed the timeout of the test.

    if source == "backup":
        backup_path.rename(replica_path)
    else:
        producer.publish(arrays, task="liver")
    assert get_sorted_ids(pull_segments(learner, 1)) == [segment_id]
    network.run_admin_cli("hub", "wait", "--timeout", "60s")


@pytest.mark.parametrize("role", ["hub", "site"])
def test_cached_copy_restores_destroyed_replicas(start_network, role):
    network = start_network(3, 1, can_pause_checks=True)
    producer = network.open_agent("producer")
    placement = Placement({hub.name: 1 for hub in network.hubs})
    while "hub-1" in placement.select_homes(segment_id := publish_saved(producer)[0]):
        pass
    producer.flush()
    network.wait_until_settled([segment_id])
    # Whichever hub saved the segment, hub-1 keeps this upload in its cache after evicting the surplus replica.
    content = network.sites[0].read_segment(segment_id, "cache")
    channel = network.create_site_channel(network.sites[0], network.hubs[0])
    wait_until(lambda: channel.put_segment(Upload(segment_id, len(content)), [content]))
    wait_until(network.hubs[0].get_segment_path(segment_id, "cache").exists)
    network.wait_until_settled([segment_id])
    delete_cached_copies([node for node in network.nodes.values() if node.role != role], segment_id)

    destroy_replicas(network, network.list_holders(segment_id), segment_id)

    network.wait_until_settled([segment_id])
    network.run_admin_cli("verify")


@pytest.mark.parametrize("fault", ["wiped", "removed"])
def test_loss_of_both_holders_is_found_without_any_replica_row(start_network, fault):
    network = start_network(4, 1)
    producer, failed_hubs = network.open_agent("producer"), network.hubs[2:]
    placement = Placement({hub.name: 1 for hub in network.hubs})
    segment_ids, affected_ids = [], []
    while len(affected_ids) < 2:
        segment_ids += publish_saved(producer, 8)
        affected_ids = sorted(item for item in segment_ids if set(placement.select_homes(item)) == {"hub-3", "hub-4"})
    producer.flush()
    wait_until(lambda: all(network.list_holders(item) == failed_hubs for item in affected_ids))
    network.wait_until_settled(segment_ids)
    cached_id, *lost_ids = affected_ids
    delete_cached_copies(network.hubs, cached_id)
    for segment_id in lost_ids:
        delete_cached_copies(network.nodes.values(), segment_id)

    for hub in failed_hubs:
        hub.wipe_data()
    wait_until(lambda: all(sum(link.is_up for link in hub.get_status().links) == 1 for hub in network.hubs[:2]))
    for hub in failed_hubs:
        if fault == "wiped":
            hub.start("--rebuild")
        else:
            network.run_admin_cli("hub", "remove", hub.name, "--dead", "--abandon-last-copies", "--yes")

    wait_until(lambda: len(network.list_holders(cached_id)) >= 2)
    wait_until(lambda: list_lost_ids(network) == lost_ids)
    status = json.loads(network.run_admin_cli("status", "--check", "--json", expected_exit_code=1).stdout)
    assert all(segment_id in " ".join(status["problems"]) for segment_id in lost_ids)
    network.run_admin_cli("prune", *lost_ids, "--reason", "lost", "--yes")
    network.run_admin_cli("hub", "wait", "--timeout", "60s")


def test_single_copy_fails_every_check_until_a_hub_can_store_the_second(start_network):
    network = start_network(3, 1, can_pause_checks=True)
    (segment_id,) = publish_saved(network.open_agent("producer"), size_bytes=32_000_000)
    network.wait_until_settled([segment_id])
    holder, home = network.list_holders(segment_id)
    (substitute,) = (hub for hub in network.hubs if hub not in (holder, home))
    for hub in (home, substitute):  # They report free space, and fail to write the replica.
        limit_file_size(hub, 30_000_000)

    destroy_replicas(network, [home], segment_id)

    wait_until(lambda: holder.get_status().under_replicated_count)
    assert all("second copy" in output for output in run_checks(network, expected_exit_code=1))
    limit_file_size(substitute, resource.RLIM_INFINITY)
    wait_until(lambda: set(network.list_holders(segment_id)) == {holder, substitute})
    network.run_admin_cli("hub", "wait", "--timeout", "60s")


def test_repair_skips_a_hub_whose_free_space_is_just_under_the_segment_size(start_network, rebuild_on_small_disk):  # noqa: F811
    network = start_network(4, 1, hub_config={"repair_delay": "1s"})
    segment = create_segment(50_000_000)
    ranking = Placement({hub.name: 1 for hub in network.hubs}).rank_hubs(segment.id)
    holder, stopped, nearly_full, substitute = (network.nodes[name] for name in ranking)
    rebuild_on_small_disk(nearly_full)
    filler_bytes = nearly_full.get_status().free_bytes - CATALOG_RESERVE_BYTES - 47_000_000
    (nearly_full.data_path / "filler").write_bytes(bytes(filler_bytes))
    assert upload_segment(network.create_site_channel(network.sites[0], holder), segment) == "saved"
    network.wait_until_settled([segment.id])

    stopped.kill()

    wait_until(lambda: set(network.list_holders(segment.id)) == {holder, substitute})


def test_decoded_backup_restores_a_lost_compressed_segment(start_network):
    network = start_network(2, 1, can_pause_checks=True)
    network.open_agent("producer").publish(arrays := create_transitions(), "liver").wait()
    segment_id, data = serialize_arrays(arrays)
    network.sites[0].kill()
    destroy_replicas(network, network.hubs, segment_id)
    wait_until(lambda: all(segment_id in hub.get_status().lost_ids for hub in network.hubs))

    (backup_path := network.directory / "backup").write_bytes(data)
    backup_path.rename(network.hubs[0].get_segment_path(segment_id))

    wait_until(lambda: all(hub.has_intact_segment(segment_id) for hub in network.hubs))
    wait_until(lambda: [hub.get_status().replica_bytes for hub in network.hubs] == [len(data)] * 2)
