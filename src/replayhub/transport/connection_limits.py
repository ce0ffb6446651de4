"""Bounds a node's inbound connections, and so their file descriptors and buffers.

Granian accepts without limit and reports neither opened nor closed connections. So the limiter scans this process's
descriptors and shuts the excess sockets down, upon which Granian closes them (journal/connection-limit.md).
"""

import asyncio
import contextlib
import logging
import os
import resource
import socket
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NoReturn

from replayhub.concurrency import get_time

logger = logging.getLogger(__name__)

MAX_CONNECTION_COUNT = 8192
ANONYMOUS_FRACTION = 1 / 8
ANONYMOUS_TIMEOUT_SECONDS = 30.0
SCAN_INTERVAL_SECONDS = 5.0
PROBE_INTERVAL_SECONDS = 0.05
MAX_UNSCANNED_COUNT = 128
LOG_INTERVAL_SECONDS = 60.0


@dataclass(slots=True)
class Connection:
    last_use_time: float  # Updated only while the connection is anonymous.
    client_name: str | None = None  # None until a request carries a valid token.


def select_excess(connections: dict[str, Connection], max_count: int) -> list[str]:
    """Return the addresses to disconnect. `connections` is in order of arrival.

    The oldest anonymous connections go first, so that a new client has time to present its token. Then the newest ones
    of the client that has the most, so that no client displaces another, or its own earlier transfers.
    """
    by_client: dict[str | None, list[str]] = defaultdict(list)
    for address, connection in connections.items():
        by_client[connection.client_name].append(address)
    anonymous = by_client.pop(None, [])
    excess = anonymous[: -int(max_count * ANONYMOUS_FRACTION)]
    excess += [max(by_client.values(), key=len).pop() for _ in range(len(connections) - len(anonymous) - max_count)]
    return excess


class ConnectionLimiter:
    def __init__(self) -> None:
        self._connections: dict[str, Connection] = {}  # By remote address, in Granian's notation.
        self._next_log_time = 0.0

    def is_anonymous(self, address: str) -> bool:
        connection = self._connections.get(address)
        return connection is None or connection.client_name is None

    def record_request(self, address: str, client_name: str | None) -> None:
        self._connections[address] = Connection(get_time(), client_name)

    async def enforce_limits(self, port: int) -> NoReturn:
        """Scan periodically, and early if descriptors are being allocated quickly."""
        while True:
            threshold = self._close_excess(port) + MAX_UNSCANNED_COUNT
            next_scan_time = get_time() + SCAN_INTERVAL_SECONDS
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            while get_time() < next_scan_time and _has_free_descriptor_below(threshold):  # noqa: ASYNC110
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def _close_excess(self, port: int) -> int:
        """Return the number of descriptors that stay open."""
        now, descriptors = get_time(), _list_descriptors()
        accepted = {address: number for number in descriptors if (address := _get_remote_address(number, port))}
        connections = {address: value for address, value in self._connections.items() if address in accepted}
        connections |= {address: Connection(now) for address in accepted if address not in connections}
        self._connections = connections
        max_count = min(MAX_CONNECTION_COUNT, _get_descriptor_limit() // 2)
        excess = select_excess(connections, max_count)
        if excess and now >= self._next_log_time:
            self._next_log_time = now + LOG_INTERVAL_SECONDS
            message = "Closing %d connections, such as from %s. The limit is %d with a valid token, and %d without."
            logger.warning(message, len(excess), excess[0], max_count, max_count * ANONYMOUS_FRACTION)
        closing = set(excess) | {
            address
            for address, connection in connections.items()
            if connection.client_name is None and now - connection.last_use_time > ANONYMOUS_TIMEOUT_SECONDS
        }
        for address in closing:
            # Another thread can reuse the descriptor's number even after this second check. `shutdown` has no effect on
            # a file, and on another connection it is a network failure, which every client retries.
            if _get_remote_address(accepted[address], port) == address:
                with contextlib.suppress(OSError), _borrow_socket(accepted[address]) as borrowed:
                    borrowed.shutdown(socket.SHUT_RDWR)
        return len(descriptors) - len(closing)


def _get_descriptor_limit() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def _has_free_descriptor_below(threshold: int) -> bool:
    """Take constant time: the kernel allocates the lowest free number."""
    try:
        descriptor = os.eventfd(0)
    except OSError:
        return False
    os.close(descriptor)
    return descriptor < threshold


def _list_descriptors() -> Sequence[int]:
    try:
        return [int(name) for name in os.listdir("/proc/self/fd")]  # noqa: PTH208
    except OSError:  # The listing itself needs a free descriptor.
        return range(_get_descriptor_limit())


@contextlib.contextmanager
def _borrow_socket(descriptor: int) -> Iterator[socket.socket]:
    """Use no duplicate, because closing a duplicate of the catalog's descriptor would release SQLite's locks."""
    borrowed = socket.socket(fileno=descriptor)
    try:
        yield borrowed
    finally:
        borrowed.detach()


def _get_remote_address(descriptor: int, port: int) -> str | None:
    """Return None unless `descriptor` is a connection that was accepted on `port`."""
    with contextlib.suppress(OSError), _borrow_socket(descriptor) as borrowed:
        if borrowed.family in {socket.AF_INET, socket.AF_INET6} and borrowed.getsockname()[1] == port:
            match borrowed.getpeername():
                case host, remote_port:
                    return f"{host}:{remote_port}"
                case host, remote_port, _, scope_id:
                    return f"[{host}%{scope_id}]:{remote_port}" if scope_id else f"[{host}]:{remote_port}"
    return None
