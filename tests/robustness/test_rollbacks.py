"""A node recovers after every rollback that it or a hub can see, and never because its files were only touched."""

import subprocess

import pytest

from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.reissue import reissue_agent_kit
from replayhub.errors import AuthenticationError, UnavailableError
from replayhub.store.data_directory import initialize_data_directory
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.replication import GetSiteReport, VouchForReplicas
from tests.harness import create_arrays, publish_saved, pull_segments, wait_until
from tests.harness.access import create_channel


def run_shell(node, command):
    subprocess.run(["sh", "-ec", command], cwd=node.directory, check=True)


def restore_snapshot(node, backup_path):
    """Roll back as a file system snapshot does, which leaves no local evidence."""
    node.restore_data(backup_path)
    node.delete_seal()
    initialize_data_directory(node.data_path)


def pull_redelivery_flags(agent, count):
    return {segment.id: segment.redelivered for segment in pull_segments(agent, count)}


def test_site_recovers_when_the_directory_from_before_a_restore_is_moved_back(start_network):
    network = start_network(2, 1)
    (site,) = network.sites
    site.stop()
    run_shell(site, "mkdir old; cp -a agent.toml agent-token.hash old; mv data old; cp -a old/data .")
    site.restart()
    site.reissue_agent_kit()
    segment_ids = publish_saved(network.open_agent("writer"), 2)
    pull_segments(network.open_agent("learner"), 2)
    channel = network.create_site_channel(site, network.hubs[0])
    wait_until(lambda: (report := channel.call(GetSiteReport())) and report.revoked_token_hashes)
    site.stop()
    previous_epoch = channel.call(GetSiteReport()).epoch

    run_shell(site, "rm -r data; mv old/* .")
    site.delete_seal()
    site.channel = site.create_channel()
    site.start()

    with pytest.raises(AuthenticationError, match="kit reissue"):
        wait_until(site.list_segment_ids)
    wait_until(lambda: channel.call(GetSiteReport()).epoch > previous_epoch)
    site.stop()
    reissue_agent_kit(NodeDirectory(site.directory))
    site.restart()
    assert pull_redelivery_flags(network.open_agent("learner"), 2) == dict.fromkeys(segment_ids, True)


def test_offline_site_on_a_snapshot_queues_publications_and_hands_over_nothing(start_network):
    network = start_network(2, 1, use_proxy=True)
    (site,) = network.sites
    segment_ids = publish_saved(network.open_agent("writer"), 2)
    network.wait_until_listed(segment_ids)
    backup_path = site.back_up_data()
    pull_segments(network.open_agent("learner"), 2)
    restore_snapshot(site, backup_path)
    network.partition_nodes([site])
    site.start()

    learner = network.open_agent("learner")
    receipt = learner.publish(create_arrays(), "liver")
    assert receipt.status == "queued"
    assert list(iterator := learner.pull(timeout=0.2)) == []
    assert iterator.pending_count == 2
    with pytest.raises(UnavailableError, match="rolled back"):
        site.list_segment_ids()

    network.heal_links()
    receipt.wait()
    assert pull_redelivery_flags(learner, 2) == dict.fromkeys(segment_ids, True)


def test_hub_on_a_snapshot_neither_vouches_nor_lists_before_it_has_recovered(start_network):
    network = start_network(3, 1)
    hub, partner, uninformed_hub = network.hubs
    (segment_id,) = publish_saved(network.open_agent("writer"))
    network.wait_until_listed([segment_id])
    network.sites[0].kill()
    backup_path = hub.back_up_data()
    wait_until(lambda: all(link.is_up for node in network.hubs for link in node.get_status().links))
    uninformed_hub.stop()
    hub.channel.call(PruneSegments([segment_id], "recalled"))
    partner.kill()
    restore_snapshot(hub, backup_path)
    hub.start()
    wait_until(hub.get_status)
    with pytest.raises(UnavailableError):
        create_channel(hub, NodeDirectory(partner.directory).load_token()).call(VouchForReplicas([segment_id], 1))

    uninformed_hub.start()
    wait_until(lambda: hub.get_status().state != "starting")
    assert hub.get_status().state == "recovering"
    partner.start()
    network.wait_until_listed([], [hub])


def test_touched_nodes_do_not_recover(start_network):
    network = start_network(3, 1)
    nodes = [*network.hubs[:2], *network.sites]
    for node in network.nodes.values():
        node.kill()
    for node in nodes:
        run_shell(node, "chown -R $(id -u) data; chmod -R u+w data; cp -al data backup")
    for hub in network.hubs[:2]:
        hub.start()
    for hub in network.hubs[:2]:
        hub.wait_until_ready()  # A recovery would await the third hub.
    network.hubs[2].start()  # Without it, no seal proves the site's disk.
    network.hubs[2].wait_until_ready()
    network.sites[0].start()
    publish_saved(network.open_agent("writer"))
    assert not any("This node is recovering" in node.log_path.read_text() for node in nodes)


def test_copied_site_keeps_a_cursor_that_is_newer_than_its_mirror(start_network):
    network = start_network(2, 1, use_proxy=True)
    (site,) = network.sites
    publish_saved(network.open_agent("writer"), 2)
    pull_segments(learner := network.open_agent("learner"), 2)
    channel = network.create_site_channel(site, network.hubs[0])
    wait_until(lambda: (report := channel.call(GetSiteReport())) and "learner" in report.committed_cursors)
    network.partition_nodes([site])
    learner.commit()
    site.kill()
    site.restore_data(site.back_up_data())
    network.heal_links()
    site.restart()
    assert list(network.open_agent("learner").pull()) == []
