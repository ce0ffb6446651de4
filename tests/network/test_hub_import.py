"""`hub import` returns what it can from a failing disk, and succeeds only if it leaves nothing behind."""

import json
import shutil
import time
from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from replayhub.catalog.view import CatalogView
from replayhub.client.network import NetworkClient
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.disk_import import import_segments
from replayhub.errors import PermissionDeniedError
from replayhub.names import REPAIR_AGENT
from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.base import Upload
from tests.harness import create_segment, upload_segment, wait_until
from tests.network.test_removal_safety import import_directory, wait_for_links
from tests.robustness.test_ownership import UNOWNED_ARCHIVE_PATH


@pytest.fixture
def abandoned(start_network):
    """A network, one of its two removed hubs, and the ID of a segment that only those two have saved."""
    network = start_network(4, 1, use_proxy=True)
    network.partition_nodes(removed := network.hubs[2:])
    wait_for_links(network.hubs, 1)
    segment = create_segment()
    assert upload_segment(network.create_site_channel(network.sites[0], removed[0]), segment) == "saved"
    for hub in removed:
        hub.kill()
        network.hubs[0].channel.call(RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))
    return network, removed[0], segment.id


def test_file_that_the_disks_catalog_lacks_is_an_error(abandoned):
    network, hub, segment_id = abandoned
    hub.damage_database()
    hub.start()  # It begins an empty catalog.
    wait_until(lambda: hub.get_status().state == "recovering")
    hub.stop()

    result = import_directory(network, hub, expected_exit_code=1)

    assert (result["unsaved_count"], list(result["errors"])) == (1, [segment_id])


def test_disk_of_a_killed_hub_of_the_first_release_is_imported(start_network, tmp_path):
    """All records of its catalog are still in the write-ahead log."""
    shutil.unpack_archive(UNOWNED_ARCHIVE_PATH, tmp_path)
    ids = json.loads((tmp_path / "expected.json").read_text())["ids"]
    saved_ids = sorted(set(ids.values()) - {ids["pruned"], ids["queued"]})
    network = start_network(3, 1)
    (hub := network.hubs[2]).kill()
    wait_for_links(network.hubs[:2], 1)
    network.hubs[0].channel.call(RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))
    hub.restore_data(tmp_path / "hub-1")

    result = import_directory(network, hub, "--yes", expected_exit_code=1)

    assert (result["imported_count"], result["applied_prune_count"]) == (len(saved_ids), 1)
    assert ["schema" in command for command in result["errors"]] == [True], result  # Only the operator repeats it.
    network.wait_until_listed(saved_ids, [*network.hubs[:2], *network.sites])


def test_later_schema_does_not_refuse_a_saved_segment(abandoned, tmp_path):
    network, hub, _ = abandoned
    np.savez(tmp_path / "example.npz", other=np.zeros(3))
    network.run_admin_cli("schema", "set", "other-task", tmp_path / "example.npz")
    network.run_admin_cli("schema", "policy", "required")

    assert import_directory(network, hub)["imported_count"] == 1


def test_unreadable_directory_is_named_and_stops_nothing(abandoned):
    network, hub, segment_id = abandoned
    shard_path = hub.data_path / "segments" / ("01" if segment_id.startswith("00") else "00")
    shutil.rmtree(shard_path, ignore_errors=True)
    shard_path.touch()

    result = import_directory(network, hub, expected_exit_code=1)

    assert (result["imported_count"], list(result["errors"])) == (1, [str(shard_path)])


@pytest.mark.parametrize("has_publication", [True, False])
def test_repair_add_of_an_earlier_release_stops_nothing(abandoned, monkeypatch, has_publication):
    network, hub, segment_id = abandoned
    look_up = CatalogView.look_up

    def look_up_with_repair_add(catalog, segment_ids):
        lookup = look_up(catalog, segment_ids)
        for key, adds in lookup.adds.items():
            repair_add = replace(next(iter(adds.values())), agent=REPAIR_AGENT)
            lookup.adds[key] = {0: repair_add} | (adds if has_publication else {})
        return lookup

    monkeypatch.setattr(CatalogView, "look_up", look_up_with_repair_add)

    result = import_segments(NetworkClient.from_admin_kit(network.admin_kit, 30), NodeDirectory(hub.directory), print)

    assert (result.imported_count, list(result.errors)) == ((1, []) if has_publication else (0, [segment_id]))


def test_unreadable_catalog_is_an_error_even_without_an_unlisted_file(abandoned):
    network, hub, segment_id = abandoned
    hub.damage_database()
    hub.get_segment_path(segment_id).unlink()

    assert list(import_directory(network, hub, expected_exit_code=1)["errors"]) == [str(hub.data_path / "catalog.db")]


def test_saved_segment_without_a_file_is_an_error_until_it_is_listed(abandoned):
    network, hub, segment_id = abandoned
    hub.get_segment_path(segment_id).unlink()

    assert list(import_directory(network, hub, expected_exit_code=1)["errors"]) == [segment_id]

    assert import_directory(network, network.hubs[3])["imported_count"] == 1
    wait_until(lambda: all(member.get_status().segment_count == 1 for member in network.hubs[:2]))
    assert import_directory(network, hub)["errors"] == {}


@pytest.mark.parametrize("commands", [["suspend"], ["suspend", "resume"]], ids="-".join)
def test_segment_of_a_site_that_was_suspended_meanwhile_needs_the_flag(abandoned, commands):
    network, hub, segment_id = abandoned
    for command in commands:
        network.run_admin_cli("site", command, network.sites[0].name, "--reason", "recall")

    result = import_directory(network, hub, expected_exit_code=1)

    assert (result["imported_count"], list(result["errors"])) == (0, [segment_id])
    arguments = "hub", "import", hub.directory, "--allow-site", network.sites[0].name
    assert "Imported 1 segment." in network.run_admin_cli(*arguments).stdout


def test_unlisted_file_is_not_imported_without_the_disks_catalog(abandoned):
    network, hub, segment_id = abandoned
    hub.damage_database()

    result = import_directory(network, hub, expected_exit_code=1)

    assert (result["imported_count"], list(result["errors"])) == (0, [str(hub.data_path / "catalog.db"), segment_id])


@pytest.mark.parametrize("listed_count", [0, 1])
def test_segment_that_a_prune_by_selectors_missed_needs_the_flag(abandoned, listed_count):
    network, hub, segment_id = abandoned
    site = network.sites[0]
    for _ in range(listed_count):
        upload_segment(network.create_site_channel(site, network.hubs[0]), create_segment())
    network.run_admin_cli("prune", "--site", site.name, "--reason", "recall", "--expect-count", listed_count)

    result = import_directory(network, hub, "--yes", expected_exit_code=1)

    assert (result["imported_count"], list(result["errors"])) == (0, [segment_id])
    assert import_directory(network, hub, "--allow-site", site.name)["imported_count"] == 1


def test_dry_run_and_prune_with_other_selectors_omit_nothing(abandoned):
    network, hub, _ = abandoned
    network.run_admin_cli("prune", "--site", network.sites[0].name, "--reason", "recall", "--dry-run")
    network.run_admin_cli("prune", "--older-than", "30d", "--reason", "expired")

    assert import_directory(network, hub)["imported_count"] == 1


def test_imported_segment_keeps_its_save_time(abandoned):
    network, hub, _ = abandoned
    cutoff = datetime.now(UTC).isoformat()

    assert import_directory(network, hub)["imported_count"] == 1

    wait_until(lambda: all(member.get_status().segment_count == 1 for member in network.hubs[:2]))
    for option, expected_count in (("--since", 0), ("--until", 1)):
        preview = network.run_admin_cli("prune", option, cutoff, "--dry-run", "--json", expected_exit_code=None)
        assert json.loads(preview.stdout)["count"] == expected_count


def test_site_may_not_set_the_save_time(start_network):
    network, segment = start_network(2, 1), create_segment()
    channel = network.create_site_channel(network.sites[0], network.hubs[0])
    with pytest.raises(PermissionDeniedError):
        channel.put_segment(Upload(segment.id, segment.size, "writer", save_time=time.time()), segment.buffers)


def test_suspension_hides_no_matching_prune(abandoned):
    network, hub, segment_id = abandoned
    network.run_admin_cli("prune", "--site=site-1", "--reason=bad labels", "--expect-count=0", expected_exit_code=None)
    for command in ("suspend", "resume"):
        network.run_admin_cli("site", command, "site-1", "--reason", "maintenance")

    message = import_directory(network, hub, expected_exit_code=1)["errors"][segment_id]

    assert "'bad labels'" in message
    assert "suspended" in message


@pytest.mark.parametrize(("outdated_name", "expected_count"), [("catalog.db-wal", 1), ("catalog.db", 0)])
def test_outdated_log_of_a_repeated_backup_is_ignored_but_an_outdated_file_is_not(
    abandoned, outdated_name, expected_count
):
    network, hub, _ = abandoned
    outdated_content = (hub.data_path / outdated_name).read_bytes()
    for _ in range(2):  # Each stop writes a checkpoint, and deletes the log.
        hub.start()
        wait_until(hub.get_status)
        hub.stop()
    if outdated_name == "catalog.db":
        hub.start()
        wait_until(hub.get_status)
        hub.kill()
    (hub.data_path / outdated_name).write_bytes(outdated_content)

    assert import_directory(network, hub, expected_exit_code=1 - expected_count)["imported_count"] == expected_count
