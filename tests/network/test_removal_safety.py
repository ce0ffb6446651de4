"""Removals that would abandon a last copy or stop saving, and the return of a removed hub's segments (R13)."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayhub.errors import ConflictError
from replayhub.transport.messages.admin import LookUpSegments, PruneSegments, RemoveHub
from tests.harness import create_segment, publish_saved, upload_segment, wait_until
from tests.harness.node import flip_bit
from tests.network.test_full_disk import fill_disk, rebuild_on_small_disk  # noqa: F401


def import_directory(network, hub, *options, expected_exit_code=0):
    arguments = "hub", "import", hub.directory, "--json", *options
    return json.loads(network.run_admin_cli(*arguments, expected_exit_code=expected_exit_code).stdout)


def wait_for_links(hubs, expected_count):
    wait_until(lambda: all(sum(link.is_up for link in hub.get_status().links) == expected_count for hub in hubs))


def save_without_site(network):
    network.sites[0].stop()
    segment = create_segment()
    upload_segment(network.create_site_channel(network.sites[0], network.hubs[0]), segment)
    network.wait_until_listed([segment.id])
    network.wait_until_settled([segment.id])
    return segment


def test_last_copies_need_their_own_flag_and_can_be_imported_except_pruned_ones(start_network):
    network = start_network(4, 1, use_proxy=True)
    survivors, removed = network.hubs[:2], network.hubs[2:]
    channel = network.create_site_channel(network.sites[0], removed[0])
    network.sites[0].stop()  # Its cache would be another source.
    network.partition_nodes(removed)
    wait_for_links(network.hubs, 1)
    intact, damaged, pruned_there, pruned_here = segments = [create_segment() for _ in range(4)]
    assert [upload_segment(channel, segment) for segment in segments] == ["saved"] * 4
    removed[0].channel.call(PruneSegments([pruned_there.id], "recalled"))
    survivors[0].channel.call(PruneSegments([pruned_here.id], "recalled"))
    for hub in removed:
        hub.kill()
        hub.get_segment_path(pruned_there.id).write_bytes(b"".join(pruned_there.buffers))  # As if not yet deleted.
    removed[0].damage_segment(damaged.id)

    refusal = network.run_admin_cli("hub", "remove", "hub-3", "--dead", "--yes", expected_exit_code=1)
    assert "--abandon-last-copies" in refusal.stderr
    for hub in removed:
        network.run_admin_cli("hub", "remove", hub.name, "--dead", "--yes", "--abandon-last-copies")

    first = import_directory(network, removed[0], "--yes", expected_exit_code=1)
    assert (first["imported_count"], first["pruned_count"], list(first["errors"])) == (1, 2, [damaged.id])
    second = import_directory(network, removed[1])
    assert (second["imported_count"], second["present_count"], second["pruned_count"]) == (1, 1, 2)
    removed[1].damage_database()
    errors = import_directory(network, removed[1], expected_exit_code=1)["errors"]
    assert list(errors) == [str(removed[1].data_path / "catalog.db")]
    network.wait_until_listed([intact.id, damaged.id])
    network.wait_until_settled([intact.id, damaged.id])
    (entry,) = survivors[0].channel.call(LookUpSegments([intact.id])).live
    assert (entry.site, entry.agent) == ("site-1", "uploader")


def test_hub_refuses_to_abandon_a_listed_segment_whose_other_copy_is_gone(start_network):
    network = start_network(3, 1)
    segment = save_without_site(network)
    dead_hub = network.list_holders(segment.id)[0]
    survivors = [hub for hub in network.hubs if hub is not dead_hub]
    dead_hub.kill()
    for path in [path for hub in survivors for path in hub.find_segment_files(segment.id)]:
        path.unlink()
    wait_for_links(survivors, 1)

    with pytest.raises(ConflictError, match="last copy of 1 segment"):
        survivors[0].channel.call(RemoveHub(dead_hub.name, is_dead=True))
    survivors[0].channel.call(RemoveHub(dead_hub.name, is_dead=True, abandon_last_copies=True))

    assert import_directory(network, dead_hub)["imported_count"] == 1
    network.wait_until_verified()


def test_import_replaces_damaged_replicas(start_network):
    network = start_network(3, 1)
    segment = save_without_site(network)
    dead_hub, holder = network.list_holders(segment.id)
    dead_hub.kill()
    for path in [path for hub in network.hubs if hub.is_running for path in hub.find_segment_files(segment.id)]:
        flip_bit(path)

    assert import_directory(network, dead_hub)["imported_count"] == 1
    assert holder.read_segment(segment.id) == b"".join(segment.buffers)


def abandon_prune(start_network):
    network = start_network(4, 1, use_proxy=True)
    segment_ids = publish_saved(network.open_agent("writer"), 2)
    network.wait_until_listed(segment_ids)
    network.partition_nodes(removed := network.hubs[2:])
    wait_for_links(network.hubs, 1)
    removed[0].channel.call(PruneSegments(segment_ids[:1], "recalled"))
    for hub in removed:
        hub.kill()
        network.hubs[0].channel.call(RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))
    return network, removed[0], segment_ids[0]


def test_import_names_listed_segments_whose_prune_was_abandoned(start_network):
    network, removed_hub, pruned_id = abandon_prune(start_network)

    assert list(import_directory(network, removed_hub, expected_exit_code=1)["errors"]) == [pruned_id]
    network.hubs[0].channel.call(PruneSegments([pruned_id], "recalled"))
    assert import_directory(network, removed_hub)["errors"] == {}


def test_import_applies_an_abandoned_prune(start_network):
    network, removed_hub, pruned_id = abandon_prune(start_network)

    assert import_directory(network, removed_hub, "--yes")["applied_prune_count"] == 1

    [listed_id] = network.hubs[0].list_segment_ids()
    assert listed_id != pruned_id
    assert "recalled" in network.run_admin_cli("audit").stdout
    assert import_directory(network, removed_hub)["applied_prune_count"] == 0


def test_removal_that_does_not_fit_is_refused_and_a_stop_is_reported(start_network, rebuild_on_small_disk):  # noqa: F811
    network = start_network(3, 1)
    small_hub, agent = network.hubs[2], network.open_agent("writer")
    rebuild_on_small_disk(small_hub)
    ballast_path = small_hub.data_path / "ballast"
    ballast_path.write_bytes(bytes(small_hub.get_status().free_bytes - 2**26 - 10**7))
    publish_saved(agent, 20, size_bytes=10**6)

    assert "do not fit" in network.run_admin_cli("hub", "remove", "hub-1", "--yes", expected_exit_code=1).stderr
    publish_saved(agent)

    network.hubs[0].kill()
    fill_disk(ballast_path)
    wait_until(lambda: not small_hub.get_status().is_accepting)
    for command in (["status", "--check"], ["doctor"]):
        output = network.run_admin_cli(*command, expected_exit_code=1).stdout
        assert "Saving has stopped" in output
        assert "hub-3 is full" in output


def test_concurrent_removals_at_different_hubs_leave_two_hubs_saving(start_network):
    network = start_network(3, 1)
    agent = network.open_agent("writer")
    segment_ids = publish_saved(agent, 10)

    def remove_hub(hub):
        with contextlib.suppress(ConflictError):
            hub.channel.call(RemoveHub(hub.name))

    with ThreadPoolExecutor() as executor:
        list(executor.map(remove_hub, network.hubs[:2]))

    segment_ids += publish_saved(agent, 10)
    wait_until(lambda: sum(hub.get_status().state == "ready" for hub in network.hubs) >= 2)
    network.wait_until_listed(segment_ids, network.hubs[2:])


def test_drain_is_cancelled_and_repeated(start_network):
    network = start_network(3, 1, use_proxy=True)
    hub = network.hubs[0]
    segment_ids = publish_saved(network.open_agent("writer"), 20, size_bytes=10**6)
    network.wait_until_settled(segment_ids)
    for other in network.hubs:
        for path in list(other.data_path.glob("cache/??/*")):
            path.unlink()
    network.throttle_links(network.hubs, network.hubs, 100_000)

    with ThreadPoolExecutor() as executor:
        removal = executor.submit(network.run_admin_cli, "hub", "remove", hub.name, "--yes", expected_exit_code=1)
        wait_until(lambda: hub.get_status().state == "leaving")
        network.run_admin_cli("hub", "cancel-drain", hub.name, "--reason", "wrong hub")
        assert "cancelled its drain: wrong hub" in removal.result().stderr
    network.heal_links()
    hub.restart()
    assert hub.get_status().state == "ready"

    network.run_admin_cli("hub", "remove", hub.name, "--yes")
    hub.kill()
    network.wait_until_settled(segment_ids)
    assert "already removed" in network.run_admin_cli("hub", "cancel-drain", hub.name, expected_exit_code=1).stderr
