"""Causes each incident, runs the runbook's commands for it, and checks the outcome."""

import json
import shutil
from pathlib import Path

import pytest

from tests.docs.runbook import COMMANDS_BY_ANCHOR, Runbook
from tests.harness import create_arrays, get_sorted_ids, publish_saved, pull_segments, wait_until
from tests.robustness.test_rollbacks import restore_snapshot


@pytest.fixture
def start_runbook(create_network, tmp_path):
    def start_runbook(*arguments, **options):
        network = create_network(*arguments, **options)
        runbook = Runbook(network, tmp_path / "operator")
        network.start_nodes()
        return runbook, network

    return start_runbook


def assert_two_copies(network, segment_ids):
    assert all(len(network.list_holders(segment_id)) >= 2 for segment_id in segment_ids)


def test_every_procedure_has_a_test():
    source = Path(__file__).read_text()
    anchors = [anchor for anchor, commands in COMMANDS_BY_ANCHOR.items() if commands and anchor != "runbook"]
    assert [anchor for anchor in anchors if f'run_section("{anchor}")' not in source] == []


def test_hubs_are_restarted_and_replaced(start_runbook):
    runbook, network = start_runbook(3, 1)
    segment_ids = publish_saved(network.open_agent("writer"), 12)
    runbook.run_section("restart-the-hubs")
    network.hubs[2].wipe_data()

    runbook.run_section("replace-a-dead-hub")

    assert_two_copies(network, segment_ids)
    assert network.nodes["east"].list_segment_ids() == sorted(segment_ids)


def test_segments_are_brought_back_from_a_removed_hub(start_runbook):
    runbook, network = start_runbook(3, 1)
    with network.open_agent("writer") as writer:
        segment_ids = publish_saved(writer, 12)
    network.wait_until_settled(segment_ids)
    *survivors, removed = network.hubs
    for node in (network.sites[0], removed):
        node.kill()
    for segment_id in [item for item in segment_ids if removed.get_segment_path(item).exists()]:
        for path in [path for hub in survivors for path in hub.find_segment_files(segment_id)]:
            path.unlink()
    shutil.copytree(removed.directory, runbook.working_directory / "backup" / removed.name)
    network.run_admin_cli("hub", "remove", removed.name, "--dead", "--abandon-last-copies", "--yes")

    runbook.run_section("bring-back-segments-from-a-removed-hub")

    assert_two_copies(network, segment_ids)


def test_one_of_two_hubs_and_a_site_are_rebuilt(start_runbook):
    runbook, network = start_runbook(2, 1)
    with network.open_agent("writer") as writer:
        segment_ids = publish_saved(writer, 5)
    for node in (network.hubs[1], network.sites[0]):
        node.kill()
        shutil.rmtree(node.directory)

    runbook.run_section("rebuild-a-hub")
    assert_two_copies(network, segment_ids)
    runbook.run_section("rebuild-a-site")

    network.sites[0].wait_until_ready()
    assert get_sorted_ids(pull_segments(network.open_agent("reader"), 5)) == sorted(segment_ids)


def test_restored_nodes_keep_later_segments_and_prunes(start_runbook):
    runbook, network = start_runbook(2, 1)
    hub, writer = network.hubs[0], network.open_agent("writer")
    pruned_id, kept_id = publish_saved(writer, 2)
    runbook.run_section("back-up-a-node")
    expected_ids = [kept_id, *publish_saved(writer, 2)]
    network.run_admin_cli("prune", pruned_id, "--reason", "recalled", "--yes")

    runbook.run_section("restore-from-a-backup")

    assert_two_copies(network, expected_ids)
    network.wait_until_listed(expected_ids)
    wait_until(lambda: not any(node.find_segment_files(pruned_id) for node in network.nodes.values()))

    restore_snapshot(hub, hub.back_up_data())
    hub.log_path.unlink()
    runbook.run_section("roll-back-a-snapshot")
    assert "Recovery is complete" in hub.log_path.read_text()


def test_restored_site_saves_what_was_queued_after_its_backup(start_runbook):
    runbook, network = start_runbook(2, 1)
    runbook.run_section("back-up-a-node")
    network.hubs[0].stop()
    writer = network.open_agent("writer")
    queued_ids = [writer.publish(create_arrays(), "liver").segment_id for _ in range(5)]
    network.sites[0].stop()

    runbook.run_section("restore-from-a-backup")

    network.wait_until_listed(queued_ids)


def test_hub_recovers_from_a_backup_that_lists_only_removed_peers(start_runbook):
    runbook, network = start_runbook(2, 1)
    hub, segment_ids = network.hubs[0], publish_saved(network.open_agent("writer"), 5)
    old_identity = (hub.directory / "node.json").read_text()
    network.run_admin_cli("hub", "add", "east", "--address", network.allocate_address())
    network.register_node(network.directory / "east/hub.toml").restart()
    network.run_admin_cli("hub", "remove", "hub-2", "--yes")
    shutil.copy(network.admin_kit, runbook.working_directory / "network")
    network.hubs[1].wipe_data()
    hub.wipe_data()
    (hub.directory / "node.json").write_text(old_identity)
    hub.start("--rebuild")
    wait_until(lambda: "hub refresh" in network.run_admin_cli("doctor", expected_exit_code=1).stdout)

    runbook.run_section("update-an-old-member-list")

    assert_two_copies(network, segment_ids)


def test_old_segments_are_pruned_and_a_cap_is_set(create_network, tmp_path):
    network = create_network(2, 1)
    runbook = Runbook(network, tmp_path / "operator")
    for node in network.nodes.values():
        node.set_clock_offset(-100 * 86_400)
    network.start_nodes()
    writer = network.open_agent("writer")
    [old_id], kept_ids = publish_saved(writer, task="liver"), publish_saved(writer, task="spleen")
    for node in network.nodes.values():
        node.stop()
        node.set_clock_offset(0)
    network.start_nodes()

    runbook.run_section("free-a-full-disk")

    network.wait_until_listed(kept_ids)
    wait_until(lambda: not network.list_holders(old_id))
    assert network.hubs[0].get_status().storage_cap == 25 * 10**12


def test_slow_site_prefetches_only_its_tasks(start_runbook):
    runbook, network = start_runbook(2, 2)
    site, writer = network.sites[0], network.open_agent("writer", "site-2")
    publish_saved(writer)
    pull_segments(network.open_agent("reader"), 1)  # After a start, a site prefetches what its agents lack.

    runbook.run_section("speed-up-a-slow-site")

    [other_id], [needed_id] = publish_saved(writer, task="liver"), publish_saved(writer, task="spleen")
    wait_until(lambda: site.find_segment_files(needed_id) and not site.get_status().prefetch_backlog_count)
    assert not site.find_segment_files(other_id)


def test_only_one_sites_data_is_recalled(start_runbook):
    runbook, network = start_runbook(2, 2)
    recalled_ids = publish_saved(network.open_agent("writer"), 3)
    kept_ids = publish_saved(network.open_agent("writer", "site-2"), 2)

    runbook.run_section("recall-a-sites-data")

    network.wait_until_listed(kept_ids)
    wait_until(lambda: not any(path.name in recalled_ids for path in network.directory.glob("*/data/*/*/*")))
    lines = (runbook.working_directory / "recalled.jsonl").read_text().splitlines()
    assert sorted(json.loads(line)["id"] for line in lines) == sorted(recalled_ids)
