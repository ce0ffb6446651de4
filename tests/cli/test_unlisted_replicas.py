"""Commands name the interrupted uploads that hubs keep but cannot list."""

import pytest

from replayhub import ReplayHubError
from replayhub.client.network import NetworkClient
from replayhub.client.pruning import check_unlisted_replicas
from replayhub.transport.messages.base import Upload
from tests.harness import create_segment, wait_until


def store_unlisted_replicas(network):
    segment, hubs = create_segment(), network.hubs[:2]
    network.run_admin_cli("schema", "policy", "required")
    upload = Upload(segment.id, segment.size, "writer", "site-1", is_replica=True)
    network.create_site_channel(*hubs).put_segment(upload, segment.buffers)
    wait_until(lambda: all(hub.get_status().unlisted_count for hub in hubs))
    return segment


def test_recall_fails_while_the_hubs_with_unlisted_replicas_do_not_answer(start_network):
    network = start_network(3, 1)
    network.hubs[2].kill()
    store_unlisted_replicas(network)
    network.start_nodes()
    client = NetworkClient.from_admin_kit(network.directory / "admin.toml", 5)
    for hub in network.hubs[:2]:
        hub.kill()
    with pytest.raises(ReplayHubError, match="unlisted uploads"):
        check_unlisted_replicas(client, ["site-1"])


def test_recall_fails_until_the_unlisted_replicas_of_its_site_are_pruned(start_network):
    network = start_network(2, 2)
    segment = store_unlisted_replicas(network)
    confirmation = ("prune", "--dry-run", "--expect-count", 0, "--site")

    assert segment.id in network.run_admin_cli("status", "--check", expected_exit_code=1).stdout
    assert segment.id in network.run_admin_cli(*confirmation, "site-1", expected_exit_code=1).stderr
    network.run_admin_cli(*confirmation, "site-2")

    network.run_admin_cli("prune", segment.id, "--reason", "recall", "--yes")
    wait_until(lambda: not any(hub.get_status().unlisted_count for hub in network.hubs))
    network.run_admin_cli(*confirmation, "site-1")
