"""What a hub's machine and link can carry: plain TCP streams from memory, without TLS, HTTP or disks."""

import contextlib
import os
import socket
import socketserver
import time

BUFFER_BYTES = 1 << 20


class EndlessStreamHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        payload = os.urandom(BUFFER_BYTES)
        with contextlib.suppress(ConnectionError):
            while True:
                self.request.sendall(payload)


def receive_stream(address: tuple[str, int], end_time: float) -> int:
    """Return the bytes that one stream delivers until the Unix time `end_time`."""
    buffer, byte_count = bytearray(BUFFER_BYTES), 0
    with socket.create_connection(address, timeout=60) as connection:
        while time.time() < end_time:
            byte_count += connection.recv_into(buffer)
    return byte_count
