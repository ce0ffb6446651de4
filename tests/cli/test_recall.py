"""A prune by selectors succeeds only with evidence that its hub lists every saved segment."""

from replayhub.transport.messages.admin import RemoveHub
from tests.harness import create_segment, upload_segment, wait_until
from tests.network.test_removal_safety import wait_for_links

RECALL = "prune", "--site", "site-1", "--hub", "hub-1", "--reason", "recalled", "--yes"
CONFIRMATION = "prune", "--site", "site-1", "--hub", "hub-1", "--dry-run", "--expect-count", 0


def save_segment(network, hub):
    segment = create_segment()
    assert upload_segment(network.create_site_channel(network.sites[0], hub), segment) == "saved"
    return segment.id


def test_recall_in_a_partition_prunes_what_it_finds_and_names_the_other_hubs(start_network):
    network = start_network(4, 1, use_proxy=True)
    network.partition_nodes(network.hubs[2:])
    wait_for_links(network.hubs, 1)
    for hub in network.hubs[0], network.hubs[2]:
        save_segment(network, hub)

    recall, confirmation = (network.run_admin_cli(*item, expected_exit_code=1) for item in (RECALL, CONFIRMATION))

    assert "Pruned 1 segment." in recall.stdout
    assert all("hub-3, hub-4" in result.stderr for result in (recall, confirmation))
    network.hubs[3].kill()
    network.heal_links()
    wait_for_links(network.hubs[:3], 2)
    recall = network.run_admin_cli(*RECALL, expected_exit_code=1)
    assert "Pruned 1 segment." in recall.stdout
    assert "unlisted uploads of the selected sites: hub-4." in recall.stderr
    network.hubs[3].start()
    wait_until(lambda: network.hubs[3].get_status().state == "ready")
    wait_for_links(network.hubs, 3)
    network.run_admin_cli(*CONFIRMATION)


def test_recovering_hub_is_no_evidence_for_a_recall(start_network):
    network = start_network(4, 1)
    recovering, offline = network.hubs[2:]
    offline.kill()
    recovering.wipe_data()
    recovering.start("--rebuild")
    wait_until(lambda: recovering.get_status().waiting_for == [offline.name])

    assert "hub-3, hub-4" in network.run_admin_cli(*CONFIRMATION, expected_exit_code=1).stderr


def test_recall_needs_a_hub_that_has_not_synced_since_its_partner_was_abandoned(start_network):
    network = start_network(4, 1)
    offline, abandoned = network.hubs[2:]
    for hub in offline, abandoned:
        hub.kill()
    wait_for_links(network.hubs[:2], 1)
    network.hubs[0].channel.call(RemoveHub(abandoned.name, is_dead=True, abandon_last_copies=True))

    assert offline.name in network.run_admin_cli(*CONFIRMATION, expected_exit_code=1).stderr

    offline.start()
    wait_until(lambda: offline.get_status().state == "ready")
    wait_for_links(network.hubs[:3], 2)
    network.run_admin_cli(*CONFIRMATION)
