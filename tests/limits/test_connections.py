"""Excess connections are closed, and cost other clients nothing."""

import asyncio
import contextlib
import resource
import select
import socket

import pytest

from replayhub.names import parse_address
from replayhub.transport import connection_limits
from replayhub.transport.connection_limits import Connection, ConnectionLimiter, select_excess
from replayhub.transport.descriptors import IP_MINTTL
from replayhub.transport.release import RELEASE_PREFIX
from tests.harness import publish_saved, wait_until
from tests.harness.https import open_connection

DESCRIPTOR_LIMIT, MAX_COUNT, MAX_ANONYMOUS_COUNT = 640, 320, 40


def count_open(sockets):
    poller = select.poll()
    for connection in sockets:
        poller.register(connection, select.POLLRDHUP)
    return len(sockets) - len(poller.poll(0))


def send_ping(connection, token):
    connection.request("POST", f"{RELEASE_PREFIX}/v1/ping", b"{}", {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    response.read()
    return response.status


def open_socket(channel, stage):
    if stage == "no_handshake":
        return socket.create_connection(parse_address(channel.url.removeprefix("https://")))
    connection = open_connection(channel)
    connection.connect()
    if stage == "partial_header":
        connection.send(b"POST /v1/ping HTTP/1.1\r\n")
    else:
        send_ping(connection, channel.kit.token if stage == "valid_token" else "wrong")
    return connection.sock


@pytest.mark.parametrize("stage", ["no_handshake", "partial_header", "wrong_token", "valid_token"])
def test_hub_serves_others_despite_more_connections_than_descriptors(shared_network, stage):
    hub = shared_network.hubs[0]
    resource.prlimit(hub.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    healthy, faulty = (shared_network.create_site_channel(site, hub) for site in shared_network.sites)
    expected_count, sockets = MAX_COUNT if stage == "valid_token" else MAX_ANONYMOUS_COUNT, []
    with contextlib.ExitStack() as stack:
        existing = stack.enter_context(contextlib.closing(open_connection(healthy)))
        assert send_ping(existing, healthy.kit.token) == 200
        while len(sockets) <= DESCRIPTOR_LIMIT:
            with contextlib.suppress(OSError):
                sockets.append(stack.enter_context(open_socket(faulty, stage)))
            wait_until(lambda: count_open(sockets) < expected_count + 200)
        wait_until(lambda: count_open(sockets) <= expected_count)

        assert send_ping(existing, healthy.kit.token) == 200
        assert count_open([stack.enter_context(open_socket(healthy, "valid_token"))]) == 1
        assert count_open(sockets[:1]) == (stage == "valid_token")
        publish_saved(shared_network.open_agent("writer"))
    log = hub.log_path.read_text()
    assert f"The limit is {MAX_COUNT} with a valid token, and {MAX_ANONYMOUS_COUNT} without" in log
    assert "Too many open files" not in log


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="Needs IPv6.")
def test_connection_to_an_ipv6_listener_is_identified(start_network):
    hub = start_network(2, 1).hubs[0]
    hub.restart("--listen", f"[::ffff:127.0.0.1]:{hub.channel.url.rpartition(':')[2]}")
    resource.prlimit(hub.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    with contextlib.ExitStack() as stack:
        identified = stack.enter_context(open_socket(hub.channel, "valid_token"))
        sockets = [stack.enter_context(open_socket(hub.channel, "no_handshake")) for _ in range(200)]
        wait_until(lambda: count_open(sockets) <= MAX_ANONYMOUS_COUNT)
        assert count_open([identified]) == 1


def test_stated_limits_are_exact():
    names = [None] * 1025 + ["site-1"] * 8192 + ["site-2"]
    connections = {str(index): Connection(0.0, name) for index, name in enumerate(names)}
    assert select_excess(connections, connection_limits.MAX_CONNECTION_COUNT) == ["0", str(len(names) - 2)]


def test_only_anonymous_connections_time_out(monkeypatch):
    monkeypatch.setattr(connection_limits, "ANONYMOUS_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(connection_limits, "SCAN_INTERVAL_SECONDS", 0.0)

    async def run_limiter():
        limiter = ConnectionLimiter()
        limiter.record_request("{}:{}".format(*identified.getsockname()), "site-1")
        task = asyncio.create_task(limiter.enforce_limits(listener.getsockname()[1]))
        await asyncio.to_thread(wait_until, lambda: not count_open([anonymous]))
        task.cancel()

    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as identified,
        socket.create_connection(listener.getsockname()) as anonymous,
        listener.accept()[0],
        listener.accept()[0],
    ):
        asyncio.run(run_limiter())
        assert count_open([identified]) == 1


def test_listener_is_paused_until_a_burst_is_closed(monkeypatch):
    monkeypatch.setattr(connection_limits, "MAX_CONNECTION_COUNT", 80)

    def is_accepting():
        with contextlib.suppress(TimeoutError), socket.create_connection(listener.getsockname(), 0.2):
            return True
        return False

    async def run_limiter():
        task = asyncio.create_task(ConnectionLimiter().enforce_limits(listener.getsockname()[1]))
        await asyncio.sleep(0)
        await asyncio.to_thread(wait_until, is_accepting)
        with contextlib.ExitStack() as burst:
            for _ in range(200):
                burst.enter_context(socket.create_connection(listener.getsockname()))
                burst.enter_context(listener.accept()[0])
            await asyncio.to_thread(wait_until, lambda: listener.getsockopt(socket.IPPROTO_IP, IP_MINTTL))
            assert not is_accepting()
        await asyncio.to_thread(wait_until, is_accepting)
        task.cancel()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        asyncio.run(run_limiter())


def test_hub_exits_with_a_remedy_when_it_has_no_descriptor(start_network):
    hub = start_network(2, 1).hubs[0]
    resource.prlimit(hub.process.pid, resource.RLIMIT_NOFILE, (16, 16))
    assert hub.process.wait(60) == 1
    assert "Raise their limit, which is 16" in hub.log_path.read_text()
