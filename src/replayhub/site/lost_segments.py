"""Follows the hubs' lists of the segments for which they find no copy."""

import asyncio
import contextlib

from replayhub.concurrency import Signal
from replayhub.errors import ReplayHubError
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.replication import ListUnavailableSegments

MIN_REFRESH_SECONDS = 0.5
MAX_REFRESH_SECONDS = 5.0  # A list can change while its counts stay equal.
LISTED_IDS_PER_SECOND = 2000.0  # Limits what a long list costs its hub.


class LostSegments:
    """Contains the IDs that a reachable hub reports as lost. That only schedules work, and never changes a cursor."""

    def __init__(self, links: HubLinks) -> None:
        self.changed = Signal()
        self._links = links
        self._lists: dict[HubLink, dict[str, bool]] = {}  # For each unavailable ID, whether it is lost.

    def __contains__(self, segment_id: str) -> bool:
        return any(segments.get(segment_id) for segments in self._lists.values())

    def is_unavailable(self, segment_id: str) -> bool:
        """Return whether a segment is lost, or may have a copy only on a hub that does not answer."""
        return any(segment_id in segments for segments in self._lists.values())

    def list_unavailable(self) -> list[str]:
        """Return the unavailable IDs, once for each hub that reports them."""
        return [segment_id for segments in self._lists.values() for segment_id in segments]

    async def follow_hub(self, link: HubLink) -> None:
        try:
            while True:
                with contextlib.suppress(ReplayHubError):  # The catalog mirror reports the link's failures.
                    await self._refresh_list(link)
                await asyncio.sleep(MIN_REFRESH_SECONDS)
        finally:
            self._set_list(link, {})

    async def _refresh_list(self, link: HubLink) -> None:
        """Fetch the list if the hub's state announces one, and wait until it may be outdated."""
        counts = _get_counts(link)
        segments: dict[str, bool] = {}
        after_id = None
        while any(counts) and (page := await link.channel.call(ListUnavailableSegments(after_id))):
            segments |= page
            after_id = max(page)
        self._set_list(link, segments)
        await asyncio.sleep(len(segments) / LISTED_IDS_PER_SECOND)
        timeout_seconds = MAX_REFRESH_SECONDS if any(counts) else None
        await self._links.changed.wait_until(lambda: _get_counts(link) != counts, timeout_seconds)

    def _set_list(self, link: HubLink, segments: dict[str, bool]) -> None:
        if segments != self._lists.get(link, {}):
            self._lists[link] = segments
            self.changed.notify()


def _get_counts(link: HubLink) -> tuple[int, int]:
    return (link.state.unavailable_count, link.state.lost_count) if link.is_up and link.state else (0, 0)
