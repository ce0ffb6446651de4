"""Answers a request for several small segments with few catalog queries and thread switches."""

import asyncio
import contextlib
from collections.abc import Iterable
from typing import Protocol

from replayhub.catalog.view import CatalogDamagedError, CatalogView, Lookup
from replayhub.concurrency import BlockingRunner, gather_all, get_time
from replayhub.errors import BusyError, LimitExceededError, ReplayHubError, StorageFullError
from replayhub.hub.transfer.segment_reads import SegmentReads
from replayhub.node.fetcher import SegmentFetcher
from replayhub.store.cache import SegmentCache
from replayhub.store.chunks import read_range
from replayhub.store.files import SegmentFiles
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES, read_file
from replayhub.store.volume import DiskError
from replayhub.transport.messages.base import ErrorResponse
from replayhub.transport.messages.batch import ReadSegmentBatch, SegmentBatch
from replayhub.transport.send_scheduler import SendScheduler
from replayhub.transport.service import Principal, ReadRequest, SegmentSource

MAX_RESPONSE_BYTES = 4 * 1024 * 1024  # A planner requests at most 2.25 MiB.
MAX_WAIT_SECONDS = 2.0  # Then the members that are still missing are refused, and the others are sent.
SINGLE_READ_CONCURRENCY = 4


class SegmentAccess(Protocol):
    """The rules of a `GET`, which apply to each member of a batch too."""

    async def check_read_access(self, principal: Principal) -> None: ...

    def check_unstored_records(self, principal: Principal, segment_id: str) -> None: ...

    def open_segment(
        self, principal: Principal, segment_id: str, request: ReadRequest
    ) -> contextlib.AbstractAsyncContextManager[SegmentSource]: ...


class _Batch:
    def __init__(self, segment_ids: Iterable[str]) -> None:
        self.missing_ids = dict.fromkeys(segment_ids)
        self.response = SegmentBatch()
        self.free_bytes = MAX_RESPONSE_BYTES

    def add_file(self, segment_id: str, content: bytes) -> None:
        del self.missing_ids[segment_id]
        self.response.files[segment_id] = content
        self.free_bytes -= len(content)

    def add_error(self, segment_id: str, error: ReplayHubError) -> None:
        self.missing_ids.pop(segment_id, None)
        self.response.files.pop(segment_id, None)
        self.response.errors[segment_id] = ErrorResponse.from_exception(error)

    def refuse_member(self, segment_id: str) -> None:
        self.add_error(segment_id, BusyError(f"Segment {segment_id} did not fit in the batch's time or size."))


class BatchReader:
    """Reads and fills the usual members together. Each other one takes the path of a `GET`, which knows its error."""

    def __init__(
        self,
        access: SegmentAccess,
        reads: SegmentReads,
        catalog: CatalogView,
        durable_files: SegmentFiles,
        cache: SegmentCache,
        fetcher: SegmentFetcher,
        scheduler: SendScheduler,
        run_blocking: BlockingRunner,
    ) -> None:
        self._access = access
        self._reads = reads
        self._catalog = catalog
        self._durable_files = durable_files
        self._cache = cache
        self._fetcher = fetcher
        self._scheduler = scheduler
        self._run_blocking = run_blocking

    async def handle_read(self, principal: Principal, request: ReadSegmentBatch) -> SegmentBatch:
        await self._access.check_read_access(principal)
        batch, read_request = _Batch(request.ids), ReadRequest(as_stored=True, priority=request.priority)
        async with self._reads.admit_read(principal):
            await self._read_local_files(batch)
            if batch.missing_ids and principal.role != "hub":  # R18: a peer gets only local bytes.
                await self._fill_cache(batch)
            if (byte_count := MAX_RESPONSE_BYTES - batch.free_bytes) > MAX_BATCHED_SEGMENT_BYTES:
                await self._scheduler.wait_for_message_turn(principal, read_request, byte_count)
        if batch.missing_ids:  # Each needs a slot and a turn of its own.
            await self._read_singly(principal, read_request, batch)
        self._remove_forbidden(principal, batch)
        return batch.response

    async def _read_local_files(self, batch: _Batch) -> None:
        segment_ids, cached_ids = list(batch.missing_ids), set(filter(self._cache.is_ready, batch.missing_ids))

        def read_files(free_bytes: int) -> dict[str, bytes]:
            contents = {}
            for segment_id in segment_ids:
                files = self._cache.files if segment_id in cached_ids else self._durable_files
                with contextlib.suppress(DiskError):  # A single read repeats the error, and verifies the file.
                    max_bytes = min(free_bytes, MAX_BATCHED_SEGMENT_BYTES)
                    if (file := files.open_servable_file(segment_id)) and (content := read_file(file, max_bytes)):
                        contents[segment_id], free_bytes = content, free_bytes - len(content)
            return contents

        for segment_id, content in (await self._run_blocking(lambda: read_files(batch.free_bytes))).items():
            batch.add_file(segment_id, content)

    def _look_up(self, segment_ids: Iterable[str]) -> Lookup | None:
        try:
            return self._catalog.look_up(segment_ids)
        except CatalogDamagedError:
            return None

    async def _fill_cache(self, batch: _Batch) -> None:
        adds, free_bytes, start_time = [], batch.free_bytes, get_time()
        held_ids = self._reads.find_held_ids(batch.missing_ids)  # A single read notices that their files are missing.
        for segment_id, by_position in (self._look_up(batch.missing_ids) or Lookup()).adds.items():
            add = next(iter(by_position.values()))
            is_local = segment_id in self._cache or segment_id in held_ids
            if add.size <= MAX_BATCHED_SEGMENT_BYTES and add.stored_size <= free_bytes and not is_local:
                adds.append(add)
                free_bytes -= add.stored_size
        if not adds:
            return
        with contextlib.ExitStack() as pins:
            for add in adds:
                pins.enter_context(self._cache.pin(add.id))
            downloads = self._fetcher.start_downloads(adds)
            await asyncio.wait(downloads.values(), timeout=MAX_WAIT_SECONDS)
            batch.response.wait_seconds = get_time() - start_time
            for segment_id, download in downloads.items():
                if not download.done():
                    batch.refuse_member(segment_id)
                # If the cache cannot store it, a single read streams it from a peer.
                elif (error := download.result()) and not isinstance(error, StorageFullError | DiskError):
                    batch.add_error(segment_id, error)
            await self._read_local_files(batch)
        await self._cache.reclaim_space(0)

    async def _read_singly(self, principal: Principal, request: ReadRequest, batch: _Batch) -> None:
        segment_ids = iter(list(batch.missing_ids))

        async def read_members() -> None:
            for segment_id in segment_ids:
                if batch.free_bytes < MAX_BATCHED_SEGMENT_BYTES:
                    return
                try:
                    async with self._access.open_segment(principal, segment_id, request) as source:
                        if source.size > MAX_BATCHED_SEGMENT_BYTES:
                            raise LimitExceededError(f"Segment {segment_id} has {source.size} bytes. Use a GET.")
                        content = await read_range(source.read_chunks, 0, source.size)
                except ReplayHubError as error:
                    batch.add_error(segment_id, error)
                else:
                    batch.add_file(segment_id, content)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_WAIT_SECONDS):
                await gather_all(*(read_members() for _ in range(SINGLE_READ_CONCURRENCY)))
        for segment_id in list(batch.missing_ids):
            batch.refuse_member(segment_id)

    def _remove_forbidden(self, principal: Principal, batch: _Batch) -> None:
        """R8: nothing is awaited between this check and the response."""
        lookup = self._look_up(batch.response.files)
        for segment_id in list(batch.response.files):
            try:
                self._access.check_unstored_records(principal, segment_id)
                if lookup is None or segment_id in lookup.prunes:
                    self._catalog.check_not_pruned(segment_id)
            except ReplayHubError as error:
                batch.add_error(segment_id, error)
