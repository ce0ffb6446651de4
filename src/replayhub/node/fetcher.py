"""Downloads segments from hubs into the cache. Concurrent requests for one ID share one download (R18)."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import AsyncGenerator, Callable, Coroutine
from typing import Any

from replayhub.catalog.catalog import Catalog
from replayhub.concurrency import RateLimiter
from replayhub.errors import InvalidRequestError, NotFoundError, ReplayHubError, UnavailableError, UnreachableError
from replayhub.node.hedging import TransferHedger
from replayhub.node.links import HubLink, call_each
from replayhub.node.throughput import DownloadMeter
from replayhub.store.cache import SegmentCache
from replayhub.store.volume import Chunk
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.service import Download

logger = logging.getLogger(__name__)

TYPICAL_SEGMENT_BYTES = 40_000_000


class SegmentFetcher:
    def __init__(
        self,
        catalog: Catalog,
        cache: SegmentCache,
        list_sources: Callable[[str], list[HubLink]],
        start_task: Callable[[Coroutine[Any, Any, Any]], "asyncio.Task[Any]"],
    ) -> None:
        self.rate_limiter: RateLimiter | None = None
        self.downloaded_bytes = 0
        self.meter = DownloadMeter()
        self._catalog = catalog
        self._cache = cache
        self._list_sources = list_sources
        self._start_task = start_task
        self._hedger = TransferHedger()
        self._downloads: dict[str, asyncio.Task[ReplayHubError | None]] = {}

    async def fetch_segment(self, segment_id: str) -> None:
        """Return once the cache holds the verified segment. A cancelled caller leaves the download running."""
        if self._cache.is_ready(segment_id):
            return
        if segment_id not in self._downloads:
            self._downloads[segment_id] = self._start_task(self._fill_cache(segment_id))
        if error := await asyncio.shield(self._downloads[segment_id]):
            raise error

    async def _fill_cache(self, segment_id: str) -> ReplayHubError | None:
        add = None
        try:
            add = self._catalog.get_add(segment_id)
            if not await self._cache.verify_entry(segment_id):
                download_from = functools.partial(self._download_segment, segment_id)
                size = add.size if add else TYPICAL_SEGMENT_BYTES
                await self._hedger.run_transfer(download_from, self._list_sources(segment_id), size)
        except NotFoundError:
            if add:
                return UnavailableError(f"No reachable hub holds segment {segment_id}.")
            return NotFoundError(f"There is no segment {segment_id}.")
        except ReplayHubError as error:
            return error
        finally:
            del self._downloads[segment_id]
        return None

    async def _download_segment(self, segment_id: str, link: HubLink) -> None:
        try:
            async with link.channel.get_segment(segment_id) as download:
                await self._cache.make_room(download.size)
                async with (
                    self._cache.files.create_incoming(segment_id, download.size) as incoming,
                    contextlib.aclosing(self._read_resumably(segment_id, link, download)) as chunks,
                ):
                    await self._cache.make_room(0)  # Concurrent downloads may have counted on the same room.
                    await incoming.receive(chunks)
                    await self._cache.insert(incoming)
        except InvalidRequestError as error:
            logger.warning("Hub %s sent damaged bytes for segment %s: %s", link.name, segment_id, error)
            self._start_task(call_each([link], ReportCorruption(segment_id)))
            raise UnavailableError(f"Hub {link.name} sent damaged bytes for segment {segment_id}.") from error

    async def _read_resumably(self, segment_id: str, link: HubLink, download: Download) -> AsyncGenerator[Chunk, None]:
        """Yield the segment's bytes. After an interruption that followed some progress, request the remainder."""
        size, offset = download.size, 0
        async with contextlib.AsyncExitStack() as resumed, self.meter.measure_transfer():
            while offset < size:
                start_offset = offset
                with contextlib.suppress(UnreachableError):
                    async for chunk in download.chunks:
                        offset += len(chunk)
                        self.downloaded_bytes += len(chunk)
                        self.meter.record_bytes(len(chunk))
                        yield chunk
                        if self.rate_limiter:
                            await self.rate_limiter.consume(len(chunk))
                if offset == start_offset:
                    raise UnreachableError(f"Hub {link.name} stopped sending segment {segment_id} at byte {offset}.")
                if offset < size:
                    await resumed.aclose()
                    download = await resumed.enter_async_context(link.channel.get_segment(segment_id, offset))
