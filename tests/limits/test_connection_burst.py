"""Connections without a token do not end a node."""

import contextlib
import resource
import select
import socket
from pathlib import Path

import pytest

from replayhub.names import parse_address
from tests.harness import publish_saved, wait_until
from tests.harness.waiting import TIMEOUT_SECONDS

DESCRIPTOR_LIMIT = 128


def send_burst(hub, connection_count):
    address = parse_address(hub.channel.url.removeprefix("https://"))
    hub.pause()  # The connections wait in the listener's backlog, and arrive together.
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket()) for _ in range(connection_count)]
        for connection in sockets:
            connection.setblocking(False)
            connection.connect_ex(address)
        hub.resume()
        select.select(sockets, [], [], TIMEOUT_SECONDS)  # Returns when the hub closes one.


@pytest.mark.parametrize("connection_count", [DESCRIPTOR_LIMIT, 3 * DESCRIPTOR_LIMIT])
def test_hub_survives_a_burst_of_connections_that_uses_all_its_descriptors(create_network, connection_count):
    hub = create_network(2, 1).hubs[0]
    hub.start()
    wait_until(hub.get_status)
    resource.prlimit(hub.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    send_burst(hub, connection_count)
    wait_until(lambda: not hub.is_running or hub.get_status())
    if not hub.is_running:
        pytest.fail(f"{hub.name} has exited: {hub.log_path.read_text()[-200:]}")


def test_hub_saves_after_repeated_bursts(start_network):
    network = start_network(2, 1)
    hub, agent = network.hubs[0], network.open_agent("writer")
    publish_saved(agent)
    descriptor_limit = len(list(Path(f"/proc/{hub.process.pid}/fd").iterdir())) + DESCRIPTOR_LIMIT // 2
    resource.prlimit(hub.process.pid, resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for _ in range(3):
        send_burst(hub, 3 * DESCRIPTOR_LIMIT)
        publish_saved(agent)
    assert hub.is_running
