"""`Publisher`: an actor's handle on the network."""

import os
from collections.abc import Mapping
from dataclasses import replace
from typing import Any, Self

from replayhub.client.arguments import validate_kit_path
from replayhub.client.connection import DEFAULT_TIMEOUT_SECONDS, NodeConnection
from replayhub.client.receipts import Receipt, UnconfirmedSegments, publish_segment
from replayhub.errors import InvalidRequestError
from replayhub.names import validate_name


class Publisher:
    """Publishes segments without a cursor. It fences nobody, and an `Agent` of the same name is delivered them.

    Many processes may share a name. It is safe in threads, after a fork, and when pickled.

    Args:
        name: The `agent` of its segments.
        kit: The path of the site's `agent.toml`.
        timeout: For how many seconds a call retries while the site node is unavailable or its outbox is full.
    """

    def __init__(self, name: str, kit: str | os.PathLike[str], *, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        self.name = validate_name(name, "agent")
        self._connection = replace(NodeConnection.from_agent_kit(validate_kit_path(kit), timeout), logs_retries=True)
        self.site = next(iter(self._connection.channel.kit.urls))
        self._unconfirmed = UnconfirmedSegments(self._connection)
        self._is_closed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_details: object) -> None:
        self.close()

    def __getstate__(self) -> dict[str, Any]:
        """Omit the kit's token, and the publications so far."""
        return {"name": self.name, "kit": self._connection.kit_path, "timeout": self._connection.timeout_seconds}

    def __setstate__(self, state: dict[str, Any]) -> None:
        Publisher.__init__(self, **state)

    def close(self) -> None:
        """This does not wait for "saved": the site goes on uploading what was published."""
        self._is_closed = True

    def publish(self, arrays: Mapping[Any, Any], task: str) -> Receipt:
        """Publish columns of equal row count, and return once they are durable in the site's outbox."""
        if self._is_closed:
            raise InvalidRequestError(f"Publisher {self.name} is closed.")
        receipt = publish_segment(self._connection, self.name, arrays, task)
        self._unconfirmed.add_receipt(receipt)
        return receipt

    def flush(self, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        """Wait until everything that this object has published is saved or pruned. Raise TimeoutError otherwise."""
        self._unconfirmed.flush(timeout)
