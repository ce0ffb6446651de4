"""Bounds the segments that a hub fetches from peers, or verifies again, on behalf of its clients (R18)."""

import contextlib

from replayhub.errors import ReplayHubError
from replayhub.node.base import Node
from replayhub.transport.admission import AdmissionPool


class CacheFiller:
    """After a restart every request is a cache miss. Each fill takes megabytes of buffers and competes with uploads."""

    def __init__(self, node: Node, pool: AdmissionPool) -> None:
        self._node = node
        self._pool = pool
        self._active_ids: set[str] = set()

    async def start_fill(self, client: str, segment_id: str) -> None:
        """Return once the segment is local or its fill has a slot. The slot is held until the fill ends."""
        self._node.catalog.check_not_pruned(segment_id)
        if self._needs_fill(segment_id):
            async with contextlib.AsyncExitStack() as slot:
                await slot.enter_async_context(self._pool.admit(client))
                if self._needs_fill(segment_id):
                    self._node.start_task(self._fill_cache(segment_id, slot.pop_all()))
                    self._active_ids.add(segment_id)

    def _needs_fill(self, segment_id: str) -> bool:
        is_local = self._node.durable_files.volume.get_status(segment_id) or self._node.cache.is_ready(segment_id)
        return not is_local and segment_id not in self._active_ids

    async def _fill_cache(self, segment_id: str, slot: contextlib.AsyncExitStack) -> None:
        async with slot:
            slot.callback(self._active_ids.discard, segment_id)
            with contextlib.suppress(ReplayHubError):  # The request joins this fetch, and reports its error.
                await self._node.fetcher.fetch_segment(segment_id)
