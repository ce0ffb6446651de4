"""Nodes and commands use the same proxy and credentials, and never bypass the proxy that their environment names."""

import asyncio
import base64
import contextlib
import http.client
import select
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayhub.deployment.certificates import create_authority
from replayhub.deployment.hub_client import HubDialer
from replayhub.errors import ConfigurationError, UnreachableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.kit import Kit
from replayhub.transport.messages.sync import Ping
from replayhub.transport.proxy_url import NO_PROXY_VARIABLES, PROXY_VARIABLES, resolve_proxy_url
from tests.harness import publish_saved, wait_until
from tests.harness.waiting import TIMEOUT_SECONDS

CA_CERTIFICATE = create_authority("test").certificate_pem
MALFORMED_URLS = ["http://", "ftp://127.0.0.1", " http://127.0.0.1", "http://127.0.0.1\n", "http://a:b c@127.0.0.1"]


@pytest.fixture(autouse=True)
def clear_variables(monkeypatch):
    for name in PROXY_VARIABLES + NO_PROXY_VARIABLES:
        monkeypatch.delenv(name, raising=False)


def call_as_node(hub_url):
    asyncio.run(HubDialer(CA_CERTIFICATE, "t").create_channel(hub_url).call(Ping()))


def call_as_command(hub_url):
    kit = Kit(version=1, role="operator", network_id="", token="t", ca_certificate=CA_CERTIFICATE, urls={})
    BlockingChannel(kit, hub_url).call(Ping())


@pytest.mark.parametrize("call_hub", [call_as_node, call_as_command])
@pytest.mark.parametrize(
    ("variables", "expected_listener", "expected_credentials"),
    [
        ({"HTTPS_PROXY": "", "https_proxy": "http://{proxy}"}, "proxy", None),
        ({"HTTPS_PROXY": "http://{proxy}", "https_proxy": "http://{other}"}, "proxy", None),
        ({"ALL_PROXY": "http://{proxy}"}, "proxy", None),
        ({"HTTPS_PROXY": "http://{proxy}", "NO_PROXY": "*"}, "hub", None),
        ({"HTTPS_PROXY": "http://{proxy}", "NO_PROXY": "", "no_proxy": "127.0.0.0/8"}, "hub", None),
        ({"HTTPS_PROXY": "http://user:p@ss@{proxy}"}, "proxy", "user:p@ss"),
        ({"HTTPS_PROXY": "http://user@{proxy}"}, "proxy", "user:"),
        ({"HTTPS_PROXY": "HTTP://üser:[a]:%25%2F@{proxy}/"}, "proxy", "üser:[a]:%/"),
        ({"HTTPS_PROXY": "http://{other}\\user:secret@{proxy}"}, "proxy", "{other}\\user:secret"),  # DOMAIN\user.
    ],
)
def test_route_and_credentials(monkeypatch, call_hub, variables, expected_listener, expected_credentials):
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        hosts = {"proxy": "127.0.0.1", "other": "127.0.0.1", "hub": "127.0.0.2"}
        listeners = {name: stack.enter_context(socket.create_server((host, 0))) for name, host in hosts.items()}
        addresses = {name: "{}:{}".format(*listener.getsockname()) for name, listener in listeners.items()}
        for name, value in variables.items():
            monkeypatch.setenv(name, value.format(**addresses))

        call = executor.submit(call_hub, "https://" + addresses["hub"])

        assert select.select(listeners.values(), [], [], TIMEOUT_SECONDS)[0] == [listeners[expected_listener]]
        with listeners[expected_listener].accept()[0] as connection, connection.makefile("rb") as request:
            if expected_listener == "proxy":
                assert request.readline().startswith(f"CONNECT {addresses['hub']} ".encode())
                header = http.client.parse_headers(request)["proxy-authorization"]
                credentials = header and base64.b64decode(header.removeprefix("Basic ")).decode()
                assert credentials == (expected_credentials and expected_credentials.format(**addresses))
    assert isinstance(call.exception(), UnreachableError)


@pytest.mark.parametrize(
    ("no_proxy", "address", "is_direct"),
    [
        ("example.test", "hub.example.test:7400", True),
        ("other.test, .Example.test", "example.test:7400", True),
        ("*.example.test", "hub.example.test:7400", True),
        ("example.test", "hubexample.test:7400", False),
        ("hub.test:7400", "hub.test:7400", True),
        ("hub.test:7401", "hub.test:7400", False),
        ("2.1", "192.0.2.1:7400", False),
        ("192.0.2.0/28", "192.0.2.16:7400", False),
        ("2001:db8::/32", "[2001:db8::1]:7400", True),
        (",.", "hub.test:7400", False),
        ("", "localhost:7400", True),
        ("<-loopback>", "127.0.0.1:7400", False),
    ],
)
def test_no_proxy_entries(monkeypatch, no_proxy, address, is_direct):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.test")
    monkeypatch.setenv("NO_PROXY", no_proxy)
    assert resolve_proxy_url(f"https://{address}") == (None if is_direct else "proxy.test")
    assert resolve_proxy_url(f"https://{address}", "configured.test") == "configured.test"


@pytest.mark.parametrize("name", PROXY_VARIABLES)
def test_only_a_well_formed_variable_is_accepted(monkeypatch, name):
    for url in ("127.0.0.1:3128", "http://user:p%40ss@proxy.test:3128/", "https://[::1]:3128"):
        monkeypatch.setenv(name, url)
        assert resolve_proxy_url("https://hub.test") == url
    for url in MALFORMED_URLS:
        monkeypatch.setenv(name, url)
        with pytest.raises(ConfigurationError, match=name):
            resolve_proxy_url("https://hub.test")


def test_node_with_a_malformed_variable_does_not_start(create_network):
    network = create_network(2, 1)
    for node in (network.hubs[0], network.sites[0]):
        node.start(environment={"HTTPS_PROXY": f"http://user:secret word@{network.allocate_address()}"})
        wait_until(lambda node=node: not node.is_running)
        assert "HTTPS_PROXY must be a URL" in node.log_path.read_text()
        assert "secret" not in node.log_path.read_text()


def test_local_network_ignores_proxy_variables(start_network, monkeypatch):
    monkeypatch.setenv("all_proxy", "socks5://127.0.0.1")
    network = start_network(2, 1)
    network.wait_until_listed(publish_saved(network.open_agent("writer")))
