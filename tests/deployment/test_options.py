"""Documented options and environment variables take effect on real processes."""

import re
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness import publish_saved, pull_segments, run_cli
from tests.harness.access import invite_site, run_join
from tests.harness.waiting import TIMEOUT_SECONDS


@pytest.fixture
def silent_proxy(monkeypatch):
    """Yield a listener that never answers, and its URL."""
    for name in ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        yield listener, f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("node_name", ["hub-1", "site-1"])
def test_node_uses_https_proxy_except_for_no_proxy_hosts(silent_proxy, start_network, node_name):
    (listener, proxy_url), network = silent_proxy, start_network(2, 1)
    node = network.nodes[node_name]
    node.kill()
    node.start(environment={"HTTPS_PROXY": proxy_url, "NO_PROXY": "<-loopback>"})
    with listener.accept()[0] as connection:
        assert connection.recv(1000).startswith(b"CONNECT 127.0.0.1:")

    node.environment |= {"HTTPS_PROXY": proxy_url, "NO_PROXY": "<-loopback>,127.0.0.0/8"}
    node.restart()
    network.wait_until_listed(publish_saved(network.open_agent("writer")))


@pytest.mark.parametrize(
    ("role", "no_proxy", "is_proxied"), [("admin", "", True), ("admin", "127.0.0.2", False), ("agent", "", False)]
)
def test_only_the_admin_kit_uses_https_proxy(silent_proxy, create_network, monkeypatch, role, no_proxy, is_proxied):
    (proxy_listener, proxy_url), network = silent_proxy, create_network(2, 1)
    kit_path = network.admin_kit if role == "admin" else network.get_agent_kit()
    for name, value in {"HTTPS_PROXY": proxy_url, "NO_PROXY": no_proxy, "REPLAYHUB_KIT": str(kit_path)}.items():
        monkeypatch.setenv(name, value)
    with socket.create_server(("127.0.0.2", 0)) as node_listener:  # Commands always reach 127.0.0.1 directly.
        address = f"127.0.0.2:{node_listener.getsockname()[1]}"
        kit_path.write_text(re.sub(r"127\.0\.0\.1:\d+", address, kit_path.read_text()))
        run_cli("status", "--check", "--timeout", "1", expected_exit_code=1)
        called_listeners, _, _ = select.select([proxy_listener, node_listener], [], [], 0)
        assert called_listeners == [proxy_listener if is_proxied else node_listener]


def test_download_rate_limit_covers_concurrent_downloads(start_network):
    network = start_network(3, 2, site_config={"download_rate_limit": "2 MB/s"})
    writer, reader = network.open_agent("writer"), network.open_agent("reader", "site-2")
    start_time = time.monotonic()
    publish_saved(writer, 8, size_bytes=1_000_000)
    pull_segments(reader, 8)
    assert time.monotonic() - start_time > 2.5  # 4 s, less an initial burst. A slow machine only adds to it.


def test_upload_rate_limit_covers_concurrent_uploads(start_network):
    writer = start_network(2, 1, site_config={"upload_rate_limit": "1 MB/s"}).open_agent("writer")
    start_time = time.monotonic()
    publish_saved(writer, 4, size_bytes=1_000_000)
    assert time.monotonic() - start_time > 3  # 4 s, less an initial burst. A slow machine only adds to it.


def test_join_takes_the_proxy_from_the_environment(silent_proxy, start_network, monkeypatch):
    (listener, proxy_url), network = silent_proxy, start_network(2, 1)
    code = invite_site(network, "st-marys")
    monkeypatch.setenv("REPLAYHUB_PROXY_URL", proxy_url)
    with ThreadPoolExecutor() as executor:
        join = executor.submit(run_join, network, code, "st-marys", expected_exit_code=1)
        with listener, listener.accept()[0] as connection:
            assert connection.recv(1000).startswith(b"CONNECT 127.0.0.1:")
        join.result()
