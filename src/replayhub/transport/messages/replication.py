"""Messages about copies: of segments between hubs, and of cursors from sites to hubs."""

from typing import Annotated

import msgspec

from replayhub.catalog.records import Add, Dot
from replayhub.names import Name, SegmentId
from replayhub.transport.messages.base import (
    MAX_BATCH_ID_COUNT,
    Count,
    Empty,
    Names,
    Request,
    SegmentIds,
    Ticket,
    Timestamp,
    Upload,
)
from replayhub.transport.messages.status import MAX_AGENT_COUNT, SegmentFilter, SiteStatus
from replayhub.transport.messages.sync import DiskVersion, HubState

UNAVAILABLE_IDS_PER_SECOND = 2000.0  # Limits how often a site fetches a long list, and how often a hub reads it.
MAX_SMALL_REPLICA_COUNT = 128


class Holdings(msgspec.Struct):
    hub: HubState
    held_ids: list[str]
    nonce: int | None = None
    retiring_ids: list[str] = []  # Replicas that do not count, because the hub is leaving or evicting them.
    # The remaining fields answer a survey only.
    cached_ids: list[str] = []
    failed_ids: list[str] = []  # Replicas that the hub has repeatedly failed to obtain.
    spare_bytes: int = 2**63 - 1
    upload_reserve_bytes: int = 0  # The part of `spare_bytes` that copies for other homes must leave free.
    is_congested: bool = False  # The hub is near its cap, and takes no segment that has two copies.
    offloading_ids: list[str] = []  # Replicas that should move to another hub, because this one is at its cap.

    def list_ids(self) -> list[str]:
        return self.held_ids + self.retiring_ids + self.cached_ids + self.failed_ids + self.offloading_ids


class SurveyReplicas(Request[Holdings]):
    """Asks which of `ids` the hub holds as unmarked replicas. The answer guides repair, and never allows a deletion."""

    ids: SegmentIds
    should_recheck: bool = False  # A copy may have gone, so the hub schedules its own check of these replicas.
    should_open_files: bool = False  # A file that cannot be opened does not count.


class ListHeldReplicas(Request[Holdings]):
    """Like `SurveyReplicas`, for the hub's first MAX_BATCH_ID_COUNT rows from `first_id` to `last_id`."""

    first_id: SegmentId
    last_id: SegmentId
    should_open_files: bool = False


class VouchForReplicas(Request[Holdings]):
    """Asks which of `ids` the hub holds as unmarked replicas whose hash is correct now (R6)."""

    ids: SegmentIds
    nonce: Count
    should_hash_retiring: bool = False  # Also asks for the `retiring_ids` whose hash is correct.


class AcquireReplicas(Request[Empty]):
    """Asks the hub to obtain replicas, from its cache or from a holder."""

    segments: Annotated[list[Upload], msgspec.Meta(max_length=MAX_BATCH_ID_COUNT)]
    deferrable: Annotated[list[Upload], msgspec.Meta(max_length=MAX_BATCH_ID_COUNT)] = []  # These have two copies.
    copy_count: Count = 1  # The replicas that each of `segments` has now. The hub serves the lowest count first.


class ListUnavailableSegments(Request[dict[SegmentId, bool]]):
    """Asks for the next segments, by ID, of which the hub finds no copy on any hub that answers.

    A segment's value is true if it is lost: every member has answered. An empty response ends the list.
    """

    after_id: SegmentId | None = None
    hub_name: Name | None = None  # Asks for the list of this hub in `HubState.peer_unavailable_counts` instead.


class ReadSmallReplicas(Request[dict[str, bytes]]):
    """Asks for the contents of those `ids` of which the hub holds a small, intact replica."""

    ids: Annotated[list[SegmentId], msgspec.Meta(max_length=MAX_SMALL_REPLICA_COUNT)]


class ReportSettled(Request[Empty]):
    """States that both homes hold `ids`, so that a holder that is waiting for this need not wait for its next retry."""

    ids: SegmentIds


class ReportCorruption(Request[Empty]):
    """States that bytes which the hub sent failed verification (R7)."""

    id: SegmentId


class CreatedAdd(msgspec.Struct):
    dot: Dot | None  # None if the segment was listed already.


class CreateAdd(Request[CreatedAdd]):
    """States that the sender has stored `upload`. The receiver appends its add once it has the second copy (R4)."""

    upload: Upload

    def __post_init__(self) -> None:
        if self.upload.save_time is not None:
            raise ValueError("only an operator's upload may have a save_time")


class AbortUpload(Request[Empty]):
    """Discards the ranges that the caller has sent with `upload_id`, unless they are the whole file."""

    upload_id: Name


class RegisterSite(Request[Empty]):
    disk_generation: Count


MAX_ABANDONED_ADD_COUNT = 256
MAX_DISCARD_COUNT = 10_000
MAX_REVOKED_TOKEN_COUNT = 10_000
SHORT_SESSION_ID_LENGTH = 12
MAX_RETIRED_OPEN_COUNT = 16  # Of one agent.
MAX_MIRRORED_BYTES = 4 * 1024 * 1024  # Of all the dot sets in one report.
MAX_REPORTED_STATUS_BYTES = 512 * 1024
MAX_REPORT_BYTES = 7 * 1024 * 1024  # More than the sum of all parts at their limits.

PortableSets = Annotated[dict[Name, bytes], msgspec.Meta(max_length=MAX_AGENT_COUNT)]  # Dot sets by agent name.


class Discard(msgspec.Struct, array_like=True, frozen=True):
    """The withdrawal of one publication from a site's outbox."""

    id_prefix: Annotated[str, msgspec.Meta(max_length=16)]
    nonce: int  # Distinguishes it from an earlier discard of the same segment.


def format_ticket(epoch: int, commit_count: int) -> str:
    return f"{epoch:016x}{commit_count:016x}"


ShortSessionId = Annotated[str, msgspec.Meta(max_length=SHORT_SESSION_ID_LENGTH)]


class AgentTickets(msgspec.Struct, frozen=True, omit_defaults=True):
    """Q5: when each event last happened to an agent name. An event of an earlier release has the empty ticket."""

    owner: Ticket = ""  # An open, load or removal. A process with a lower ticket is fenced.
    removal: Ticket = ""  # A process with a lower ticket may not publish either.
    reset: Ticket = ""  # A removal, even one that only a void report shows. Earlier rejections do not apply.
    revision: Ticket = ""  # A change of the committed cursor or of the rejections.
    session_id: ShortSessionId | None = None  # Of `owner`.
    # Q10: the latest pending opens that are applied or replaced. Their processes may have no ticket.
    retired_ids: Annotated[tuple[ShortSessionId, ...], msgspec.Meta(max_length=MAX_RETIRED_OPEN_COUNT)] = ()


class SiteReport(msgspec.Struct):
    status: SiteStatus
    committed_cursors: PortableSets
    epoch: Count = msgspec.field(name="recovery_count")  # Releases before 0.3.0 counted their recoveries instead.
    disk: DiskVersion
    discards: Annotated[list[Discard], msgspec.Meta(max_length=MAX_DISCARD_COUNT)] = []
    revoked_token_hashes: Annotated[list[str], msgspec.Meta(max_length=MAX_REVOKED_TOKEN_COUNT)] = []  # Of agents.
    rejected_sets: PortableSets = {}
    time: Timestamp | None = None  # By the site's clock, like the times in `status`.
    removed_agents: Annotated[dict[Name, Name | None], msgspec.Meta(max_length=MAX_AGENT_COUNT)] = {}  # Before 0.3.0.
    # Of the agents, and of the latest removed ones.
    tickets: Annotated[dict[Name, AgentTickets], msgspec.Meta(max_length=2 * MAX_AGENT_COUNT)] = {}
    known_agent_names: list[Name] = []  # Set by the hub: the agents of every report that it has stored, void ones too.
    abandoned_adds: Annotated[list[Add], msgspec.Meta(max_length=MAX_ABANDONED_ADD_COUNT)] = []  # No hub had them.
    void_cursors: PortableSets = {}  # Set by the hub: the `committed_cursors` of a void report, which may be forged.
    void_generation: Count = 0  # Set by the hub: the disk generation of a void report.
    abandoned_hub_names: Names = []  # The removals that `abandoned_adds` accounts for.
    abandoned_bounds: SegmentFilter | None = None  # If `abandoned_adds` is truncated, it matches the omitted adds.

    @property
    def version(self) -> tuple[int, int]:
        return self.epoch, self.disk.commit_count

    def collect_tickets(self) -> dict[str, AgentTickets]:
        """A report of an earlier release has no tickets. Its events count as simultaneous with it."""
        ticket = format_ticket(*self.version)
        removed = dict.fromkeys(self.removed_agents, AgentTickets(ticket, ticket, ticket, ticket))
        return removed | dict.fromkeys(self.committed_cursors, AgentTickets(revision=ticket)) | self.tickets


class ReportReceipt(msgspec.Struct):
    incarnation: Count  # Of the hub.
    is_stored: bool
    previous_epoch: Count = 0  # With `previous_disk`, the version of the valid report that the hub held before.
    previous_disk: DiskVersion | None = None
    relayed_answers: dict[str, "ReportReceipt"] = {}


class StoreSiteReport(Request[ReportReceipt]):
    """Mirrors a site's cursors and status, unless the hub holds a later report. It forwards them to `relay_names`."""

    report: SiteReport
    relay_names: Names = []


class ForwardSiteReport(Request[ReportReceipt]):
    site: Name
    data: bytes  # As in `ReportCopy`.
    time: Timestamp | None = None  # As in `ReportCopy`. None if the site has just sent the report.
    relay_names: Names = []


class ReportCopy(msgspec.Struct):
    time: Timestamp  # When a hub received it from the site.
    data: bytes  # As the hub stores it.


class CopySiteReport(Request[ReportCopy | None]):
    """Asks a peer for its stored report of `site`."""

    site: Name


class ReportStamp(msgspec.Struct, frozen=True, array_like=True):
    root_hash: str  # Identifies the credential that sent the report.
    order: tuple[tuple[int, int], float]  # Its `version` and its `time`.


class ListReportStamps(Request[dict[Name, ReportStamp]]):
    """Asks a peer which reports it stores, by site name."""


class GetSiteReport(Request[SiteReport | None]):
    """Asks for the latest report of the requesting site."""
