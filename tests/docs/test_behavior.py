"""Statements of the manual about snapshots, retention, formats, HTTP and the Agent object."""

import json
import multiprocessing
import pickle

import pytest

from replayhub import Agent, ConfigurationError, InvalidRequestError
from replayhub.store.disk import DiskVolume
from replayhub.transport.messages.replication import GetSiteReport
from tests.harness import publish_saved, pull_segments, run_cli, wait_until
from tests.harness.https import send_request
from tests.harness.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize("marker_version", [None, 3])
def test_hub_without_a_current_marker_waits_for_every_member(start_network, marker_version):
    network = start_network(3, 1)
    segment_ids = publish_saved(network.open_agent("writer"))
    hub, _, absent_hub = network.hubs
    absent_hub.stop()
    hub.stop()
    marker_path = hub.data_path / "marker"
    if marker_version is None:
        marker_path.unlink()
    else:
        marker_path.write_bytes(marker_version.to_bytes(8, "little") + marker_path.read_bytes()[8:])
    hub.start()
    wait_until(lambda: "recovering" in run_cli("status", "--kit", network.admin_kit).stdout)
    network.run_admin_cli("list", "--hub", hub.name, expected_exit_code=1)

    absent_hub.start()
    network.wait_until_listed(segment_ids)


def test_site_without_a_marker_treats_listed_segments_as_handed(start_network):
    network = start_network(2, 1)
    site, reader = network.sites[0], network.open_agent("reader")
    publish_saved(network.open_agent("writer"))
    site.stop()
    (site.data_path / "marker").unlink()
    site.restart()
    assert [segment.redelivered for segment in pull_segments(reader, 1)] == [True]


def test_cap_prunes_committed_segments_before_older_ones(start_network):
    network = start_network(2, 1, hub_config={"storage_cap": "1 MB"})  # Retains 44 segments.
    reader = network.open_agent("reader")
    older_ids = publish_saved(network.open_agent("writer"), 5, size_bytes=20_000)
    own_ids = publish_saved(reader, 35, size_bytes=20_000)  # An agent's own segments count as committed.
    network.wait_until_listed(older_ids + own_ids)
    committed_ids = {*own_ids, next(reader.pull()).id}
    reader.commit()
    network.open_agent("latest")  # A report that names this agent follows the commit.
    for hub in network.hubs:
        channel = network.create_site_channel(network.sites[0], hub)
        wait_until(lambda call=channel.call: (report := call(GetSiteReport())) and "latest" in report.committed_cursors)

    publish_saved(reader, 7, size_bytes=20_000)
    assert {entry.id for entry in wait_until(reader.list_pruned)} <= committed_ids


def test_kit_and_node_file_of_another_version_are_refused(create_network):
    network = create_network(2, 1)
    kit_path, node_path = network.get_agent_kit(), network.hubs[0].directory / "node.json"
    kit_path.write_text(kit_path.read_text().replace("version = 1", "version = 2"))
    node_path.write_text(json.dumps(json.loads(node_path.read_text()) | {"version": 2}))
    with pytest.raises(ConfigurationError, match="version"):
        Agent("reader", kit_path)
    assert "version" in run_cli("hub", "serve", network.hubs[0].config_path, expected_exit_code=1).stderr


def test_quarantine_keeps_100_files(tmp_path):
    volume = DiskVolume(tmp_path, is_durable=False)
    (tmp_path / "00").mkdir(exist_ok=True)
    for segment_id in (f"{index:064x}" for index in range(103)):
        (tmp_path / "00" / segment_id).touch()
        volume.quarantine_file(segment_id)
    assert len(list((tmp_path / "quarantine").iterdir())) == 100


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_agent_refuses_pickling_and_use_after_a_fork(start_network):
    agent = start_network(2, 1).open_agent("writer")
    with pytest.raises(InvalidRequestError, match="create_reader"):
        pickle.dumps(agent)
    child = multiprocessing.get_context("fork").Process(target=pytest.raises, args=(InvalidRequestError, agent.commit))
    child.start()
    child.join(TIMEOUT_SECONDS)
    assert child.exitcode == 0
    assert publish_saved(agent)


def test_unknown_fields_are_ignored_and_another_wire_version_is_not_found(start_network):
    hub = start_network(2, 1).hubs[0]
    assert send_request(hub.channel, "POST", "/v1/list-segments", b'{"newer_field": 1}').status == 200
    assert send_request(hub.channel, "POST", "/v2/list-segments", b"{}").status == 404


def test_hub_without_a_peer_is_healthy_but_not_ready(create_network):
    hub = create_network(2, 1).hubs[0]
    hub.start()
    wait_until(hub.get_status)
    assert [send_request(hub.channel, "GET", path).status for path in ("/healthz", "/readyz")] == [200, 503]
    response = send_request(hub.channel, "POST", "/v1/list-segments", b"{}")
    assert response.status == 503
    assert int(response.headers["Retry-After"]) >= 1
