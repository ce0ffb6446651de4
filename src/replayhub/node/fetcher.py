"""Downloads segments from hubs into the cache. Concurrent requests for one ID share one download (R18)."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any

from replayhub.catalog.catalog import Catalog
from replayhub.concurrency import RateLimiter, Signal, cancel_tasks
from replayhub.errors import (
    AuthenticationError,
    InvalidRequestError,
    NotFoundError,
    RangeNotSatisfiableError,
    ReplayHubError,
    SegmentPrunedError,
    UnavailableError,
    UnreachableError,
)
from replayhub.node.hedging import select_error
from replayhub.node.links import HubLink, call_each
from replayhub.node.meters import DownloadMeter
from replayhub.node.progress import CHECK_INTERVAL_SECONDS, ProgressDeadline, ThroughputMonitor
from replayhub.node.source_load import SourceLoad
from replayhub.store.cache import SegmentCache
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.service import Download

logger = logging.getLogger(__name__)

TYPICAL_SEGMENT_BYTES = 40_000_000
MAX_EMPTY_SUSPENSION_COUNT = 2  # Of attempts that had received no new byte.


class _OverdueError(UnreachableError):
    """A hub missed its progress deadline."""


class _SuspendedError(Exception):
    """A download closed its connection to free the link."""


class _OtherFileError(Exception):
    """A hub holds another stored file of the segment than the one whose first bytes were received."""


@dataclass(frozen=True)
class DownloadDestination:
    create_incoming: Callable[[int], contextlib.AbstractAsyncContextManager[IncomingSegment]]  # Takes the size.
    publish: Callable[[IncomingSegment], Awaitable[None]]


@dataclass
class _PartialDownload:
    """The bytes received so far. Any hub whose stored file has the same size and ETag can supply the remainder."""

    id: str
    destination: DownloadDestination
    suspension_conditions: list[Callable[[], bool]] = field(default_factory=list)  # One for each caller.
    may_suspend: bool = True
    transferred_bytes: int = 0  # Including repeated ones.
    incoming: IncomingSegment | None = None
    etag: str = ""
    senders: dict[HubLink, None] = field(default_factory=dict)
    resources: contextlib.AsyncExitStack = field(default_factory=contextlib.AsyncExitStack)

    @property
    def offset(self) -> int:
        return self.incoming.received_bytes if self.incoming else 0

    def is_incomplete(self, expected_size: int) -> bool:
        return self.offset < (self.incoming.size if self.incoming else expected_size)

    @property
    def is_suspended(self) -> bool:
        return self.may_suspend and all(should_suspend() for should_suspend in self.suspension_conditions)

    async def reset(self) -> None:
        self.incoming, self.senders = None, {}
        await self.resources.aclose()


class SegmentFetcher:
    def __init__(
        self,
        catalog: Catalog,
        cache: SegmentCache,
        throughput: ThroughputMonitor,
        list_sources: Callable[[str], list[HubLink]],
        start_task: Callable[[Coroutine[Any, Any, Any]], "asyncio.Task[Any]"],
    ) -> None:
        self.rate_limiter: RateLimiter | None = None
        self.downloaded_bytes = 0
        self.failed_transfer_count = 0  # Downloads into the cache that received bytes, and then failed at every hub.
        self.meter = DownloadMeter()
        self.source_load = SourceLoad(throughput)
        self._catalog = catalog
        self._cache = cache
        self._list_sources = list_sources
        self._start_task = start_task
        self._downloads: dict[str, tuple[_PartialDownload, asyncio.Task[ReplayHubError | None]]] = {}
        self._changed = Signal()

    async def fetch_segment(self, segment_id: str, should_suspend: Callable[[], bool] = lambda: False) -> None:
        """Return once the cache holds the verified segment. A cancelled caller leaves the download running.

        The download is suspended while the `should_suspend` of every caller returns True.
        """
        if not self._cache.is_ready(segment_id):
            _, task = self._start_download(segment_id, should_suspend)
            if error := await asyncio.shield(task):
                raise error

    async def join_download(self, segment_id: str) -> IncomingSegment | None:
        """Like `fetch_segment`, but return the transfer as soon as there is one. None means that the cache is ready."""
        if self._cache.is_ready(segment_id):
            return None
        partial, task = self._start_download(segment_id)
        await self._changed.wait_until(lambda: partial.incoming or task.done())
        if task.done() and (error := task.result()):
            raise error
        return partial.incoming

    def get_progress(self) -> dict[str, int]:
        """Return the bytes that each running download into the cache has received, without repeated ones."""
        return {segment_id: partial.offset for segment_id, (partial, _) in self._downloads.items()}

    async def wait_for_download(self, segment_id: str) -> None:
        """Wait for the end of a download into the cache, if one is running."""
        if download := self._downloads.get(segment_id):
            await asyncio.wait([download[1]])

    async def download_segment(self, segment_id: str, size: int, destination: DownloadDestination) -> None:
        """Download a segment to `destination`. The transfer is not shared, and needs no space in the cache."""
        partial = _PartialDownload(segment_id, destination, [lambda: False])
        try:
            await self._try_sources(partial, size)
        finally:
            await partial.reset()

    def _start_download(
        self, segment_id: str, should_suspend: Callable[[], bool] = lambda: False
    ) -> tuple[_PartialDownload, "asyncio.Task[ReplayHubError | None]"]:
        if segment_id not in self._downloads:
            destination = DownloadDestination(
                lambda size: self._create_cached_file(segment_id, size), self._cache.insert
            )
            partial = _PartialDownload(segment_id, destination)
            task = self._start_task(self._fill_cache(partial))
            task.add_done_callback(lambda _task: self._changed.notify())
            self._downloads[segment_id] = partial, task
        partial, task = self._downloads[segment_id]
        partial.suspension_conditions.append(should_suspend)
        return partial, task

    def _create_cached_file(
        self, segment_id: str, size: int
    ) -> contextlib.AbstractAsyncContextManager[IncomingSegment]:
        add = self._catalog.get_add(segment_id)
        return self._cache.create_incoming(segment_id, size, add.size if add else size)

    async def _fill_cache(self, partial: _PartialDownload) -> ReplayHubError | None:
        add = None
        try:
            add = self._catalog.get_add(partial.id)
            if not await self._cache.verify_entry(partial.id):
                await self._try_sources(partial, add.stored_size if add else TYPICAL_SEGMENT_BYTES)
        except NotFoundError:
            if add:
                return UnavailableError(f"No reachable hub holds segment {partial.id}.")
            return NotFoundError(f"There is no segment {partial.id}.")
        except AuthenticationError as error:  # The reader would take it for a refusal of its own token.
            return UnavailableError(f"A hub refuses this node's token for segment {partial.id}. {error}")
        except ReplayHubError as error:
            if partial.transferred_bytes and not isinstance(error, SegmentPrunedError):
                self.failed_transfer_count += 1
            return error
        finally:
            await partial.reset()
            del self._downloads[partial.id]
        return None

    async def _try_sources(self, partial: _PartialDownload, size: int) -> None:
        """Use one hub at a time, so that no byte is downloaded twice. A slow hub is tried again after the others."""
        queue = deque(self._list_sources(partial.id))
        slow_links: set[HubLink] = set()
        restarted_links: set[HubLink] = set()
        errors: list[ReplayHubError] = []
        empty_suspension_count = 0
        while queue:
            while partial.is_suspended:
                await self._changed.wait(CHECK_INTERVAL_SECONDS)
            partial.may_suspend = empty_suspension_count < MAX_EMPTY_SUSPENSION_COUNT
            link, start_offset = queue.popleft(), partial.offset
            try:
                return await self._download_from(
                    link, partial, size, may_abandon=bool(queue) and link not in slow_links
                )
            except SegmentPrunedError:
                raise
            except _SuspendedError:
                # Behind a proxy that buffers or ignores `Range`, each suspension can discard all progress.
                empty_suspension_count += partial.offset == start_offset
                queue.appendleft(link)
            except _OverdueError:
                slow_links.add(link)
                queue.append(link)
            except (_OtherFileError, RangeNotSatisfiableError):
                errors.append(UnavailableError(f"Hub {link.name} holds another stored file of segment {partial.id}."))
                if link not in restarted_links:
                    restarted_links.add(link)
                    queue.appendleft(link)
                    await partial.reset()
            except ReplayHubError as error:
                errors.append(error)
                if (
                    isinstance(error, UnreachableError)
                    and start_offset < partial.offset
                    and partial.is_incomplete(size)
                ):
                    queue.appendleft(link)
            if partial.incoming and not partial.incoming.is_resumable:
                await partial.reset()
        raise select_error(errors)

    async def _download_from(self, link: HubLink, partial: _PartialDownload, size: int, *, may_abandon: bool) -> None:
        remaining_bytes = partial.incoming.size - partial.offset if partial.incoming else size
        with self.source_load.track_download(link, remaining_bytes) as deadline:
            task = asyncio.create_task(self._receive_remainder(link, partial, deadline))
            try:
                while not task.done():
                    if partial.is_suspended and partial.is_incomplete(size):
                        raise _SuspendedError  # If it only stopped reading, the hub would fill the receive buffer.
                    deadline.extend_if_buffered()
                    if may_abandon and deadline.is_overdue and partial.is_incomplete(size):
                        raise _OverdueError(f"Hub {link.name} is too slow.")
                    await asyncio.wait([task], timeout=CHECK_INTERVAL_SECONDS)
            finally:
                await cancel_tasks([task])
            task.result()

    async def _receive_remainder(self, link: HubLink, partial: _PartialDownload, deadline: ProgressDeadline) -> None:
        async with link.channel.get_segment(partial.id, partial.offset) as download:
            if partial.incoming and (download.size, download.etag) != (partial.incoming.size, partial.etag):
                raise _OtherFileError
            partial.senders[link] = None
            async with self._report_damage(partial):
                if partial.incoming is None:
                    creation = partial.destination.create_incoming(download.size)
                    partial.incoming = await partial.resources.enter_async_context(creation)
                    partial.etag = download.etag
                    self._changed.notify()
                    await self._cache.reclaim_space(0)  # Concurrent downloads may have counted on the same space.
                async with (
                    self.meter.measure_transfer(),
                    contextlib.aclosing(self._meter_chunks(download, partial, deadline)) as chunks,
                ):
                    await partial.incoming.receive(chunks)
        async with self._report_damage(partial):  # A site decodes the file now.
            await partial.destination.publish(partial.incoming)

    @contextlib.asynccontextmanager
    async def _report_damage(self, partial: _PartialDownload) -> AsyncIterator[None]:
        try:
            yield
        except InvalidRequestError as error:
            names = " or ".join(sender.name for sender in partial.senders)
            logger.warning("Hub %s sent damaged bytes for segment %s: %s", names, partial.id, error)
            self._start_task(call_each(partial.senders, ReportCorruption(partial.id)))
            await partial.reset()
            raise UnavailableError(f"Hub {names} sent damaged bytes for segment {partial.id}.") from error

    async def _meter_chunks(
        self, download: Download, partial: _PartialDownload, deadline: ProgressDeadline
    ) -> AsyncGenerator[Chunk, None]:
        """Yield the new bytes. Repeated ones count as progress too."""
        repeated_bytes = download.repeated_bytes
        async for chunk in download.chunks:
            partial.transferred_bytes += len(chunk)
            self.meter.record_bytes(len(chunk))
            deadline.record_progress(len(chunk))
            with deadline.pause():  # A wait for this node's disk or rate limit says nothing about the hub.
                if repeated_bytes < len(chunk):
                    yield chunk[repeated_bytes:]
                repeated_bytes = max(0, repeated_bytes - len(chunk))
                await self.record_downloaded_bytes(len(chunk))

    async def record_downloaded_bytes(self, byte_count: int) -> None:
        """Count bytes as they crossed the network, and wait until the rate limit allows the next ones."""
        self.downloaded_bytes += byte_count
        if self.rate_limiter:
            await self.rate_limiter.consume(byte_count)
