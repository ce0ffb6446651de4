import pytest
import urllib3

from replayhub.cli.dashboard import command
from replayhub.dashboard.documents import HISTORY_SECONDS, sum_samples
from replayhub.dashboard.server import DashboardServer
from replayhub.errors import ConfigurationError
from replayhub.transport.messages.usage import SAMPLE_SECONDS, TrafficSample


def send_request(server, path, method="GET", **headers):
    return urllib3.request(method, f"http://127.0.0.1:{server.server_address[1]}{path}", headers=headers, timeout=60)


@pytest.mark.parametrize(
    ("host", "expected_status"),
    [
        *((host, 200) for host in ("127.0.0.1:7380", "localhost:9000", "LOCALHOST", "[::1]:7380")),
        *((host, 403) for host in ("rebound.example:7380", "localhost.example", "127.0.0.1.example", "[", "")),
    ],
)
def test_only_addresses_and_own_names_are_answered(serve_documents, host, expected_status):
    server = serve_documents(status=lambda: "site-1")
    response = send_request(server, "/status.json", Host=host)
    assert (response.status, b"site-1" in response.data) == (expected_status, expected_status == 200)


def test_server_has_only_its_own_files_and_accepts_no_change(serve_documents):
    server = serve_documents()
    assert "default-src 'none'" in send_request(server, "/").headers["Content-Security-Policy"]
    assert send_request(server, "/server.py").status == send_request(server, "/%2e%2e/server.py").status == 404
    assert send_request(server, "/status.json", "POST").status == 501


def test_default_address_is_loopback():
    assert next(option.default for option in command.params if option.name == "listen").startswith("127.0.0.1:")


def test_port_in_use_is_named(serve_documents):
    with pytest.raises(ConfigurationError, match="Pass another --listen"):
        DashboardServer(*serve_documents().server_address, {})


def test_samples_of_hubs_are_summed_without_the_incomplete_interval():
    history = [TrafficSample(start, 1, 2, 3) for start in (0, 9990, 10_000)]
    samples = sum_samples({name: {name: history} for name in ("hub-1", "hub-2")}, 10_005)
    assert samples[-2:] == [[9980, 0, 0, 0], [9990, 2, 4, 6]]
    assert len(samples) == HISTORY_SECONDS // SAMPLE_SECONDS
