"""Commands name the interrupted uploads that hubs keep but cannot list."""

from replayhub.transport.messages.base import Upload
from tests.harness import create_segment, wait_until


def test_recall_fails_until_the_unlisted_replicas_of_its_site_are_pruned(start_network):
    network, segment = start_network(2, 2), create_segment()
    network.run_admin_cli("schema", "policy", "required")
    upload = Upload(segment.id, segment.size, "writer", "site-1", is_replica=True)
    network.create_site_channel(*network.hubs).put_segment(upload, segment.buffers)
    wait_until(lambda: all(hub.get_status().unlisted_count for hub in network.hubs))
    confirmation = ("prune", "--dry-run", "--expect-count", 0, "--site")

    assert segment.id in network.run_admin_cli("status", "--check", expected_exit_code=1).stdout
    assert segment.id in network.run_admin_cli(*confirmation, "site-1", expected_exit_code=1).stderr
    network.run_admin_cli(*confirmation, "site-2")

    network.run_admin_cli("prune", segment.id, "--reason", "recall", "--yes")
    wait_until(lambda: not any(hub.get_status().unlisted_count for hub in network.hubs))
    network.run_admin_cli(*confirmation, "site-1")
