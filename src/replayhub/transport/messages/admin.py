"""Operators' requests to a hub. Work that grows with the catalog is paged, so that callers can show progress."""

from typing import Annotated

import msgspec

from replayhub.catalog.records import Dot
from replayhub.catalog.settings import AnySetting, PruneSelectors
from replayhub.names import Name
from replayhub.transport.messages.base import DEFAULT_REASON, Count, Empty, Names, NodeUrl, Reason, Request, SegmentIds
from replayhub.transport.messages.status import SegmentEntry, SegmentFilter


class SegmentLookup(msgspec.Struct):
    live: list[SegmentEntry]
    pruned_ids: list[str]


class LookUpSegments(Request[SegmentLookup]):
    ids: SegmentIds


class CatchUpCatalog(Request[list[str]]):
    """Makes the hub fetch every record that is in effect anywhere. Returns the hubs that it lacks for that, if any."""


class PruneSegments(Request[Dot | None]):
    """Prunes `ids`, listed or not. Once that is in effect, returns the last new dot; None if all were pruned before."""

    ids: SegmentIds
    reason: Reason


class RecordPruneSelectors(Request[Empty]):
    """Stores `filter` on two hubs for a later import, if a removed hub may list segments that no member does."""

    filter: SegmentFilter
    reason: Reason


class ListPruneSelectors(Request[list[PruneSelectors]]):
    """Asks for every filter that `RecordPruneSelectors` has stored."""


class ListUnlistedReplicas(Request[list[str]]):
    """Asks for the first MAX_BATCH_ID_COUNT uploads of `sites` that this hub stores, and neither lists nor prunes."""

    sites: Names
    tasks: Names | None = None
    agents: Names | None = None
    until: float | None = None  # Selects the uploads that reached this hub before it.


class ListRefusedReplicas(Request[list[str]]):
    """Like `ListUnlistedReplicas`, for the uploads that a schema refuses and that may match `filter`."""

    filter: SegmentFilter


class AbandonedSegments(msgspec.Struct):
    ids: list[str]
    truncated_sites: list[str]  # These may list more than their reports name.
    unreported_sites: list[str]  # No report since the removal.


class ListAbandonedSegments(Request[AbandonedSegments]):
    """Asks for the matches of `filter` that sites report as listed, and that this hub neither lists nor prunes."""

    filter: SegmentFilter


class Propagation(msgspec.Struct):
    lagging_hubs: list[str]
    lagging_sites: list[str]


class GetPrunePropagation(Request[Propagation]):
    """Asks which nodes are not yet known to hold every prune that this hub holds."""


class ListSettings(Request[list[AnySetting]]):
    """Asks for the current value of every replicated setting, members included."""


class AddHub(Request[Empty]):
    name: Name
    url: NodeUrl
    token_hash: str
    capacity_bytes: Annotated[int, msgspec.Meta(gt=0, le=2**63 - 1)] | None = None
    reason: Reason = DEFAULT_REASON
    allow_shrink: bool = False
    version: Count | None = None  # From `Settings.create_change_version`. By default, the hub creates it.


class RemoveHub(Request[Empty]):
    """Starts to drain a hub, whose peers remove it when it is drained. With `is_dead`, removes it at once."""

    name: Name
    is_dead: bool = False
    reason: Reason = DEFAULT_REASON
    allow_shrink: bool = False
    abandon_last_copies: bool = False  # With `is_dead`, skips the proof that every segment has a copy elsewhere.
    assume_no_rollback: bool = False  # With `is_dead`, the other hubs need not have caught up with the dead one.


class CancelDrain(Request[Empty]):
    """Makes the leaving hub that receives this request an active member again."""

    reason: Reason = DEFAULT_REASON


class CheckPage(msgspec.Struct):
    checked_count: int
    fault_count: int
    next_page_token: str | None
    faulty_ids: list[str] = []
    unconfirmed_count: int = 0  # Records that no other hub compared, or on which the hubs differ without a majority.


class AuditCatalog(Request[CheckPage]):
    """Audits one page of this hub's records. Faults are damaged rows, which are repaired where a peer has them."""

    page_token: str | None = None


class ScrubCatalog(Request[CheckPage]):
    """Reads a part of this hub's `catalog.db` from the disk. After a fault, the hub rebuilds its catalog."""

    page_token: str | None = None
    is_report_only: bool = False  # Report a damaged page, and keep the catalog until a query reads that page.


class ScrubReplicas(Request[CheckPage]):
    """Hashes one page of this hub's replicas. Faults are missing or damaged files, whose repair is scheduled."""

    page_token: str | None = None


class VerifyCopies(Request[dict[str, bool]]):
    """Asks whether a ready hub has an intact replica of each of `ids`. The response covers at least one of them."""

    ids: SegmentIds


class CountCopies(Request[CheckPage]):
    """Counts the reachable copies of one page of live segments. Faults have fewer than `required_count`."""

    page_token: str | None = None
    required_count: int = 2
    excluded_hub: Name | None = None
