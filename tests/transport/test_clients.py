"""What the two HTTP clients assume of pyreqwest and urllib3."""

import asyncio
import http.client
import os
import socket
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest
import uvloop

from replayhub.deployment.certificates import create_authority
from replayhub.errors import ConfigurationError, UnreachableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.kit import Kit, load_kit
from replayhub.transport.messages.sync import Ping

CA_CERTIFICATE = create_authority("test").certificate_pem


def test_cancellation_survives_a_simultaneous_connection_error():
    async def cancel_calls():
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        channel = HttpsChannel(create_client(CA_CERTIFICATE, url.replace("https", "http")), url, lambda: "token")
        for _ in range(20):  # pyreqwest chooses at random between the two outcomes.
            task = asyncio.create_task(channel.call(Ping()))
            connection, _ = await asyncio.to_thread(listener.accept)
            connection.close()
            time.sleep(0.02)  # The request fails while the event loop is busy.
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(cancel_calls())


def call_as_operator(proxy_url, hub_url):
    os.environ["https_proxy"] = proxy_url
    kit = Kit(version=1, role="operator", network_id="", token="t", ca_certificate=CA_CERTIFICATE, urls={})
    BlockingChannel(kit, hub_url).call(Ping())


def call_as_node(proxy_url, hub_url):
    uvloop.run(HttpsChannel(create_client(CA_CERTIFICATE, proxy_url), hub_url, lambda: "t").call(Ping()))


@pytest.fixture(params=[call_as_operator, call_as_node])
def call_through_proxy(request, monkeypatch):
    monkeypatch.setenv("https_proxy", "")
    monkeypatch.setenv("no_proxy", "")
    with socket.create_server(("127.0.0.2", 0)) as hub:
        yield lambda proxy_url: request.param(proxy_url, "https://{}:{}".format(*hub.getsockname()))


@pytest.mark.parametrize(("password", "encoded"), [("a%23b", "dXNlcjphI2I="), ("%E2%82%AC", "dXNlcjrigqw=")])
def test_proxy_url_without_a_scheme_is_http(call_through_proxy, password, encoded):
    with socket.create_server(("127.0.0.1", 0)) as proxy, ThreadPoolExecutor() as executor:
        call = executor.submit(call_through_proxy, "user:{}@{}:{}".format(password, *proxy.getsockname()))
        proxy.settimeout(30)
        with proxy.accept()[0] as connection, connection.makefile("rb") as request:
            assert request.readline().startswith(b"CONNECT 127.0.0.2:")
            assert http.client.parse_headers(request)["proxy-authorization"] == f"Basic {encoded}"
        assert isinstance(call.exception(), UnreachableError)


@pytest.mark.parametrize(
    "template",
    ["htp://user:hunter2@{}", "http://user:hunter2#@{}", "http://user:hunter2@{}x", "http://user:hunter2@[{}"],
)
def test_invalid_proxy_url_is_refused_without_its_password(call_through_proxy, template):
    with socket.create_server(("127.0.0.1", 0)) as proxy, pytest.raises(ConfigurationError) as refusal:
        call_through_proxy(template.format("{}:{}".format(*proxy.getsockname())))
    assert "hunter2" not in "".join(traceback.format_exception(refusal.value))


def test_kit_without_a_ca_certificate_is_refused(tmp_path):
    path = tmp_path / "agent.toml"
    path.write_text(
        'version = 1\nrole = "agent"\nnetwork_id = ""\ntoken = "t"\nca_certificate = ""\n'
        'urls = { site-1 = "https://127.0.0.1:7400" }'
    )
    with pytest.raises(ConfigurationError, match="ca_certificate"):
        load_kit(path)
