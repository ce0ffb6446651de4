"""Translates HTTP requests into calls of a `Service`, as an RSGI application."""

import asyncio
import contextlib
import logging
import urllib.parse
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any, Protocol

import msgspec
from granian.rsgi import Scope

from replayhub.catalog.database import DatabaseDamagedError
from replayhub.concurrency import Signal, cancel_tasks
from replayhub.errors import (
    AuthenticationError,
    InvalidRequestError,
    NotFoundError,
    ReplayHubError,
    UnavailableError,
)
from replayhub.names import validate_segment_id
from replayhub.store.volume import Chunk
from replayhub.transport.body_length import parse_body_length
from replayhub.transport.connection_limits import ConnectionLimiter
from replayhub.transport.exchange import Exchange
from replayhub.transport.local_body import LOCAL_BODY_HEADER
from replayhub.transport.messages.base import (
    API_PREFIX,
    REPLICAS_PATH,
    SEGMENTS_PATH,
    Upload,
    get_request_path,
)
from replayhub.transport.messages.replication import MAX_REPORT_BYTES, ForwardSiteReport, StoreSiteReport
from replayhub.transport.refusal_log import RefusalLog
from replayhub.transport.release import RELEASE, check_caller_release
from replayhub.transport.request_limits import MAX_MESSAGE_BYTES, RequestLimiter
from replayhub.transport.segment_sender import SegmentSender
from replayhub.transport.service import Service

logger = logging.getLogger(__name__)


class Metrics(Protocol):
    def record_exchange(self, exchange: Exchange) -> None: ...

    async def render_metrics(self, token: str) -> bytes: ...


class Application:
    def __init__(self, service: Service, metrics: Metrics) -> None:
        self.connections = ConnectionLimiter()
        self._metrics = metrics
        self._sender = SegmentSender(service, self.connections)
        self._limiter = RequestLimiter()
        self._refusal_log = RefusalLog()
        self._service = service
        self._request_types = {get_request_path(request_type): request_type for request_type in service.routes}
        self._request_tasks: set[asyncio.Task[Any] | None] = set()
        self._transfer_count = 0
        self._transfer_ended = Signal()
        self._is_draining = False

    async def __call__(self, scope: Scope, protocol: Any) -> None:
        self._request_tasks.add(task := asyncio.current_task())
        try:
            await self._answer_request(scope, protocol)
        finally:
            self._request_tasks.discard(task)

    async def drain_transfers(self, timeout_seconds: float) -> None:
        """Refuse new transfers and wait for the others. Messages are still answered: an upload needs peers' syncs."""
        self._is_draining = True
        await self._transfer_ended.wait_until(lambda: not self._transfer_count, timeout_seconds)

    def _check_not_draining(self) -> None:
        if self._is_draining:
            raise UnavailableError("This node is stopping. Retry, or use another one.")

    @contextlib.contextmanager
    def _track_transfer(self) -> Iterator[None]:
        self._check_not_draining()
        self._transfer_count += 1
        try:
            yield
        finally:
            self._transfer_count -= 1
            self._transfer_ended.notify()

    async def _read_authenticated_chunks(
        self, exchange: Exchange, batches: AsyncIterator[Sequence[Chunk]]
    ) -> AsyncIterator[Chunk]:
        token = exchange.get_token()
        async for chunks in batches:
            self._service.authenticate(token)  # A revocation also ends uploads that are in progress.
            for chunk in chunks:
                yield chunk

    async def cancel_requests(self) -> None:
        """End the requests that outlive the server, such as those whose client has disconnected."""
        await cancel_tasks(filter(None, self._request_tasks))

    async def _answer_request(self, scope: Scope, protocol: Any) -> None:
        exchange = Exchange(scope, protocol)
        try:
            self._identify_connection(exchange)
            self._check_release(exchange)
            await self._dispatch_request(exchange)
        except ReplayHubError as error:
            if isinstance(error, AuthenticationError):
                self._refusal_log.record_refusal(scope.client, error)
            exchange.send_error(error)
        except DatabaseDamagedError:
            exchange.send_error(UnavailableError("The node's catalog is damaged, and is being rebuilt. Retry."))
        except Exception:
            logger.exception("Unexpected error in %s %r", scope.method, scope.path)
            exchange.send_error(UnavailableError("Internal error. The node's log has the details."))
        else:
            return
        finally:
            self._metrics.record_exchange(exchange)
        await exchange.discard_body()

    def _identify_connection(self, exchange: Exchange) -> None:
        if self.connections.is_anonymous(address := exchange.scope.client):
            client_name = None
            with contextlib.suppress(ReplayHubError):
                client_name = self._service.authenticate(exchange.get_token()).name
            self.connections.record_request(address, client_name)

    def _check_release(self, exchange: Exchange) -> None:
        if exchange.release != RELEASE and exchange.path.startswith(API_PREFIX):
            try:
                principal = self._service.authenticate(exchange.get_token())
                check_caller_release(principal, exchange.release, exchange.scope.headers.get)
            except AuthenticationError:
                return  # Each route refuses the token itself.
            except UnavailableError as error:
                self._refusal_log.record_refusal(exchange.scope.client, error)
                raise

    async def _dispatch_request(self, exchange: Exchange) -> None:
        method, path = exchange.scope.method, exchange.path
        if method == "POST" and (request_type := self._request_types.get(path)):
            exchange.route = path.rpartition("/")[2]
            principal = self._service.authenticate(exchange.get_token())
            principal.require_role(*self._service.routes[request_type].roles)  # Before the body is read.
            limit_bytes = (
                MAX_REPORT_BYTES if request_type in (StoreSiteReport, ForwardSiteReport) else MAX_MESSAGE_BYTES
            )
            with self._limiter.admit_message(principal.name, exchange.get_declared_size()) as reserve_bytes:
                request = await exchange.read_message(request_type, limit_bytes, reserve_bytes)
                self._service.authenticate(exchange.get_token())  # It may have been revoked while the body arrived.
                response = await self._service.handle_request(principal, request)
                if principal.role == "site":  # It may have been suspended while its poll was open.
                    self._service.authenticate(exchange.get_token())
                exchange.send_message(response)
        elif method == "GET" and path == "/metrics":
            exchange.send_metrics(await self._metrics.render_metrics(exchange.get_token()))
        elif method == "GET" and path.startswith(SEGMENTS_PATH):
            exchange.route = "download"
            with self._track_transfer():
                await self._sender.send_segment(exchange, validate_segment_id(path.removeprefix(SEGMENTS_PATH)))
        elif method == "PUT" and path.startswith((SEGMENTS_PATH, REPLICAS_PATH)):
            exchange.route = "upload" if path.startswith(SEGMENTS_PATH) else "second-copy"
            with self._track_transfer():
                await self._receive_segment(exchange, validate_segment_id(path.split("/", 3)[3]))
        elif method in {"GET", "HEAD"} and path in {"/healthz", "/readyz"}:
            if path == "/readyz":
                self._check_not_draining()
                self._service.check_ready()
            exchange.send_message({"status": "ok"})
        else:
            raise NotFoundError(f"There is no route {method} {path!r:.200}.")

    async def _receive_segment(self, exchange: Exchange, segment_id: str) -> None:
        principal = self._service.authenticate(exchange.get_token())
        try:
            size = parse_body_length(exchange.scope.headers.get)
        except ValueError as error:
            raise InvalidRequestError(f"Invalid upload: {error}.") from error
        fields: dict[str, object] = dict(urllib.parse.parse_qsl(exchange.scope.query_string))
        fields |= {"id": segment_id, "is_replica": exchange.path.startswith(REPLICAS_PATH)}
        secret = exchange.scope.headers.get(LOCAL_BODY_HEADER)
        try:
            if "upload_id" in fields:
                fields["stop"] = msgspec.convert(fields.get("start", 0), int, strict=False) + size
            else:
                fields |= {"size": fields.get("size") if secret else size, "start": 0, "stop": 0}
            upload = msgspec.convert(fields, Upload, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidRequestError(f"Invalid query parameter: {error}.") from error
        if upload.save_time is not None:  # A publisher could otherwise evade a recall by time.
            principal.require_role("operator")
        if upload.upload_id:
            exchange.expect_range(upload.start, upload.size)
        async with contextlib.AsyncExitStack() as stack:
            batches: AsyncIterator[Sequence[Chunk]] = exchange.read_batches()
            if secret:
                principal.require_role("agent")
                batches = await stack.enter_async_context(exchange.open_local_body(secret, upload.size))
            chunks = self._read_authenticated_chunks(exchange, batches)
            exchange.send_message(await self._service.put_segment(principal, upload, chunks))
