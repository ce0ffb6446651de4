"""The catalogs of several hubs are damaged at once."""

import contextlib
import shutil
import signal
import sqlite3
import subprocess
import sys

import pytest

from replayhub.catalog.page_checksums import FRAME_BYTES, PAGE_BYTES, WAL_HEADER_BYTES, open_connection
from replayhub.client.health import collect_status
from replayhub.client.network import NetworkClient
from replayhub.deployment.damaged_database import DamagedDatabase
from replayhub.errors import UnavailableError
from replayhub.transport.messages.admin import LookUpSegments, PruneSegments
from tests.harness import publish_saved, pull_segments, wait_until
from tests.network.test_catalog_scrub import damage_database
from tests.network.test_membership import add_hub

TASKS = ["heart", "liver", "lungs", "spine"]
PRUNED_ID = "ab" * 32
KILLED_SERVE = """
import runpy, shutil, signal
shutil.copyfile = lambda *_paths: signal.raise_signal(signal.SIGKILL)
runpy.run_module("replayhub", run_name="__main__")
"""


@pytest.fixture
def running_network(start_network):
    """Return two hubs that list one segment of each task in one stream, and those IDs by task."""
    network = start_network(2, 1)
    agent = network.open_agent("writer")
    ids = {task: publish_saved(agent, task=task)[0] for task in TASKS}
    network.hubs[0].channel.call(PruneSegments([PRUNED_ID], "recall"))
    network.wait_until_settled(list(ids.values()))
    return network, ids


@pytest.fixture
def stopped_network(running_network):
    network, ids = running_network
    for node in (*network.sites, *network.hubs):
        node.stop()
    return network, ids


def find_root_offset(path, table):
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
        [(page_number,)] = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", (table,))
    return (page_number - 1) * PAGE_BYTES


def damage_record(hub, content):
    path = hub.data_path / "catalog.db"
    damage_database(path, path.read_bytes().index(content, find_root_offset(path, "records")) + 1)


def erase_root_page(hub, table):
    path = hub.data_path / "catalog.db"
    offset = find_root_offset(path, table)
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(PAGE_BYTES))


def start_hubs(network):
    for hub in network.hubs:
        hub.start()


def check_catalogs(network, expected_ids):
    for hub in network.hubs:
        hub.wait_until_ready()
    network.wait_until_listed(sorted(expected_ids))
    for hub in network.hubs:
        assert hub.channel.call(LookUpSegments([PRUNED_ID])).pruned_ids == [PRUNED_ID]


def check_hubs_wait(network, expected_fault):
    def list_problems():
        with contextlib.suppress(UnavailableError):
            return collect_status(NetworkClient.from_admin_kit(network.admin_kit, 5)).problems
        return []

    wait_until(lambda: sum("damaged catalog" in problem for problem in list_problems()) == len(network.hubs))
    wait_until(lambda: any(expected_fault in problem for problem in list_problems()))
    for hub in network.hubs:
        with pytest.raises(UnavailableError, match="damaged catalog"):
            hub.list_segment_ids()


def accept_loss(hub):
    (hub.data_path / "damaged.pending").rename(hub.data_path / "damaged.accepted")


def test_hubs_complete_each_others_catalogs(stopped_network):
    network, ids = stopped_network
    damage_record(network.hubs[0], b"\xa5liver")
    damage_record(network.hubs[1], b"\xa5lungs")
    start_hubs(network)

    check_catalogs(network, ids.values())
    assert all((hub.data_path / "damaged.db").exists() for hub in network.hubs)
    wait_until(lambda: not list(network.directory.glob("*/data/damaged.pending")))
    network.wait_until_verified()


def test_record_that_no_hub_can_read_is_given_up_only_by_the_operator(stopped_network):
    network, ids = stopped_network
    for hub in network.hubs:
        damage_record(hub, b"\xa5liver")
    start_hubs(network)
    check_hubs_wait(network, "No hub has supplied")
    for hub in network.hubs:
        hub.kill()
    start_hubs(network)
    check_hubs_wait(network, "No hub has supplied")

    for hub in network.hubs:
        accept_loss(hub)

    check_catalogs(network, [ids[task] for task in TASKS if task != "liver"])
    network.sites[0].start()
    assert any(hub.get_segment_path(ids["liver"]).exists() for hub in network.hubs)


@pytest.mark.parametrize("peer_table", ["streams", "node_state"])
def test_accepted_loss_keeps_the_records_and_their_dots_without_a_table(running_network, peer_table):
    network, ids = running_network
    with network.open_agent("learner") as learner:
        pull_segments(learner, len(ids))
        checkpoint = learner.state_dict()
    network.sites[0].wipe_data()
    for hub in network.hubs:
        hub.stop()
    for hub, table in zip(network.hubs, ("streams", peer_table), strict=True):
        erase_root_page(hub, table)
    start_hubs(network)
    check_hubs_wait(network, "cannot tell what its damaged catalog held")

    for hub in network.hubs:
        accept_loss(hub)

    check_catalogs(network, ids.values())
    network.sites[0].restart("--rebuild")
    learner = network.open_agent("learner")
    learner.load_state_dict(checkpoint)
    assert not list(learner.pull(timeout=2))


def test_record_with_a_damaged_position_does_not_raise_an_inferred_head(stopped_network):
    network, ids = stopped_network
    hub = network.hubs[0]
    with contextlib.closing(open_connection(hub.data_path / "catalog.db")) as connection:
        # Like damage in the write-ahead log, this fails no page checksum.
        connection.execute("UPDATE records SET position = position + (1 << 30) WHERE instr(body, ?)", (b"\xa5spine",))
        assert connection.changes() == 1
    erase_root_page(hub, "streams")
    start_hubs(network)

    check_catalogs(network, ids.values())


def test_loss_that_a_peer_accepts_first_keeps_the_readable_records(stopped_network):
    network, ids = stopped_network
    network.hubs[0].damage_database()
    erase_root_page(network.hubs[1], "streams")
    start_hubs(network)
    check_hubs_wait(network, "cannot tell what its damaged catalog held")

    accept_loss(network.hubs[0])

    check_catalogs(network, ids.values())


def test_accepted_loss_ignores_a_foreign_catalog_whose_owner_is_unreadable(stopped_network, start_network):
    foreign_hub, common_id = stopped_network[0].hubs[0], stopped_network[1]["liver"]
    erase_root_page(foreign_hub, "node_state")
    network = start_network(2, 0)
    for hub in network.hubs:
        hub.stop()
        shutil.copyfile(foreign_hub.data_path / "catalog.db", hub.data_path / "catalog.db")
        hub.get_segment_path(common_id).parent.mkdir(exist_ok=True)
        shutil.copyfile(foreign_hub.get_segment_path(common_id), hub.get_segment_path(common_id))
    start_hubs(network)
    check_hubs_wait(network, "cannot tell what its damaged catalog held")

    for hub in network.hubs:
        accept_loss(hub)

    for hub in network.hubs:
        hub.wait_until_ready()
    for hub in network.hubs:
        assert hub.list_segment_ids() == hub.channel.call(LookUpSegments([PRUNED_ID])).pruned_ids == []


def test_hub_with_an_unreadable_catalog_recovers_from_a_salvaged_one(stopped_network):
    network, ids = stopped_network
    network.hubs[0].damage_database()
    path = network.hubs[1].data_path / "catalog.db"
    damage_database(path, PAGE_BYTES - 1)  # The checksum of the first page.
    start_hubs(network)

    check_catalogs(network, ids.values())


@pytest.mark.parametrize("is_peer_wiped", [False, True])
def test_hubs_without_a_readable_catalog_wait_for_the_operator(stopped_network, is_peer_wiped):
    network, _ = stopped_network
    network.hubs[0].damage_database()
    if is_peer_wiped:
        network.hubs[1].wipe_data()
    else:
        network.hubs[1].damage_database()
    network.hubs[0].start()
    network.hubs[1].start("--rebuild")
    check_hubs_wait(network, "cannot tell what its damaged catalog held")

    accept_loss(network.hubs[0])

    for hub in network.hubs:
        hub.wait_until_ready()


@pytest.mark.parametrize("offset", [16, WAL_HEADER_BYTES + FRAME_BYTES - 100], ids=["header", "first_frame"])
def test_hubs_salvage_the_commits_after_a_damaged_log_frame(running_network, offset):
    network, ids = running_network
    for node in (*network.sites, *network.hubs):
        node.kill()
    for hub in network.hubs:
        damage_database(hub.data_path / "catalog.db-wal", offset)
    start_hubs(network)

    check_catalogs(network, ids.values())


def test_hubs_salvage_their_logs_after_a_kill_during_the_copy(running_network):
    network, ids = running_network
    for node in (*network.sites, *network.hubs):
        node.kill()
    for hub in network.hubs:
        damage_database(hub.data_path / "catalog.db-wal", WAL_HEADER_BYTES + FRAME_BYTES - 100)
        process = subprocess.run(
            [sys.executable, "-c", KILLED_SERVE, "hub", "serve", hub.config_path], timeout=60, check=False
        )
        assert process.returncode == -signal.SIGKILL
    start_hubs(network)

    check_catalogs(network, ids.values())
    assert not list(network.directory.glob("*/data/damaged-*"))


def test_second_log_salvage_ignores_the_frames_that_the_first_one_dropped(start_network):
    network = start_network(2, 1)
    agent, ids = network.open_agent("writer"), []
    for segment_count in (20, 1):
        ids += [publish_saved(agent, task=f"task-{len(ids) + index}")[0] for index in range(segment_count)]
        network.wait_until_settled(ids)
        wait_until(lambda: not list(network.directory.glob("*/data/damaged.pending")))
        for hub in network.hubs:
            hub.kill()
        for hub in network.hubs:
            damage_database(hub.data_path / "catalog.db-wal", find_frame_checksum(hub, ids[-segment_count]))
        start_hubs(network)
        for hub in network.hubs:
            hub.wait_until_ready()
        network.wait_until_listed(sorted(ids))


def find_frame_checksum(hub, segment_id):
    """Return the offset of the checksum of the first log frame that contains `segment_id`."""
    offset = (hub.data_path / "catalog.db-wal").read_bytes().index(bytes.fromhex(segment_id))
    return offset - (offset - WAL_HEADER_BYTES) % FRAME_BYTES + 20


@pytest.mark.parametrize("is_identity_restored", [True, False])
def test_later_log_is_deleted_only_after_a_complete_restore(stopped_network, tmp_path, is_identity_restored):
    network, ids = stopped_network
    for index, hub in enumerate(network.hubs):
        shutil.copytree(hub.data_path, tmp_path / f"backup-{index}")
    for is_killed in (False, True):
        start_hubs(network)
        check_catalogs(network, ids.values())
        for hub in network.hubs:
            hub.kill() if is_killed else hub.stop()
    ignore = shutil.ignore_patterns(*([] if is_identity_restored else ["identity"]))
    for index, hub in enumerate(network.hubs):
        shutil.copytree(tmp_path / f"backup-{index}", hub.data_path, ignore=ignore, dirs_exist_ok=True)
    start_hubs(network)

    if is_identity_restored:
        check_catalogs(network, ids.values())
        assert not list(network.directory.glob("*/data/damaged.db"))
    else:
        wait_until(lambda: all((hub.data_path / "damaged.db-wal").exists() for hub in network.hubs))


def test_hubs_without_their_logs_wait_for_the_operator(running_network):
    network, _ = running_network
    for node in (*network.sites, *network.hubs):
        node.kill()
    for hub in network.hubs:
        (hub.data_path / "catalog.db-wal").unlink()
    start_hubs(network)

    check_hubs_wait(network, "cannot tell what its damaged catalog held")


def test_damaged_hub_and_added_hub_recover(running_network):
    network, ids = running_network
    network.run_admin_cli("hub", "add", "hub-3", "--address", network.allocate_address())
    network.register_node(network.directory / "hub-3" / "hub.toml")
    network.hubs[0].damage_database()
    network.hubs[0].start()
    network.hubs[2].start()

    check_catalogs(network, ids.values())


def test_damaged_hub_waits_for_the_operator_if_an_added_hub_was_wiped(running_network):
    network, _ = running_network
    added_hub = add_hub(network, "hub-3")
    network.wait_until_verified()
    added_hub.wipe_data()
    network.hubs[0].damage_database()
    network.hubs[0].start()
    added_hub.start("--rebuild")

    wait_until(lambda: "cannot tell what its damaged catalog held" in network.hubs[0].log_path.read_text())
    wait_until(lambda: "needs the records in the damaged catalogs" in added_hub.log_path.read_text())
    with pytest.raises(UnavailableError, match="is recovering"):
        network.hubs[0].list_segment_ids()


def test_lagging_hub_waits_for_damaged_catalogs_that_hold_a_prune(start_network):
    network = start_network(3, 0)
    *damaged_hubs, lagging_hub = network.hubs
    lagging_hub.stop()
    damaged_hubs[0].channel.call(PruneSegments([PRUNED_ID], "recall"))
    for hub in damaged_hubs:
        hub.stop()
    for hub in damaged_hubs:
        damage_record(hub, b"\xa6recall")
    start_hubs(network)

    check_hubs_wait(network, "only in the damaged catalogs of hub-1, hub-2")

    for hub in damaged_hubs:
        accept_loss(hub)
    for hub in network.hubs:
        hub.wait_until_ready()


def test_checkpoint_covers_the_adds_that_follow_an_accepted_loss(running_network):
    network, ids = running_network
    with network.open_agent("learner") as learner:
        pull_segments(learner, len(ids))
        checkpoint = learner.state_dict()
    network.sites[0].wipe_data()
    for hub in network.hubs:
        hub.stop()
    for hub in network.hubs:
        damage_record(hub, b"\xa5liver")
    start_hubs(network)
    check_hubs_wait(network, "No hub has supplied")
    for hub in network.hubs:
        accept_loss(hub)
    check_catalogs(network, [ids[task] for task in TASKS if task != "liver"])
    network.sites[0].restart("--rebuild")

    learner = network.open_agent("learner")
    learner.load_state_dict(checkpoint)

    assert not list(learner.pull(timeout=2))


def test_full_disk_and_further_damage_keep_a_catalog_that_is_still_needed(tmp_path):
    damaged, database_path = DamagedDatabase(tmp_path, "hub-1"), tmp_path / "catalog.db"
    database_path.write_bytes(b"first")
    damaged.quarantine_files(database_path, 7, is_hub=True)
    assert damaged.read_commit_count() == 7
    database_path.write_bytes(b"second")
    damaged.quarantine_files(database_path, 1, is_hub=True)
    damaged.release_space()
    assert (damaged.path.read_bytes(), damaged.read_commit_count()) == (b"first", None)

    damaged.is_redundant = lambda: True
    damaged.release_space()

    assert [path.name for path in tmp_path.iterdir()] == ["damaged.pending"]
