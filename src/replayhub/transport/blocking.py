"""The blocking HTTPS client of agents and commands. It is safe in threads, after a fork, and when pickled."""

import contextlib
import contextvars
import functools
import os
import queue
import socket
import ssl
import urllib.parse
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, cast

import msgspec
import urllib3

from replayhub.errors import ConfigurationError, NotFoundError, ReplayHubError, UnreachableError
from replayhub.store.volume import Chunk
from replayhub.transport.kit import Kit
from replayhub.transport.local_body import LOCAL_BODY_HEADER, MIN_LOCAL_BODY_BYTES, LocalBodySender, has_marker
from replayhub.transport.messages.base import (
    MSGPACK_TYPE,
    SEGMENTS_PATH,
    STORED_FORM_QUERY,
    R,
    Request,
    Upload,
    UploadResult,
    get_request_path,
    get_response_type,
)
from replayhub.transport.messages.sync import Ping
from replayhub.transport.proxy_url import parse_proxy_url, resolve_proxy_url
from replayhub.transport.release import RELEASE_PREFIX
from replayhub.transport.responses import (
    check_response_size,
    check_segment_size,
    decode_error,
    decode_response,
    parse_content_length,
)
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS, KEEPALIVE_INTERVAL_SECONDS
from replayhub.transport.upload_stalls import StallDetector

DOWNLOAD_CHUNK_BYTES = 1024 * 1024
MAX_WRITE_BYTES = 1024 * 1024  # The timeout of a socket applies to a whole write, whatever its progress.
MAX_IDLE_CONNECTION_COUNT = 32  # To one node.
PING_TIMEOUT_SECONDS = 2.0
HTTPS_PORT = 443

_SOCKET_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_SECONDS),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, int(INACTIVITY_TIMEOUT_SECONDS / KEEPALIVE_INTERVAL_SECONDS)),
)

# Set during an upload. urllib3 has no other way to pass a value to the socket of one request.
_stall_detector = contextvars.ContextVar[StallDetector | None]("stall_detector", default=None)


class _TlsSocket(ssl.SSLSocket):
    def send(self, data: Any, flags: int = 0) -> int:
        """A node closes the connection of a refused upload. urllib3 reads the refusal only after a BrokenPipeError."""
        try:
            return self._run_operation(functools.partial(super().send, data, flags))
        except ssl.SSLEOFError as error:
            raise BrokenPipeError from error

    def recv_into(self, *arguments: Any, **options: Any) -> int:
        return self._run_operation(functools.partial(super().recv_into, *arguments, **options))

    def _run_operation(self, operation: Callable[[], int]) -> int:
        detector = _stall_detector.get()
        return detector.run_operation(self, operation) if detector else operation()


class _ConnectionQueue(queue.SimpleQueue[Any]):
    """An interrupt can leave the lock of urllib3's `LifoQueue` held, and the pool's finalizer would wait for it."""

    def __init__(self, _max_size: int) -> None:
        super().__init__()


class _ConnectionPool(urllib3.HTTPSConnectionPool):
    QueueCls = cast("Any", _ConnectionQueue)


@functools.lru_cache(maxsize=64)
def _get_tls_context(_process_id: int, ca_certificate: str) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cadata=ca_certificate)
    except (ssl.SSLError, TypeError) as error:
        raise ConfigurationError("The kit's ca_certificate is not a PEM certificate. Copy the kit again.") from error
    context.sslsocket_class = _TlsSocket
    return context


@functools.lru_cache(maxsize=256)
def _get_idle_pools(_context: ssl.SSLContext, _proxy_url: str | None, _url: str) -> deque[urllib3.PoolManager]:
    """Return the unused pools, each of one connection."""
    return deque(maxlen=MAX_IDLE_CONNECTION_COUNT)


def _create_pool(context: ssl.SSLContext, proxy_url: str | None) -> urllib3.PoolManager:
    options: dict[str, Any] = {"ssl_context": context, "socket_options": _SOCKET_OPTIONS}
    if proxy_url is None:
        pool = urllib3.PoolManager(**options)
    else:
        proxy = parse_proxy_url(proxy_url)
        headers = {"proxy-authorization": proxy.authorization} if proxy.authorization else {}
        pool = urllib3.ProxyManager(proxy.url, proxy_headers=headers, **options)
    pool.pool_classes_by_scheme = {"https": _ConnectionPool}
    return pool


@dataclass(frozen=True)
class BlockingChannel:
    """Sends each request once. It raises the node's ReplayHubError, or UnreachableError."""

    kit: Kit
    url: str

    def call(self, request: Request[R], timeout_seconds: float = INACTIVITY_TIMEOUT_SECONDS) -> R:
        # The hook converts subclasses of `str`, such as `numpy.str_`, and raises TypeError for other types.
        path, body = get_request_path(type(request)), msgspec.msgpack.encode(request, enc_hook=str.__str__)
        with self._open_response("POST", path, {"content-type": MSGPACK_TYPE}, body, timeout_seconds) as response:
            response_type = get_response_type(type(request))
            return cast("R", decode_response(self.url, response.status, self._read_body(response), response_type))

    def put_segment(
        self, upload: Upload, chunks: Iterable[Chunk], timeout_seconds: float = INACTIVITY_TIMEOUT_SECONDS
    ) -> UploadResult:
        """`timeout_seconds` limits the time without progress at a node that does not answer, not the whole upload."""
        is_large_publication = self.kit.role == "agent" and upload.size >= MIN_LOCAL_BODY_BYTES
        port = urllib.parse.urlsplit(self.url).port or HTTPS_PORT
        if is_large_publication and isinstance(chunks, Sequence) and has_marker(port):
            sender = LocalBodySender(chunks, port)
            path, headers = f"{upload.get_path()}&size={upload.size}", {LOCAL_BODY_HEADER: sender.secret}
            with contextlib.suppress(NotFoundError), sender.serve_body():
                return self._send_upload(path, headers, b"", timeout_seconds, lambda: sender.sent_bytes)
        parts = (
            memoryview(chunk)[offset : offset + MAX_WRITE_BYTES]
            for chunk in chunks
            for offset in range(0, len(chunk), MAX_WRITE_BYTES)
        )
        return self._send_upload(upload.get_path(), {"content-length": str(upload.size)}, parts, timeout_seconds)

    def _ping_node(self) -> bool:
        try:
            contextvars.Context().run(self.call, Ping(), PING_TIMEOUT_SECONDS)  # Without the upload's detector.
        except ReplayHubError as error:
            return not isinstance(error, UnreachableError)
        return True

    def _send_upload(
        self,
        path: str,
        headers: dict[str, str],
        body: object,
        timeout_seconds: float,
        get_sent_bytes: Callable[[], int] = lambda: 0,
    ) -> UploadResult:
        def send_request() -> UploadResult:
            _stall_detector.set(StallDetector(timeout_seconds, self._ping_node, get_sent_bytes))
            with self._open_response("PUT", path, headers, body, timeout_seconds) as response:
                result = decode_response(self.url, response.status, self._read_body(response), UploadResult)
                return cast("UploadResult", result)

        timeout_seconds = min(timeout_seconds, INACTIVITY_TIMEOUT_SECONDS)
        return contextvars.copy_context().run(send_request)

    @contextlib.contextmanager
    def get_segment(
        self, segment_id: str, timeout_seconds: float = INACTIVITY_TIMEOUT_SECONDS, *, as_stored: bool = False
    ) -> Iterator[tuple[int, Iterator[bytes]]]:
        """Yield the size of a segment, or of its stored file, and its bytes, which the caller must verify."""
        path = SEGMENTS_PATH + segment_id + f"?{STORED_FORM_QUERY}" * as_stored
        with self._open_response("GET", path, {}, None, timeout_seconds) as response:
            if response.status != 200:
                raise decode_error(self.url, response.status, self._read_body(response))
            size = check_segment_size(self.url, parse_content_length(response.headers.get("content-length")))
            yield size, response.stream(DOWNLOAD_CHUNK_BYTES)

    def _read_body(self, response: urllib3.BaseHTTPResponse) -> bytearray:
        body = bytearray()
        for chunk in response.stream(DOWNLOAD_CHUNK_BYTES):
            body += chunk
            check_response_size(self.url, response.status, len(body))
        return body

    @contextlib.contextmanager
    def _acquire_pool(self) -> Iterator[urllib3.PoolManager]:
        """Give one request the exclusive use of a pool, and discard the pool after an unexpected exception.

        An interrupt can stop urllib3 at any instruction, so no other request may share a lock or connection with it.
        """
        context = _get_tls_context(os.getpid(), self.kit.ca_certificate)  # A forked child needs its own connections.
        proxy_url = None if self.kit.role == "agent" else resolve_proxy_url(self.url)  # A site is in its agents' LAN.
        idle_pools = _get_idle_pools(context, proxy_url, self.url)
        try:
            pool = idle_pools.pop()
        except IndexError:
            pool = _create_pool(context, proxy_url)
        try:
            yield pool
        except ReplayHubError:
            idle_pools.append(pool)
            raise
        idle_pools.append(pool)

    @contextlib.contextmanager
    def _open_response(
        self, method: str, path: str, headers: dict[str, str], body: object, timeout_seconds: float
    ) -> Iterator[urllib3.BaseHTTPResponse]:
        try:
            with self._acquire_pool() as pool:
                response = pool.urlopen(
                    method,
                    self.url + RELEASE_PREFIX + path,
                    body=body,
                    headers={"authorization": f"Bearer {self.kit.token}", "accept": MSGPACK_TYPE, **headers},
                    timeout=timeout_seconds,
                    retries=False,
                    redirect=False,
                    preload_content=False,
                )
                try:
                    yield response
                finally:
                    response.close()  # Closes the connection only if the body was not read to its end.
                    response.release_conn()
        except urllib3.exceptions.HTTPError as error:
            if error.args and isinstance(cause := error.args[0], ssl.SSLCertVerificationError):
                raise ConfigurationError(
                    f"The certificate of {self.url} is not trusted: {cause.verify_message}. Check the kit."
                ) from error
            if isinstance(error.__cause__, TimeoutError):
                raise UnreachableError(f"No response within {timeout_seconds:.3g} s from {self.url}.") from error
            raise UnreachableError(f"Cannot reach {self.url}: {error.__cause__ or error}.") from error
