"""Decodes HTTP responses into messages and errors, for the asynchronous and the blocking client."""

from typing import Any

import msgspec

from replayhub.errors import ReplayHubError, UnreachableError
from replayhub.transport.messages.base import ErrorResponse


def decode_error(url: str, status: int, body: Any) -> ReplayHubError:
    try:
        return msgspec.msgpack.decode(body, type=ErrorResponse).create_exception()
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
