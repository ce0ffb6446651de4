"""Serves an application over HTTPS.

Granian runs TLS and HTTP framing in native threads that do not hold the GIL, and calls the application on this
process's one event loop.
"""

import asyncio
import contextlib
import logging
import resource
import socket
import ssl
from collections.abc import AsyncIterator
from pathlib import Path

from granian._granian import RSGIWorker, WorkerSignal
from granian.http import HTTP1Settings
from granian.net import SocketHolder  # type: ignore[attr-defined]
from granian.rsgi.impl import AsyncIORSGIApp

from replayhub.concurrency import Signal
from replayhub.config_files import read_text
from replayhub.errors import ConfigurationError, LimitExceededError
from replayhub.transport.application import Application
from replayhub.transport.connection_limits import MAX_CONNECTION_COUNT
from replayhub.transport.descriptors import list_descriptors
from replayhub.transport.local_body import create_marker

IDLE_CONNECTION_MILLISECONDS = 600_000
UNREAD_RESPONSE_MILLISECONDS = 60_000
DRAIN_TIMEOUT_SECONDS = 8.0
SHUTDOWN_TIMEOUT_SECONDS = 5.0
MIN_FREE_DESCRIPTOR_COUNT = 16  # A server opens 5. Granian aborts the process if its runtime cannot open one.
BACKLOG = 4096


class _Server:
    """One multi-threaded runtime of Granian, which takes over `listener`.

    Granian's public embedded server has one thread. With several of those, a small request waits for the downloads
    that share its thread (journal/native-sending.md). So this uses its private worker, and its version is pinned.
    """

    def __init__(self, application: Application, thread_count: int) -> None:
        self.application = application
        self.thread_count = thread_count
        self._stop_signal = WorkerSignal()

    def start(self, listener: socket.socket, certificate_path: Path, key_path: Path) -> None:
        loop = asyncio.get_running_loop()
        logging.getLogger("_granian").setLevel(logging.CRITICAL)  # The application logs what an operator can act on.
        worker = RSGIWorker(  # type: ignore[call-arg]  # The stub is outdated.
            worker_id=1,
            sock=(None, SocketHolder(listener.detach(), False, BACKLOG)),  # type: ignore[call-arg]
            ipc=None,
            threads=self.thread_count,
            blocking_threads=self.thread_count,  # They only copy from the page cache. More of them cost more CPU.
            py_threads_idle_timeout=0,
            backpressure=(MAX_CONNECTION_COUNT, 1000, 503),  # Requests, then a refusal's delay in ms and its status.
            http_mode="1",
            http1_opts=HTTP1Settings(header_read_timeout=IDLE_CONNECTION_MILLISECONDS),
            ssl_enabled=True,
            ssl_cert=str(certificate_path),
            ssl_key=str(key_path),
            ssl_protocol_min="tls1.2",
        )
        callback = AsyncIORSGIApp(self.application, loop).build()  # type: ignore[no-untyped-call]
        worker.serve_mtr(callback, loop, self._stop_signal)  # type: ignore[attr-defined]

    async def stop(self) -> None:
        """Close the listener and idle connections. Responses in progress continue, also after the timeout."""
        loop, stopped = asyncio.get_running_loop(), Signal()
        self._stop_signal.add_cb(lambda: loop.call_soon_threadsafe(stopped.notify))
        self._stop_signal.set()
        await stopped.wait(SHUTDOWN_TIMEOUT_SECONDS)


class Endpoint:
    def __init__(self, host: str, port: int, certificate_path: Path, key_path: Path) -> None:
        """Check what Granian would report unclearly or not at all."""
        self.port = port
        self._certificate_path = certificate_path
        self._key_path = key_path
        self.certificate_pem = self._load_certificate()
        self._port_lock = socket.socket(socket.AF_UNIX)
        self._marker = create_marker(port)
        try:
            family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
            self._family, self._address = family, address
            self._create_listener(reuse_port=False).close()  # SO_REUSEPORT would share a port that is in use.
            # An abstract name excludes a node that has passed this check, and is not listening yet.
            self._port_lock.bind(f"\0replayhub {address[0]} {port}")
        except OSError as error:
            self.close()
            raise ConfigurationError(f"Cannot listen on {host}:{port}: {error.strerror}. Change 'listen'.") from error

    def close(self) -> None:
        self._port_lock.close()
        self._marker.close()

    @contextlib.asynccontextmanager
    async def serve(self, application: Application, thread_count: int) -> AsyncIterator[None]:
        """Serve until the context exits. Then give the transfers in progress time to finish."""
        self._server = self._start_server(application, thread_count)
        try:
            yield
            await application.drain_transfers(DRAIN_TIMEOUT_SECONDS)
        finally:
            await self._server.stop()
            await application.cancel_requests()

    async def reload_certificate(self) -> None:
        """Give new connections the present certificate file. Requests in progress finish on the old server."""
        certificate_pem, old_server = self._load_certificate(), self._server
        free_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - len(list_descriptors())
        if free_count < MIN_FREE_DESCRIPTOR_COUNT:
            raise LimitExceededError(
                f"A new certificate needs {MIN_FREE_DESCRIPTOR_COUNT} free file descriptors, not {free_count}."
            )
        self._server = self._start_server(old_server.application, old_server.thread_count)
        self.certificate_pem = certificate_pem
        await old_server.stop()

    def _load_certificate(self) -> str:
        certificate_path, key_path = self._certificate_path, self._key_path
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(certificate_path, key_path)
        except OSError as error:
            raise ConfigurationError(f"Cannot load {certificate_path} with the key {key_path}: {error}.") from error
        return read_text(certificate_path)

    def _create_listener(self, *, reuse_port: bool) -> socket.socket:
        family = self._family
        listener = socket.create_server(
            self._address, family=family, reuse_port=reuse_port, dualstack_ipv6=family == socket.AF_INET6
        )
        listener.setblocking(False)
        # Connections inherit these options. Granian has no write timeout, and aborts a response only after the client
        # has read the buffered part.
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNREAD_RESPONSE_MILLISECONDS)
        return listener

    def _start_server(self, application: Application, thread_count: int) -> _Server:
        server = _Server(application, thread_count)
        try:
            listener = self._create_listener(reuse_port=True)  # During a reload, two servers listen.
        except OSError as error:
            raise ConfigurationError(f"Cannot serve on port {self.port}: {error}.") from error
        server.start(listener, self._certificate_path, self._key_path)
        return server
