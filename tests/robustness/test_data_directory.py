"""Restores with real tools, and damage to the parts of a data directory."""

import shutil
import subprocess

import pytest

from tests.harness import create_arrays, get_sorted_ids, publish_saved, pull_segments, wait_until

# Shell commands in a node's directory. `backup` is a copy of `data` from an earlier clean stop.
FILE_FAULTS = {
    "database_beside_newer_wal": "cp backup/catalog.db data",
    "database_and_marker": "rm data/catalog.db*; cp backup/catalog.db backup/marker data",
    "deleted_wal": "rm data/catalog.db-wal",
}


def stop_node(node):
    node.request_stop()
    assert node.process.wait() == 0


class History:
    """A hub and a site that were backed up, saw a prune and a delivery, restarted cleanly, and were killed."""

    def __init__(self, network):
        self.network, self.nodes = network, [network.hubs[0], network.sites[0]]
        self.publisher, learner = network.open_agent("publisher"), network.open_agent("learner")
        self.pruned_arrays = create_arrays()
        receipt = self.publisher.publish(self.pruned_arrays, "liver")
        receipt.wait()
        self._restart_nodes("cp -a data backup")
        network.run_admin_cli("prune", receipt.segment_id, "--reason", "recalled", "--yes")
        self.learned_ids = publish_saved(self.publisher, 3)
        network.wait_until_listed(self.learned_ids)
        pull_segments(learner, 3)
        self._restart_nodes("true")
        for node in self.nodes:
            node.kill()

    def _restart_nodes(self, command):
        for node in reversed(self.nodes):
            stop_node(node)
        self.start_nodes(command)

    def start_nodes(self, command="true"):
        for node in self.nodes:
            subprocess.run(["sh", "-c", command], cwd=node.directory, check=True)
            node.start()
        for node in self.nodes:
            node.wait_until_ready()

    def check_promises(self):
        for node in self.nodes:
            assert wait_until(node.list_segment_ids) == sorted(self.learned_ids)
        assert self.publisher.publish(self.pruned_arrays, "liver").status == "pruned"
        new_ids = publish_saved(self.publisher, 2)
        segments = pull_segments(self.network.open_agent("learner"), 5)
        assert get_sorted_ids(segments) == sorted(self.learned_ids + new_ids)
        assert all(segment.redelivered for segment in segments if segment.id in self.learned_ids)


@pytest.mark.parametrize("command", FILE_FAULTS.values(), ids=FILE_FAULTS)
def test_promises_hold_after_a_file_fault(start_network, command):
    history = History(start_network(2, 1))
    history.start_nodes(command)
    history.check_promises()
    assert all("empty, damaged or a copy" in node.log_path.read_text() for node in history.nodes)


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM streams",
        "DELETE FROM cursors",
        "UPDATE cursors SET handed = zeroblob(length(handed))",
        "UPDATE node_state SET value = zeroblob(length(value)) WHERE key = 'disk'",
    ],
)
def test_site_recovers_from_damaged_state_rows(start_network, statement):
    network = start_network(2, 1)
    (site,) = network.sites
    segment_ids = publish_saved(network.open_agent("publisher"), 2)
    pull_segments(network.open_agent("learner"), 2)
    site.execute_sql(statement)
    network.run_admin_cli("prune", "0" * 64, "--reason", "creates a stream", "--yes")
    site.restart()
    network.wait_until_listed(segment_ids)
    flags = {segment.id: segment.redelivered for segment in network.open_agent("learner").pull()}
    assert flags == dict.fromkeys(segment_ids, True)


def test_repaired_index_leaves_the_totals_unchanged(start_network):
    network = start_network(2, 1)
    network.wait_until_listed(publish_saved(network.open_agent("publisher"), 3))
    hub = network.hubs[0]
    expected = hub.get_status()
    hub.execute_sql("DELETE FROM id_index")
    hub.restart()
    network.wait_until_verified()
    actual = hub.get_status()
    assert (actual.segment_count, actual.segment_bytes) == (expected.segment_count, expected.segment_bytes)


def test_starting_hub_reconciles_replica_rows_and_files(start_network):
    network = start_network(2, 1)
    hub, segment_ids = network.hubs[0], publish_saved(network.open_agent("publisher"), 3)
    network.wait_until_settled(segment_ids)
    hub.kill()
    shutil.rmtree(hub.data_path / "segments")
    hub.restart()
    network.wait_until_settled(segment_ids)
    hub.execute_sql("DELETE FROM replicas")
    hub.restart()
    wait_until(lambda: hub.get_status().replica_count == 3)


@pytest.mark.parametrize("volume", ["segments", "cache"])
def test_running_nodes_replace_a_deleted_volume(start_network, volume):
    network = start_network(2, 1)
    publisher = network.open_agent("publisher")
    segment_ids = publish_saved(publisher, 3)
    network.wait_until_settled(segment_ids)
    for node in (network.hubs[0], network.sites[0]):
        (node.data_path / volume).rename(node.directory / "deleted")
    segment_ids += publish_saved(publisher)
    assert get_sorted_ids(pull_segments(network.open_agent("learner"), 4)) == sorted(segment_ids)
    network.wait_until_settled(segment_ids)


def test_flush_waits_for_outbox_files_whose_rows_were_lost(start_network):
    network = start_network(2, 1)
    agent = network.open_agent("publisher")
    network.hubs[1].kill()
    receipt = agent.publish(create_arrays(), "liver")
    network.sites[0].damage_database()
    network.sites[0].restart()
    assert receipt.status == "queued"
    with pytest.raises(TimeoutError):
        agent.flush(timeout=0.5)


def test_commit_with_a_lost_index_skips_nothing(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("publisher"), 3)
    pull_segments(network.open_agent("first"), 3)  # Verifies the cached files, so that the next batch has all three.
    agent = network.open_agent("learner")
    learned = next(agent.pull())
    network.sites[0].execute_sql("DELETE FROM id_index")
    network.sites[0].restart()
    agent.commit()
    assert {learned.id, *get_sorted_ids(network.open_agent("learner").pull())} == set(segment_ids)
