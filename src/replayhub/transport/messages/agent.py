"""Agents' requests to their site node. Each can be retried after a lost response."""

from typing import Annotated, Generic, Literal

import msgspec

from replayhub.names import Name, SegmentId
from replayhub.transport.messages.base import (
    MAX_BATCH_ID_COUNT,
    Count,
    Empty,
    Names,
    R,
    Reason,
    Request,
    SegmentIds,
    Ticket,
    WaitSeconds,
)
from replayhub.transport.messages.status import SegmentEntry
from replayhub.transport.messages.sync import DiskVersion

MAX_PULL_BATCH_SIZE = 512
MAX_START_COUNT = 10_000


class Sample(msgspec.Struct, frozen=True):
    """A `start`: a random part of the history of at most `max_bytes`, split evenly among tasks and then sites.

    While the site's catalog is unchanged, a `seed` gives the same segments.
    """

    max_bytes: Count
    seed: Count | None = None


Start = Literal["all", "now"] | Annotated[int, msgspec.Meta(ge=0, le=MAX_START_COUNT)] | Sample
PullOrder = Literal["oldest", "newest"]
PublicationStatus = Literal["queued", "saved", "pruned", "unknown"]


class _WitnessRequest(Request[R], Generic[R], kw_only=True):
    witnessed_disk: DiskVersion | None = None  # The latest `disk` of a response. It reveals a rollback of the site.
    ticket: Ticket = ""  # From the latest open. With it, the process keeps its name even if the site loses that open.


class SessionRequest(_WitnessRequest[R], Generic[R]):
    """A request of the one process that may use an agent name. `session` is a random string that it chose.

    Raises AgentFencedError if another session has opened the name. Raises NotFoundError if the site lost the session
    with its disk; the process then sends `OpenAgent` for a new session, with its latest committed checkpoint.
    """

    agent: Name
    session: Name


class Checkpoint(msgspec.Struct):
    """A cursor that stays valid when the site is rebuilt. `msgspec.to_builtins` makes it JSON-safe."""

    version: int
    network: str
    site: str
    agent: str
    cursor: str


class OpenedCheckpoint(Checkpoint):
    disk: DiskVersion | None = None  # Contains the session.
    ticket: Ticket = ""


class GetDiskGeneration(Request[int]):
    """Asks for the number that changes whenever the site is rebuilt, and so forgets which sessions it has fenced."""


class GetInitialCheckpoint(Request[Checkpoint]):
    """Returns the cursor that `agent` would have if it were opened now, for the first time, with `start`."""

    agent: Name
    start: Start = "all"


class OpenAgent(SessionRequest[OpenedCheckpoint]):
    """Fences any other session, and returns the committed cursor. What is handed but not committed comes again.

    Raises SiteStartingError before the site's start. A plain open then stays pending, and takes effect with the start.
    """

    start: Start = "all"
    checkpoint: Checkpoint | None = None  # Becomes the committed cursor. Except in a retry, it needs a new `session`.
    previous_session: Name | None = None  # If set, raise AgentFencedError instead of fencing any session but this one.
    disk_generation: int | None = None  # If set, a delayed copy of this request cannot fence anyone after a rebuild.
    yielded_ids: SegmentIds = []  # What `previous_session` yielded after `checkpoint`. It does not come again.
    yielded: Checkpoint | None = None  # From `CreateCheckpoint`. It covers what no longer fits `yielded_ids`.
    rejected_ids: SegmentIds = []  # What this process has rejected.
    is_resumed: bool = False  # It replaces a session that the site has lost, and so keeps `ticket`.
    was_pending: bool = False  # It has raised SiteStartingError, so it must not fence the opens that followed that.


class Delivery(msgspec.Struct, gc=False):
    segment: SegmentEntry
    redelivered: bool
    path: str  # On the site's host. The file may be evicted at any time; `GET /v1/segments/{id}` always applies.
    changed_ns: int | None  # The change time (st_ctime) that the file had when the site verified it.
    downloaded_bytes: int = 0  # In a response to `LocateSegment`: the progress of the site's running download.
    xxh3: str | None = None  # With `changed_ns`: the XXH3-128 hash of the stored file that the site verified.
    lease_number: int | None = None  # While the site holds it (`store.leases`), a pull needs no `LocateSegment`.
    memory: tuple[str, str, int, int] | None = None  # A `store.decoded_memory.MemoryHandle` of the decoded bytes.


class PullBatch(msgspec.Struct):
    deliveries: list[Delivery]
    is_finished: bool  # The pull has nothing more to deliver.
    next_batch_number: int
    lost_count: int = 0  # Unseen segments that the pull has left out, because no hub has a copy.
    has_progress: bool = False  # During the wait, the site searched its catalog, or received bytes that the pull needs.
    disk: DiskVersion | None = None  # Contains the hand-over.
    download_seconds: float = 0.0  # For how long the request waited for the site's downloads.
    source_names: list[str] = []  # The hubs and relays that the site was downloading from meanwhile.
    idle_seconds: float = 0.0  # For how long it waited, because of `wait_for_new`, for a segment to be listed.


class Pull(SessionRequest[PullBatch]):
    """Hands over the next batch. An empty, unfinished batch means that nothing became readable in `wait_seconds`.

    `batch_number` is the request ID. It starts at 1 in each session, and each response gives the next one;
    repeating it repeats that batch. Requests with one `pull_number` form one pull, which ends with the segments that
    were listed at its start, or when a pull with a higher number begins.
    """

    batch_number: Count
    pull_number: Count
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_PULL_BATCH_SIZE)] = MAX_PULL_BATCH_SIZE
    tasks: Names | None = None
    wait_seconds: WaitSeconds = 0.0
    sites: Names | None = None
    order: PullOrder = "oldest"  # Within each task and site.
    # Also deliver what was published under this agent's name, unless `ReportProgress` or the cursor excludes it.
    include_own: bool = False
    max_seconds: Annotated[float, msgspec.Meta(ge=0)] | None = None  # From the pull's first request until its end.
    wait_for_new: bool = False  # The pull also takes what is listed until `wait_seconds` have passed.
    lookahead_count: Count = 0  # How many segments beyond `limit` the pull will probably take. The site downloads them.


class ReportProgress(SessionRequest[Empty]):
    """Changes what this session has been delivered, other than by a pull (R15)."""

    batch_number: Count
    published_ids: SegmentIds = []  # They count as yielded: no pull delivers them, and a commit covers them.
    returned_ids: SegmentIds = []  # Handed, and not yielded. A later pull delivers them again.


class Backlog(msgspec.Struct, frozen=True):
    """An agent's unlearned segments. Above 10,000, the figures are estimates."""

    count: int
    size: int  # In bytes.
    age_seconds: float  # Since the oldest was saved, or 0.


class GetBacklog(SessionRequest[Backlog]):
    """Measures the listed segments that `CreateCheckpoint` would not cover, except rejected ones."""

    batch_number: Count
    unyielded_ids: SegmentIds = []
    tasks: Names | None = None
    sites: Names | None = None


class SkipResult(msgspec.Struct):
    count: int
    checkpoint: Checkpoint  # As from `CreateCheckpoint`.


class SkipBacklog(SessionRequest[SkipResult]):
    """Counts the backlog as yielded, except the newest `keep_newest` of each task and site. It ends a pull."""

    batch_number: Count
    pull_number: Count  # The request ID: repeating it repeats the result.
    keep_newest: Count = 0
    tasks: Names | None = None
    sites: Names | None = None


class CountPending(SessionRequest[int]):
    """Asks how many segments the latest pull has not delivered. Above 10,000 the count is an upper bound."""

    tasks: Names | None = None  # Those of the pull, in case the site has restarted since.
    sites: Names | None = None
    include_own: bool = False


class CreateCheckpoint(SessionRequest[Checkpoint]):
    """Returns the committed cursor plus the batches before `batch_number`, except `unyielded_ids` (R15)."""

    batch_number: Count
    unyielded_ids: SegmentIds = []


class Commit(SessionRequest[Checkpoint]):
    """Like `CreateCheckpoint`, and makes the result the committed cursor."""

    batch_number: Count
    unyielded_ids: SegmentIds = []


class RejectResult(msgspec.Struct):
    disk: DiskVersion | None = None  # Contains the rejection.
    is_confirmed: bool = False  # A majority of the hubs stores it (Q2).


class RejectSegment(SessionRequest[RejectResult]):
    id: SegmentId
    reason: Reason


class GetReceipts(Request[list[PublicationStatus]]):
    """Waits until none of `ids` is queued. "unknown" means never published here, or lost with the site's disk."""

    ids: SegmentIds
    wait_seconds: WaitSeconds = 0.0
    # For each of `ids`, the `receipt_id` of an `UploadResult`. None means the latest publication that the site knows.
    receipt_ids: Annotated[list[Name | None], msgspec.Meta(max_length=MAX_BATCH_ID_COUNT)] = []


class SaveStages(msgspec.Struct):
    seconds: dict[str, float]  # Empty if the site's process no longer remembers the publication.
    nodes: dict[str, list[str]] = {}
    is_final: bool = True  # False while the segment is queued.


class GetSaveStages(Request[SaveStages]):
    """Asks where the time has gone since the latest publication of `id` was queued."""

    id: SegmentId


class Flush(Request[int]):
    """Waits until the outbox holds nothing that `agent` published, and returns how many segments it still holds."""

    agent: Name
    wait_seconds: WaitSeconds = 0.0


class PruneEntry(msgspec.Struct):
    ids: list[str]
    actor: str
    reason: str
    time: float
    tasks: tuple[str, ...] = ()  # The distinct names among the pruned segments.
    agents: tuple[str, ...] = ()


class PrunePage(msgspec.Struct):
    prunes: list[PruneEntry]
    position: str
    is_complete: bool


class ListPruned(Request[PrunePage]):
    """Lists the prunes after `since`, which is the `position` of an earlier page from any node of the network."""

    since: str | None = None
