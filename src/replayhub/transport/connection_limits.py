"""Bounds a node's inbound connections, and so their file descriptors and buffers.

Granian accepts without limit and reports neither opened nor closed connections. So the limiter scans this process's
descriptors and shuts the excess sockets down, upon which Granian closes them. Granian can accept faster than that,
so the listeners are paused during a burst (journal/connection-limit.md).
"""

import asyncio
import contextlib
import logging
import os
import resource
import select
import socket
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NoReturn

from replayhub.concurrency import get_time
from replayhub.transport.descriptors import (
    DescriptorReserve,
    borrow_sockets,
    discard_queued_connections,
    get_remote_address,
    has_free_descriptor_below,
    has_queued_output,
    list_descriptors,
    set_paused,
    wait_until_readable,
)

logger = logging.getLogger(__name__)

MAX_CONNECTION_COUNT = 8192
ANONYMOUS_FRACTION = 1 / 8
NATIVE_RESPONSE_FRACTION = 1 / 8  # Of the connections. Each unread response holds a descriptor and about 0.5 MB.
MAX_CLIENT_NATIVE_RESPONSE_COUNT = 32  # Twice the requests that a node sends to one peer at a time.
ANONYMOUS_TIMEOUT_SECONDS = 30.0
SCAN_INTERVAL_SECONDS = 5.0
PROBE_INTERVAL_SECONDS = 0.02
IDLE_PROBE_INTERVAL_SECONDS = 1.0
MAX_UNSCANNED_COUNT = 128  # This many new descriptors cause an early scan.
LOG_INTERVAL_SECONDS = 60.0
EXHAUSTION_TIMEOUT_SECONDS = 10.0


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
        self._retained_count = MAX_UNSCANNED_COUNT  # The descriptors of any kind that the last scan left open.
        self._next_log_time = 0.0
        self._listeners = select.epoll()  # Readable while a connection waits to be accepted.
        self._listener_descriptors: list[int] = []
        self._max_count = MAX_CONNECTION_COUNT
        # The client's name by remote address, for each connection whose native response may be unfinished. HTTP/1.1
        # sends one response at a time, so a connection counts once.
        self._native_responses: dict[str, str] = {}
        self._native_counts: Counter[str] = Counter()  # The values of `_native_responses`.

    def is_anonymous(self, address: str) -> bool:
        connection = self._connections.get(address)
        return connection is None or connection.client_name is None

    def record_request(self, address: str, client_name: str | None) -> None:
        self._connections[address] = Connection(get_time(), client_name)

    def may_send_natively(self, client_name: str) -> bool:
        """If not, the caller streams the response, which holds an admission slot until its end (R18)."""
        has_room = len(self._native_responses) < self._max_count * NATIVE_RESPONSE_FRACTION
        return has_room and self._native_counts[client_name] < MAX_CLIENT_NATIVE_RESPONSE_COUNT

    def record_native_response(self, address: str, client_name: str) -> None:
        if address not in self._native_responses:
            self._native_responses[address] = client_name
            self._native_counts[client_name] += 1

    async def enforce_limits(self, port: int) -> NoReturn:
        """Scan periodically, and early if descriptors are being allocated quickly."""
        with contextlib.closing(DescriptorReserve()) as reserve:
            while True:
                descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
                self._max_count = max_count = min(MAX_CONNECTION_COUNT, descriptor_limit // 2)
                try:
                    descriptors = list_descriptors()
                except OSError:
                    await self._recover_descriptors(reserve, port, descriptor_limit, max_count)
                    continue
                is_paused = len(descriptors) > self._retained_count + max_count * ANONYMOUS_FRACTION
                self._close_excess(self._scan_sockets(descriptors, port, is_paused=is_paused), port, max_count)
                reserve.refill(descriptor_limit - len(descriptors))
                await self._wait_for_next_scan(0.0 if is_paused else SCAN_INTERVAL_SECONDS)

    async def _wait_for_next_scan(self, interval_seconds: float) -> None:
        next_scan_time = get_time() + interval_seconds
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        while get_time() < next_scan_time and has_free_descriptor_below(self._retained_count + MAX_UNSCANNED_COUNT):
            # Granian can accept single connections before this loop sees them, so the wait needs a timeout.
            await wait_until_readable(self._listeners.fileno(), IDLE_PROBE_INTERVAL_SECONDS)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def _recover_descriptors(
        self, reserve: DescriptorReserve, port: int, descriptor_limit: int, max_count: int
    ) -> None:
        """Return once descriptors can be listed again. Exit if that takes over EXHAUSTION_TIMEOUT_SECONDS.

        Granian closes no unfinished handshake until `accept` reports an empty queue, and that report needs a free
        descriptor. Reserved ones are released singly, because Granian takes all that are free while its queue lasts.
        """
        deadline = get_time() + EXHAUSTION_TIMEOUT_SECONDS
        while True:
            accepted = self._scan_sockets(range(descriptor_limit), port, is_paused=True)
            self._close_excess(accepted, port, max_count)
            reserve.release_descriptor()
            for listener in borrow_sockets(self._listener_descriptors, port):
                discard_queued_connections(listener)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            try:
                list_descriptors()
            except OSError as error:
                if get_time() > deadline:
                    # An orderly shutdown needs descriptors too. Whatever was acknowledged is already durable.
                    message = "Exiting, because the open files cannot be listed: %s. Raise their limit, which is %d."
                    logger.critical(message, error.strerror, descriptor_limit)
                    os._exit(1)
            else:
                return

    def _scan_sockets(self, descriptors: Sequence[int], port: int, *, is_paused: bool) -> dict[str, int]:
        """Pause or resume the listeners, and return the descriptor of each connection."""
        accepted: dict[str, int] = {}
        unfinished_responses: dict[str, str] = {}
        self._retained_count, self._listener_descriptors = len(descriptors), []
        for borrowed in borrow_sockets(descriptors, port):
            self._retained_count -= 1
            with contextlib.suppress(OSError):
                if borrowed.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                    set_paused(borrowed, is_paused=is_paused)
                    self._listener_descriptors.append(borrowed.fileno())
                    self._listeners.register(borrowed, select.EPOLLIN)  # Raises FileExistsError in later scans.
                    continue
                accepted[address := get_remote_address(borrowed)] = borrowed.fileno()
                if address not in self._connections:
                    self._connections[address] = Connection(get_time())
                    set_paused(borrowed, is_paused=False)
                # Granian writes while the socket accepts bytes, so a response that its client delays has a queue.
                if address in self._native_responses and has_queued_output(borrowed):
                    unfinished_responses[address] = self._native_responses[address]
        self._native_responses, self._native_counts = unfinished_responses, Counter(unfinished_responses.values())
        self._connections = {address: value for address, value in self._connections.items() if address in accepted}
        return accepted

    def _close_excess(self, accepted: dict[str, int], port: int, max_count: int) -> None:
        now, excess = get_time(), select_excess(self._connections, max_count)
        if excess and now >= self._next_log_time:
            self._next_log_time = now + LOG_INTERVAL_SECONDS
            message = "Closing %d connections, such as from %s. The limit is %d with a valid token, and %d without."
            logger.warning(message, len(excess), excess[0], max_count, max_count * ANONYMOUS_FRACTION)
        closing = set(excess) | {
            address
            for address, connection in self._connections.items()
            if connection.client_name is None and now - connection.last_use_time > ANONYMOUS_TIMEOUT_SECONDS
        }
        self._retained_count += len(accepted) - len(closing)
        for borrowed in borrow_sockets([accepted[address] for address in closing], port):
            # Another thread can reuse the descriptor's number even after this second check. `shutdown` has no effect on
            # a file, and on another connection it is a network failure, which every client retries.
            with contextlib.suppress(OSError):
                if get_remote_address(borrowed) in closing:
                    borrowed.shutdown(socket.SHUT_RDWR)
