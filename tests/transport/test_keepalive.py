"""A host that loses power closes no connection, so a client that awaits its answer has to probe it."""

import asyncio
import contextlib
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayhub.deployment.config import NodeDirectory
from replayhub.errors import UnreachableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.messages.sync import Ping

TCP_REPAIR = 19  # A socket in this mode is closed without a packet.
TIMEOUT_SECONDS = 14  # pyreqwest's default would send the first keepalive after 15 s.


def call_blocking(kit, url):
    BlockingChannel(kit, url).call(Ping(), TIMEOUT_SECONDS)


def call_asynchronously(kit, url):
    async def send_ping():
        async with create_client(kit.ca_certificate) as client:
            await HttpsChannel(client, url, lambda: kit.token).call(Ping(), TIMEOUT_SECONDS)

    asyncio.run(send_ping())


def drop_connection_silently(listener, context):
    with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
        connection.recv()
        connection.settimeout(0.5)  # Until the whole request is acknowledged, so that the client retransmits nothing.
        with contextlib.suppress(TimeoutError):
            while connection.recv():
                pass
        connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)


@pytest.mark.parametrize("call_node", [call_blocking, call_asynchronously])
def test_client_notices_a_reboot_before_its_timeout(create_network, monkeypatch, call_node):
    with socket.socket() as probe:
        try:
            probe.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except OSError:
            pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN.")
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    site = create_network(2, 1).sites[0]
    directory, context = NodeDirectory(site.directory), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory.certificate_path, directory.key_path)
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        server = executor.submit(drop_connection_silently, listener, context)
        with pytest.raises(UnreachableError, match=r"Connection (reset|aborted)"):
            call_node(site.channel.kit, f"https://127.0.0.1:{listener.getsockname()[1]}")
        server.result()
