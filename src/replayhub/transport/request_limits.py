"""Bounds the messages that one client has in progress, and so the connections and the memory that they occupy."""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator

from replayhub.errors import LimitExceededError, OverloadedError

MAX_MESSAGE_BYTES = 16 * 1024 * 1024
MAX_CLIENT_MESSAGE_BYTES = 4 * MAX_MESSAGE_BYTES
MAX_CLIENT_REQUEST_COUNT = 2048  # A site's agents, at most 1000, share one token.
RETRY_AFTER_SECONDS = 0.5


def check_message_size(size: int, limit_bytes: int = MAX_MESSAGE_BYTES) -> None:
    if size > limit_bytes:
        raise LimitExceededError(f"The request body exceeds the limit of {limit_bytes} bytes.")


class RequestLimiter:
    def __init__(self) -> None:
        self._request_counts: Counter[str] = Counter()
        self._byte_counts: Counter[str] = Counter()

    @contextlib.contextmanager
    def admit_message(self, client: str, declared_size: int) -> Iterator[Callable[[int], None]]:
        """Yield a function that raises the message's size, for a chunked body as it arrives."""
        reserved_bytes = 0

        def reserve_bytes(size: int) -> None:
            nonlocal reserved_bytes
            added_bytes = max(0, size - reserved_bytes)
            if (
                self._request_counts[client] > MAX_CLIENT_REQUEST_COUNT
                or self._byte_counts[client] + added_bytes > MAX_CLIENT_MESSAGE_BYTES
            ):
                raise OverloadedError(
                    f"{client} has reached the limit of {MAX_CLIENT_REQUEST_COUNT} concurrent requests, or of "
                    f"{MAX_CLIENT_MESSAGE_BYTES} bytes in their bodies. Retry later.",
                    RETRY_AFTER_SECONDS,
                )
            self._byte_counts[client] += added_bytes
            reserved_bytes += added_bytes

        check_message_size(declared_size)
        self._request_counts[client] += 1
        try:
            reserve_bytes(declared_size)
            yield reserve_bytes
        finally:
            self._request_counts[client] -= 1
            self._byte_counts[client] -= reserved_bytes
