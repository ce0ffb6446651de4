"""Bounds the segments that a hub fetches from peers, or verifies again, on behalf of its clients (R18)."""

import asyncio
import contextlib

from replayhub.concurrency import Signal, get_time
from replayhub.errors import ReplayHubError, StorageFullError
from replayhub.node.base import Node
from replayhub.store.volume import DiskError
from replayhub.transport.admission import AdmissionPool

TRIM_INTERVAL_SECONDS = 0.5
UNCACHEABLE_SECONDS = 5.0


class CacheFiller:
    """After a restart every request is a cache miss. Each fill takes megabytes of buffers and competes with uploads."""

    def __init__(self, node: Node, pool: AdmissionPool) -> None:
        self._node = node
        self._pool = pool
        self._active_sizes: dict[str, int] = {}  # By segment ID.
        self._fill_ended = Signal()
        self._retry_times: dict[str, float] = {}  # By the ID of each segment that the cache recently could not store.

    def is_uncacheable(self, segment_id: str) -> bool:
        """A fill requests a window of ranges before it fails, so it must not be repeated for each range of a client."""
        return get_time() < self._retry_times.get(segment_id, 0.0) and self._needs_fill(segment_id)

    async def start_fill(self, client: str, segment_id: str) -> None:
        """Return once the segment is local or its fill has a slot. The slot is held until the fill ends."""
        if self._needs_fill(segment_id):
            size = add.stored_size if (add := self._node.catalog.get_add(segment_id)) else 0
            async with contextlib.AsyncExitStack() as slot:
                await slot.enter_async_context(self._pool.admit(client))
                await self._fill_ended.wait_until(lambda: self._has_space_for(size) or not self._needs_fill(segment_id))
                if self._needs_fill(segment_id):
                    self._node.start_task(self._fill_cache(segment_id, slot.pop_all()))
                    self._active_sizes[segment_id] = size

    async def trim_cache(self) -> None:
        """Wait until a fill has left the cache above its capacity, and evict the excess."""
        cache = self._node.cache
        await self._fill_ended.wait_until(lambda: cache.used_bytes > max(0, cache.get_capacity_bytes()))
        await asyncio.sleep(TRIM_INTERVAL_SECONDS)  # The requests that waited for the fill open its file first.
        await cache.reclaim_space(0)

    def _has_space_for(self, size: int) -> bool:
        """One fill may always run, so that a site that reaches only a full hub can still read."""
        return not self._active_sizes or sum(self._active_sizes.values()) + size <= self._node.get_cache_capacity()

    def _needs_fill(self, segment_id: str) -> bool:
        is_local = self._node.durable_files.has_servable_file(segment_id) or self._node.cache.is_ready(segment_id)
        return not is_local and segment_id not in self._active_sizes

    async def _fill_cache(self, segment_id: str, slot: contextlib.AsyncExitStack) -> None:
        async with slot:
            slot.callback(self._fill_ended.notify)
            slot.callback(self._active_sizes.pop, segment_id)
            try:
                await self._node.fetcher.fetch_segment(segment_id)
            except (StorageFullError, DiskError):
                self._retry_times = {key: time for key, time in self._retry_times.items() if time > get_time()}
                self._retry_times[segment_id] = get_time() + UNCACHEABLE_SECONDS
            except ReplayHubError:
                pass  # The request joins this fetch, and reports its error.
