"""Connections without a token do not end a node."""

import contextlib
import resource
import select
import socket

import pytest

from replayhub.names import parse_address
from tests.harness import wait_until
from tests.harness.waiting import TIMEOUT_SECONDS

DESCRIPTOR_LIMIT = 128


@pytest.mark.xfail(
    strict=False,  # The server's accept loop races with the limiter.
    raises=pytest.fail.Exception,
    reason="K31: the node exits when a burst uses all its descriptors",
)
def test_hub_survives_a_burst_of_connections_up_to_its_descriptor_limit(create_network):
    hub = create_network(2, 1).hubs[0]
    hub.start()
    wait_until(hub.get_status)
    resource.prlimit(hub.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    address = parse_address(hub.channel.url.removeprefix("https://"))
    hub.pause()  # The connections wait in the listener's backlog, and arrive together.
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket()) for _ in range(DESCRIPTOR_LIMIT)]
        for connection in sockets:
            connection.setblocking(False)
            connection.connect_ex(address)
        hub.resume()
        select.select(sockets, [], [], TIMEOUT_SECONDS)  # Returns when the hub closes one.
    wait_until(lambda: not hub.is_running or hub.get_status())
    if not hub.is_running:
        pytest.fail(f"{hub.name} has exited: {hub.log_path.read_text()[-200:]}")
