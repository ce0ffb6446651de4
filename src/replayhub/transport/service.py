"""The two sides of the API, free of I/O. HTTPS connects them in production, and a simulated network in tests."""

from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable, Callable, Mapping
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

from replayhub.catalog.settings import Role
from replayhub.errors import PermissionDeniedError
from replayhub.store.chunks import RangeLocator
from replayhub.store.volume import Chunk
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


class SegmentSource(NamedTuple):
    size: int
    read_chunks: Callable[[int, int], AsyncGenerator[Chunk, None]]  # From a start offset to an exclusive stop offset.
    etag: str = ""  # The hash of these bytes: the checksum of a compressed file, or else the segment's ID.
    locate_range: RangeLocator = _locate_no_range  # If it returns a path, send from that, and call no `read_chunks`.


class Service(Protocol):
    """A node, as its server sees it."""

    routes: Mapping[type[Request[Any]], Route]

    def check_ready(self) -> None: ...

    def authenticate(self, token: str) -> Principal: ...

    async def handle_request(self, principal: Principal, request: Request[R]) -> R: ...

    async def put_segment(self, principal: Principal, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult: ...

    def open_segment(
        self, principal: Principal, segment_id: str, *, as_stored: bool = False
    ) -> AbstractAsyncContextManager[SegmentSource]:
        """Open the decoded segment or, with `as_stored`, this node's stored file of it."""


class Download(NamedTuple):
    size: int  # Of the whole stored file.
    chunks: AsyncIterator[Chunk]
    etag: str = ""  # Two hubs may hold different stored files of one segment.
    is_range_ignored: bool = False  # `chunks` are the whole file, because a proxy ignored `Range`.


class Channel(Protocol):
    """A node, as its clients see it. Methods raise the node's ReplayHubError, or UnreachableError."""

    async def call(self, request: Request[R], timeout_seconds: float = DEFAULT_CALL_TIMEOUT_SECONDS) -> R:
        """Send `request`. The timeout applies until the response starts; after that, only to inactivity."""

    async def put_segment(self, upload: Upload, chunks: AsyncIterator[Chunk]) -> UploadResult: ...

    def get_segment(
        self, segment_id: str, start: int = 0, stop: int | None = None
    ) -> AbstractAsyncContextManager[Download]:
        """Download a hub's stored file of a segment, from `start` up to `stop` or the file's end."""
