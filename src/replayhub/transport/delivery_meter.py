"""Asks Linux how much of a response its client has acknowledged. Granian reports no progress."""

import contextlib
import ctypes
import math
import socket
import struct
from collections.abc import Callable

from replayhub.transport.descriptors import borrow_sockets, get_remote_address, list_descriptors

_TCP_INFO = struct.Struct("=B119xQ")  # `tcpi_state` and `tcpi_bytes_acked` of `struct tcp_info`.
_TCP_ESTABLISHED = 1
_SOCKET_ADDRESS_BYTES = 28  # The size of `struct sockaddr_in6`.
_libc = ctypes.PyDLL(None)  # It keeps the GIL: to release and regain that would cost more than these calls.


def _read_peer_name(descriptor: int) -> bytes:
    name, length = ctypes.create_string_buffer(_SOCKET_ADDRESS_BYTES), ctypes.c_uint32(_SOCKET_ADDRESS_BYTES)
    _libc.getpeername(descriptor, name, ctypes.byref(length))
    return name.raw


class DeliveryMeter:
    def __init__(self) -> None:
        # The descriptor and the binary form of each remote address. A descriptor may have been reused since.
        self._sockets: dict[str, tuple[int, bytes]] = {}

    def start_count(self, port: int, address: str) -> Callable[[], float]:
        """Return a function that counts the bytes which the connection from `address` delivers from now on.

        HTTP/1.1 sends one response at a time, and a request acknowledges the previous one. The count includes headers
        and TLS framing. It is infinite once the connection is closed.
        """
        start_bytes = self._read_acknowledged_bytes(address)
        if math.isinf(start_bytes):
            self._find_descriptor(port, address)
            start_bytes = self._read_acknowledged_bytes(address)
        if math.isinf(start_bytes):
            return lambda: math.inf

        def count_delivered_bytes() -> float:
            byte_count = self._read_acknowledged_bytes(address) - start_bytes
            return byte_count if byte_count >= 0 else math.inf  # A new connection has the same address.

        return count_delivered_bytes

    def _read_acknowledged_bytes(self, address: str) -> float:
        descriptor, peer_name = self._sockets.get(address, (-1, b""))
        info, length = ctypes.create_string_buffer(_TCP_INFO.size), ctypes.c_uint32(_TCP_INFO.size)
        _libc.getsockopt(descriptor, socket.IPPROTO_TCP, socket.TCP_INFO, info, ctypes.byref(length))
        state, byte_count = _TCP_INFO.unpack(info.raw)  # Both stay zero if the call fails.
        return float(byte_count) if state == _TCP_ESTABLISHED and _read_peer_name(descriptor) == peer_name else math.inf

    def _find_descriptor(self, port: int, address: str) -> None:
        """Examine the unknown descriptors first, and all of them only if a known number was reused."""
        with contextlib.suppress(OSError):  # The process has no free descriptor.
            descriptors = list_descriptors()
            self._record_addresses(
                port, sorted(set(descriptors).difference(item[0] for item in self._sockets.values()))
            )
            if math.isinf(self._read_acknowledged_bytes(address)):
                self._sockets.clear()
                self._record_addresses(port, descriptors)

    def _record_addresses(self, port: int, descriptors: list[int]) -> None:
        for borrowed in borrow_sockets(descriptors, port):
            with contextlib.suppress(OSError):
                self._sockets[get_remote_address(borrowed)] = borrowed.fileno(), _read_peer_name(borrowed.fileno())
