"""Reads one HTTP request and writes its response, through granian's RSGI protocol object."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable
from typing import Any

import msgspec
from granian.rsgi import RSGIProtocolClosed, Scope

from replayhub.errors import (
    AuthenticationError,
    InvalidRequestError,
    ReplayHubError,
    UnavailableError,
    UnreachableError,
)
from replayhub.store.volume import Chunk
from replayhub.transport.body_reader import BodyReader
from replayhub.transport.local_body import connect_to_sender, read_local_body
from replayhub.transport.messages.base import (
    JSON_TYPE,
    MSGPACK_TYPE,
    ErrorResponse,
)
from replayhub.transport.release import split_release
from replayhub.transport.request_limits import check_message_size
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS

METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8"
LINGER_SECONDS = 2.0

Headers = list[tuple[str, str]]


class Exchange:
    """One HTTP request and its response."""

    def __init__(self, scope: Scope, protocol: Any) -> None:
        self.scope = scope
        self.release, self.path = split_release(scope.path)
        self.route = "other"  # Never the client's own text, because each value is a time series.
        self.status = 200
        self.streamed_bytes = 0
        self.start_time = time.monotonic()
        self._protocol = protocol
        self._writer: Any = None
        self._uses_msgpack = scope.headers.get("accept") == MSGPACK_TYPE
        length = scope.headers.get("content-length")  # The HTTP parser has validated it.
        self._body = BodyReader(protocol, math.inf if "transfer-encoding" in scope.headers else int(length or 0))

    def get_token(self) -> str:
        scheme, _, token = str(self.scope.headers.get("authorization") or "").partition(" ")
        if scheme.lower() != "bearer":
            raise AuthenticationError("The request has no token. Send the header 'Authorization: Bearer TOKEN'.")
        return token.strip()

    def expect_range(self, start: int, file_size: int) -> None:
        self._body.expect_range(start, file_size)

    async def read_batches(self) -> AsyncIterator[list[Chunk]]:
        while self._body.unread_bytes:
            chunks = await self._body.read_batch(INACTIVITY_TIMEOUT_SECONDS)
            self.streamed_bytes = self._body.received_bytes
            yield chunks

    @contextlib.asynccontextmanager
    async def open_local_body(self, secret: str, size: int) -> AsyncIterator[AsyncIterator[list[Chunk]]]:
        """Yield an alternative to `read_batches`, for a request with LOCAL_BODY_HEADER."""

        async def count_batches() -> AsyncIterator[list[Chunk]]:
            async for block in blocks:
                self.streamed_bytes += len(block)
                yield [block]

        with connect_to_sender(secret, int(self.scope.server.rpartition(":")[2])) as connection:
            async with contextlib.aclosing(read_local_body(connection, size)) as blocks:
                yield count_batches()

    def get_declared_size(self) -> int:
        return 0 if math.isinf(self._body.unread_bytes) else int(self._body.unread_bytes)

    async def read_message(
        self, message_type: type[Any], limit_bytes: int, reserve_bytes: Callable[[int], None]
    ) -> Any:
        body = bytearray()
        async for chunks in self.read_batches():
            body += b"".join(chunks)
            check_message_size(len(body), limit_bytes)
            reserve_bytes(len(body))
        try:
            if self.scope.headers.get("content-type") == MSGPACK_TYPE:
                return msgspec.msgpack.decode(body, type=message_type)
            return msgspec.json.decode(body or b"{}", type=message_type)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InvalidRequestError(f"Invalid request body: {error}.") from error

    async def discard_body(self) -> None:
        """Closing a connection with unread bytes resets it, which can destroy the response before it is read."""
        with contextlib.suppress(TimeoutError, UnreachableError), contextlib.closing(self._body):
            async with asyncio.timeout(LINGER_SECONDS):
                async for _ in self.read_batches():
                    pass

    def send_message(self, message: object, status: int = 200, headers: Headers | None = None) -> None:
        content_type, codec = (MSGPACK_TYPE, msgspec.msgpack) if self._uses_msgpack else (JSON_TYPE, msgspec.json)
        self._protocol.write_bytes(status, [("content-type", content_type), *(headers or [])], codec.encode(message))

    def send_metrics(self, body: bytes) -> None:
        self._protocol.write_bytes(200, [("content-type", METRICS_TYPE)], body)

    def send_error(self, error: ReplayHubError) -> None:
        self.status = error.http_status
        if self._writer:
            self._writer.abort()
            return
        headers = []
        if isinstance(error, UnavailableError):
            headers.append(("retry-after", str(max(1, math.ceil(error.retry_after_seconds)))))
        elif isinstance(error, AuthenticationError):
            headers.append(("www-authenticate", "Bearer"))
        self.send_message(ErrorResponse.from_exception(error), error.http_status, headers)

    def send_body(self, status: int, headers: Headers, body: bytes) -> None:
        self.streamed_bytes += len(body)
        self._protocol.write_bytes(status, headers, body)

    def send_file_range(self, status: int, headers: Headers, path: str, start: int, stop: int) -> None:
        """Granian's threads open `path` and send the range after this call. They report neither its end nor errors."""
        self.streamed_bytes += stop - start  # Like a streamed chunk, the range counts when Granian accepts it.
        self._protocol.write_file_range(status, headers, path, start, stop)

    def start_stream(self, status: int, headers: Headers) -> None:
        self._writer = self._protocol.writer(status, headers)

    async def send_chunk(self, chunk: Chunk) -> None:
        self.streamed_bytes += len(chunk)
        try:
            async with asyncio.timeout(INACTIVITY_TIMEOUT_SECONDS):
                # Granian converts a memoryview one element at a time.
                await self._writer.write_bytes(bytes(chunk) if isinstance(chunk, memoryview) else chunk)
        except (TimeoutError, RSGIProtocolClosed) as error:
            raise UnreachableError("The client stopped reading the response.") from error
