"""Publishes segments, and follows them until they are saved."""

import contextlib
from collections.abc import Mapping
from typing import Any, Literal

from replayhub.client.connection import DEFAULT_TIMEOUT_SECONDS, Deadline, SiteConnection
from replayhub.errors import NotFoundError, SegmentPrunedError, UnavailableError, WaitTimeoutError
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.agent import GetReceipts
from replayhub.transport.messages.base import Upload

ReceiptStatus = Literal["queued", "saved", "pruned"]


def request_statuses(
    connection: SiteConnection, request: GetReceipts, deadline: Deadline | None
) -> list[ReceiptStatus]:
    statuses: list[ReceiptStatus] = []
    for segment_id, status in zip(request.ids, connection.call(request, deadline), strict=True):
        if status == "unknown":
            raise NotFoundError(
                f"Segment {segment_id} is not saved, and the site no longer has it, because its outbox was lost, "
                "damaged or discarded. Publish it again."
            )
        statuses.append(status)
    return statuses


class Receipt:
    """Proof that a segment is durable in the site's outbox, from which the site uploads it until it is saved."""

    def __init__(self, connection: SiteConnection, segment_id: str) -> None:
        self.segment_id = segment_id
        self._connection = connection

    def __repr__(self) -> str:
        return f"Receipt(segment_id={self.segment_id!r})"

    @property
    def status(self) -> ReceiptStatus:
        """The present status, as the site reports it."""
        return request_statuses(self._connection, GetReceipts([self.segment_id]), None)[0]

    def wait(self, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        """Return once two hubs have stored the segment. Raise TimeoutError or SegmentPrunedError otherwise."""
        deadline = Deadline(timeout)
        message = f"Segment {self.segment_id} was not saved within {timeout:g} s. The site keeps retrying."
        while True:
            try:
                request = GetReceipts([self.segment_id], deadline.poll_seconds)
                (status,) = request_statuses(self._connection, request, deadline)
            except UnavailableError as error:
                raise WaitTimeoutError(f"{message} {error}") from error
            if status == "saved":
                return
            if status == "pruned":
                raise SegmentPrunedError(f"Segment {self.segment_id} was pruned, and can never be published again.")
            if not deadline.remaining_seconds:
                raise WaitTimeoutError(message)


def publish_segment(connection: SiteConnection, agent_name: str, arrays: Mapping[Any, Any], task: str) -> Receipt:
    """Put a segment in the site's outbox. This needs no session, so it fences no process of `agent_name`."""
    segment = encode_segment(arrays, task)
    upload = Upload(segment.id, segment.size, agent_name)
    with contextlib.suppress(SegmentPrunedError):  # The receipt reports it, as it does for a later prune.
        connection.retry(lambda: connection.channel.put_segment(upload, segment.buffers))
    return Receipt(connection, segment.id)
