"""Data that any release stored opens, whole, in this version."""

import json
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

from replayhub import SchemaMismatchError
from replayhub.catalog.settings import RetentionLimit
from replayhub.deployment import disk_import
from replayhub.segment.stored_file import decode_preamble
from replayhub.site.agents.cursors import _Details, shorten_session_id
from replayhub.store.data_directory import initialize_data_directory
from replayhub.store.shared_memory import get_seal_path
from tests.harness import compute_sorted_hashes, create_arrays, pull_segments, wait_until

FIXTURE_NAMES = ["version-1", "marker-2", "version-3", "version-4"]


def install_fixture(network, content_directory, network_id):
    """Give new nodes the stored data as their own disk, so that no recovery can replace what they fail to read."""
    for node in network.nodes.values():
        node.restore_data(content_directory / node.name)
        initialize_data_directory(node.data_path)
        identity_path = node.directory / "node.json"
        identity_path.write_text(json.dumps(json.loads(identity_path.read_text()) | {"network_id": network_id}))
        if (seal_path := content_directory / "files" / node.name / "seal").exists():
            shutil.copy(seal_path, get_seal_path(network_id, node.directory))


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_stored_data_opens(create_network, tmp_path, name):
    shutil.unpack_archive(Path(__file__).with_name(f"{name}.zip"), tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    ids, checkpoint = expected["ids"], expected["checkpoint"]
    network = create_network(2, 1)
    install_fixture(network, tmp_path, checkpoint["network"])
    network.start_nodes()

    live_ids = sorted(set(ids.values()) - {ids["pruned"]})
    network.wait_until_listed(live_ids)
    network.wait_until_verified()
    assert compute_sorted_hashes(pull_segments(network.open_agent("newcomer"), len(live_ids))) == live_ids

    producer, learner = network.open_agent("producer"), network.open_agent("learner")
    # From checkpoint version 2, a cursor covers only the committed publications.
    assert [segment.id for segment in producer.pull()] == ([ids["queued"]] if checkpoint["version"] == 2 else [])
    with pytest.raises(SchemaMismatchError):
        producer.publish({"scan": create_arrays()}, "liver")
    assert [(entry.id, entry.reason) for entry in learner.list_pruned()] == [(ids["pruned"], "recalled")]

    redelivery_flags = {ids["uncommitted"]: True, ids["unseen"]: False, ids["queued"]: False}
    assert {segment.id: segment.redelivered for segment in learner.pull()} == redelivery_flags
    learner.load_state_dict(checkpoint)
    redelivery_flags = dict.fromkeys([*redelivery_flags, ids["committed"]], True)
    assert {segment.id: segment.redelivered for segment in learner.pull()} == redelivery_flags
    assert not list(network.directory.glob("*/data/damaged.db"))


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_import_reads_the_catalog_of_a_removed_hub(tmp_path, name):
    shutil.unpack_archive(Path(__file__).with_name(f"{name}.zip"), tmp_path)
    ids = json.loads((tmp_path / "expected.json").read_text())["ids"]
    with disk_import._open_catalog_copy(tmp_path / "hub-1") as catalog:
        assert catalog is not None
        lookup = catalog.look_up(ids.values())
    assert list(lookup.prunes) == [ids["pruned"]]
    assert lookup.adds.keys() == {path.name for path in tmp_path.glob("hub-1/segments/??/*")}


def test_new_databases_have_a_version_that_earlier_releases_refuse(world):
    assert [machine.node.database.query("PRAGMA user_version") for machine in (world.site, world.hubs[0])] == [
        [(4,)]
    ] * 2


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_stored_data_is_repaired_and_pruned_beside_compressed_data(create_network, tmp_path, name):
    shutil.unpack_archive(Path(__file__).with_name(f"{name}.zip"), tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    ids, network = expected["ids"], create_network(2, 1)
    install_fixture(network, tmp_path, expected["checkpoint"]["network"])
    network.start_nodes()
    (receipt := network.open_agent("producer").publish({"observation": np.zeros(10**6, np.uint8)}, "liver")).wait()
    live_ids = {*ids.values(), receipt.segment_id} - {ids["pruned"]}
    network.wait_until_listed(live_ids)
    for hub in network.hubs:
        assert hub.get_segment_path(receipt.segment_id).stat().st_size < 1000
        assert hub.get_status().stored_bytes == hub.get_status().replica_bytes

    (hub := network.hubs[0]).kill()
    for segment_id in live_ids:
        hub.get_segment_path(segment_id).unlink()
    hub.restart()
    network.wait_until_settled(live_ids)
    network.wait_until_verified()
    assert compute_sorted_hashes(pull_segments(network.open_agent("newcomer"), len(live_ids))) == sorted(live_ids)

    network.run_admin_cli("prune", *live_ids, "--reason", "recalled", "--yes")
    wait_until(lambda: not list(network.directory.glob("*/data/*/??/*")))
    for node in network.nodes.values():
        assert (node.get_status().segment_bytes, node.get_status().stored_bytes) == (0, 0)
    assert [node.execute_sql("PRAGMA user_version") for node in network.nodes.values()] == [[(4,)]] * 3


def test_fixture_of_version_4_has_a_compressed_file_and_a_checkpoint_of_version_2(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("version-4.zip"), tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    [path] = tmp_path.glob(f"hub-1/segments/??/{expected['ids']['unseen']}")
    assert (decode_preamble(path.read_bytes()).segment_id, expected["checkpoint"]["version"]) == (path.name, 2)


def test_data_that_version_3_added_opens(create_network, tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("version-3.zip"), tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    ids, network = expected["ids"], create_network(2, 1)
    install_fixture(network, tmp_path, expected["checkpoint"]["network"])
    network.start_nodes()
    live_ids = set(ids.values()) - {ids["pruned"]}
    network.wait_until_listed(sorted(live_ids))  # With the outbox's publication, and without its discard.
    with disk_import._open_catalog_copy(tmp_path / "hub-1") as catalog:
        limits = catalog.settings.get_all(RetentionLimit).values()
    assert {"hub-1": 10**9, "hub-2": 10**9} in [item.caps for item in limits]
    assert {segment.id for segment in network.open_agent("repeater").pull()} == live_ids - {ids["unseen"]}
    site = network.sites[0]
    assert site.execute_sql("SELECT agent FROM removed_agents") == [("removed",)]
    [(data,)] = site.execute_sql("SELECT details FROM cursors WHERE agent = 'learner'")
    details = msgspec.msgpack.decode(data, type=_Details)
    assert details.tickets.session_id == shorten_session_id(details.session.id)
