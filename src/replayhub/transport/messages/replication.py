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
MAX_FENCED_SESSION_COUNT = 16  # Of one agent.
MAX_REMOVED_ID_COUNT = 8  # Of each kind, for one agent name.
SHORT_SESSION_ID_LENGTH = 12
MAX_MIRRORED_BYTES = 4 * 1024 * 1024  # Of all the dot sets in one report.
MAX_REPORTED_STATUS_BYTES = 512 * 1024
MAX_REPORT_BYTES = 7 * 1024 * 1024  # More than the sum of all parts at their limits.

PortableSets = Annotated[dict[Name, bytes], msgspec.Meta(max_length=MAX_AGENT_COUNT)]  # Dot sets by agent name.


class Discard(msgspec.Struct, array_like=True, frozen=True):
    """The withdrawal of one publication from a site's outbox."""

    id_prefix: Annotated[str, msgspec.Meta(max_length=16)]
    nonce: int  # Distinguishes it from an earlier discard of the same segment.


_ShortSessionId = Annotated[str, msgspec.Meta(max_length=SHORT_SESSION_ID_LENGTH)]


class RemovedIds(msgspec.Struct, array_like=True, frozen=True):
    """Identifies the removed agents of one name, latest first. The name may be in use again."""

    session_ids: tuple[_ShortSessionId, ...] = ()
    creation_ids: tuple[_ShortSessionId, ...] = ()  # An empty one stands for an agent of an earlier release.


class AgentHistory(msgspec.Struct, array_like=True, frozen=True):
    """Orders an agent's processes and commits. `site.cursors.Cursor` describes the fields."""

    fenced_ids: Annotated[tuple[_ShortSessionId, ...], msgspec.Meta(max_length=MAX_FENCED_SESSION_COUNT)] = ()
    owner_id: _ShortSessionId | None = None
    creation_id: _ShortSessionId | None = None
    revision: Count = 0
    committer_id: _ShortSessionId | None = None
    open_count: Count = 0
    removed: RemovedIds = RemovedIds()

    def __post_init__(self) -> None:
        if max(len(self.removed.session_ids), len(self.removed.creation_ids)) > MAX_REMOVED_ID_COUNT:
            raise ValueError(f"removed has over {MAX_REMOVED_ID_COUNT} IDs of one kind")


class SiteReport(msgspec.Struct):
    status: SiteStatus
    committed_cursors: PortableSets
    recovery_count: Count
    disk: DiskVersion
    discards: Annotated[list[Discard], msgspec.Meta(max_length=MAX_DISCARD_COUNT)] = []
    revoked_token_hashes: Annotated[list[str], msgspec.Meta(max_length=MAX_REVOKED_TOKEN_COUNT)] = []  # Of agents.
    rejected_sets: PortableSets = {}
    time: Timestamp | None = None  # By the site's clock, like the times in `status`.
    # The last session ID of each, if the site knew it.
    removed_agents: Annotated[dict[Name, Name | None], msgspec.Meta(max_length=MAX_AGENT_COUNT)] = {}
    histories: Annotated[dict[Name, AgentHistory], msgspec.Meta(max_length=MAX_AGENT_COUNT)] = {}
    known_agent_names: list[Name] = []  # Set by the hub: the agents of every report that it has stored, void ones too.
    abandoned_adds: Annotated[list[Add], msgspec.Meta(max_length=MAX_ABANDONED_ADD_COUNT)] = []  # No hub had them.
    void_cursors: PortableSets = {}  # Set by the hub: the `committed_cursors` of a void report, which may be forged.
    void_generation: Count = 0  # Set by the hub: the disk generation of a void report.
    abandoned_hub_names: Names = []  # The removals that `abandoned_adds` accounts for.
    abandoned_bounds: SegmentFilter | None = None  # If `abandoned_adds` is truncated, it matches the omitted adds.

    @property
    def version(self) -> tuple[int, int]:
        return self.recovery_count, self.disk.commit_count


class StoreSiteReport(Request[DiskVersion | None]):
    """Mirrors a site's cursors and status. The response is the disk version of the report that the hub held before."""

    report: SiteReport


class ReportCopy(msgspec.Struct):
    time: Timestamp  # When a hub received it from the site.
    data: bytes  # As the hub stores it.


class CopySiteReport(Request[ReportCopy | None]):
    """Asks a peer for its stored report of `site`."""

    site: Name


class ReportStamp(msgspec.Struct, frozen=True, array_like=True):
    root_hash: str  # Identifies the credential that sent the report.
    order: tuple[tuple[int, int], bool, float]  # Its `version`, whether it has `histories`, and its `time`.


class ListReportStamps(Request[dict[Name, ReportStamp]]):
    """Asks a peer which reports it stores, by site name."""


class GetSiteReport(Request[SiteReport | None]):
    """Asks for the latest report of the requesting site."""
