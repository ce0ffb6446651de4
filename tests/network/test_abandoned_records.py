"""Commands name the segments and settings whose records only removed hubs stored."""

import pytest

from replayhub.transport.messages.admin import RemoveHub
from tests.harness import publish_saved, wait_until
from tests.network.test_removal_safety import import_directory, wait_for_links


@pytest.fixture
def network(start_network):
    """Only hub-3 and hub-4 are running."""
    network = start_network(4, 1)
    network.wait_until_listed(publish_saved(network.open_agent("earlier")))
    for hub in network.hubs[:2]:
        hub.kill()
    wait_for_links(network.hubs[2:], 1)
    return network


def abandon_running_hubs(network):
    for hub in network.hubs[2:]:
        hub.kill()
    for hub in network.hubs[:2]:
        hub.start()
    wait_until(lambda: all(hub.get_status().state == "ready" for hub in network.hubs[:2]))
    for hub in network.hubs[2:]:
        network.hubs[0].channel.call(RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))


def test_recall_names_the_segments_that_only_a_site_lists(network):
    [segment_id] = publish_saved(network.open_agent("writer"))
    wait_until(lambda: segment_id in network.sites[0].list_segment_ids())
    abandon_running_hubs(network)
    preview = "prune", "--dry-run", "--site=site-1"

    wait_until(lambda: segment_id in network.run_admin_cli(*preview, expected_exit_code=None).stderr)
    network.run_admin_cli(*preview, expected_exit_code=1)
    network.run_admin_cli("prune", segment_id, "--reason=recall", "--yes")

    wait_until(lambda: network.run_admin_cli(*preview, expected_exit_code=None).returncode == 0)
    wait_until(lambda: segment_id not in network.sites[0].list_segment_ids())


def test_checks_name_the_segments_that_only_a_site_lists(network):
    [segment_id] = publish_saved(network.open_agent("writer"))
    wait_until(lambda: segment_id in network.sites[0].list_segment_ids())
    abandon_running_hubs(network)

    wait_until(lambda: segment_id in network.run_admin_cli("status", "--check", expected_exit_code=None).stdout)
    for command in (["status", "--check"], ["doctor"], ["verify"]):
        assert segment_id in network.run_admin_cli(*command, expected_exit_code=1).stdout


def test_recall_accepts_names_that_only_a_site_lists(network):
    [segment_id] = publish_saved(network.open_agent("writer"), task="spleen")
    wait_until(lambda: segment_id in network.sites[0].list_segment_ids())
    abandon_running_hubs(network)
    preview = "prune", "--dry-run", "--site=site-1"
    wait_until(lambda: segment_id in network.run_admin_cli(*preview, expected_exit_code=None).stderr)
    recall = "prune", "--task=spleen", "--agent=writer", "--reason=recall"
    assert network.run_admin_cli("list", "--task=spleen", "--agent=writer").stdout == ""

    assert segment_id in network.run_admin_cli(*recall, "--yes", expected_exit_code=1).stderr
    network.run_admin_cli("prune", segment_id, "--reason=recall", "--yes")

    wait_until(lambda: network.run_admin_cli(*recall, "--expect-count=0", expected_exit_code=None).returncode == 0)
    assert "spelling" in network.run_admin_cli(*recall, "--task=splen", "--expect-count=0", expected_exit_code=1).stderr


def test_import_fails_until_abandoned_changes_are_repeated(network, tmp_path):
    (schema_path := tmp_path / "schema.toml").write_text('[columns]\nreward = { dtype = "uint8" }\n')
    commands = {
        "site reissue site-1": ["--yes"],
        "site suspend site-1": [],
        "schema set liver": [schema_path],
        "schema policy required": [],
    }

    def run_commands(**options):
        return [network.run_admin_cli(*text.split(), *arguments, **options) for text, arguments in commands.items()]

    assert all("in effect, not confirmed" in result.stderr for result in run_commands(expected_exit_code=1))
    abandon_running_hubs(network)

    assert list(import_directory(network, network.hubs[2], expected_exit_code=1)["errors"]) == list(commands)
    run_commands()
    assert import_directory(network, network.hubs[2])["errors"] == {}


def test_import_fails_until_an_abandoned_site_is_added_again(network):
    network.run_admin_cli("site", "add", "site-9")
    abandon_running_hubs(network)

    assert list(import_directory(network, network.hubs[2], expected_exit_code=1)["errors"]) == ["site add site-9"]
    network.run_admin_cli("site", "add", "site-9")
    assert import_directory(network, network.hubs[2])["errors"] == {}


def test_import_reads_an_intact_quarantined_file(network):
    [segment_id], hub = publish_saved(network.open_agent("writer")), network.hubs[2]
    wait_until(lambda: segment_id in hub.list_segment_ids())
    abandon_running_hubs(network)
    hub.get_segment_path(segment_id).rename(hub.data_path / "segments/quarantine" / segment_id)

    assert import_directory(network, hub, "--allow-site=site-1")["imported_count"] == 1
    assert len(network.hubs[0].find_segment_files(segment_id, "segments")) == 1


def test_recall_fails_until_each_site_has_reported_since_the_removal(network):
    network.sites[0].kill()
    abandon_running_hubs(network)
    preview = "prune", "--dry-run", "--site=site-1"
    assert "since the removal: site-1" in network.run_admin_cli(*preview, expected_exit_code=1).stderr
    network.sites[0].start()
    wait_until(lambda: network.run_admin_cli(*preview, expected_exit_code=None).returncode == 0)


def test_periodic_prune_does_not_wait_for_a_site_that_has_yet_to_report(network):
    network.sites[0].kill()
    abandon_running_hubs(network)
    assert (
        "since the removal" in network.run_admin_cli("prune", "--dry-run", "--site=site-1", expected_exit_code=1).stderr
    )
    network.run_admin_cli("prune", "--older-than=30d", "--reason=routine", "--yes")
