"""Decides whether an agent needs a segment. Pulls, prefetch and the cache's eviction all ask here."""

import contextlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from replayhub.catalog.dot_sets import PullFilter
from replayhub.catalog.records import Add
from replayhub.catalog.view import CatalogView
from replayhub.concurrency import get_time
from replayhub.errors import ReplayHubError
from replayhub.site.agents.cursors import Cursor
from replayhub.site.agents.own_segments import OwnSegments
from replayhub.transfer.events import Priority
from replayhub.transport.messages.agent import Pull, PullOrder

ACTIVE_AGENT_SECONDS = 1800.0
MAX_FILTER_COUNT = 64  # For each agent, which may pull one task at a time.


@dataclass
class _RecentPulls:
    filter_times: dict[PullFilter, float] = field(default_factory=dict)  # Least recently used first.
    order: PullOrder = "oldest"
    is_skipping: bool = False
    include_own: bool = False
    is_timed: bool = False  # Its latest pull had `max_seconds`.
    unread_ids: set[str] = field(default_factory=set)  # Handed in the latest batch, and not opened yet.

    def list_filters(self) -> list[PullFilter]:
        return [item for item, time in self.filter_times.items() if get_time() - time < ACTIVE_AGENT_SECONDS]


class AgentDemand:
    def __init__(self, catalog: CatalogView, cursors: Mapping[str, Cursor], own_segments: OwnSegments) -> None:
        self._own_segments = own_segments
        self._catalog = catalog
        self._cursors = cursors
        self._pulls: dict[str, _RecentPulls] = {}

    def record_pull(self, request: Pull, pull_filter: PullFilter, *, is_skipping: bool) -> None:
        """`is_skipping` means that the agent takes the newest segments, and fewer than arrive."""
        times = self._pulls.get(request.agent, _RecentPulls()).filter_times
        times.pop(pull_filter, None)
        times[pull_filter] = get_time()
        times = dict(list(times.items())[-MAX_FILTER_COUNT:])
        self._pulls[request.agent] = _RecentPulls(
            times, request.order, is_skipping, request.include_own, request.max_seconds is not None
        )

    def record_batch(self, agent_name: str, segment_ids: Iterable[str]) -> None:
        if pulls := self._pulls.get(agent_name):
            pulls.unread_ids = set(segment_ids)

    def record_read(self, agent_name: str, segment_id: str) -> None:
        if pulls := self._pulls.get(agent_name):
            pulls.unread_ids.discard(segment_id)

    def select_needed(
        self, cursor: Cursor, adds_by_id: Mapping[str, Mapping[int, Add]], *, include_own: bool
    ) -> list[str]:
        """Return the IDs that the agent has not published, rejected or been handed in its present session."""
        # R14: one dot of a segment stands for all of them, so a duplicate add causes no second delivery.
        needed = {
            segment_id: adds
            for segment_id, adds in adds_by_id.items()
            if segment_id not in cursor.rejections and not cursor.delivered.contains_segment(adds)
        }
        own_ids = self._own_segments.find_named(cursor.agent, needed) if needed and not include_own else set()
        return [segment_id for segment_id in needed if segment_id not in own_ids]

    def find_needing_agents(self, segment_id: str) -> set[str]:
        """Return the agents that have yet to read the handed segment, or whose next pulls will probably take it."""
        with contextlib.suppress(ReplayHubError):
            if adds_by_id := self._catalog.look_up([segment_id]).adds:
                adds = adds_by_id[segment_id]
                return {
                    name
                    for name, pulls in self._get_active_pulls().items()
                    # An agent need not report its reads, but it commits only what it has read.
                    if (segment_id in pulls.unread_ids and not self._cursors[name].committed.contains_segment(adds))
                    or (not pulls.is_skipping and self._may_take(name, adds_by_id))
                }
        return set()

    def is_unlearned(self, segment_id: str) -> bool:
        """Return whether some agent has not committed the segment. Unlike the above, it covers a first pull."""
        adds = self._catalog.look_up([segment_id], skip_damaged_adds=True).adds.get(segment_id)
        return bool(adds and not all(cursor.committed.contains_segment(adds) for cursor in self._cursors.values()))

    def is_prefetch_wasted(self, segment_id: str) -> bool:
        """Return whether agents take only some of the newest segments, and no timed pull may take this one."""
        if not (skipping := {name: pulls for name, pulls in self._get_active_pulls().items() if pulls.is_skipping}):
            return False
        adds_by_id = self._catalog.look_up([segment_id], skip_damaged_adds=True).adds
        return not any(pulls.is_timed and self._may_take(name, adds_by_id) for name, pulls in skipping.items())

    def _may_take(self, agent_name: str, adds_by_id: Mapping[str, Mapping[int, Add]]) -> bool:
        pulls, adds = self._pulls[agent_name], [add for adds in adds_by_id.values() for add in adds.values()]
        return any(item.matches(add) for item in pulls.list_filters() for add in adds) and bool(
            self.select_needed(self._cursors[agent_name], adds_by_id, include_own=pulls.include_own)
        )

    def is_pull_timed(self, agent_name: str) -> bool:
        return agent_name in self._pulls and self._pulls[agent_name].is_timed

    def is_requested(self, add: Add) -> bool:
        """Return whether the filter of a recent pull matches `add`."""
        return any(item.matches(add) for pulls in self._pulls.values() for item in pulls.list_filters())

    def get_prefetch_order(self) -> PullOrder:
        return "newest" if {pulls.order for pulls in self._get_active_pulls().values()} == {"newest"} else "oldest"

    def get_prefetch_priority(self) -> Priority:
        """Timed pulls that cannot keep up fill the link. A prefetch would wait behind them until its data is stale."""
        pulls = self._get_active_pulls().values()
        return (
            Priority.PULL if pulls and all(item.is_skipping and item.is_timed for item in pulls) else Priority.PREFETCH
        )

    def _get_active_pulls(self) -> dict[str, _RecentPulls]:
        self._pulls = {
            name: item for name, item in self._pulls.items() if name in self._cursors and item.list_filters()
        }
        return self._pulls
