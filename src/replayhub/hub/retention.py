"""Prunes under a storage cap, fairly between tasks and sites (R10)."""

import heapq
from collections.abc import Callable, Iterable, Iterator

from replayhub.catalog.dot_sets import DotSet
from replayhub.catalog.records import MAX_IDS_PER_PRUNE, Add, Kind, get_kind
from replayhub.catalog.settings import StorageCap
from replayhub.hub.author import RecordAuthor
from replayhub.hub.capacity import TRANSIT_FRACTION, check_no_shrink, compute_home_limits
from replayhub.hub.home_index import HomeIndex, Usage
from replayhub.hub.site_reports import SiteReports
from replayhub.node.base import Node
from replayhub.node.placement import get_cap_bytes

CHECK_INTERVAL_SECONDS = 0.1
EFFICIENT_PRUNE_SIZE = 256  # A record of this many IDs spans several database pages, so little of them is wasted.


def select_victims(
    usages: Iterable[Usage], excess_bytes: int, list_candidates: Callable[[Usage], Iterator[Add]]
) -> list[str]:
    """Repeatedly take the next candidate of the (task, site) that uses the most space, until the excess is gone."""
    heap = [(-usage.byte_count, usage, list_candidates(usage)) for usage in usages]
    heapq.heapify(heap)
    victim_ids: list[str] = []
    while excess_bytes > 0 and len(victim_ids) < MAX_IDS_PER_PRUNE:
        negative_bytes, usage, candidates = heap[0]
        if (add := next(candidates, None)) is None:
            break
        victim_ids.append(add.id)
        excess_bytes -= add.size
        heapq.heapreplace(heap, (negative_bytes + add.size, usage, candidates))
    return victim_ids


class Retention:
    def __init__(
        self, node: Node, author: RecordAuthor, reports: SiteReports, storage_cap: int | None, *, allow_shrink: bool
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._author = author
        self._reports = reports
        self._cap = StorageCap(name=node.name, cap_bytes=storage_cap)
        self._allow_shrink = allow_shrink
        self._index = HomeIndex(node.catalog, node.name)

    def _is_cap_published(self) -> bool:
        return get_cap_bytes(self._catalog.settings, self._node.name) == self._cap.cap_bytes

    async def check_configured_cap(self) -> None:
        """Raise ConflictError if the configured cap is new and would prune without the operator's consent."""
        if not self._is_cap_published() and not self._allow_shrink:
            await check_no_shrink(self._catalog, [self._cap])

    async def enforce_cap(self) -> None:
        if not self._node.is_ready:
            return  # Its catalog may lack prunes that have already removed the excess.
        if not self._is_cap_published():
            await self.check_configured_cap()  # Again, because the catalog has caught up since the hub started.
            await self._author.publish_settings([self._cap], self._node.name, "storage_cap in hub.toml")
        elif not self._index.is_current():
            await self._index.rebuild()
        elif victim_ids := self._plan_prune():
            # R10: an operator set this cap, and these home segments exceed it by catalog size alone. No outage and no
            # surplus copy contributes to that figure.
            await self._author.publish_prunes(victim_ids, self._node.name, "storage cap")
        else:
            await self._catalog.changed.wait()

    def _plan_prune(self) -> list[str]:
        limit_bytes = compute_home_limits(self._catalog.settings).get(self._node.name)
        # R10: a pending prune has not reduced the usage yet, so a second one would remove the same excess twice.
        if limit_bytes is None or any(get_kind(stream) == Kind.PRUNE for stream in self._catalog.pending_heads):
            return []
        usages = self._index.list_usage()
        used_bytes = sum(usage.byte_count for usage in usages)
        average_bytes = used_bytes / max(1, sum(usage.segment_count for usage in usages))
        if used_bytes - limit_bytes <= min(EFFICIENT_PRUNE_SIZE * average_bytes, limit_bytes * TRANSIT_FRACTION / 4):
            return []
        cursors = self._reports.list_active_cursors()
        return select_victims(usages, used_bytes - limit_bytes, lambda usage: self._list_candidates(usage, cursors))

    def _list_candidates(self, usage: Usage, cursors: list[DotSet]) -> Iterator[Add]:
        """Yield the oldest segments of a task and site; first those that every active agent has committed."""
        oldest_ids = self._index.list_oldest(usage, 2 * MAX_IDS_PER_PRUNE)
        live = self._catalog.look_up(oldest_ids).adds
        uncommitted = []
        for adds in filter(None, map(live.get, oldest_ids)):
            add = next(iter(adds.values()))
            if all(cursor.contains_any(adds, add.task) for cursor in cursors):
                yield add
            else:
                uncommitted.append(add)
        yield from uncommitted
