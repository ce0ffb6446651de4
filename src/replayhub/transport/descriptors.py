"""Finds and controls the sockets that a native library has opened in this process."""

import asyncio
import contextlib
import fcntl
import os
import socket
import termios
from collections.abc import Iterable, Iterator

from replayhub.concurrency import Signal

IP_MINTTL = 21
IPV6_MINHOPCOUNT = 73
MAX_TTL = 255
RESERVED_DESCRIPTOR_COUNT = 16


class DescriptorReserve:
    """Descriptors that are held only so that they can be freed when the process has no other."""

    def __init__(self) -> None:
        self._descriptors: list[int] = []

    def refill(self, free_count: int) -> None:
        """Reserve nothing while `free_count` is low, because a recovery may still need the released descriptors."""
        with contextlib.suppress(OSError):
            while len(self._descriptors) < RESERVED_DESCRIPTOR_COUNT < free_count // 2:
                self._descriptors.append(os.eventfd(0))

    def release_descriptor(self) -> None:
        if self._descriptors:
            os.close(self._descriptors.pop())

    def close(self) -> None:
        while self._descriptors:
            self.release_descriptor()


def has_free_descriptor_below(threshold: int) -> bool:
    """Return whether a number below `threshold` is unused. The kernel allocates the lowest, so one call suffices."""
    try:
        descriptor = os.eventfd(0)
    except OSError:
        return False
    os.close(descriptor)
    return descriptor < threshold


async def wait_until_readable(descriptor: int, timeout_seconds: float) -> None:
    loop, readable = asyncio.get_running_loop(), Signal()
    loop.add_reader(descriptor, readable.notify)
    try:
        await readable.wait(timeout_seconds)
    finally:
        loop.remove_reader(descriptor)


def list_descriptors() -> list[int]:
    return [int(name) for name in os.listdir("/proc/self/fd")]  # noqa: PTH208


def borrow_sockets(descriptors: Iterable[int], port: int) -> Iterator[socket.socket]:
    """Yield the sockets among `descriptors` whose local port is `port`. Each is valid until the next is requested.

    Nothing is duplicated, because closing a duplicate of the catalog's descriptor would release SQLite's locks. So the
    owner can close a socket meanwhile, and any call on it can raise OSError.
    """
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            borrowed = socket.socket(fileno=descriptor)
            try:
                if borrowed.getsockname()[1:2] == (port,):
                    yield borrowed
            finally:
                borrowed.detach()


def get_remote_address(connection: socket.socket) -> str:
    """Use the notation of Granian's `scope.client`."""
    host, port, *ipv6_fields = connection.getpeername()
    if not ipv6_fields:
        return f"{host}:{port}"
    return f"[{host}%{ipv6_fields[1]}]:{port}" if ipv6_fields[1] else f"[{host}]:{port}"


def has_queued_output(connection: socket.socket) -> bool:
    """Return whether the send buffer has bytes that the peer has not acknowledged."""
    return any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))


def set_paused(target: socket.socket, *, is_paused: bool) -> None:
    """Have the kernel drop the packets for `target`. Clients retransmit them. Accepted sockets inherit the setting."""
    min_ttl = MAX_TTL if is_paused else 0
    target.setsockopt(socket.IPPROTO_IP, IP_MINTTL, min_ttl)
    if target.family == socket.AF_INET6:
        target.setsockopt(socket.IPPROTO_IPV6, IPV6_MINHOPCOUNT, min_ttl)


def discard_queued_connections(listener: socket.socket) -> None:
    """Close the connections that wait at the non-blocking `listener`. This needs one free descriptor."""
    with contextlib.suppress(OSError):
        for _ in range(socket.SOMAXCONN):
            listener.accept()[0].close()
