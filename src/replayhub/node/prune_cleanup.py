"""Deletes the files of pruned segments that count as no copy: cached and quarantined ones."""

import asyncio

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import Transaction
from replayhub.store.cache import SegmentCache
from replayhub.store.files import SegmentFiles
from replayhub.store.volume import QUARANTINE


class PruneCleanup:
    def __init__(self, catalog: Catalog, cache: SegmentCache, durable_files: SegmentFiles) -> None:
        self._catalog = catalog
        self._cache = cache
        self._durable_files = durable_files
        self._has_new_prunes = asyncio.Event()
        catalog.prune_listeners.append(self._apply_prunes)

    def _apply_prunes(self, transaction: Transaction, segment_ids: list[str]) -> None:
        # R8: the cache stops serving a segment in the event loop step in which its prune becomes visible.
        transaction.on_commit(lambda: self._cache.discard(segment_ids))
        transaction.on_commit(self._has_new_prunes.set)

    async def delete_quarantined(self) -> None:
        """Delete the quarantined files of pruned segments, and wait for the next prune."""
        self._has_new_prunes.clear()
        volume, run_blocking = self._durable_files.volume, self._durable_files.run_blocking
        prunes = self._catalog.look_up(await run_blocking(lambda: volume.list_ids(QUARANTINE))).prunes
        # R5: a prune is in effect. Where a replica or outbox file exists too, its owner deletes both.
        orphan_ids = [segment_id for segment_id in prunes if volume.get_status(segment_id) is None]
        if orphan_ids and (errors := await self._durable_files.delete_each(orphan_ids)):
            raise errors[min(errors)]
        await self._has_new_prunes.wait()
