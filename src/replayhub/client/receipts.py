"""Publishes segments, and follows them until they are saved.

Each publication has its own status, and only a prune changes `"saved"`. A repeat of a saved segment is `"queued"` until
two hubs have confirmed it again, because it may be the only intact copy. If the site loses its database after that, and
neither the receipt nor `flush` has seen it, they raise `NotFoundError`.
"""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

from replayhub.client.array_origins import record_publication
from replayhub.client.compressibility import is_incompressible
from replayhub.client.connection import DEFAULT_TIMEOUT_SECONDS, Deadline, NodeConnection, clamp_socket_timeout
from replayhub.client.session_channel import SessionChannel
from replayhub.client.timings import StageTimer, Timings
from replayhub.errors import ConfigurationError, NotFoundError, SegmentPrunedError, UnavailableError, WaitTimeoutError
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.agent import Flush, GetReceipts, GetSaveStages, PublicationStatus
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, Upload

ReceiptStatus = Literal["queued", "saved", "pruned"]


def _create_loss_error(segment_ids: list[str]) -> NotFoundError:
    return NotFoundError(
        f"Segment {', '.join(segment_ids)} is not confirmed as saved, because the outbox file or the record of "
        "this publication was lost, damaged or discarded. Publish it again."
    )


def _request_statuses(
    connection: NodeConnection, receipts: list["Receipt"], wait_seconds: float, deadline: Deadline | None
) -> list[PublicationStatus]:
    """A site that has lost its database may no longer know that a publication was saved, so its receipt does."""
    segment_ids, receipt_ids = [item.segment_id for item in receipts], [item._receipt_id for item in receipts]
    statuses = connection.call(GetReceipts(segment_ids, wait_seconds, receipt_ids), deadline)
    for index, receipt in enumerate(receipts):
        if statuses[index] == "saved" or (receipt._was_saved and statuses[index] != "pruned"):
            receipt._was_saved, statuses[index] = True, "saved"
    return statuses


class UnconfirmedSegments:
    """What a process has published, until it is known to be saved or pruned, or its loss has been reported."""

    def __init__(self, connection: NodeConnection) -> None:
        self._connection = connection
        self._receipts: dict[str, Receipt] = {}  # The latest one by segment ID. Its upload saves the earlier ones too.
        self._compaction_count = MAX_BATCH_ID_COUNT

    def _list_receipts(self) -> list["Receipt"]:
        return list(self._receipts.values())

    def add_receipt(self, receipt: "Receipt") -> None:
        self._receipts[receipt.segment_id] = receipt
        if len(self._receipts) >= self._compaction_count:  # Bounds the memory of a process that never flushes.
            with contextlib.suppress(UnavailableError):
                self._remove_confirmed(self._list_receipts(), Deadline(0))
            self._compaction_count = MAX_BATCH_ID_COUNT + 2 * len(self._receipts)

    def flush(self, timeout_seconds: float, agent_name: str | None = None) -> None:
        """Wait until the segments so far are saved or pruned, and any others that were published under `agent_name`."""
        deadline, receipts = Deadline(timeout_seconds), self._list_receipts()
        try:
            while queued_count := (
                (agent_name and self._connection.call(Flush(agent_name, deadline.poll_seconds), deadline))
                or self._count_queued(receipts, deadline)  # A lost outbox is empty too.
            ):
                if not deadline.remaining_seconds:
                    raise WaitTimeoutError(f"{queued_count} segments were not saved within {timeout_seconds:g} s.")
        except UnavailableError as error:
            message = f"The site did not confirm the flush within {timeout_seconds:g} s. {error}"
            raise WaitTimeoutError(message) from error

    def _count_queued(self, receipts: list["Receipt"], deadline: Deadline) -> int:
        """Return how many of `receipts` are queued. Raise NotFoundError, once, for those that are lost."""
        statuses = self._remove_confirmed(receipts, deadline)
        if lost_receipts := [receipt for receipt, status in statuses.items() if status == "unknown"]:
            for receipt in lost_receipts:
                self._remove_receipt(receipt)
            raise _create_loss_error([receipt.segment_id for receipt in lost_receipts])
        return len(statuses)

    def _remove_confirmed(self, receipts: list["Receipt"], deadline: Deadline) -> dict["Receipt", str]:
        """Forget the saved and pruned ones among `receipts`, and return the statuses of the others."""
        statuses: dict[Receipt, str] = {}
        for start in range(0, len(receipts), MAX_BATCH_ID_COUNT):
            batch = receipts[start : start + MAX_BATCH_ID_COUNT]
            batch_statuses = _request_statuses(self._connection, batch, deadline.poll_seconds, deadline)
            for receipt, status in zip(batch, batch_statuses, strict=True):
                if status in {"saved", "pruned"}:
                    self._remove_receipt(receipt)
                else:
                    statuses[receipt] = status
        return statuses

    def _remove_receipt(self, receipt: "Receipt") -> None:
        if self._receipts.get(receipt.segment_id) is receipt:
            self._receipts.pop(receipt.segment_id, None)


class Receipt:
    """Proof that a segment is durable in the site's outbox, from which the site uploads it until it is saved."""

    _receipt_id: str | None = None  # A pickle of an earlier release has none.
    _was_saved = False
    _publish_seconds: Mapping[str, float] = {}
    _final_timings: Timings | None = None

    def __init__(
        self,
        connection: NodeConnection,
        segment_id: str,
        receipt_id: str | None = None,
        publish_seconds: Mapping[str, float] | None = None,
    ) -> None:
        self.segment_id = segment_id
        self._publish_seconds = publish_seconds or {}
        self._receipt_id = receipt_id
        self._connection: NodeConnection | tuple[Path | None, float] = connection

    def __getstate__(self) -> dict[str, Any]:
        """Replace the connection by its kit path and timeout, so that a shared checkpoint contains no token."""
        if isinstance(connection := self._connection, NodeConnection):
            return vars(self) | {"_connection": (connection.kit_path, connection.timeout_seconds)}
        return vars(self)

    def __repr__(self) -> str:
        return f"Receipt(segment_id={self.segment_id!r})"

    @property
    def status(self) -> ReceiptStatus:
        """The present status of this publication. Only a prune changes "saved"."""
        return self._request_status(0.0, None)

    @property
    def timings(self) -> Timings:
        """Where the time has gone, from the call of `publish` until the save, or until now while it is queued."""
        if self._final_timings:
            return self._final_timings
        stages = self._open_connection().call(GetSaveStages(self.segment_id))
        timings = Timings({**self._publish_seconds, **stages.seconds}, stages.nodes)
        self._final_timings = timings if stages.is_final else None
        return timings

    def _open_connection(self) -> NodeConnection:
        if isinstance(connection := self._connection, tuple):
            kit_path, timeout_seconds = connection
            if kit_path is None:
                raise ConfigurationError(
                    f"The receipt of segment {self.segment_id} has no kit path, because a release before 0.2.0 created "
                    "it. Call Agent.flush(), or publish the segment again."
                )
            connection = self._connection = NodeConnection.from_agent_kit(kit_path, timeout_seconds)
        return connection

    def _request_status(self, wait_seconds: float, deadline: Deadline | None) -> ReceiptStatus:
        (status,) = _request_statuses(
            self._open_connection(), [self], 0.0 if self._was_saved else wait_seconds, deadline
        )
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
    connection: NodeConnection,
    agent_name: str,
    arrays: Mapping[Any, Any],
    task: str,
    learner: SessionChannel | None = None,
) -> Receipt:
    """Put a segment in the site's outbox. Every agent is delivered it, except the session of `learner`."""
    timer = StageTimer(["encode", "queue"])
    timer.start_stage("encode")
    segment = encode_segment(arrays, task)
    record_publication(arrays, segment.id)
    if learner:
        learner.mark_published(segment.id)
    deadline = Deadline(connection.timeout_seconds)
    ticket = learner.session.ticket if learner else ""
    upload = Upload(segment.id, segment.size, agent_name, is_incompressible=is_incompressible(segment), ticket=ticket)
    timer.start_stage("queue")
    receipt_id = None
    with contextlib.suppress(SegmentPrunedError):  # The receipt reports it, as it does for a later prune.
        result = connection.retry(
            lambda: connection.channel.put_segment(
                upload, segment.buffers, clamp_socket_timeout(deadline.remaining_seconds)
            ),
            deadline,
        )
        receipt_id = result.receipt_id
    timer.stop()
    return Receipt(connection, segment.id, receipt_id, timer.get_timings().seconds)
