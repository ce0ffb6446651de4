"""Agrees on the start time once every host is ready, so that a late host delays a run instead of voiding it."""

import contextlib
import socket
import time

import click

from benchmarks.rounds.probe import get_listen_address
from benchmarks.rounds.schedule import Plan

BARRIER_TIMEOUT_SECONDS = 180.0
FIRST_PAYLOAD_SECONDS = 1.0
RETRY_SECONDS = 0.2


def agree_on_start_time(plan: Plan, host: str, earliest_unix_time: float) -> float:
    """Return the same Unix time on every host. The first hub's host decides it, on the port of the later probes."""
    if host == plan.hubs[0].host:
        return _release_hosts(plan, host, earliest_unix_time)
    address, end_time = (plan.hubs[0].host, plan.probe_port), time.monotonic() + BARRIER_TIMEOUT_SECONDS
    while (remaining_seconds := end_time - time.monotonic()) > 0:
        with (
            contextlib.suppress(OSError, ValueError),
            socket.create_connection(address, remaining_seconds) as connection,
            connection.makefile("rb") as reader,
        ):
            connection.sendall(host.encode())
            connection.shutdown(socket.SHUT_WR)
            return float(reader.read())
        time.sleep(RETRY_SECONDS)
    raise click.ClickException(f"{address[0]} did not start the run within {BARRIER_TIMEOUT_SECONDS:g} s. See its log.")


def _release_hosts(plan: Plan, host: str, earliest_unix_time: float) -> float:
    late_hosts, connections = plan.hosts - {host}, []
    with socket.create_server(get_listen_address(host, plan.probe_port)) as server, contextlib.ExitStack() as stack:
        server.settimeout(BARRIER_TIMEOUT_SECONDS)
        try:
            while late_hosts:
                connections.append(connection := stack.enter_context(server.accept()[0]))
                connection.settimeout(BARRIER_TIMEOUT_SECONDS)
                with connection.makefile(errors="replace") as reader:
                    late_hosts.discard(reader.read())
        except TimeoutError as error:
            raise click.ClickException(f"These hosts are not ready: {', '.join(sorted(late_hosts))}.") from error
        start_unix_time = max(earliest_unix_time, time.time() + FIRST_PAYLOAD_SECONDS)
        for connection in connections:
            connection.sendall(repr(start_unix_time).encode())
    return start_unix_time
