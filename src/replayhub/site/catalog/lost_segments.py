"""Follows the hubs' lists of the segments for which they find no copy."""

import asyncio
import contextlib

from replayhub.concurrency import Signal
from replayhub.errors import ReplayHubError
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.transport.messages.replication import UNAVAILABLE_IDS_PER_SECOND, ListUnavailableSegments

MIN_REFRESH_SECONDS = 0.5
MAX_REFRESH_SECONDS = 5.0  # A list can change while its counts stay equal.
UNCHANGED_IDS_PER_SECOND = 200.0  # The rate at which a list is fetched again while its counts stay equal.
MAX_OUTAGE_SECONDS = 60.0
RETRY_SECONDS = 2.0


class LostSegments:
    """Contains the IDs that a hub reports as lost. That only schedules work, and never changes a cursor."""

    def __init__(self, node: Node) -> None:
        self.changed = Signal()
        self.removal_count = 0  # It rises whenever an ID may have ceased to be lost.
        self.revision = 0  # It rises whenever the lost IDs may have changed.
        self._links = node.links
        self._database = node.database
        self._cache = node.cache
        self._lists: dict[HubLink, dict[str, bool]] = {}  # For each unavailable ID, whether it is lost.
        # The last known lost IDs of each unreachable hub. R5: the cache must know them before its first eviction.
        self._outage_lost_ids = {link: ids for link in self._links if (ids := self._read_stored_ids(link))}

    def __contains__(self, segment_id: str) -> bool:
        return any(segments.get(segment_id) for segments in self._lists.values())

    def is_unavailable(self, segment_id: str) -> bool:
        """Return whether a segment is lost, or may have a copy only on a hub that does not answer."""
        return any(segment_id in segments for segments in self._lists.values())

    def may_lack_replicas(self, segment_id: str) -> bool:
        """Like `is_unavailable`, but a reported loss also counts while its hub is unreachable."""
        return self.is_unavailable(segment_id) or any(segment_id in ids for ids in self._outage_lost_ids.values())

    def list_lost(self) -> list[str]:
        return [key for segments in self._lists.values() for key, is_lost in segments.items() if is_lost]

    def list_unavailable(self) -> list[str]:
        """Return the unavailable IDs, once for each hub that reports them."""
        return [segment_id for segments in self._lists.values() for segment_id in segments]

    async def follow_hub(self, link: HubLink) -> None:
        counts, stored_ids = (0, 0), self._read_stored_ids(link)
        try:
            while True:
                previous_counts, counts = counts, self._get_counts(link)
                await self._refresh_list(link)
                stored_ids = await self._store_cached_ids(link, stored_ids)
                # A hub's cached pages can be older than its counts, so only a second fetch makes the list stable.
                await self._wait_until_outdated(link, counts, is_stable=counts == previous_counts)
                await asyncio.sleep(MIN_REFRESH_SECONDS)
        finally:
            self._lists.pop(link, None)
            self._outage_lost_ids.pop(link, None)
            self.removal_count += 1
            self.revision += 1

    def _read_stored_ids(self, link: HubLink) -> set[str]:
        return set(self._database.get_value(f"lost_ids/{link.name}", list[str]) or ())

    async def _store_cached_ids(self, link: HubLink, stored_ids: set[str]) -> set[str]:
        """Store the lost IDs of `link` that are cached, for the next process. Return the IDs that are stored now."""
        lost_ids = {segment_id for segment_id, is_lost in self._lists[link].items() if is_lost}
        lost_ids |= self._outage_lost_ids.get(link, set())
        # After a start, the cache may not have indexed the file of a stored ID yet.
        cached_ids = {segment_id for segment_id in lost_ids if segment_id in stored_ids or segment_id in self._cache}
        if cached_ids != stored_ids:
            with contextlib.suppress(ReplayHubError):  # On a full disk, the next refresh tries again.
                await self._database.set_value(f"lost_ids/{link.name}", sorted(cached_ids))
                return cached_ids
        return stored_ids

    def _find_source(self, link: HubLink) -> tuple[HubLink, tuple[int, int]] | None:
        """Return a hub that serves the list of `link`, and the numbers of unavailable and of lost IDs in that list."""
        if link.is_up and link.state:
            return link, (link.state.unavailable_count, link.state.lost_count)
        for relay in self._links.list_reachable():
            if relay.state and (counts := relay.state.peer_unavailable_counts.get(link.name)):
                return relay, counts
        return None

    def _get_counts(self, link: HubLink) -> tuple[int, int]:
        return source[1] if (source := self._find_source(link)) else (0, 0)

    async def _refresh_list(self, link: HubLink) -> None:
        """Fetch the list. New IDs count at once, and obsolete ones are dropped at the end."""
        segments: dict[str, bool] = {}
        lost_ids = [segment_id for segment_id, is_lost in self._lists.get(link, {}).items() if is_lost]
        after_id = None
        while page := await self._fetch_page(link, after_id):
            segments |= page
            after_id = max(page)
            self.revision += not page.items() <= self._lists.setdefault(link, {}).items()
            self._lists[link].update(page)
            self.changed.notify()
        self._lists[link] = segments
        if self._find_source(link):
            self._outage_lost_ids.pop(link, None)
        elif lost_ids:
            self._outage_lost_ids.setdefault(link, set()).update(lost_ids)
        if not all(map(segments.get, lost_ids)):
            self.removal_count += 1
            self.revision += 1

    async def _fetch_page(self, link: HubLink, after_id: str | None) -> dict[str, bool]:
        """Retry until a hub answers. The page is empty if no hub announces the list any more.

        A long list outlasts a short outage. Otherwise pulls would request each of its segments from the restarted hub.
        """
        timeout_seconds = min(MAX_OUTAGE_SECONDS, len(self._lists.get(link, ())) / UNCHANGED_IDS_PER_SECOND)
        while True:
            await self._links.changed.wait_until(lambda: self._find_source(link), timeout_seconds)
            source, counts = self._find_source(link) or (link, (0, 0))
            if not any(counts):
                return {}
            with contextlib.suppress(ReplayHubError):  # The catalog mirror reports the link's failures.
                return await source.channel.call(
                    ListUnavailableSegments(after_id, None if source is link else link.name)
                )
            await asyncio.sleep(RETRY_SECONDS)

    async def _wait_until_outdated(self, link: HubLink, counts: tuple[int, int], *, is_stable: bool) -> None:
        id_count = len(self._lists[link])
        await asyncio.sleep(id_count / UNAVAILABLE_IDS_PER_SECOND)
        timeout_seconds = MAX_REFRESH_SECONDS + (id_count / UNCHANGED_IDS_PER_SECOND if is_stable else 0)
        has_ids = id_count or any(counts) or link in self._outage_lost_ids
        await self._links.changed.wait_until(
            lambda: self._get_counts(link) != counts, timeout_seconds if has_ids else None
        )
