"""Serves an application over HTTPS.

Granian runs TLS and HTTP framing in native threads that do not hold the GIL. An embedded Granian server has one such
thread, so several servers share the port through SO_REUSEPORT. All of them call the application on this process's one
event loop.
"""

import asyncio
import contextlib
import os
import resource
import socket
import ssl
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from granian.constants import HTTPModes, SSLProtocols
from granian.http import HTTP1Settings
from granian.net import SocketSpec  # type: ignore[attr-defined]
from granian.server.embed.asyncio import Server

from replayhub.config_files import read_text
from replayhub.errors import ConfigurationError, LimitExceededError
from replayhub.transport.application import Application
from replayhub.transport.descriptors import borrow_sockets, list_descriptors

IDLE_CONNECTION_MILLISECONDS = 600_000
UNREAD_RESPONSE_MILLISECONDS = 60_000
DRAIN_TIMEOUT_SECONDS = 8.0
START_POLL_SECONDS = 0.005
SHUTDOWN_TIMEOUT_SECONDS = 5.0
FREE_DESCRIPTORS_PER_SERVER = 8  # A server opens 5. Granian aborts the process if its runtime cannot open one.


def _ignore_late_shutdown(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """A server whose last connection ends after SHUTDOWN_TIMEOUT_SECONDS resolves an already cancelled future."""
    if not isinstance(context.get("exception"), asyncio.InvalidStateError):
        loop.default_exception_handler(context)


class _Server(Server):
    def _init_shared_socket(self) -> None:
        """Bind a socket to test the address, as Granian does, but close it: `SocketHolder` never closes its socket."""
        specification = SocketSpec(self.bind_addr, self.bind_port, self.backlog)
        os.close(specification.build().get_fd())
        self._ssp = specification  # type: ignore[assignment]


class Endpoint:
    def __init__(self, host: str, port: int, certificate_path: Path, key_path: Path) -> None:
        """Check what Granian would report unclearly or not at all."""
        self.port = port
        self._certificate_path = certificate_path
        self._key_path = key_path
        self.certificate_pem = self._load_certificate()
        self._servers: dict[Server, asyncio.Task[None]] = {}
        self._port_lock = socket.socket(socket.AF_UNIX)
        try:
            family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
            # SO_REUSEPORT would share a port that is in use. Granian's IPv6 sockets also accept IPv4.
            socket.create_server(address, family=family, dualstack_ipv6=family == socket.AF_INET6).close()
            # An abstract name excludes a node that has passed this check, and is not listening yet.
            self._port_lock.bind(f"\0replayhub {address[0]} {port}")
        except OSError as error:
            self.close()
            raise ConfigurationError(f"Cannot listen on {host}:{port}: {error.strerror}. Change 'listen'.") from error
        self._ip_address = str(address[0])

    def close(self) -> None:
        self._port_lock.close()

    @contextlib.asynccontextmanager
    async def serve(self, application: Application, thread_count: int) -> AsyncIterator[None]:
        """Serve until the context exits. Then give the transfers in progress time to finish."""
        await self._start_servers([application] * thread_count)
        try:
            yield
            await application.drain_transfers(DRAIN_TIMEOUT_SECONDS)
        finally:
            await self._stop_servers(list(self._servers))
            await application.cancel_requests()
            asyncio.get_running_loop().set_exception_handler(_ignore_late_shutdown)

    async def reload_certificate(self) -> None:
        """Give new connections the present certificate file. Requests in progress finish on the old servers."""
        certificate_pem, old_servers = self._load_certificate(), list(self._servers)
        free_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - len(list_descriptors())
        if free_count < (required_count := FREE_DESCRIPTORS_PER_SERVER * len(old_servers)):
            raise LimitExceededError(
                f"A new certificate needs {required_count} free file descriptors, not {free_count}."
            )
        await self._start_servers([server.target for server in old_servers])
        self.certificate_pem = certificate_pem
        await self._stop_servers(old_servers)

    def _load_certificate(self) -> str:
        certificate_path, key_path = self._certificate_path, self._key_path
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(certificate_path, key_path)
        except OSError as error:
            raise ConfigurationError(f"Cannot load {certificate_path} with the key {key_path}: {error}.") from error
        return read_text(certificate_path)

    async def _start_servers(self, applications: list[Any]) -> None:
        """Return once each new server is listening, which Granian does not report."""
        expected_count = self._configure_listeners() + len(applications)
        servers = list(map(self._create_server, applications))
        tasks = [asyncio.create_task(server.serve()) for server in servers]
        self._servers.update(zip(servers, tasks, strict=True))
        async with contextlib.AsyncExitStack() as cleanup:
            cleanup.push_async_callback(self._stop_servers, servers)
            while self._configure_listeners() < expected_count:
                ended_tasks, _ = await asyncio.wait(tasks, timeout=START_POLL_SECONDS)
                if errors := [str(task.exception()).partition("\n")[0] for task in ended_tasks]:
                    raise ConfigurationError(f"Cannot serve on port {self.port} with {self._key_path}: {errors[0]}.")
            cleanup.pop_all()

    def _configure_listeners(self) -> int:
        """Return the number of listeners, and set the timeout that their connections inherit.

        Granian has no write timeout, and aborts a response only after the client has read the buffered part.
        """
        listener_count = 0
        for borrowed in borrow_sockets(list_descriptors(), self.port):
            with contextlib.suppress(OSError):
                if borrowed.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
                    listener_count += 1
                    borrowed.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNREAD_RESPONSE_MILLISECONDS)
        return listener_count

    async def _stop_servers(self, servers: list[Server]) -> None:
        for server in servers:
            server.stop()  # type: ignore[no-untyped-call]
        if tasks := [self._servers.pop(server) for server in servers if server in self._servers]:
            await asyncio.wait(tasks, timeout=SHUTDOWN_TIMEOUT_SECONDS)

    def _create_server(self, application: Application) -> Server:
        return _Server(
            application,
            address=self._ip_address,
            port=self.port,
            http=HTTPModes.http1,
            http1_settings=HTTP1Settings(header_read_timeout=IDLE_CONNECTION_MILLISECONDS),
            websockets=False,
            backlog=1024,
            log_enabled=False,
            ssl_cert=self._certificate_path,
            ssl_key=self._key_path,
            ssl_protocol_min=SSLProtocols.tls12,
        )
