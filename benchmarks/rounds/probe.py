"""Plain TCP transfers, as a reference for the rate of a link."""

import contextlib
import socket
import socketserver
import threading
import time
from collections.abc import Iterator

LOOPBACK_HOST = "127.0.0.1"
COUNT_BYTES = 8


class DiscardHandler(socketserver.BaseRequestHandler):
    """Reads to the end of the stream, and replies with its byte count."""

    def handle(self) -> None:
        buffer, total_bytes = bytearray(1 << 20), 0
        while byte_count := self.request.recv_into(buffer):
            total_bytes += byte_count
        self.request.sendall(total_bytes.to_bytes(COUNT_BYTES))


class ProbeServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = socket.SOMAXCONN


def get_listen_address(host: str, port: int) -> tuple[str, int]:
    return host if host.startswith("127.") else "0.0.0.0", port


@contextlib.contextmanager
def serve_probes(host: str, port: int, handler: type = DiscardHandler) -> Iterator[int]:
    """Yield the bound port, which differs from `port` only if that is 0."""
    with ProbeServer(get_listen_address(host, port), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def measure_transfer(address: tuple[str, int], payload: memoryview, timeout_seconds: float) -> float:
    """Return the seconds from the first byte sent to the receiver's reply. The handshake is not timed."""
    with socket.create_connection(address, timeout_seconds) as connection, connection.makefile("rb") as reader:
        start_time = time.perf_counter()
        connection.sendall(payload)
        connection.shutdown(socket.SHUT_WR)
        if (byte_count := int.from_bytes(reader.read(COUNT_BYTES))) != len(payload):
            raise ConnectionError(f"The receiver confirmed {byte_count} of {len(payload)} bytes.")
        return time.perf_counter() - start_time
