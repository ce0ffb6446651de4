"""Asks Linux how much of a response its client has acknowledged. Granian reports no progress."""

import contextlib
import math
import socket
import struct
from collections.abc import Callable

from replayhub.transport.descriptors import borrow_sockets, get_remote_address, list_descriptors

_TCP_INFO = struct.Struct("=B119xQ")  # `tcpi_state` and `tcpi_bytes_acked` of `struct tcp_info`.
_TCP_ESTABLISHED = 1


class DeliveryMeter:
    def __init__(self) -> None:
        self._descriptors: dict[str, int] = {}  # By remote address. A number may have been reused since.

    def start_count(self, port: int, address: str) -> Callable[[], float]:
        """Return a function that counts the bytes which the connection from `address` delivers from now on.

        HTTP/1.1 sends one response at a time, and a request acknowledges the previous one. The count includes headers
        and TLS framing. It is infinite once the connection is closed.
        """
        start_bytes = self._read_acknowledged_bytes(port, address)
        if math.isinf(start_bytes):
            self._find_descriptor(port, address)
            start_bytes = self._read_acknowledged_bytes(port, address)
        if math.isinf(start_bytes):
            return lambda: math.inf

        def count_delivered_bytes() -> float:
            byte_count = self._read_acknowledged_bytes(port, address) - start_bytes
            return byte_count if byte_count >= 0 else math.inf  # A new connection has the same address.

        return count_delivered_bytes

    def _read_acknowledged_bytes(self, port: int, address: str) -> float:
        if address in self._descriptors:
            for borrowed in borrow_sockets([self._descriptors[address]], port):
                with contextlib.suppress(OSError):
                    info = borrowed.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                    state, byte_count = _TCP_INFO.unpack(info)
                    if state == _TCP_ESTABLISHED and get_remote_address(borrowed) == address:
                        return float(byte_count)
        return math.inf

    def _find_descriptor(self, port: int, address: str) -> None:
        """Examine the unknown descriptors first, and all of them only if a known number was reused."""
        with contextlib.suppress(OSError):  # The process has no free descriptor.
            descriptors = list_descriptors()
            self._record_addresses(port, sorted(set(descriptors).difference(self._descriptors.values())))
            if math.isinf(self._read_acknowledged_bytes(port, address)):
                self._descriptors.clear()
                self._record_addresses(port, descriptors)

    def _record_addresses(self, port: int, descriptors: list[int]) -> None:
        for borrowed in borrow_sockets(descriptors, port):
            with contextlib.suppress(OSError):
                self._descriptors[get_remote_address(borrowed)] = borrowed.fileno()
