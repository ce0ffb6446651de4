"""An agent process's half of the delivery protocol (R14, R15), free of I/O."""

from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from replayhub.transport.messages.agent import (
    MAX_PULL_BATCH_SIZE,
    Checkpoint,
    Commit,
    CreateCheckpoint,
    Delivery,
    GetBacklog,
    OpenAgent,
    OpenedCheckpoint,
    Pull,
    PullBatch,
    RejectResult,
    ReportProgress,
    SessionRequest,
    SkipBacklog,
    Start,
)
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.status import MAX_REJECTION_COUNT
from replayhub.transport.messages.sync import DiskVersion

ProgressRequest = TypeVar("ProgressRequest", Commit, CreateCheckpoint, GetBacklog)
AnyRequest = TypeVar("AnyRequest", bound=SessionRequest[Any])


class ClientSession:
    def __init__(self, agent_name: str, start: Start, create_id: Callable[[], str]) -> None:
        self.agent_name = agent_name
        self.id = create_id()
        # An open whose outcome is unknown must be repeated before any other request.
        self.pending_open: OpenAgent | None = OpenAgent(agent_name, self.id, start)
        self.committed: Checkpoint | None = None
        self.unyielded: dict[str, Delivery] = {}  # Handed to this process, and kept for its next pull.
        self.uncommitted_ids: deque[str] = deque(maxlen=MAX_BATCH_ID_COUNT)  # The latest yielded since `committed`.
        self.yielded: Checkpoint | None = None  # Covers the IDs that `uncommitted_ids` has evicted.
        self.uncovered_count = 0  # Of the segments yielded since `committed` and `yielded`.
        self.timed_out_ids: set[str] = set()  # The deliveries that were unreadable when a pull last timed out.
        # Published, and not reported yet. Any thread may add to it, so that no pull delays a publication.
        self.published_ids: dict[str, None] = {}
        self._reported_ids: list[str] = []  # Published and reported since `committed` and `yielded`.
        self._returned_ids: list[str] = []  # Taken from `unyielded`, and not reported yet.
        self._unseen_ids: dict[str, None] = {}  # The latest that were returned without `redelivered`.
        self._unloaded_ids: set[str] = set()  # Those of `published_ids` that precede the pending load.
        self.witnessed_disk: DiskVersion | None = None
        self.ticket = ""  # Of the latest open or load (Q5).
        self.pull_number = 0
        self.include_own = True  # See `Pull`. False for a command whose publications have no session.
        self._rejected_ids: dict[str, None] = {}  # The latest, in case the site loses them before a hub has them.
        self._batch_number = 1
        self._create_id = create_id

    def begin_load(self, checkpoint: Checkpoint) -> None:
        """Return to `checkpoint`, unless another process has taken over. Later publications will be delivered."""
        self.pull_number += 1
        self._unloaded_ids = set(self.published_ids)
        self._begin_open(checkpoint)

    def begin_reopen(self) -> None:
        """Replace a session that the site has lost. This process knows its progress better than the hubs do."""
        self._unloaded_ids = set()
        self.published_ids.update(dict.fromkeys(self._reported_ids))
        self._begin_open(self.committed, self.uncommitted_ids, self.yielded, is_resumed=True)

    def _begin_open(
        self,
        checkpoint: Checkpoint | None,
        yielded_ids: Iterable[str] = (),
        yielded: Checkpoint | None = None,
        *,
        is_resumed: bool = False,
    ) -> None:
        self.pending_open = OpenAgent(
            self.agent_name,
            self._create_id(),
            checkpoint=checkpoint,
            previous_session=self.id,
            yielded_ids=[segment_id for segment_id in yielded_ids if segment_id not in self.unyielded],
            yielded=yielded,
            rejected_ids=list(self._rejected_ids),
            is_resumed=is_resumed,
        )

    def complete_open(self, request: OpenAgent, committed: OpenedCheckpoint) -> None:
        self.witnessed_disk, self.ticket = committed.disk, committed.ticket
        self.unyielded.clear()
        self._reported_ids, self._returned_ids = [], []
        for segment_id in list(self._unloaded_ids):
            self.published_ids.pop(segment_id, None)
        self.uncommitted_ids = deque(request.yielded_ids, maxlen=MAX_BATCH_ID_COUNT)
        self.yielded, self.uncovered_count = request.yielded, len(request.yielded_ids)
        self._batch_number = 1
        self.id, self.committed, self.pending_open = request.session, committed, None

    def add_evidence(self, request: AnyRequest) -> AnyRequest:
        """Show the site what it may have lost with its disk."""
        request.witnessed_disk, request.ticket = self.witnessed_disk, self.ticket
        return request

    @property
    def is_full(self) -> bool:
        """Whether a commit could not name one more unyielded delivery."""
        return len(self.unyielded) >= MAX_BATCH_ID_COUNT

    @property
    def needs_checkpoint(self) -> bool:
        """Whether the next batch could evict an ID from `uncommitted_ids` that `yielded` does not cover."""
        if len(self._reported_ids) >= MAX_BATCH_ID_COUNT:
            return True
        free_count = MAX_BATCH_ID_COUNT - self.uncovered_count - len(self.unyielded)
        return self.uncovered_count > 0 and free_count < MAX_PULL_BATCH_SIZE

    def create_pull(self, limit: float, tasks: list[str] | None, wait_seconds: float) -> Pull:
        batch_size = int(min(limit, MAX_PULL_BATCH_SIZE, MAX_BATCH_ID_COUNT - len(self.unyielded)))
        return Pull(
            self.agent_name,
            self.id,
            self._batch_number,
            self.pull_number,
            batch_size,
            tasks,
            wait_seconds,
            include_own=self.include_own,
        )

    def receive_batch(self, batch: PullBatch) -> None:
        self.witnessed_disk = batch.disk
        for (
            delivery
        ) in batch.deliveries:  # R14: it was unseen when this process returned it, and no other has the name.
            delivery.redelivered &= delivery.segment.id not in self._unseen_ids
        # No call separates the two assignments, so a KeyboardInterrupt cannot cause a received batch to be repeated.
        self.unyielded |= {delivery.segment.id: delivery for delivery in batch.deliveries}
        self._batch_number = batch.next_batch_number

    def mark_yielded(self, segment_id: str) -> None:
        """Returning the delivery to `unyielded` undoes this, even though `uncommitted_ids` still has its ID."""
        self._unseen_ids.pop(segment_id, None)
        del self.unyielded[segment_id]
        self.uncommitted_ids.append(segment_id)
        self.uncovered_count += 1

    def return_unyielded(self) -> None:
        """Let the site deliver the unyielded deliveries again, in the order of a later pull."""
        unseen_ids = [*self._unseen_ids, *(key for key, item in self.unyielded.items() if not item.redelivered)]
        self._unseen_ids = dict.fromkeys(unseen_ids[-MAX_BATCH_ID_COUNT:])
        yielded_ids = deque((key for key in self.uncommitted_ids if key not in self.unyielded), MAX_BATCH_ID_COUNT)
        returned_ids = [*self._returned_ids, *self.unyielded]
        # No call separates these assignments, so a KeyboardInterrupt cannot cause both a return and a yield.
        self._returned_ids, self.uncommitted_ids, self.unyielded = returned_ids, yielded_ids, {}

    def mark_published(self, segment_id: str) -> None:
        """Call before the upload, whose outcome may stay unknown. The segment counts as yielded."""
        self._unloaded_ids.discard(segment_id)
        self.published_ids[segment_id] = None

    def create_report(self) -> ReportProgress | None:
        """Return what must precede the next pull, checkpoint or commit, if anything."""
        published_ids = list(self.published_ids)[:MAX_BATCH_ID_COUNT]
        report = ReportProgress(self.agent_name, self.id, self._batch_number, published_ids, self._returned_ids)
        return report if published_ids or self._returned_ids else None

    def complete_report(self, report: ReportProgress) -> None:
        self._returned_ids = []
        self._reported_ids += report.published_ids
        for segment_id in report.published_ids:
            self.unyielded.pop(segment_id, None)
            self.published_ids.pop(segment_id, None)

    def complete_checkpoint(self, yielded: Checkpoint) -> None:
        self.yielded, self.uncovered_count, self._reported_ids = yielded, 0, []

    def complete_commit(self, committed: Checkpoint) -> None:
        self.committed = committed
        self.uncommitted_ids.clear()
        self.yielded, self.uncovered_count, self._reported_ids = None, 0, []

    def mark_rejected(self, segment_id: str, result: RejectResult) -> None:
        self.unyielded.pop(segment_id, None)
        self.witnessed_disk = result.disk or self.witnessed_disk
        self._rejected_ids[segment_id] = None
        if len(self._rejected_ids) > MAX_REJECTION_COUNT:
            del self._rejected_ids[next(iter(self._rejected_ids))]

    def create_skip(self, keep_newest: int, tasks: list[str] | None, sites: list[str] | None) -> SkipBacklog:
        """Call `return_unyielded` first."""
        return SkipBacklog(self.agent_name, self.id, self._batch_number, self.pull_number, keep_newest, tasks, sites)

    def describe_progress(self, request_type: type[ProgressRequest]) -> ProgressRequest:
        return request_type(self.agent_name, self.id, self._batch_number, list(self.unyielded))
