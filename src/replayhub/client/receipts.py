"""Publishes segments, and follows them until they are saved."""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

from replayhub.client.connection import DEFAULT_TIMEOUT_SECONDS, Deadline, NodeConnection
from replayhub.errors import NotFoundError, SegmentPrunedError, UnavailableError, WaitTimeoutError
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.agent import GetReceipts
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, Upload

ReceiptStatus = Literal["queued", "saved", "pruned"]


def _create_loss_error(segment_ids: list[str]) -> NotFoundError:
    return NotFoundError(
        f"Segment {', '.join(segment_ids)} is not confirmed as saved, because the outbox file of its latest "
        "publication was lost, damaged or discarded. Publish it again."
    )


class UnconfirmedSegments:
    """What a process has published, until it is known to be saved or pruned, or its loss has been reported."""

    def __init__(self, connection: NodeConnection) -> None:
        self._connection = connection
        self._ids: dict[str, None] = {}
        self._compaction_count = MAX_BATCH_ID_COUNT

    def list_ids(self) -> list[str]:
        return list(self._ids)

    def add_segment(self, segment_id: str) -> None:
        self._ids[segment_id] = None
        if len(self._ids) >= self._compaction_count:  # Bounds the memory of a process that never flushes.
            with contextlib.suppress(UnavailableError):
                self._remove_confirmed(self.list_ids(), Deadline(0))
            self._compaction_count = MAX_BATCH_ID_COUNT + 2 * len(self._ids)

    def count_queued(self, segment_ids: list[str], deadline: Deadline) -> int:
        """Return how many of `segment_ids` are queued. Raise NotFoundError, once, for those that are lost."""
        statuses = self._remove_confirmed(segment_ids, deadline)
        if lost_ids := [segment_id for segment_id, status in statuses.items() if status == "unknown"]:
            for segment_id in lost_ids:
                self._ids.pop(segment_id, None)
            raise _create_loss_error(lost_ids)
        return len(statuses)

    def _remove_confirmed(self, segment_ids: list[str], deadline: Deadline) -> dict[str, str]:
        """Forget the saved and pruned ones among `segment_ids`, and return the statuses of the others."""
        statuses: dict[str, str] = {}
        for start in range(0, len(segment_ids), MAX_BATCH_ID_COUNT):
            request = GetReceipts(segment_ids[start : start + MAX_BATCH_ID_COUNT], deadline.poll_seconds)
            for segment_id, status in zip(request.ids, self._connection.call(request, deadline), strict=True):
                if status in {"saved", "pruned"}:
                    self._ids.pop(segment_id, None)
                else:
                    statuses[segment_id] = status
        return statuses


class Receipt:
    """Proof that a segment is durable in the site's outbox, from which the site uploads it until it is saved."""

    def __init__(self, connection: NodeConnection, segment_id: str) -> None:
        self.segment_id = segment_id
        self._connection: NodeConnection | tuple[Path, float] = connection

    def __getstate__(self) -> dict[str, Any]:
        """Replace the connection by its kit path and timeout, so that a shared checkpoint contains no token."""
        if isinstance(connection := self._connection, NodeConnection) and connection.kit_path:
            return vars(self) | {"_connection": (connection.kit_path, connection.timeout_seconds)}
        return vars(self)

    def __repr__(self) -> str:
        return f"Receipt(segment_id={self.segment_id!r})"

    @property
    def status(self) -> ReceiptStatus:
        """The present status, as the site reports it."""
        return self._request_status(0.0, None)

    def _request_status(self, wait_seconds: float, deadline: Deadline | None) -> ReceiptStatus:
        if isinstance(connection := self._connection, tuple):
            connection = self._connection = NodeConnection.from_agent_kit(*connection)
        (status,) = connection.call(GetReceipts([self.segment_id], wait_seconds), deadline)
        if status == "unknown":
            raise _create_loss_error([self.segment_id])
        return status

    def wait(self, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        """Return once two hubs have stored the segment. Raise TimeoutError or SegmentPrunedError otherwise."""
        deadline = Deadline(timeout)
        message = f"Segment {self.segment_id} was not saved within {timeout:g} s. The site keeps retrying."
        while True:
            try:
                status = self._request_status(deadline.poll_seconds, deadline)
            except UnavailableError as error:
                raise WaitTimeoutError(f"{message} {error}") from error
            if status == "saved":
                return
            if status == "pruned":
                raise SegmentPrunedError(f"Segment {self.segment_id} was pruned, and can never be published again.")
            if not deadline.remaining_seconds:
                raise WaitTimeoutError(message)


def publish_segment(
    connection: NodeConnection, agent_name: str, arrays: Mapping[Any, Any], task: str, session_id: str | None = None
) -> Receipt:
    """Put a segment in the site's outbox. This needs no session, so it fences no process of `agent_name`."""
    segment = encode_segment(arrays, task)
    upload = Upload(segment.id, segment.size, agent_name, session=session_id)
    with contextlib.suppress(SegmentPrunedError):  # The receipt reports it, as it does for a later prune.
        connection.retry(lambda: connection.channel.put_segment(upload, segment.buffers))
    return Receipt(connection, segment.id)
