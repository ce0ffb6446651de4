"""Serves the page and its JSON documents. No request has a parameter, and none changes anything."""

import contextlib
import ipaddress
import socket
import threading
import time
from collections.abc import Callable, Mapping
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib import resources
from urllib.parse import urlsplit

import msgspec

from replayhub.errors import ConfigurationError, ReplayHubError

MIN_CACHE_SECONDS = 1.0
CACHE_DURATION_FACTOR = 4  # A document that is slow to build is built less often, which bounds the hubs' load.
REQUEST_TIMEOUT_SECONDS = 30.0

_STATIC_FILES = {
    "/": ("index.html", "text/html; charset=utf-8"),
    "/dashboard.css": ("dashboard.css", "text/css; charset=utf-8"),
    "/icon.svg": ("icon.svg", "image/svg+xml"),
} | {f"/{name}.js": (f"{name}.js", "text/javascript; charset=utf-8") for name in ("dashboard", "chart", "elements")}
_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


class Document:
    """A JSON document that all viewers share. It is built only on request, so a page that is closed costs nothing."""

    def __init__(self, build: Callable[[], object], max_cache_seconds: float) -> None:
        self._build = build
        self._max_cache_seconds = max_cache_seconds
        self._lock = threading.Lock()
        self._expiry_time = 0.0
        self._body = b""

    def get_body(self) -> bytes:
        with self._lock:
            if (start_time := time.monotonic()) >= self._expiry_time:
                try:
                    self._body = msgspec.json.encode(self._build())
                except ReplayHubError as error:
                    self._body = msgspec.json.encode({"error": str(error)})
                cache_seconds = min(self._max_cache_seconds, CACHE_DURATION_FACTOR * (time.monotonic() - start_time))
                self._expiry_time = time.monotonic() + max(MIN_CACHE_SECONDS, cache_seconds)
            return self._body


class DashboardServer(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, host: str, port: int, documents: Mapping[str, Document]) -> None:
        self.documents = documents
        self._host_names = {"localhost", host.lower()}
        try:
            self.address_family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
            super().__init__(address, _Handler)  # type: ignore[arg-type]  # The stubs include link-layer addresses.
        except OSError as error:
            raise ConfigurationError(f"Cannot listen on {host}:{port}: {error}. Pass another --listen.") from error

    def server_bind(self) -> None:
        """Unlike `HTTPServer`, look up no host name, which a silent name server would delay."""
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(self.server_address)
        self.server_address = self.socket.getsockname()

    @property
    def is_loopback(self) -> bool:
        return ipaddress.ip_address(str(self.server_address[0])).is_loopback

    def is_own_host(self, host_header: str) -> bool:
        """Another website can point its own name at this address (DNS rebinding), but cannot change that header."""
        with contextlib.suppress(ValueError):
            name = urlsplit(f"//{host_header}").hostname or ""
            return name in self._host_names or bool(ipaddress.ip_address(name))
        return False


class _Handler(BaseHTTPRequestHandler):
    server: DashboardServer
    timeout = REQUEST_TIMEOUT_SECONDS

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # A viewer has closed the page.
            super().handle()

    def do_GET(self) -> None:
        path = self.path.partition("?")[0]
        if not self.server.is_own_host(self.headers.get("Host", "")):
            message = b"Open the dashboard by an IP address, as localhost, or by the name in --listen.\n"
            self._send_response(HTTPStatus.FORBIDDEN, "text/plain", message)
        elif document := self.server.documents.get(path):
            self._send_response(HTTPStatus.OK, "application/json", document.get_body())
        elif path in _STATIC_FILES:
            name, content_type = _STATIC_FILES[path]
            self._send_response(
                HTTPStatus.OK, content_type, (resources.files(__package__) / "static" / name).read_bytes()
            )
        else:
            self._send_response(HTTPStatus.NOT_FOUND, "text/plain", b"There is no such page.\n")

    def _send_response(self, status: HTTPStatus, content_type: str, body: bytes) -> None:
        self.send_response(status)
        for name, value in (_HEADERS | {"Content-Type": content_type, "Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_arguments: object) -> None:
        """An open page sends about one request a second."""
