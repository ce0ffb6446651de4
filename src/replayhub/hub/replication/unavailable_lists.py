"""Serves the lists of unavailable segments: this hub's own, and those of peers that a site cannot reach."""

from replayhub.concurrency import KeyedLock, get_time
from replayhub.hub.replicas.index import LOST, UNAVAILABLE, ReplicaIndex
from replayhub.node.links import HubLinks
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.replication import UNAVAILABLE_IDS_PER_SECOND, ListUnavailableSegments
from replayhub.transport.service import Principal

MAX_CACHED_PAGE_COUNT = 2**18 // MAX_BATCH_ID_COUNT  # About 40 MB.


class UnavailableLists:
    def __init__(self, index: ReplicaIndex, links: HubLinks) -> None:
        self._index = index
        self._links = links
        self._pages: dict[str, tuple[float, dict[str, bool]]] = {}  # With their expiry times.
        self._page_locks = KeyedLock()

    def get_peer_counts(self) -> dict[str, tuple[int, int]]:
        states = (link.state for link in self._links.list_reachable() if link.state)
        return {state.name: (state.unavailable_count, state.lost_count) for state in states if state.unavailable_count}

    async def handle_list(self, principal: Principal, request: ListUnavailableSegments) -> dict[str, bool]:
        """Sites share pages, so a long list costs the catalog no more for many sites than for one (R18)."""
        if principal.role != "site":
            return await self._read_page(request)
        key = f"{request.hub_name or ''}/{request.after_id}"
        async with self._page_locks.hold(key):
            now = get_time()
            self._pages = {key: entry for key, entry in self._pages.items() if entry[0] > now}
            if key in self._pages:
                return self._pages[key][1]
            page = await self._read_page(request)
            if len(self._pages) < MAX_CACHED_PAGE_COUNT:
                self._pages[key] = now + self._count_segments(request.hub_name) / UNAVAILABLE_IDS_PER_SECOND, page
            return page

    def _count_segments(self, hub_name: str | None) -> int:
        if hub_name is None:
            return self._index.count_missing(UNAVAILABLE, LOST)
        return self.get_peer_counts().get(hub_name, (0, 0))[0]

    async def _read_page(self, request: ListUnavailableSegments) -> dict[str, bool]:
        if request.hub_name is not None:
            return await self._links.get_link(request.hub_name).channel.call(ListUnavailableSegments(request.after_id))
        replicas = self._index.list_unavailable(request.after_id or "", MAX_BATCH_ID_COUNT)
        return {replica.id: replica.partner == LOST for replica in replicas}
