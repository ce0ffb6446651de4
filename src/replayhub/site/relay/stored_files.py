"""Fetches new segments for a relay, and opens their stored files, whether they are complete or still arriving."""

import contextlib
from collections.abc import AsyncIterator, Callable
from typing import NoReturn

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Add
from replayhub.errors import NotFoundError
from replayhub.node.download_state import SegmentDownload, open_arriving_source
from replayhub.node.environment import Environment
from replayhub.node.fetcher import SegmentFetcher
from replayhub.segment.stored_file import PREAMBLE_FIELD_BYTES, decode_preamble
from replayhub.site.relay.discovery import is_relayed
from replayhub.store.chunks import create_chunk_reader, create_range_locator, read_range
from replayhub.store.decoding_cache import DecodingCache
from replayhub.transfer.events import Priority
from replayhub.transport.service import SegmentSource

MAX_DOWNLOAD_COUNT = 32  # Of the whole site. Beyond it, the relay starts none.


class StoredFiles:
    def __init__(
        self,
        site_name: str,
        environment: Environment,
        catalog: Catalog,
        cache: DecodingCache,
        fetcher: SegmentFetcher,
        should_suspend: Callable[[], bool],
    ) -> None:
        self._site_name = site_name
        self._environment = environment
        self._catalog = catalog
        self._cache = cache
        self._fetcher = fetcher
        self._should_suspend = should_suspend

    async def fetch_new_segments(self, is_serving: Callable[[], object]) -> NoReturn:
        """Other sites ask for a segment as soon as it is listed, however long this site's prefetch queue is."""
        scanned = self._catalog.add_positions.copy()
        while True:
            while not (positions := self._catalog.add_positions - scanned):
                await self._catalog.changed.wait()
            scanned |= positions
            scanned.run_optimize()
            if is_serving() and len(positions) <= MAX_DOWNLOAD_COUNT:  # More are a backlog, which others have fetched.
                for add in self._catalog.read_adds(list(positions)).values():
                    if add.site != self._site_name and not self._cache.is_ready(add.id):
                        self._find_or_start_download(add)

    def _find_or_start_download(self, add: Add) -> SegmentDownload | None:
        """The planner fetches this relay's ranges first. The others have the lowest priority until requested."""
        if download := self._fetcher.find_download(add.id):
            return download
        if (
            is_relayed(add, self._environment.get_wall_time)
            and self._fetcher.count_large_downloads() < MAX_DOWNLOAD_COUNT
            and self._cache.has_space_for(add.stored_size, self._cache.find_readers(add.id))
        ):
            return self._fetcher.start_download(add.id, Priority.MOVE, self._should_suspend)[0]
        return None

    @contextlib.asynccontextmanager
    async def open_source(self, segment_id: str) -> AsyncIterator[SegmentSource]:
        """The caller bounds the wait for the segment's record, and for its first bytes."""
        add = await self._wait_for_add(segment_id)
        if not self._cache.is_ready(segment_id) and (download := self._find_or_start_download(add)):
            await download.changed.wait_until(
                lambda: download.incoming or download is not self._fetcher.find_download(segment_id)
            )
            if download.incoming and download.incoming.etag:
                with open_arriving_source(download.incoming) as source:
                    yield source
                return
        if not (file := self._cache.is_ready(segment_id) and self._cache.files.open_servable_file(segment_id)):
            raise NotFoundError(f"The relay does not hold the stored file of segment {segment_id}.")
        with contextlib.closing(file):
            read_chunks = create_chunk_reader(file, self._environment.run_blocking)
            locate_range = create_range_locator(file, self._environment.run_blocking)
            preamble = decode_preamble(await read_range(read_chunks, 0, min(file.size, PREAMBLE_FIELD_BYTES)))
            if not preamble and add.stored_size < add.size:
                raise NotFoundError(f"The relay holds segment {segment_id} only decoded.")
            yield SegmentSource(file.size, read_chunks, preamble.checksum if preamble else segment_id, locate_range)

    async def _wait_for_add(self, segment_id: str) -> Add:
        """Only what hubs have saved for another site is served, so none of this hospital's data leaves here."""
        while True:
            self._catalog.check_not_pruned(segment_id)
            if add := self._catalog.get_add(segment_id):
                break
            await self._catalog.changed.wait()  # The requester may have heard of it first.
        if add.site == self._site_name:
            raise NotFoundError(f"The relay serves only segments of another site, and its own published {segment_id}.")
        return add
