"""Status and listing messages, which hubs and sites both answer."""

from typing import Annotated, Literal

import msgspec

from replayhub.catalog.records import Add
from replayhub.names import Name, SegmentId
from replayhub.transport.messages.base import Count, Names, Request, Timestamp
from replayhub.transport.messages.sync import VoterState

MAX_REPORT_AGE_SECONDS = 300.0
MAX_SILENT_SECONDS = 15.0  # A site syncs every 3 s, and reports every 5 s while its downloads are behind.
MAX_IDLE_REPORT_AGE_SECONDS = 75.0  # An idle site reports every 60 s.
MIN_RATE_LAG_SECONDS = 30.0  # A shorter backlog may be one burst, which says nothing about the rate of the feed.
MAX_AGENT_COUNT = 1000
MAX_REJECTION_COUNT = 1000  # Of one agent.
MAX_LINK_COUNT = 256
MAX_REPORTED_REASON_BYTES = 128 * 1024  # Of one site, segment IDs included.
MAX_NAMED_LOST_COUNT = 20

LagSeconds = Annotated[float, msgspec.Meta(ge=0, le=1e13)]
NodeState = Literal["starting", "recovering", "ready", "leaving", "drained"]


class LinkStatus(msgspec.Struct):
    """One node's view of a hub or a relay."""

    name: Name
    url: str
    is_up: bool
    error: str | None


_RejectedId = Annotated[str, msgspec.Meta(min_length=64, max_length=64)]


class AgentStatus(msgspec.Struct):
    name: Name
    backlog_count: int  # Adds that no pull of this agent has passed yet; an upper bound on its unlearned segments.
    uncommitted_count: int
    last_pull_time: Timestamp | None
    rejections: Annotated[dict[_RejectedId, str], msgspec.Meta(max_length=MAX_REJECTION_COUNT)]  # The latest reasons.
    rejection_count: int = 0
    lag_seconds: LagSeconds = 0.0  # The age of the oldest live segment of the backlog.

    def __post_init__(self) -> None:
        self.rejection_count = max(self.rejection_count, len(self.rejections))

    def limit_reasons(self, limit_bytes: int) -> "AgentStatus":
        latest: list[tuple[str, str]] = []
        for segment_id, reason in reversed(self.rejections.items()):
            limit_bytes -= len(segment_id) + len(reason.encode())
            if limit_bytes < 0 or len(latest) == MAX_REJECTION_COUNT:  # A recovery can merge more.
                break
            latest.append((segment_id, reason))
        return msgspec.structs.replace(self, rejections=dict(reversed(latest)))


class NodeStatus(msgspec.Struct, kw_only=True, tag_field="role"):
    name: str
    state: NodeState
    waiting_for: Names  # The hubs that a starting or recovering node has yet to sync with.
    segment_count: int
    segment_bytes: int  # Decoded.
    stored_bytes: int = 0  # One copy of each segment, as hubs store it. The caps limit this.
    damaged_row_count: int
    cache_bytes: int
    free_bytes: int
    links: Annotated[list[LinkStatus], msgspec.Meta(max_length=MAX_LINK_COUNT)]
    output_bytes_per_second: float = 0.0  # Of the network. A site counts only what it prefetches.
    credential_expiry_time: Timestamp | None = None
    catalog_backlog_count: int = 0  # The records that the node has yet to copy from a hub.
    catalog_free_bytes: int | None = None  # `free_bytes` is that of the file system with the segments.

    @property
    def is_catching_up(self) -> bool:
        return self.state in {"starting", "recovering"}


class OutboxFaults(msgspec.Struct, frozen=True):
    lost_count: int = 0  # Unsaved segments whose file is damaged or missing.
    unreadable_count: int = 0
    stall_reason: str | None = None  # Why a segment with an intact file is persistently not saved.


class RelayStatus(msgspec.Struct, omit_defaults=True):
    """A site's use of relays, and its own service as one. The bytes are those of the present process."""

    is_enabled: bool = False  # Its site.toml has `relay_listen`.
    address: str | None = None  # Set while it serves, which needs the operator's grant too.
    sent_bytes: int = 0
    received_bytes: int = 0  # The part of `downloaded_bytes` that came from relays.
    links: Annotated[list[LinkStatus], msgspec.Meta(max_length=MAX_LINK_COUNT)] = []  # To the relays of its group.


class SiteStatus(NodeStatus, kw_only=True, tag="site"):
    outbox_count: int
    outbox_bytes: int
    oldest_queued_time: Timestamp | None
    prefetch_backlog_count: int
    downloaded_bytes: int  # Received from hubs and relays by this process, abandoned transfers included.
    agents: Annotated[list[AgentStatus], msgspec.Meta(max_length=MAX_AGENT_COUNT)]
    unread_hubs: Names = []  # Q6: until it has read all but one of them, every delivery is `redelivered`.
    held_count: int = 0  # Outbox entries that a schema keeps from being uploaded.
    outbox_faults: OutboxFaults = OutboxFaults()
    relay: RelayStatus = msgspec.field(default_factory=RelayStatus)
    outbox_capacity_bytes: int | None = None
    download_bytes_per_second: float | None = None  # While downloading. None until that has been measured.
    mirror_error: str | None = None  # Why a reachable hub lacks the site's latest cursors.
    storage_faults: Annotated[list[str], msgspec.Meta(max_length=16)] = []  # Sentences on failing file operations.
    abandoned_count: int = 0  # Listed here and by no reachable hub, after an unchecked removal. A lower bound.
    abandoned_ids: Annotated[list[SegmentId], msgspec.Meta(max_length=MAX_NAMED_LOST_COUNT)] = []
    download_lag_seconds: LagSeconds = 0.0  # The age of the oldest segment that the site has yet to prefetch.
    download_backlog_bytes: Count = 0  # The stored size of those segments.
    outbox_lag_seconds: LagSeconds = 0.0  # The age of the oldest unsaved segment.

    def limit_reasons(self) -> "SiteStatus":
        """Return a copy in which the agents with rejections have equal shares of MAX_REPORTED_REASON_BYTES."""
        share_bytes = MAX_REPORTED_REASON_BYTES // max(1, sum(bool(agent.rejections) for agent in self.agents))
        return msgspec.structs.replace(self, agents=[agent.limit_reasons(share_bytes) for agent in self.agents])

    @property
    def feed_bytes_per_second(self) -> float:
        """The rate that the site needs. A day's mean hides a recent rise, but the backlog arrived within the lag."""
        is_measurable = self.download_lag_seconds >= MIN_RATE_LAG_SECONDS
        backlog_rate = self.download_backlog_bytes / self.download_lag_seconds if is_measurable else 0.0
        return max(self.output_bytes_per_second, backlog_rate)

    @property
    def is_link_too_slow(self) -> bool:
        rate = self.download_bytes_per_second
        return rate is not None and rate < self.feed_bytes_per_second


class ReportedSite(msgspec.Struct):
    status: SiteStatus
    time: float  # When the hub received it.
    site_time: float | None = None  # When the site created it, by the site's clock, like the times in `status`.
    silent_seconds: float | None = None  # Since the site's latest sync with the hub's present process, if it had one.

    def get_overdue_seconds(self, now: float) -> float:
        """Return for how long the site may have been falling behind without reporting it, or 0 if it is on time."""
        age_seconds = now - self.time
        if age_seconds > MAX_IDLE_REPORT_AGE_SECONDS:
            return age_seconds
        silent_seconds = age_seconds if self.silent_seconds is None else min(age_seconds, self.silent_seconds)
        return silent_seconds if silent_seconds > MAX_SILENT_SECONDS else 0.0

    def estimate_status(self, now: float) -> SiteStatus:
        """Return `status` with its lags at `now`. A site that is overdue counts as having made no progress."""
        site, age_seconds, overdue_seconds = self.status, now - self.time, self.get_overdue_seconds(now)
        # The end of an upload or a pull causes a report, so without one, the same segments are still waiting.
        waited_seconds = age_seconds if age_seconds > MAX_SILENT_SECONDS else 0.0
        agents = [
            msgspec.structs.replace(agent, lag_seconds=agent.lag_seconds + waited_seconds)
            if agent.lag_seconds
            else agent
            for agent in site.agents
        ]
        return msgspec.structs.replace(
            site,
            download_lag_seconds=site.download_lag_seconds + overdue_seconds,
            outbox_lag_seconds=site.outbox_lag_seconds + (waited_seconds if site.outbox_count else 0.0),
            agents=agents,
        )


class RetentionStatus(msgspec.Struct):
    """The network's limit under its storage caps, and what this hub process has pruned to meet it."""

    limit_bytes: int | None = None
    unconsented_hubs: list[str] = []  # Their lower caps or removals would prune, and lack --allow-shrink.
    pruned_count: int = 0
    pruned_bytes: int = 0
    unlearned_count: int = 0
    unlearned_bytes: int = 0


class HubStatus(NodeStatus, kw_only=True, tag="hub"):
    replica_count: int
    replica_bytes: int
    storage_cap: int | None
    under_replicated_count: int  # This hub's segments without two confirmed, reachable copies, except lost ones.
    repair_backlog_count: int
    pending_record_count: int
    sync_lag: dict[str, int]  # For each peer, the records that it was last seen to lack.
    sites: list[ReportedSite]  # For operators only.
    retention: RetentionStatus = msgspec.field(default_factory=RetentionStatus)
    is_accepting: bool = True  # It has space for replicas, and is not leaving.
    network_time: Timestamp = 0.0
    clock_offsets: dict[str, float] = {}  # By how many seconds this hub and each site are ahead of `network_time`.
    lost_count: int = 0  # Segments that this hub should hold, and of which no member has a copy.
    lost_ids: list[str] = []  # The first MAX_NAMED_LOST_COUNT of them.
    unlisted_count: int = 0  # Replicas that cannot be listed: their site is unknown, or the schemas refuse them.
    unlisted_ids: dict[str, list[str]] = {}  # The first MAX_NAMED_LOST_COUNT of each site.
    reclaimable_cache_bytes: int = 0  # `cache_bytes` if the cache is on the file system of the replicas.
    is_counting_copies: bool = False  # `under_replicated_count` and `lost_count` may still be too low.
    storage_faults: list[str] = []  # Sentences on what keeps the hub from checking or repairing replicas.
    unreported_seconds: dict[str, float] = {}  # For how long each joined site has had no valid report. Operators only.
    may_list: bool = True  # It lists, saves and serves, which it may do before its recovery has ended (Q3).
    unanswered_hubs: list[str] = []  # It finishes no drain until it has caught up with these since its start (Q3).
    recovery_fault: str | None = None  # Why its recovery cannot end, although every member has answered.
    report_state: VoterState = "started"  # Otherwise it may lack sites' reports, and their starts discount it (Q1).

    def estimate_seconds_until_full(self) -> float | None:
        """Assume that the hub keeps its share of the output. Return None if its disk will not fill."""
        growth = self.output_bytes_per_second * min(1.0, self.replica_bytes / max(1, self.stored_bytes))
        is_capped = self.storage_cap is not None and self.storage_cap - self.replica_bytes < self.free_bytes
        return self.free_bytes / growth if growth and not is_capped else None


class GetStatus(Request[HubStatus | SiteStatus]):
    hub: Name | None = None  # A site forwards the request to this hub.


class SegmentEntry(msgspec.Struct, frozen=True, gc=False):
    id: str
    task: str
    size: int
    row_count: int
    site: str
    agent: str
    time: float

    @classmethod
    def from_add(cls, add: Add) -> "SegmentEntry":
        return cls(add.id, add.task, add.size, add.row_count, add.site, add.agent, add.time)


class SegmentFilter(msgspec.Struct, frozen=True, omit_defaults=True):
    """Selects the segments that meet every condition that is set. Times are Unix seconds; `until` is exclusive."""

    tasks: Names | None = None
    sites: Names | None = None
    agents: Names | None = None
    since: float | None = None
    until: float | None = None
    is_time_uncertain: bool = False  # Selects instead the segments that may or may not be in the time range.

    def matches(self, add: Add) -> bool:
        return (
            (self.tasks is None or add.task in self.tasks)
            and (self.sites is None or add.site in self.sites)
            and (self.agents is None or add.agent in self.agents)
            and self._matches_time(add)
        )

    def may_match(self, add: Add) -> bool:
        """Like `matches`, but also True if it is uncertain whether the time of `add` is in the range."""
        return self.matches(add) or msgspec.structs.replace(self, is_time_uncertain=True).matches(add)

    def overlaps(self, other: "SegmentFilter") -> bool:
        """Return whether a segment can match both filters."""
        name_pairs = (self.tasks, other.tasks), (self.sites, other.sites), (self.agents, other.agents)
        time_pairs = (self.since, other.until), (other.since, self.until)
        has_names = all(first is None or second is None or set(first) & set(second) for first, second in name_pairs)
        return has_names and all(since is None or until is None or since < until for since, until in time_pairs)

    def _matches_time(self, add: Add) -> bool:
        """A prune deletes the matches, so every time at which the segment may have been saved must be in the range."""
        since, until = self.since, self.until
        earliest_time = add.time if add.earliest_time is None else add.earliest_time
        if (since is None or earliest_time >= since) and (until is None or add.time < until):
            return not self.is_time_uncertain
        may_match = (since is None or add.time >= since) and (until is None or earliest_time < until)
        return self.is_time_uncertain and may_match


class SegmentPage(msgspec.Struct):
    segments: list[SegmentEntry]  # May be empty on any page.
    next_page_token: str | None
    absent_hubs: list[str] = []  # The node may have lost records, and omits the segments that only these hubs know.


class ListSegments(Request[SegmentPage]):
    filter: SegmentFilter = SegmentFilter()
    page_token: str | None = None  # Valid only at the node that issued it.
    hub: Name | None = None  # A site forwards the request to this hub.
    may_omit_uncertain: bool = False  # Without it, a page that would omit a possible match is refused.
