"""Serves an application over HTTPS.

Granian runs TLS and HTTP framing in native threads that do not hold the GIL. An embedded Granian server has one such
thread, so several servers share the port through SO_REUSEPORT. All of them call the application on this process's one
event loop.
"""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator
from pathlib import Path

from granian.constants import HTTPModes, SSLProtocols
from granian.http import HTTP1Settings
from granian.server.embed.asyncio import Server

from replayhub.errors import ConfigurationError
from replayhub.transport.application import Application

IDLE_CONNECTION_MILLISECONDS = 600_000
SHUTDOWN_TIMEOUT_SECONDS = 5.0


class Endpoint:
    def __init__(self, host: str, port: int, certificate_path: Path, key_path: Path) -> None:
        """Check what Granian would report unclearly or not at all."""
        self._port = port
        self._certificate_path = certificate_path
        self._key_path = key_path
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(certificate_path, key_path)
        except OSError as error:
            raise ConfigurationError(f"Cannot load {certificate_path} with the key {key_path}: {error}.") from error
        try:
            family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
            socket.create_server(address, family=family).close()  # SO_REUSEPORT would share a port that is in use.
        except OSError as error:
            raise ConfigurationError(f"Cannot listen on {host}:{port}: {error.strerror}. Change 'listen'.") from error
        self._ip_address = str(address[0])

    @contextlib.asynccontextmanager
    async def serve(self, application: Application, thread_count: int) -> AsyncIterator[None]:
        """Serve until the context exits. Then stop accepting, and give requests in progress time to finish."""
        servers = [self._create_server(application) for _ in range(thread_count)]
        tasks = [asyncio.create_task(server.serve()) for server in servers]
        try:
            yield
        finally:
            for server in servers:
                server.stop()  # type: ignore[no-untyped-call]
            await asyncio.wait(tasks, timeout=SHUTDOWN_TIMEOUT_SECONDS)
            await application.cancel_requests()

    def _create_server(self, application: Application) -> Server:
        return Server(
            application,
            address=self._ip_address,
            port=self._port,
            http=HTTPModes.http1,
            http1_settings=HTTP1Settings(header_read_timeout=IDLE_CONNECTION_MILLISECONDS),
            websockets=False,
            backlog=1024,
            log_enabled=False,
            ssl_cert=self._certificate_path,
            ssl_key=self._key_path,
            ssl_protocol_min=SSLProtocols.tls12,
        )
