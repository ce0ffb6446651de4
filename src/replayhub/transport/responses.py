"""Decodes HTTP responses into messages and errors, for the asynchronous and the blocking client."""

import re
from typing import Any, TypeVar

import msgspec

from replayhub.errors import ReplayHubError, UnreachableError
from replayhub.segment.header import MAX_SEGMENT_BYTES
from replayhub.transport.messages.base import ErrorResponse
from replayhub.transport.release import translate_unknown_prefix

T = TypeVar("T")

MAX_RESPONSE_BYTES = 256 * 1024 * 1024  # Far above the largest message, which has the reports of all sites.
MAX_ERROR_BYTES = 1024 * 1024


def parse_content_length(value: str | None) -> int | None:
    """Return None for a missing or malformed value. RFC 9110, section 8.6, permits a list of equal numbers."""
    match = re.fullmatch(r"([0-9]{1,20})(\s*,\s*\1)*", value or "")
    return int(match[1]) if match else None


def check_response_size(url: str, status: int, received_bytes: int) -> None:
    """Raise UnreachableError if the body of a message or error, which may be endless, has exceeded its limit."""
    if received_bytes > (limit_bytes := MAX_RESPONSE_BYTES if status == 200 else MAX_ERROR_BYTES):
        raise UnreachableError(
            f"{url}, or a proxy in front of it, answered with HTTP status {status} and more than {limit_bytes} bytes."
        )


def check_segment_size(url: str, size: int | None) -> int:
    """Return the `size` that a response declares for a segment, if a segment can have it."""
    if size is None or not 0 < size <= MAX_SEGMENT_BYTES:
        raise UnreachableError(f"{url}, or a proxy in front of it, sent no valid Content-Length for a segment: {size}.")
    return size


def check_response_type(url: str, response: object, expected_type: type[T]) -> T:
    """Narrow the response to a request that has several response types."""
    if not isinstance(response, expected_type):
        raise UnreachableError(f"{url} sent a {type(response).__name__}; expected a {expected_type.__name__}.")
    return response


def decode_error(url: str, status: int, body: Any) -> ReplayHubError:
    try:
        return translate_unknown_prefix(url, msgspec.msgpack.decode(body, type=ErrorResponse).create_exception())
    except (ValueError, RecursionError):
        return UnreachableError(f"{url}, or a proxy in front of it, answered with HTTP status {status}.")


def decode_response(url: str, status: int, body: Any, response_type: Any) -> Any:
    """Return the message in `body`, or raise the error that it describes."""
    if status != 200:
        raise decode_error(url, status, body)
    try:
        return msgspec.msgpack.decode(body, type=response_type)
    except (ValueError, RecursionError) as error:
        raise UnreachableError(f"{url}, or a proxy in front of it, sent an invalid response: {error}.") from error
