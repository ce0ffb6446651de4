import itertools
import json
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayhub.client import verification
from replayhub.client.network import HubConnection, NetworkClient
from replayhub.errors import UnreachableError
from replayhub.transport.messages.admin import AuditCatalog, CheckPage, ScrubReplicas
from tests.harness import publish_saved, pull_segments, run_cli, wait_until


def test_a_frozen_hub_is_named_and_does_not_block_a_listing(start_network):
    network = start_network(3, 1)
    (segment_id,) = publish_saved(network.open_agent("writer"))
    network.wait_until_listed([segment_id])
    network.hubs[0].pause()
    for kit in (network.admin_kit, network.get_agent_kit()):
        assert json.loads(run_cli("list", "--json", "--timeout", "1h", "--kit", kit).stdout)["id"] == segment_id
        status = json.loads(run_cli("status", "--json", "--check", "--kit", kit, expected_exit_code=1).stdout)
        assert list(status["unreachable_hubs"]) == ["hub-1"]
        assert [hub["name"] for hub in status["hubs"]] == ["hub-2", "hub-3"]
    assert "hub-1 is unreachable" in network.run_admin_cli("status").stdout


def test_status_escapes_the_reason_of_a_rejection(shared_network, unique_name):
    (segment_id,) = publish_saved(shared_network.open_agent("writer"), task=unique_name)
    reader = shared_network.open_agent(unique_name)
    pull_segments(reader, 1, tasks=unique_name)
    reader.reject(segment_id, reason="bad\x1b[2J\nshape")
    assert rf"{segment_id}  bad\x1b[2J\nshape" in run_cli("status", "--kit", shared_network.get_agent_kit()).stdout


def test_watch_refreshes_until_it_is_interrupted(shared_network):
    arguments = ["status", "--watch", "--json", "--interval", "10ms", "--kit", shared_network.admin_kit]
    with subprocess.Popen([sys.executable, "-m", "replayhub", *arguments], stdout=subprocess.PIPE) as process:
        lines = [process.stdout.readline() for _ in range(2)]
        process.send_signal(signal.SIGTERM)
    first, second = map(json.loads, lines)
    assert first["time"] < second["time"]
    assert len(second["hubs"]) == 3


def test_checks_pass_during_uploads(start_network):
    network, stop_requested = start_network(4, 2), threading.Event()
    wait_until(lambda: all(link.is_up for hub in network.hubs for link in hub.get_status().links))

    def publish_until_stopped(agent):
        while not stop_requested.is_set():
            publish_saved(agent, 4)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(publish_until_stopped, network.open_agent("a", site.name)) for site in network.sites]
        try:
            for _ in range(3):
                report = json.loads(network.run_admin_cli("verify", "--json").stdout)
                network.run_admin_cli("status", "--check")
        finally:
            stop_requested.set()
    assert [future.exception() for future in futures] == [None, None]
    assert report["copies"]["checked_count"] > 0


def test_verify_reports_a_damaged_replica_until_it_is_repaired(start_network):
    network = start_network(2, 1, can_pause_checks=True)
    (segment_id,) = publish_saved(network.open_agent("writer"))
    network.wait_until_settled([segment_id])

    with network.pause_background_checks():
        path = network.hubs[1].get_segment_path(segment_id)
        path.write_bytes(path.read_bytes()[::-1])
        unhashed = json.loads(network.run_admin_cli("verify", "--json", "--skip-payloads").stdout)
        report = json.loads(network.run_admin_cli("verify", "--json", expected_exit_code=1).stdout)

    assert (unhashed["hubs"]["hub-2"]["replicas"]["checked_count"], unhashed["copies"]["checked_count"]) == (0, 1)
    assert report["hubs"]["hub-2"]["replicas"]["faulty_ids"] == [segment_id]
    wait_until(lambda: network.run_admin_cli("verify", expected_exit_code=None).returncode == 0)
    assert network.hubs[1].has_intact_segment(segment_id)


@pytest.mark.parametrize("failing_type", [AuditCatalog, ScrubReplicas])
def test_verify_reports_an_unfinished_check_and_damaged_records(start_network, monkeypatch, failing_type):
    client, call_hub = NetworkClient.from_admin_kit(start_network(2, 0).admin_kit, 60), HubConnection.call
    wait_until(lambda: not verification.verify_network(client, print).problems)

    def call_faulty_hub(hub, request):
        if hub.name == "hub-1" and isinstance(request, failing_type):
            raise UnreachableError("It timed out.")
        if hub.name == "hub-2" and isinstance(request, AuditCatalog):
            return CheckPage(5, 2, None, unconfirmed_count=1)
        return call_hub(hub, request)

    monkeypatch.setattr(HubConnection, "call", call_faulty_hub)
    assert verification.verify_network(client, print).problems == [
        "The audit of hub-1 did not finish. It timed out.",
        "hub-2 found 2 damaged records. Verify again after its repair.",
        "hub-2 could not confirm 1 record: the other hubs did not answer, or they differ without a majority.",
    ]


def test_verify_reports_a_partition(start_network):
    network = start_network(4, 0, use_proxy=True)
    network.partition_nodes(network.hubs[:2])
    wait_until(lambda: all(sum(link.is_up for link in hub.get_status().links) == 1 for hub in network.hubs))
    assert "hub-1, hub-2 | hub-3, hub-4" in network.run_admin_cli("verify", expected_exit_code=1).stdout


def test_checks_name_a_hub_that_cannot_list_and_the_hub_that_it_awaits(start_network):
    network = start_network(3, 0)
    network.hubs[2].kill()
    network.hubs[0].stop()
    network.hubs[0].start()
    network.hubs[0].wait_until_ready()
    expected = "hub-1 cannot list segments or finish a drain: it has yet to catch up with hub-3"
    for arguments in (["status", "--check"], ["verify"], ["prune", "a" * 64, "--dry-run", "--hub", "hub-1"]):
        result = network.run_admin_cli(*arguments, expected_exit_code=1)
        assert expected in result.stdout + result.stderr
    network.run_admin_cli("prune", "a" * 64, "--hub", "hub-1", "--reason", "recall", "--yes")


def test_status_reports_a_new_replica_whose_partner_stops(start_network):
    network = start_network(2, 1)
    publish_saved(network.open_agent("writer"))
    network.hubs[1].kill()
    wait_until(lambda: "without a confirmed second copy: 1." in network.run_admin_cli("status").stdout)


@pytest.mark.parametrize(("records_per_poll", "expected_problems"), [(0, ["hub-2 lags behind hub-1."]), (5, [])])
def test_a_constant_lag_is_a_problem_only_without_progress(
    start_network, monkeypatch, records_per_poll, expected_problems
):
    segment_counts = itertools.count(step=records_per_poll)

    class LaggingClient(NetworkClient):
        def fetch_status(self, name):
            status = super().fetch_status(name)
            status.sync_lag, status.segment_count = {"hub-2": 5}, next(segment_counts)
            return status

    if expected_problems:
        monkeypatch.setattr(verification, "CATCH_UP_TIMEOUT_SECONDS", 0.2)
    client = LaggingClient.from_admin_kit(start_network(2, 0).admin_kit, 60)
    assert verification.verify_network(client, print).problems == expected_problems
