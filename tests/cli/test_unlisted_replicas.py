"""Commands name the interrupted uploads that hubs keep but cannot list."""

from datetime import UTC, datetime

import pytest

from replayhub import ReplayHubError
from replayhub.client.network import NetworkClient
from replayhub.client.unlisted_uploads import find_unlisted_uploads
from replayhub.transport.messages.base import Upload
from tests.harness import create_segment, publish_saved, wait_until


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
        find_unlisted_uploads(client, client.connect_to_hub("hub-3"), ["site-1"]).check_selected([])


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


@pytest.fixture
def network_with_absent_holder(start_network):
    """Return a network whose only stopped hub has the only copy of an interrupted upload of site-1."""
    network, segment = start_network(3, 1), create_segment()
    holder, *peers = network.hubs
    for hub in peers:
        hub.kill()
    upload = Upload(segment.id, segment.size, "writer", "site-1", is_replica=True)
    network.create_site_channel(peers[0], holder).put_segment(upload, segment.buffers)
    holder.kill()
    for hub in peers:
        hub.start()
    wait_until(lambda: all(hub.get_status().state == "ready" for hub in peers))
    return network


def test_recall_fails_while_the_only_holder_of_an_unlisted_upload_is_down(network_with_absent_holder):
    network = network_with_absent_holder
    result = network.run_admin_cli("prune", "--site=site-1", "--dry-run", expected_exit_code=None)
    assert result.returncode == 1
    # On a busy host, a running hub that answers late also causes status 1.
    assert [hub for hub in network.hubs if hub.name in result.stderr] == network.hubs[:1]


def test_recall_prunes_or_names_an_interrupted_upload_that_no_schema_refuses(start_network):
    network, segment = start_network(2, 1), create_segment()
    upload = Upload(segment.id, segment.size, "writer", "site-1", is_replica=True)
    network.create_site_channel(*network.hubs).put_segment(upload, segment.buffers)
    client = NetworkClient.from_admin_kit(network.admin_kit, 30)

    uploads = find_unlisted_uploads(client, client.connect_to_hub("hub-1"), ["site-1"])

    assert uploads.segment_ids.union(network.hubs[0].list_segment_ids()) == {segment.id}


def test_prune_without_a_site_names_the_matching_uploads_that_a_schema_refuses(start_network):
    network = start_network(2, 1)
    publish_saved(network.open_agent("writer"), task="liver")
    publish_saved(network.open_agent("other"), task="brain")
    segment = store_unlisted_replicas(network)

    for selector in ("--task=liver", "--agent=writer", "--since=2020-01-01"):
        assert segment.id in network.run_admin_cli("prune", "--dry-run", selector, expected_exit_code=1).stderr
    for selector in ("--task=brain", "--agent=other", "--older-than=1d"):
        network.run_admin_cli("prune", "--dry-run", selector)


def test_narrowed_recall_names_only_the_unlisted_uploads_of_its_tasks_and_agents(start_network):
    network = start_network(2, 1)
    publish_saved(network.open_agent("writer"), task="liver")
    publish_saved(network.open_agent("other"), task="brain")
    segment, recall = store_unlisted_replicas(network), ("prune", "--dry-run", "--site=site-1")

    for selector in ("--task=liver", "--agent=writer"):
        assert segment.id in network.run_admin_cli(*recall, selector, expected_exit_code=1).stderr
    for selector in ("--task=brain", "--agent=other"):
        assert segment.id not in network.run_admin_cli(*recall, selector).stderr


def test_recall_of_given_ids_names_no_other_unlisted_upload(start_network):
    network = start_network(2, 1)
    [saved_id] = publish_saved(network.open_agent("writer"), task="liver")
    segment = store_unlisted_replicas(network)

    for selector in ("--site=site-1", "--task=liver"):
        recall = "prune", "--dry-run", selector, saved_id
        assert segment.id not in network.run_admin_cli(*recall).stderr
        assert segment.id in network.run_admin_cli(*recall, segment.id, expected_exit_code=1).stderr


def test_recall_of_a_past_time_range_names_no_later_upload(start_network):
    network = start_network(2, 1)
    segment = store_unlisted_replicas(network)

    for recall in (("prune", "--dry-run", "--site=site-1"), ("prune", "--dry-run")):
        assert segment.id not in network.run_admin_cli(*recall, "--until=2020-01-01").stderr
        assert segment.id in network.run_admin_cli(*recall, "--until=2100-01-01", expected_exit_code=1).stderr


def test_recall_of_a_past_time_range_names_an_upload_that_arrived_in_it(start_network):
    network = start_network(2, 1)
    segment = store_unlisted_replicas(network)
    until = f"--until={datetime.now(UTC).isoformat()}"

    for selectors in (["--site=site-1", until], [until]):
        assert segment.id in network.run_admin_cli("prune", "--dry-run", *selectors, expected_exit_code=1).stderr
