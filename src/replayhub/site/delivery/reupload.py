"""Returns cached segments for which the hubs find no copy. They are no publications, so they bypass the outbox."""

import asyncio
import logging

from replayhub.concurrency import get_time
from replayhub.errors import ReplayHubError
from replayhub.names import REPAIR_AGENT
from replayhub.node.base import Node
from replayhub.node.segment_sources import open_segment_source
from replayhub.site.catalog.lost_segments import LostSegments
from replayhub.site.outbox.uploader import Uploader
from replayhub.transport.messages.base import Upload

logger = logging.getLogger(__name__)

RETRY_SECONDS = 30.0  # Longer than the hubs need to take a restored segment off their lists.
SCAN_PAGE_SIZE = 4096
SCAN_PAUSE_SECONDS = 0.25


class Reuploader:
    def __init__(self, node: Node, lost_segments: LostSegments, uploader: Uploader) -> None:
        self._node = node
        self._lost_segments = lost_segments
        self._uploader = uploader
        self._retry_times: dict[str, float] = {}

    async def reupload_cached(self) -> None:
        """Make one pass over the unavailable segments. Each site starts at a random index, so few upload the same."""
        await self._lost_segments.changed.wait_until(self._lost_segments.list_unavailable)
        self._retry_times = {key: time for key, time in self._retry_times.items() if time > get_time()}
        segment_ids = self._lost_segments.list_unavailable()
        start = self._node.environment.random.randrange(len(segment_ids))
        for index, segment_id in enumerate(segment_ids[start:] + segment_ids[:start]):
            if index % SCAN_PAGE_SIZE == 0:
                await asyncio.sleep(SCAN_PAUSE_SECONDS)
            if self._should_upload(segment_id):
                try:
                    await self._upload_segment(segment_id)
                except ReplayHubError as error:
                    logger.warning("Cannot upload the cached copy of segment %s: %s", segment_id, error)
                self._retry_times[segment_id] = get_time() + RETRY_SECONDS

    def _should_upload(self, segment_id: str) -> bool:
        return (
            segment_id in self._node.cache
            and segment_id not in self._retry_times
            and self._uploader.has_usable_hub()
            and self._lost_segments.is_unavailable(segment_id)
        )

    async def _upload_segment(self, segment_id: str) -> None:
        # R7: the cache and then the hubs verify the hash. R8: both refuse a pruned ID.
        async with open_segment_source(self._node, REPAIR_AGENT, segment_id, may_fetch=False) as source:
            await self._uploader.send_segment(Upload(segment_id, source.size, REPAIR_AGENT), source.read_chunks)
        logger.warning("No reachable hub had segment %s. Its cached copy was uploaded.", segment_id)
