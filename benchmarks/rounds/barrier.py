"""Synchronizes the stages of a run. The first hub's host coordinates. Only times and stage numbers travel."""

import contextlib
import socket
import struct
import time
from typing import Self

import click

from benchmarks.rounds.plan import Plan
from benchmarks.rounds.probe import get_listen_address

START_TIMEOUT_SECONDS = 300.0
RETRY_SECONDS = 0.2
TIME_FORMAT = struct.Struct("!d")


def receive_stage(connection: socket.socket, stage: int, deadline: float) -> None:
    """Return once the peer has sent `stage` or a later one, or has failed, or at the Unix time `deadline`."""
    with contextlib.suppress(OSError):
        while True:
            connection.settimeout(max(0.001, deadline - time.time()))
            if not (data := connection.recv(1)) or data[0] >= stage:
                return


class Barrier:
    def __init__(self, plan: Plan, host: str) -> None:
        self._plan = plan
        self._host = host
        self._is_coordinator = host == plan.hubs[0].host
        self._connections: list[socket.socket] = []
        self._stage = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_details: object) -> None:
        for connection in self._connections:
            connection.close()

    def agree_on_start_time(self, earliest_unix_time: float, delay_seconds: float = 1.0) -> float:
        """Return the same Unix time on every host, once all are ready. So a late host delays a run, and voids none."""
        if self._is_coordinator:
            return self._release_hosts(earliest_unix_time, delay_seconds)
        return self._request_start_time()

    def wait_for_hosts(self, deadline: float) -> None:
        """Wait until every host that is still connected has made this call, or until the Unix time `deadline`."""
        self._stage += 1
        if not self._is_coordinator:
            self._send_stage()
        for connection in self._connections:
            receive_stage(connection, self._stage, deadline)
        if self._is_coordinator:
            self._send_stage()

    def _send_stage(self) -> None:
        for connection in self._connections:
            with contextlib.suppress(OSError):
                connection.send(bytes([self._stage]))

    def _request_start_time(self) -> float:
        address = self._plan.hubs[0].host, self._plan.barrier_port
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            with contextlib.suppress(OSError, struct.error), contextlib.ExitStack() as stack:
                connection = stack.enter_context(socket.create_connection(address, remaining_seconds))
                connection.sendall(f"{self._host}\n".encode())
                (start_unix_time,) = TIME_FORMAT.unpack(connection.recv(TIME_FORMAT.size, socket.MSG_WAITALL))
                self._connections.append(connection)
                stack.pop_all()
                return start_unix_time
            time.sleep(RETRY_SECONDS)
        raise click.ClickException(f"{address[0]} did not start the run in {START_TIMEOUT_SECONDS:g} s. See its log.")

    def _release_hosts(self, earliest_unix_time: float, delay_seconds: float) -> float:
        late_hosts = self._plan.hosts - {self._host}
        address = get_listen_address(self._host, self._plan.barrier_port)
        with socket.create_server(address, backlog=socket.SOMAXCONN) as server:
            server.settimeout(START_TIMEOUT_SECONDS)
            try:
                while late_hosts:
                    self._connections.append(connection := server.accept()[0])
                    connection.settimeout(START_TIMEOUT_SECONDS)
                    with connection.makefile(errors="replace") as reader:
                        late_hosts.discard(reader.readline().strip())
            except TimeoutError as error:
                raise click.ClickException(f"These hosts are not ready: {', '.join(sorted(late_hosts))}.") from error
        start_unix_time = max(earliest_unix_time, time.time() + delay_seconds)
        for connection in self._connections:
            connection.sendall(TIME_FORMAT.pack(start_unix_time))
        return start_unix_time
