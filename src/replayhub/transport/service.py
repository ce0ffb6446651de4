"""The two sides of the API, free of I/O. HTTPS connects them in production, and a simulated network in tests."""

import math
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from replayhub.catalog.settings import Role
from replayhub.errors import PermissionDeniedError
from replayhub.store.chunks import RangeLocator, RangePreparer
from replayhub.store.volume import Chunk
from replayhub.transfer.events import Priority
from replayhub.transport.messages.base import R, Request, Upload, UploadResult

DEFAULT_CALL_TIMEOUT_SECONDS = 10.0
INACTIVITY_TIMEOUT_SECONDS = 30.0
# A host that loses power closes no connection. After its reboot, it answers the next TCP keepalive with a reset.
KEEPALIVE_INTERVAL_SECONDS = 2


class Principal(NamedTuple):
    role: Role
    name: str
    token_hash: str = ""

    def require_role(self, *roles: Role) -> None:
        if self.role not in roles:
            raise PermissionDeniedError(f"This request needs the role {' or '.join(roles)}; the token has {self.role}.")


@dataclass(frozen=True)
class Route:
    roles: tuple[Role, ...]
    handle: Callable[[Principal, Any], Awaitable[Any]]
    needs_readiness: bool = True


async def _locate_no_range(_start: int, _stop: int) -> None:
    return None


async def _prepare_nothing(_start: int, _stop: int) -> float:
    return 0.0


class ReadRequest(NamedTuple):
    """How a client asks for a segment."""

    as_stored: bool = False  # This node's stored file, and not the decoded segment.
    priority: Priority = Priority.PULL
    is_relay_fill: bool = False
    weight_factor: int = 1
    # When a request for a bounded range of the stored file arrived. Its client has other sources, so it may be refused.
    range_time: float | None = None
    # Returns a function that counts the response's bytes that the client has acknowledged. Infinity means unknown.
    start_delivery_count: Callable[[], Callable[[], float]] = lambda: lambda: math.inf


DECODED_READ = ReadRequest()


class SegmentSource(NamedTuple):
    size: int
    read_chunks: Callable[[int, int], AsyncGenerator[Chunk, None]]  # From a start offset to an exclusive stop offset.
    etag: str = ""  # The hash of these bytes: the checksum of a compressed file, or else the segment's ID.
    locate_range: RangeLocator = _locate_no_range  # If it returns a path, send from that, and call no `read_chunks`.
    # Call it before the response starts. It waits until the range can be sent, and returns `Download.wait_seconds`.
    prepare_range: RangePreparer = _prepare_nothing


class Service(Protocol):
    """A node, as its server sees it."""

    routes: Mapping[type[Request[Any]], Route]

    def check_ready(self) -> None: ...

    def authenticate(self, token: str) -> Principal: ...

    async def handle_request(self, principal: Principal, request: Request[R]) -> R: ...

    async def put_segment(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult: ...

    def open_segment(
        self, principal: Principal, segment_id: str, request: ReadRequest = DECODED_READ
    ) -> AbstractAsyncContextManager[SegmentSource]:
        """Open the decoded segment or, with `request.as_stored`, this node's stored file of it."""


class Download(NamedTuple):
    size: int  # Of the whole stored file.
    chunks: AsyncIterator[Chunk]
    etag: str = ""  # Two hubs may hold different stored files of one segment.
    is_range_ignored: bool = False  # `chunks` are the whole file, because a proxy ignored `Range`.
    wait_seconds: float = 0.0  # How long the range waited at its sender, for a cache fill and for its turn.


class Channel(Protocol):
    """A node, as its clients see it. Methods raise the node's ReplayHubError, or UnreachableError."""

    async def call(self, request: Request[R], timeout_seconds: float = DEFAULT_CALL_TIMEOUT_SECONDS) -> R:
        """Send `request`. The timeout applies until the response starts; after that, only to inactivity."""

    async def put_range(self, upload: Upload, data: Chunk, timeout_seconds: float) -> UploadResult:
        """Send a range of a file or, without `upload.upload_id`, all of it. The timeout covers the whole request."""

    def get_segment(
        self,
        segment_id: str,
        start: int = 0,
        stop: int | None = None,
        *,
        priority: Priority = Priority.PULL,
        is_relay_fill: bool = False,
        weight_factor: int = 1,
    ) -> AbstractAsyncContextManager[Download]:
        """Download a hub's stored file of a segment, from `start` up to `stop` or the file's end.

        With `stop`, a sender that cannot start soon raises BusyError.
        """
