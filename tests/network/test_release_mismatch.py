"""Nodes and commands of different releases refuse each other, say so, and lose nothing."""

import contextlib
import http.server
import ssl
import threading
import tomllib
from pathlib import Path

import msgspec
import pytest

from replayhub.deployment.config import NodeDirectory
from replayhub.transport.messages.base import MSGPACK_TYPE, ErrorResponse
from replayhub.transport.release import RELEASE, RELEASE_PREFIX
from tests.harness import wait_until
from tests.harness.access import read_token
from tests.harness.commands import run_cli
from tests.harness.https import send_request
from tests.harness.segments import create_arrays, create_segment

EARLIER_CLIENT_HEADERS = {"Accept": MSGPACK_TYPE, "User-Agent": "python-urllib3/2.5.0"}
EARLIER_HUB_MESSAGE = f"runs replayhub 0.2 or earlier, but the caller runs {RELEASE}. Upgrade"


@contextlib.contextmanager
def mock_earlier_hub(hub):
    """Answer at the address of the stopped `hub` as 0.2.0 answers an unknown route. Yield the requested paths."""
    paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def refuse_route(self):
            paths.append(self.path)
            self.rfile.read(int(self.headers.get("content-length", 0)))
            message = f"There is no route {self.command} {self.path!r:.200}."
            body = msgspec.msgpack.encode(ErrorResponse("NotFoundError", message))
            with contextlib.suppress(OSError):
                self.send_response_only(404)
                self.send_header("content-length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        do_GET = do_POST = do_PUT = refuse_route  # noqa: N815

    directory, context = NodeDirectory(hub.directory), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory.certificate_path, directory.key_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", int(hub.channel.url.rpartition(":")[2])), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield paths
        finally:
            server.shutdown()


def test_release_is_that_of_the_package():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    assert project["version"].startswith(f"{RELEASE}.")


def test_site_queues_until_two_hubs_run_its_release(start_network):
    network = start_network(2, 1)
    (earlier_hub, hub), site, agent = network.hubs, network.sites[0], network.open_agent("writer")
    earlier_hub.kill()
    wait_until(lambda: not hub.get_status().links[0].is_up)  # The mismatch is logged although it follows an outage.

    with mock_earlier_hub(earlier_hub) as paths:
        receipt = agent.publish(create_arrays(), task="liver")
        for node in (hub, site):
            wait_until(lambda node=node: EARLIER_HUB_MESSAGE in node.log_path.read_text())
            assert not node.get_status().links[0].is_up
        for kit_path in (network.admin_kit, network.get_agent_kit()):
            assert EARLIER_HUB_MESSAGE in run_cli("status", "--kit", kit_path, expected_exit_code=None).stdout
            assert "Upgrade all hubs" in run_cli("doctor", "--kit", kit_path, expected_exit_code=None).stdout
        assert site.get_status().outbox_count == 1
    assert all(path.startswith(RELEASE_PREFIX) for path in paths)  # So 0.2.0 executes no request.

    earlier_hub.start()
    receipt.wait(timeout=60)


@pytest.mark.parametrize(("prefix", "release"), [("", "0.2 or earlier"), ("/release-9.1", "9.1")])
@pytest.mark.parametrize("caller", ["hub-2", "site-1", "the command"])
def test_hub_refuses_another_release_with_an_error_that_it_retries(shared_network, caller, prefix, release):
    hub, segment = shared_network.hubs[0], create_segment()
    token = read_token(shared_network.nodes[caller]) if caller in shared_network.nodes else None
    path = f"/v1/segments/{segment.id}"
    for request in (("POST", "/v1/ping", b"{}"), ("PUT", path, b"".join(segment.buffers)), ("GET", path, None)):
        method, route, body = request
        response = send_request(hub.channel, method, route, body, EARLIER_CLIENT_HEADERS, token, prefix)
        error = msgspec.msgpack.decode(response.body, type=ErrorResponse)
        assert (response.status, error.error) == (503, "UnavailableError")
        assert f"runs replayhub {RELEASE}, but {caller} runs {release}. Upgrade" in error.message
    assert not hub.find_segment_files(segment.id)
    assert "Refused a request" in hub.log_path.read_text()


def test_documented_api_and_earlier_agents_need_no_release(shared_network):
    hub, site = shared_network.hubs[0], shared_network.sites[0]
    assert send_request(site.channel, "POST", "/v1/ping", b"{}", EARLIER_CLIENT_HEADERS, prefix="").status == 200
    for headers in ({"Accept": MSGPACK_TYPE}, {"User-Agent": EARLIER_CLIENT_HEADERS["User-Agent"]}):
        assert send_request(hub.channel, "POST", "/v1/ping", b"{}", headers, prefix="").status == 200
