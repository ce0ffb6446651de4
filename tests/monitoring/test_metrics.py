import json
import secrets
import subprocess
import sys

from replayhub.transport.messages.batch import ReadSegmentBatch
from tests.harness import create_segment, upload_segment
from tests.harness.https import send_request, sum_metric


def test_access_rule(shared_network):
    hub, site = shared_network.hubs[0], shared_network.sites[0]
    site_token, token = shared_network.create_site_channel(site, hub).kit.token, secrets.token_hex()
    assert send_request(hub.channel, "GET", "/metrics", token=site_token).status == 403
    for node in (hub, site):
        assert send_request(node.channel, "GET", "/metrics").status == 200
        assert send_request(node.channel, "GET", "/metrics", token=" ").status == 401
        assert send_request(node.channel, "GET", "/metrics", token=token).status == 401
        (node.directory / "metrics.token").write_text(f"{token}\r\n")
        assert send_request(node.channel, "GET", "/metrics", token=token).status == 200
        assert send_request(node.channel, "POST", "/v1/list-segments", token=token).status == 401


def test_an_upload_is_counted_once(shared_network):
    hub, segment = shared_network.hubs[2], create_segment(3_000_000)
    upload_segment(shared_network.create_site_channel(shared_network.sites[0], hub), segment)
    assert sum_metric(hub, "transfer_bytes_total", route="upload") == segment.size
    assert sum_metric(hub, "transfer_duration_seconds_count", route="upload") == 1
    assert sum_metric(hub, "segment_bytes", node=hub.name) == segment.size


def test_a_batch_is_counted_once(start_network):
    network = start_network(2, 1, site_config={"prefetch_tasks": []})
    hub, segment = network.hubs[0], create_segment()
    channel = network.create_site_channel(network.sites[0], hub)
    upload_segment(channel, segment)
    assert list(channel.call(ReadSegmentBatch([segment.id])).files) == [segment.id]
    assert sum_metric(hub, "transfer_bytes_total", route="download") == segment.size


def test_unknown_paths_share_one_series(shared_network):
    site = shared_network.sites[1]
    for index in range(3):
        send_request(site.channel, "POST", f"/v1/unknown-{index}")
    assert sum_metric(site, "requests_total", route="other", code="404") == 3


def test_nodes_log_json(shared_network):
    for node in shared_network.nodes.values():
        keys = {frozenset(json.loads(line)) for line in node.log_path.read_text().splitlines()}
        assert keys == {frozenset({"time", "level", "logger", "message"})}


def test_control_characters_and_tracebacks_stay_within_their_line():
    text = 'a\n{"level": "forged"}\x1b[2J\x9b\u2028%s\udc80'
    program = f"""
import logging, replayhub.monitoring.logs
replayhub.monitoring.logs.configure_logging()
logging.warning("%s", {text!a})
raise KeyError("unexpected")
"""
    lines = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True).stderr.splitlines()
    assert all(line.isascii() and line.isprintable() for line in lines)
    warning, crash = map(json.loads, lines)
    assert warning["message"] == text
    assert crash["exception"].startswith("Traceback")
