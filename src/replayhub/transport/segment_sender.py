"""Answers a request for a segment or a range: natively, from Granian's threads, or by streaming it from the event loop.

A native response reports neither its end nor an error, so it is used only where nothing depends on either
(journal/native-sending.md).
"""

import contextlib
import functools
import re
import urllib.parse
from collections.abc import Callable

from replayhub.concurrency import get_time
from replayhub.errors import InvalidRequestError, RangeNotSatisfiableError
from replayhub.store.chunks import READ_CHUNK_BYTES, read_range
from replayhub.transfer.events import Priority
from replayhub.transfer.flow_control import MAX_WEIGHT_FACTOR
from replayhub.transport.body_length import create_length_headers
from replayhub.transport.connection_limits import ConnectionLimiter
from replayhub.transport.delivery_meter import DeliveryMeter
from replayhub.transport.exchange import Exchange, Headers
from replayhub.transport.messages.base import WAIT_HEADER
from replayhub.transport.service import ReadRequest, SegmentSource, Service

MAX_NATIVE_BYTES = 4 * 1024 * 1024  # The default limit of a socket's send buffer in Linux.
PRIORITIES = {priority.name.lower(): priority for priority in Priority}
WEIGHT_FACTORS = {str(factor): factor for factor in range(1, MAX_WEIGHT_FACTOR + 1)}


def parse_range(header: str | None, size: int) -> tuple[int, int] | None:
    """Return the start and exclusive stop of a single byte range. Other forms are ignored, as RFC 9110 allows."""
    match = re.fullmatch(r"bytes=([0-9]{0,18})-([0-9]{0,18})", header or "")
    if not match or not any(match.groups()):
        return None
    first, last = match.groups()
    start = int(first) if first else max(0, size - int(last))
    stop = min(size, int(last) + 1) if first and last else size
    if start >= stop:
        raise RangeNotSatisfiableError(f"The range {header} is outside the segment's {size} bytes.")
    return start, stop


def is_bounded_range(header: str | None) -> bool:
    """Return whether a `Range` header names both ends, and at most MAX_NATIVE_BYTES, as those of nodes do."""
    match = re.fullmatch(r"bytes=([0-9]{1,18})-([0-9]{1,18})", header or "")
    return match is not None and int(match[2]) - int(match[1]) < MAX_NATIVE_BYTES


@functools.lru_cache(maxsize=64)  # Nodes send only a few different ones.
def _parse_query(query: str) -> tuple[bool, Priority, bool, int]:
    """Return the first four fields of a `ReadRequest`."""
    fields = dict(urllib.parse.parse_qsl(query))
    if (priority := PRIORITIES.get(name := fields.get("priority", "pull"))) is None:
        raise InvalidRequestError(f"Invalid priority {name!r:.50}: expected one of {', '.join(PRIORITIES)}.")
    if (factor := WEIGHT_FACTORS.get(text := fields.get("weight_factor", "1"))) is None:
        raise InvalidRequestError(f"Invalid weight_factor {text!r:.50}: expected one of {', '.join(WEIGHT_FACTORS)}.")
    return fields.get("form") == "stored", priority, fields.get("relay_fill") == "true", factor


def _create_headers(source: SegmentSource, start: int, stop: int, *, is_partial: bool) -> Headers:
    headers = [
        *create_length_headers(stop - start),
        ("etag", f'"{source.etag}"'),
        ("content-type", "application/octet-stream"),
        ("accept-ranges", "bytes"),
        ("cache-control", "no-store"),
    ]
    if is_partial:
        headers.append(("content-range", f"bytes {start}-{stop - 1}/{source.size}"))
    return headers


class SegmentSender:
    def __init__(self, service: Service, connections: ConnectionLimiter) -> None:
        self._service = service
        self._connections = connections
        self._deliveries = DeliveryMeter()

    async def send_segment(self, exchange: Exchange, segment_id: str) -> None:
        principal = self._service.authenticate(token := exchange.get_token())
        request = self._parse_request(exchange)
        async with self._service.open_segment(principal, segment_id, request) as source:
            byte_range = parse_range(exchange.scope.headers.get("range"), source.size)
            start, stop = byte_range or (0, source.size)
            status = 206 if byte_range else 200
            headers = _create_headers(source, start, stop, is_partial=bool(byte_range))
            if wait_milliseconds := round(1000 * await source.prepare_range(start, stop)):
                headers.append((WAIT_HEADER, str(wait_milliseconds)))
            # The token is checked again after each wait, because a revocation also ends transfers in progress.
            if request.as_stored and stop - start <= READ_CHUNK_BYTES:  # One chunk needs no stream and no other thread.
                body = await read_range(source.read_chunks, start, stop)
                self._service.authenticate(token)
                exchange.send_body(status, headers, body)
            elif request.as_stored and (path := await self._locate_native_range(principal.name, source, start, stop)):
                self._service.authenticate(token)
                self._connections.record_native_response(exchange.scope.client, principal.name)
                exchange.send_file_range(status, headers, path, start, stop)
            else:
                exchange.start_stream(status, headers)
                async with contextlib.aclosing(source.read_chunks(start, stop)) as chunks:
                    async for chunk in chunks:
                        self._service.authenticate(token)
                        await exchange.send_chunk(chunk)

    def _parse_request(self, exchange: Exchange) -> ReadRequest:
        scope = exchange.scope
        as_stored, priority, is_relay_fill, weight_factor = _parse_query(scope.query_string)
        range_time = get_time() if as_stored and is_bounded_range(scope.headers.get("range")) else None

        def start_delivery_count() -> Callable[[], float]:
            return self._deliveries.start_count(int(scope.server.rpartition(":")[2]), scope.client)

        return ReadRequest(as_stored, priority, is_relay_fill, weight_factor, range_time, start_delivery_count)

    async def _locate_native_range(self, client_name: str, source: SegmentSource, start: int, stop: int) -> str | None:
        """Return the path from which Granian may send a range of a stored file, or None if it must be streamed.

        - Revocation: nothing stops a native response, but it has no more bytes than a streamed one can leave in the
          socket's buffer, where nothing stops them either.
        - Admission (R18): the slot is free before the bytes are sent, so `ConnectionLimiter` bounds what they occupy.
        - Read errors: a source locates only bytes in the page cache. It first loads others, or raises DiskError. If a
          page is evicted and then fails, the response is shorter than its Content-Length, and the next request for
          that page loads it.
        - R7: the path is opened later. If another stored file of the segment has replaced it by then, the receiver's
          hash fails, as after damage. A client of the decoded form may not hash a range, and so gets no native one.
        - R8: the prune check at the request's start is the same. If a prune or an eviction deletes the file first,
          Granian answers with a 404 that has no error body, and the client repeats its request.
        - Draining: a stopping server finishes its responses in progress, for up to SHUTDOWN_TIMEOUT_SECONDS.
        """
        if stop - start <= MAX_NATIVE_BYTES and self._connections.may_send_natively(client_name):
            return await source.locate_range(start, stop)
        return None
