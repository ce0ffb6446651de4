"""`verify` reads a hub's catalog from the disk."""

import contextlib
import sqlite3

import pytest

from replayhub.catalog.page_checksums import PAGE_BYTES
from replayhub.client.network import HubConnection, NetworkClient
from replayhub.client.verification import verify_network
from replayhub.errors import UnavailableError
from replayhub.transport.messages.admin import CheckPage, ScrubCatalog
from tests.harness import publish_saved, wait_until


def damage_database(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"X")


def test_verify_detects_a_damaged_page_that_the_hub_has_cached(start_network):
    network = start_network(2, 1)
    hub, segment_ids = network.hubs[0], publish_saved(network.open_agent("writer"), task="liver")
    network.wait_until_settled(segment_ids)
    network.sites[0].stop()  # A commit of its report would invalidate the hub's page cache.
    hub.stop()  # Closing the database moves the records from the write-ahead log to the file.
    hub.start()
    network.wait_until_verified()
    path = hub.data_path / "catalog.db"
    damage_database(path, path.read_bytes().index(b"\xa5liver") + 1)

    problems = verify_network(NetworkClient.from_admin_kit(network.admin_kit, 30), print).problems

    assert problems or (hub.data_path / "damaged.db").exists()  # Without a problem, the recovery has already ended.
    wait_until((hub.data_path / "damaged.db").exists)
    network.wait_until_verified()
    assert hub.list_segment_ids() == segment_ids


@pytest.mark.parametrize("expected_fault_count", [0, 1])
def test_scrub_reaches_the_last_page(world, monkeypatch, expected_fault_count):
    monkeypatch.setattr("replayhub.hub.catalog.catalog_requests.SCRUB_PAGE_COUNT", 3)
    hub = world.hubs[0]
    world.add_segments(1)
    page = world.call_node(hub, ScrubCatalog())
    path = world.directory / f"{hub.name}.db"
    if expected_fault_count:
        damage_database(path, path.stat().st_size - 100)

    with contextlib.suppress(UnavailableError):  # A hub that detects the damage restarts.
        while page.next_page_token:
            page = world.call_node(hub, ScrubCatalog(page.next_page_token))
    world.advance_time(30)

    assert hub.disk_loss_count == expected_fault_count


@pytest.mark.parametrize(
    ("fault", "expected_hub_names"),
    [(None, ["hub-1", "hub-2"]), ("damage", ["hub-1"]), ("timeout", ["hub-1"]), ("stopped_hub", [])],
)
def test_verify_scrubs_no_catalog_while_another_may_be_lost(start_network, monkeypatch, fault, expected_hub_names):
    network, call_hub, scrubbed_hub_names = start_network(2, 0), HubConnection.call, []
    client = NetworkClient.from_admin_kit(network.admin_kit, 30)
    wait_until(lambda: not verify_network(client, print).problems)

    def call_faulty_hub(hub, request):
        if isinstance(request, ScrubCatalog) and not request.is_report_only:
            scrubbed_hub_names.append(hub.name)
            if fault == "damage":
                return CheckPage(0, 1, None)
            if fault == "timeout":
                raise UnavailableError("It timed out.")
        return call_hub(hub, request)

    monkeypatch.setattr(HubConnection, "call", call_faulty_hub)
    if fault == "stopped_hub":
        network.hubs[0].stop()
    assert bool(verify_network(client, print).problems) == bool(fault)
    assert scrubbed_hub_names == expected_hub_names


def test_verify_reports_a_damaged_page_while_a_hub_is_down(start_network):
    network = start_network(3, 0)
    hub, client = network.hubs[0], NetworkClient.from_admin_kit(network.admin_kit, 30)
    wait_until(lambda: not verify_network(client, print).problems)
    network.hubs[2].stop()
    path = hub.data_path / "catalog.db"
    with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
        # No query of an idle hub reads this table.
        [(page_number,)] = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'duplicate_adds'")
    damage_database(path, page_number * PAGE_BYTES - 100)

    problems = verify_network(client, print).problems

    assert any(f"catalog of {hub.name} is damaged" in problem for problem in problems)
    assert any("hub-3 is unreachable" in problem for problem in problems)
    assert hub.get_status().state == "ready"
