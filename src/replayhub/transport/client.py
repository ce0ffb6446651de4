"""The `Channel` with which hubs and sites reach a hub over HTTPS. TLS runs in pyreqwest's native threads."""

import asyncio
import contextlib
import os
import ssl
from collections.abc import AsyncIterator, Callable, Iterator
from datetime import timedelta
from typing import cast

import msgspec
from pyreqwest.client import Client, ClientBuilder
from pyreqwest.exceptions import PyreqwestError
from pyreqwest.proxy import ProxyBuilder
from pyreqwest.request import RequestBuilder
from pyreqwest.response import Response

from replayhub.concurrency import get_time
from replayhub.errors import UnreachableError
from replayhub.store.volume import Chunk
from replayhub.transfer.events import Priority
from replayhub.transport.body_length import create_length_headers, parse_body_length, parse_file_size
from replayhub.transport.link_meter import LinkMeter
from replayhub.transport.messages.base import (
    MSGPACK_TYPE,
    REPLICAS_PATH,
    SEGMENTS_PATH,
    STORED_FORM_QUERY,
    WAIT_HEADER,
    R,
    Request,
    Upload,
    UploadResult,
    get_request_path,
    get_response_type,
)
from replayhub.transport.proxy_url import parse_proxy_url
from replayhub.transport.release import RELEASE_PREFIX
from replayhub.transport.responses import (
    check_response_size,
    check_segment_size,
    decode_error,
    decode_response,
    parse_content_length,
)
from replayhub.transport.service import (
    DEFAULT_CALL_TIMEOUT_SECONDS,
    INACTIVITY_TIMEOUT_SECONDS,
    KEEPALIVE_INTERVAL_SECONDS,
    Download,
)

CONNECT_TIMEOUT = timedelta(seconds=10)
IDLE_CONNECTION_TIMEOUT = timedelta(seconds=180)  # Below the server's, and below that of common firewalls.
MAX_SLOWDOWN_FACTOR = 4  # As many downloads of a site may share the link.
DOWNLOAD_CHUNK_BYTES = 512 * 1024
MIN_DOWNLOAD_CHUNK_BYTES = 16 * 1024  # One TLS record. pyreqwest shows no progress within a chunk.
MESSAGE_CHUNK_BYTES = 64 * 1024
FAST_READ_SECONDS = 0.1
MAX_RESPONSE_TIMEOUT_SECONDS = 960.0
RESPONSE_DELAY_LIFETIME_SECONDS = 3600.0
# The time that a request's total timeout leaves for its bodies. See `HttpsChannel._open_response`.
MAX_MESSAGE_SECONDS = 600.0
MAX_DOWNLOAD_SECONDS = 6 * 3600.0

_PROXY_REFUSAL = "the proxy refused the tunnel. Check the credentials in proxy_url, and that the hub's port is allowed"
_UNKNOWN_ISSUER = (
    "neither the network's CA nor ca_bundle issued its certificate. "
    "If a proxy terminates TLS, set ca_bundle (--ca-bundle when joining) to its CA certificate"
)
_EXPLANATIONS = {  # By a part of the HTTP library's message.
    "UnknownIssuer": _UNKNOWN_ISSUER,
    "BadSignature": _UNKNOWN_ISSUER,
    "not valid for name": "its certificate is for another host. Check the hub's address and DNS record",
    "certificate expired": "its certificate has expired. Check this host's clock, and the hub's log",
    "certificate not valid yet": "its certificate is not valid yet. Check the clocks of this host and of the hub",
    "InvalidContentType": "the server there does not use TLS. Check the hub's address and port",
    "without sending TLS close_notify": "the connection was closed before the response ended",
    "tls handshake eof": "the connection was closed during the TLS handshake",
    "Invalid Server Name": "behind a proxy, a hub needs a host name or an IPv4 address",
    "proxy authorization required": _PROXY_REFUSAL,
    "tunnel error: unsuccessful": _PROXY_REFUSAL,
}


@contextlib.contextmanager
def _hide_system_roots() -> Iterator[None]:
    """pyreqwest has no option for this. Its TLS library reads these variables once, while a client is built."""
    original_values = {name: os.environ.pop(name) for name in ("SSL_CERT_FILE", "SSL_CERT_DIR") if name in os.environ}
    os.environ["SSL_CERT_FILE"] = os.devnull
    try:
        yield
    finally:
        del os.environ["SSL_CERT_FILE"]
        os.environ.update(original_values)


@_hide_system_roots()
def create_client(trusted_pem: str, proxy_url: str | None = None) -> Client:
    """Trust only the CAs in `trusted_pem`. Proxy variables have no effect; see `resolve_proxy_url`."""
    builder = ClientBuilder().no_proxy()
    for certificate in trusted_pem.split(ssl.PEM_HEADER)[1:]:
        builder = builder.add_root_certificate_pem((ssl.PEM_HEADER + certificate).encode())
    if proxy_url:
        url, authorization = parse_proxy_url(proxy_url)
        proxy = ProxyBuilder.all(url)
        builder = builder.proxy(proxy.custom_http_auth(authorization) if authorization else proxy)
    return (
        builder.runtime_multithreaded(True)
        .https_only(True)
        .http1_only()
        .zstd(False)
        .follow_redirects(False)
        .connect_timeout(CONNECT_TIMEOUT)
        .tcp_user_timeout(timedelta(seconds=INACTIVITY_TIMEOUT_SECONDS))  # Detects a dead link while buffers drain.
        .tcp_keepalive(timedelta(seconds=KEEPALIVE_INTERVAL_SECONDS))
        .tcp_keepalive_interval(timedelta(seconds=KEEPALIVE_INTERVAL_SECONDS))
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .default_headers({"accept": MSGPACK_TYPE, "accept-encoding": "identity"})
        .build()
    )


@contextlib.contextmanager
def _translate_client_errors(url: str) -> Iterator[None]:
    task = cast("asyncio.Task[object]", asyncio.current_task())
    cancellation_count = task.cancelling()
    try:
        yield
    except TimeoutError as error:
        raise UnreachableError(f"{url} did not answer in time.") from error
    except PyreqwestError as error:
        causes = getattr(error, "details", {}).get("causes")
        cause = causes[-1]["message"] if causes else str(error)
        explanation = next((text for keyword, text in _EXPLANATIONS.items() if keyword in cause), cause)
        raise UnreachableError(f"Cannot reach {url}: {explanation}.") from error
    finally:
        # pyreqwest can drop a cancellation that coincides with the call's result or error.
        if task.cancelling() > cancellation_count:
            raise asyncio.CancelledError


class _ResponseTimeout:
    """The timeout for the start of a download. A proxy that buffers responses delays it for the whole transfer."""

    def __init__(self) -> None:
        self._delay_seconds = 0.0  # The longest recent wait, whether or not a response ended it.
        self._expiry_time = 0.0

    @contextlib.contextmanager
    def measure_delay(self) -> Iterator[float]:
        """Yield the timeout in seconds, and record how long the caller then waits."""
        if (start_time := get_time()) > self._expiry_time:
            self._delay_seconds = 0.0
        timeout_seconds = min(MAX_RESPONSE_TIMEOUT_SECONDS, MAX_SLOWDOWN_FACTOR * self._delay_seconds)
        try:
            yield max(INACTIVITY_TIMEOUT_SECONDS, timeout_seconds)
        finally:
            if (delay_seconds := get_time() - start_time) > self._delay_seconds / 2:
                self._delay_seconds, self._expiry_time = delay_seconds, get_time() + RESPONSE_DELAY_LIFETIME_SECONDS


class HttpsChannel:
    def __init__(
        self, client: Client, url: str, get_token: Callable[[], str], upload_client: Client | None = None
    ) -> None:
        """`upload_client` keeps the connections whose congestion windows uploads have opened from other requests."""
        self._client = client
        self._upload_client = upload_client or client
        self._url = url
        self._get_token = get_token
        self._download_meter = LinkMeter()
        self._response_timeout = _ResponseTimeout()
        self._unanswered_paths: set[str] = set()  # The latest request to each ended before its response started.

    async def call(self, request: Request[R], timeout_seconds: float = DEFAULT_CALL_TIMEOUT_SECONDS) -> R:
        """Only a peer that has begun to answer gets time for a slow body, in a repetition of the request."""
        path, response_type = get_request_path(type(request)), get_response_type(type(request))
        start_time, body_seconds = get_time(), 0.0
        while True:
            builder = self._build_request("POST", path)
            builder = builder.header("content-type", MSGPACK_TYPE).body_bytes(msgspec.msgpack.encode(request))
            async with self._open_response(builder, path, timeout_seconds, body_seconds) as response:
                try:
                    body = await self._read_body(response, timeout_seconds)
                except UnreachableError:
                    # Repeat only after the total timeout, which the client measures with another clock.
                    if body_seconds or get_time() - start_time < 0.9 * timeout_seconds:
                        raise
                else:
                    return cast("R", decode_response(self._url, response.status, body, response_type))
            body_seconds = MAX_MESSAGE_SECONDS

    async def put_range(self, upload: Upload, data: Chunk, timeout_seconds: float) -> UploadResult:
        builder = self._build_request("PUT", upload.get_path()).headers(create_length_headers(len(data)))
        async with self._open_response(builder.body_bytes(data), REPLICAS_PATH, timeout_seconds, 0.0) as response:
            body = await self._read_body(response, timeout_seconds)
            return cast("UploadResult", decode_response(self._url, response.status, body, UploadResult))

    @contextlib.asynccontextmanager
    async def get_segment(
        self,
        segment_id: str,
        start: int = 0,
        stop: int | None = None,
        *,
        priority: Priority = Priority.PULL,
        is_relay_fill: bool = False,
        weight_factor: int = 1,
    ) -> AsyncIterator[Download]:
        is_fast = self._download_meter.min_bytes_per_second > DOWNLOAD_CHUNK_BYTES  # False after a timeout.
        chunk_bytes = DOWNLOAD_CHUNK_BYTES if is_fast else MIN_DOWNLOAD_CHUNK_BYTES
        has_range = bool(start or stop)
        body_seconds = INACTIVITY_TIMEOUT_SECONDS if stop else MAX_DOWNLOAD_SECONDS  # An interrupted range resumes.
        query = f"{STORED_FORM_QUERY}&priority={priority.name.lower()}&weight_factor={weight_factor}"
        query += "&relay_fill=true" * is_relay_fill

        async def open_download(stack: contextlib.AsyncExitStack) -> Response:
            builder = self._build_request("GET", f"{SEGMENTS_PATH}{segment_id}?{query}")
            builder = builder.streamed_read_buffer_limit(chunk_bytes)
            if has_range:
                builder = builder.header("range", f"bytes={start}-{stop - 1 if stop else ''}")
            with self._response_timeout.measure_delay() as timeout_seconds:
                opening = self._open_response(builder, SEGMENTS_PATH, timeout_seconds, body_seconds)
                return await stack.enter_async_context(opening)

        with self._download_meter.measure_transfer() as transfer:
            async with contextlib.AsyncExitStack() as stack:
                response = await open_download(stack)
                if response.status == 404 and response.get_header("content-type") != MSGPACK_TYPE:
                    await stack.aclose()  # The hub renamed or deleted the file just before its server opened it.
                    response = await open_download(stack)
                is_partial = has_range and response.status == 206
                if response.status != 200 and not is_partial:
                    body = await self._read_body(response, INACTIVITY_TIMEOUT_SECONDS)
                    raise decode_error(self._url, response.status, body)
                chunks = transfer.count_chunks(self._read_chunks(response, chunk_bytes, INACTIVITY_TIMEOUT_SECONDS))
                try:
                    size = parse_body_length(response.get_header)
                    if is_partial:
                        size = parse_file_size(response.get_header, start, stop, size)
                except ValueError as error:
                    raise UnreachableError(f"A proxy altered a response of {self._url}: {error}.") from error
                is_range_ignored = not is_partial and (start > 0 or size > (stop or size))
                etag = response.get_header("etag") or ""
                wait_seconds = (parse_content_length(response.get_header(WAIT_HEADER)) or 0) / 1000
                yield Download(check_segment_size(self._url, size), chunks, etag, is_range_ignored, wait_seconds)

    def _build_request(self, method: str, path: str) -> RequestBuilder:
        with _translate_client_errors(self._url):
            try:
                builder = (self._upload_client if method == "PUT" else self._client).request(
                    method, self._url + RELEASE_PREFIX + path
                )
            except ValueError as error:
                raise UnreachableError(f"{self._url} is not a valid URL: {error}.") from error
            return builder.bearer_auth(self._get_token())

    @contextlib.asynccontextmanager
    async def _open_response(
        self, builder: RequestBuilder, path: str, timeout_seconds: float, body_seconds: float
    ) -> AsyncIterator[Response]:
        """Wait `timeout_seconds` for the start of the response.

        Until then, cancellation does not end a request in pyreqwest. Only its total timeout does, which covers the
        response's body too. So `body_seconds` are added only while the peer answers requests to `path`, and the
        connections to a stalled peer cannot accumulate. If that interrupts a slow body, the retry has the whole time.
        """
        total_seconds = timeout_seconds + (0.0 if path in self._unanswered_paths else body_seconds)
        builder = builder.timeout(timedelta(seconds=max(0.0, total_seconds)))
        async with contextlib.AsyncExitStack() as stack:
            try:
                with _translate_client_errors(self._url):
                    async with asyncio.timeout(timeout_seconds):
                        response = await stack.enter_async_context(builder.build_streamed())
            except (UnreachableError, asyncio.CancelledError):
                self._unanswered_paths.add(path)
                raise
            self._unanswered_paths.discard(path)
            yield response

    async def _read_body(self, response: Response, timeout_seconds: float) -> bytearray:
        body = bytearray()
        async for chunk in self._read_chunks(response, MESSAGE_CHUNK_BYTES, timeout_seconds):
            body += chunk
            check_response_size(self._url, response.status, len(body))
        return body

    async def _read_chunks(self, response: Response, chunk_bytes: int, timeout_seconds: float) -> AsyncIterator[Chunk]:
        """Read `chunk_bytes` at first, and up to DOWNLOAD_CHUNK_BYTES at a time while the reads are fast."""
        read_bytes = chunk_bytes
        unread_bytes = parse_content_length(response.get_header("content-length")) or -1
        while unread_bytes:
            start_time = get_time()
            with _translate_client_errors(self._url):
                async with asyncio.timeout(timeout_seconds):
                    chunk = await response.body_reader.read(read_bytes)
            if chunk is None:
                return
            unread_bytes -= len(chunk)
            is_fast = get_time() - start_time < FAST_READ_SECONDS
            read_bytes = min(DOWNLOAD_CHUNK_BYTES, 2 * read_bytes) if is_fast else max(chunk_bytes, read_bytes // 2)
            yield memoryview(chunk)
