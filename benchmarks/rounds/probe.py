"""The reference figure: a plain TCP transfer from a site's host to the host of its nearest hub."""

import contextlib
import math
import socket
import socketserver
import threading
import time
from collections.abc import Iterator

from benchmarks.rounds.load import create_payload, record_errors
from benchmarks.rounds.records import Records, RunClock
from benchmarks.rounds.schedule import Plan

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


def send_probes(plan: Plan, host: str, clock: RunClock) -> Records:
    """Send this host's probes. The network sends one in each interval, from its sites in rotation."""
    workload, records = plan.workload, Records()
    payload = create_payload(0, workload.probe_bytes)
    for index in range(math.ceil(workload.duration_seconds / workload.probe_interval_seconds)):
        site = plan.sites[index % len(plan.sites)]
        if site.host == host and clock.get_time() < workload.load_seconds:
            clock.sleep_until(workload.warmup_seconds + index * workload.probe_interval_seconds)
            address, seconds = (plan.get_nearest_hub(site).host, plan.probe_port), None
            with record_errors(records, f"{site.name}: probe"):
                seconds = measure_transfer(address, payload, workload.timeout_seconds)
            records.probe_seconds.append(seconds)
    return records
