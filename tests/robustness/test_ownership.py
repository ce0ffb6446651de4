"""A node refuses the data of another node or network, also data that names no owner."""

import shutil
from pathlib import Path

import pytest

from tests.harness import create_arrays, publish_saved, run_cli, wait_until

UNOWNED_ARCHIVE_PATH = Path(__file__).parents[1] / "formats" / "version-1.zip"


def assert_refused(node, expected_owner):
    assert f"belongs to {expected_owner}" in run_cli(node.role, "serve", node.config_path, expected_exit_code=1).stderr


def swap_paths(first_path, second_path):
    temporary_path = first_path.rename(first_path.with_name("swapped"))
    second_path.rename(first_path)
    temporary_path.rename(second_path)


def test_foreign_directories_and_parts_are_refused(start_network):
    network, other_network = start_network(2, 1), start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("writer"))
    (hub, peer), (site,), foreign_hub = network.hubs, network.sites, other_network.hubs[0]
    for node in (hub, peer, site, foreign_hub):
        node.stop()
    for other, part in [
        (foreign_hub, "data"),
        (foreign_hub, "data/catalog.db"),
        (peer, "data/segments"),
        (site, "data/cache"),
    ]:
        swap_paths(hub.directory / part, other.directory / part)
        assert_refused(hub, f"'{other.name} of network")
        swap_paths(hub.directory / part, other.directory / part)
    network.start_nodes()
    network.wait_until_listed(segment_ids)
    assert not any("This node is recovering" in node.log_path.read_text() for node in network.nodes.values())


def test_foreign_directories_without_an_owner_are_refused(start_network, tmp_path):
    shutil.unpack_archive(UNOWNED_ARCHIVE_PATH, tmp_path)
    network = start_network(3, 1)
    segment_ids = publish_saved(network.open_agent("writer"))
    network.wait_until_listed(segment_ids)
    hub, site = network.hubs[0], network.sites[0]
    for node, source_name, expected_owner in [
        (hub, "hub-1", "a hub of another network"),
        (hub, "hub-2", "'hub-2'"),
        (hub, "site-1", "a site"),
        (site, "site-1", "a site of another network"),
    ]:
        node.restore_data(tmp_path / source_name)
        assert_refused(node, expected_owner)
    network.wait_until_listed(segment_ids)


@pytest.mark.parametrize("is_peer_rebuilt", [False, True])
def test_empty_peer_confirms_a_directory_only_if_it_lost_its_own(create_network, tmp_path, is_peer_rebuilt):
    shutil.unpack_archive(UNOWNED_ARCHIVE_PATH, tmp_path)
    hub, peer = create_network(2, 1).hubs
    hub.restore_data(tmp_path / hub.name)
    if is_peer_rebuilt:
        peer.wipe_data()
        peer.start("--rebuild")
        hub.start()
        assert len(wait_until(peer.list_segment_ids)) == 5
    else:
        peer.start()
        assert_refused(hub, "a hub of another network")


def test_refusal_of_a_carried_outbox_without_an_owner_names_a_remedy_that_keeps_it(start_network, tmp_path):
    network = start_network(2, 1, use_proxy=True)
    [site] = network.sites
    site.stop()
    backup_path = site.back_up_data()
    network.start_nodes()
    agent = network.open_agent("writer")
    network.partition_nodes([site])
    receipt = agent.publish(create_arrays(), "liver")
    site.stop()
    shutil.copytree(site.data_path / "segments", tmp_path / "carried")
    site.restore_data(backup_path)
    shutil.copytree(tmp_path / "carried", site.data_path / "segments", dirs_exist_ok=True)
    owner_path = site.data_path / "segments" / "owner"
    owner = owner_path.read_text().strip()
    owner_path.write_text("")

    assert f"write {owner!r}" in run_cli("site", "serve", site.config_path, expected_exit_code=1).stderr
    owner_path.write_text(owner)
    network.heal_links()
    site.start()
    receipt.wait()


@pytest.mark.parametrize("name", ["hub-1", "site-1"])
def test_segments_without_an_owner_or_a_database_need_confirmation(start_network, tmp_path, name):
    shutil.unpack_archive(UNOWNED_ARCHIVE_PATH, tmp_path)
    node = start_network(2, 1).nodes[name]
    owner_path = node.data_path / "segments" / "owner"
    owner = owner_path.read_text().strip()
    node.wipe_data()
    shutil.copytree(tmp_path / name / "segments", owner_path.parent)

    for _ in range(2):  # The first attempt leaves an empty database.
        refusal = run_cli(node.role, "serve", node.config_path, "--rebuild", expected_exit_code=1)
        assert f"write {owner!r}" in refusal.stderr

    owner_path.write_text(owner)
    node.restart()


@pytest.mark.parametrize("is_own_database", [False, True])
def test_site_adopts_an_unowned_outbox_only_beside_its_own_damaged_database(start_network, tmp_path, is_own_database):
    shutil.unpack_archive(UNOWNED_ARCHIVE_PATH, tmp_path)
    [site] = start_network(2, 1).sites
    site.stop()
    shutil.rmtree(site.data_path / "segments")
    shutil.copytree(tmp_path / "site-1/segments", site.data_path / "segments")
    database_path = site.data_path / "catalog.db"
    content = bytearray(database_path.read_bytes() if is_own_database else b"damaged" * 1000)
    content[4095] ^= 1  # In the checksum of the first page.
    database_path.write_bytes(content)

    if is_own_database:
        site.restart()
    else:
        for _ in range(2):
            assert "names no owner" in run_cli("site", "serve", site.config_path, expected_exit_code=1).stderr
    assert (site.data_path / "damaged.db").exists()
