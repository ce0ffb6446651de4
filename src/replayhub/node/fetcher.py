"""Downloads segments from hubs into the cache. Concurrent requests for one ID share one download (R18)."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterable

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Add
from replayhub.errors import AuthenticationError, NotFoundError, ReplayHubError, SegmentPrunedError, UnavailableError
from replayhub.node.download_state import DownloadDestination, SegmentDownload
from replayhub.node.range_downloader import RangeDownloader
from replayhub.node.transfer_driver import TaskStarter
from replayhub.store.cache import SegmentCache
from replayhub.store.incoming import IncomingSegment
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES
from replayhub.transfer.events import Priority

TYPICAL_SEGMENT_BYTES = 40_000_000


class SegmentFetcher:
    def __init__(
        self, catalog: Catalog, cache: SegmentCache, downloader: RangeDownloader, start_task: TaskStarter
    ) -> None:
        self.failed_transfer_count = 0  # Downloads into the cache that received bytes, and then failed at every hub.
        self._catalog = catalog
        self._cache = cache
        self._downloader = downloader
        self._start_task = start_task
        self._downloads: dict[str, tuple[SegmentDownload, asyncio.Task[ReplayHubError | None]]] = {}

    async def fetch_segment(
        self, segment_id: str, should_suspend: Callable[[], bool] = lambda: False, *, priority: Priority = Priority.PULL
    ) -> None:
        """Return once the cache holds the verified segment. A cancelled caller leaves the download running.

        The download has the highest `priority` of its callers, and is suspended while the `should_suspend` of every
        one returns True.
        """
        if not self._cache.is_ready(segment_id):
            _, task = self.start_download(segment_id, priority, should_suspend)
            if error := await asyncio.shield(task):
                raise error

    def start_downloads(self, adds: Iterable[Add]) -> "dict[str, asyncio.Task[ReplayHubError | None]]":
        """Like `fetch_segment` for uncached segments, but return the shared tasks by ID. Do not cancel them."""
        return {add.id: self.start_download(add.id, Priority.PULL, lambda: False)[1] for add in adds}

    async def join_download(self, segment_id: str) -> IncomingSegment | None:
        """Like `fetch_segment`, but return the transfer as soon as there is one. None means that the cache is ready."""
        if self._cache.is_ready(segment_id):
            return None
        download, task = self.start_download(segment_id, Priority.PULL, lambda: False)
        await download.changed.wait_until(lambda: download.incoming or task.done())
        if task.done() and (error := task.result()):
            raise error
        return download.incoming

    def count_large_downloads(self) -> int:
        """Count the running downloads that are not batched. One whose task has yet to start has no size."""
        return sum(not 0 < download.size <= MAX_BATCHED_SEGMENT_BYTES for download, _ in self._downloads.values())

    def find_download(self, segment_id: str) -> SegmentDownload | None:
        return self._downloads[segment_id][0] if segment_id in self._downloads else None

    def get_progress(self) -> dict[str, int]:
        """Return the bytes that each running download into the cache has received, without repeated ones."""
        return {segment_id: download.get_progress() for segment_id, (download, _) in self._downloads.items()}

    async def wait_for_download(self, segment_id: str) -> None:
        """Wait for the end of a download into the cache, if one is running."""
        if download := self._downloads.get(segment_id):
            await asyncio.wait([download[1]])

    async def download_segment(
        self, segment_id: str, size: int, destination: DownloadDestination, priority: Priority
    ) -> None:
        """Download a segment to `destination`. The transfer is not shared, and needs no space in the cache."""
        await self._downloader.run_download(SegmentDownload(segment_id, destination, priority), size)

    def start_download(
        self, segment_id: str, priority: Priority, should_suspend: Callable[[], bool]
    ) -> tuple[SegmentDownload, "asyncio.Task[ReplayHubError | None]"]:
        if segment_id not in self._downloads:
            destination = DownloadDestination(
                lambda size: self._create_cached_file(segment_id, size), self._cache.insert
            )
            created = SegmentDownload(segment_id, destination, priority)
            task = self._start_task(self._fill_cache(created))
            task.add_done_callback(lambda _task: created.changed.notify())
            self._downloads[segment_id] = created, task
        download, task = self._downloads[segment_id]
        download.suspension_conditions.append(should_suspend)
        self._downloader.raise_priority(download, priority)
        return download, task

    @contextlib.asynccontextmanager
    async def _create_cached_file(self, segment_id: str, size: int) -> AsyncIterator[IncomingSegment]:
        async with self._cache.create_incoming(segment_id, size) as incoming:
            await self._cache.reclaim_space(0)  # Concurrent downloads may have counted on the same space.
            yield incoming

    async def _fill_cache(self, download: SegmentDownload) -> ReplayHubError | None:
        add = None
        try:
            add = self._catalog.get_add(download.id)
            if await self._cache.verify_entry(download.id):
                return None
            if add and add.size <= MAX_BATCHED_SEGMENT_BYTES:
                await self._downloader.run_batched_download(download, add.stored_size, self._cache.insert_small_files)
            else:
                await self._downloader.run_download(download, add.stored_size if add else TYPICAL_SEGMENT_BYTES)
        except NotFoundError:
            if add:
                return UnavailableError(f"No reachable hub holds segment {download.id}.")
            return NotFoundError(f"There is no segment {download.id}.")
        except AuthenticationError as error:  # The reader would take it for a refusal of its own token.
            return UnavailableError(f"A hub refuses this node's token for segment {download.id}. {error}")
        except ReplayHubError as error:
            if download.transferred_bytes and not isinstance(error, SegmentPrunedError):
                self.failed_transfer_count += 1
            return error
        finally:
            del self._downloads[download.id]
        return None
