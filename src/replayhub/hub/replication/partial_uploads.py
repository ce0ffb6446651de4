"""Joins the ranges of an upload into one stream, which the hub stores exactly as it does the body of a whole PUT.

So a range adds no way to acknowledge or show bytes (P1, R7). The stream starts with the range at offset 0. From then
on it holds an admission slot and the space for the whole file. Ranges that are ahead of it wait in memory. Nothing
here is durable: after a restart, the sender starts again.
"""

import asyncio
import contextlib
import copy
from collections.abc import AsyncGenerator, AsyncIterable, Awaitable, Callable, Iterator

import msgspec

from replayhub.concurrency import Signal, get_time
from replayhub.errors import ConflictError, InvalidRequestError, LimitExceededError, OverloadedError, ReplayHubError
from replayhub.node.transfer_driver import TaskStarter
from replayhub.segment.header import validate_size
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Empty, Upload, UploadResult
from replayhub.transport.messages.replication import AbortUpload
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS, Principal

MAX_RANGE_BYTES = 4 * 1024 * 1024
MAX_BACKLOG_BYTES = 8 * 1024 * 1024  # Bytes in order that the disk has not taken. Beyond it, the limits below apply.
MAX_CLIENT_BUFFERED_BYTES = 96 * 1024 * 1024  # A sender has at most 64 MiB outstanding.
MAX_BUFFERED_BYTES = 512 * 1024 * 1024
MAX_CLIENT_UPLOAD_COUNT = 128  # Ended uploads count too, but the oldest of them makes room for a new one.
MIN_BYTES_PER_SECOND = 2e3  # Bounds the age of an upload whose sender keeps it active.
# A request waits this long for the outcome of a complete file. So the last range often saves the round trip of a
# commit, and the answers to repeated commits tell the sender that this hub is alive.
OUTCOME_WAIT_SECONDS = 0.1
CHECK_INTERVAL_SECONDS = 0.5

FileReceiver = Callable[[Principal, Upload, AsyncIterable[Chunk]], Awaitable[UploadResult]]


class _PartialUpload:
    def __init__(self, principal: Principal, upload: Upload | None, changed: Signal) -> None:
        self.principal = principal
        self.upload = upload  # None if it was aborted before its first range.
        self.start_time = self.progress_time = get_time()
        self.task: asyncio.Task[None] | None = None
        self.outcome: UploadResult | Exception | None = None
        self.contiguous_bytes = 0  # All bytes before this offset have arrived.
        self.is_next_range_arriving = False
        self._ranges: dict[tuple[int, int], list[Chunk]] = {}  # By start and stop. They may overlap.
        self._consumed_bytes = 0
        self._arriving_bytes = 0
        self._changed = changed

    @property
    def is_complete(self) -> bool:
        return self.upload is not None and self.contiguous_bytes == self.upload.size

    @property
    def has_backlog(self) -> bool:
        return self.contiguous_bytes - self._consumed_bytes > MAX_BACKLOG_BYTES

    def count_buffered_bytes(self) -> int:
        return self._arriving_bytes + sum(stop - start for start, stop in self._ranges)

    def set_outcome(self, outcome: UploadResult | Exception) -> None:
        if self.outcome is None:
            self.outcome, self.progress_time = outcome, get_time()
            self._ranges.clear()
            self._changed.notify()

    def abort(self, error: ReplayHubError) -> None:
        """R5: the bytes of an incomplete file were never published, so no acknowledgement counted them."""
        if not self.is_complete:
            self.set_outcome(error)
            if self.task:
                self.task.cancel()

    @contextlib.contextmanager
    def _reserve_memory(self, start: int, stop: int) -> Iterator[None]:
        is_next = start <= self.contiguous_bytes and not self.is_next_range_arriving
        self.is_next_range_arriving |= is_next
        self._arriving_bytes += stop - start
        try:
            yield
        finally:
            self._arriving_bytes -= stop - start
            self.is_next_range_arriving &= not is_next
            self._changed.notify()

    async def receive_range(self, start: int, stop: int, chunks: AsyncIterable[Chunk]) -> None:
        received_chunks, offset = [], start
        with self._reserve_memory(start, stop):
            async for chunk in chunks:
                if isinstance(self.outcome, Exception):
                    return
                if self.outcome is None:
                    received_chunks.append(chunk)
                offset, self.progress_time = offset + len(chunk), get_time()
                if offset > stop:
                    break
            if offset != stop:
                raise InvalidRequestError(f"The body of the range from {start} to {stop} has another length.")
            if self.outcome is None and stop > self.contiguous_bytes:
                self._ranges[start, stop] = received_chunks
                for range_start, range_stop in sorted(self._ranges):
                    if range_start <= self.contiguous_bytes:
                        self.contiguous_bytes = max(self.contiguous_bytes, range_stop)

    async def read_chunks(self, size: int) -> AsyncGenerator[Chunk, None]:
        while self._consumed_bytes < size:
            await self._changed.wait_until(lambda: self._ranges and self._consumed_bytes < self.contiguous_bytes)
            offset, _ = key = min(self._ranges)
            for chunk in self._ranges.pop(key):
                new_bytes, offset = offset + len(chunk) - self._consumed_bytes, offset + len(chunk)
                if new_bytes > 0:
                    yield chunk[-new_bytes:]
                    self._consumed_bytes = offset
            self._changed.notify()


class PartialUploads:
    """`check_upload` raises once a principal has lost its access, or a segment is pruned."""

    def __init__(
        self,
        receive_file: FileReceiver,
        check_upload: Callable[[Principal, str], None],
        get_disk_seconds: Callable[[], float],
        start_task: TaskStarter,
    ) -> None:
        self._receive_file = receive_file
        self._check_upload = check_upload
        self._get_disk_seconds = get_disk_seconds
        self._start_task = start_task
        self._uploads: dict[tuple[str, str], dict[str, _PartialUpload]] = {}  # By role and name, then by upload ID.
        self._active_uploads: dict[_PartialUpload, None] = {}
        self._changed = Signal()

    def count_buffered_bytes(self, principal: Principal | None = None) -> int:
        return sum(
            partial.count_buffered_bytes()
            for partial in self._active_uploads
            if principal is None or partial.principal[:2] == principal[:2]
        )

    async def receive_range(self, principal: Principal, request: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        """Answer "received", or with the outcome of the whole upload. A request may be repeated."""
        self._check_upload(principal, request.id)
        partial = self._open_upload(principal, request)
        if request.start < request.stop:
            await self._changed.wait_until(lambda: partial.outcome or self._has_room(partial, request))
            if request.start == 0 and not (partial.task or partial.outcome):
                partial.task = self._start_task(self._store_file(partial, request))
            await partial.receive_range(request.start, request.stop, chunks)
        elif not (partial.is_complete or partial.outcome):
            raise ConflictError(f"Upload {request.upload_id} lacks the bytes from offset {partial.contiguous_bytes}.")
        start_time = get_time()
        if partial.is_complete:
            await self._changed.wait_until(lambda: partial.outcome, OUTCOME_WAIT_SECONDS)
        if isinstance(partial.outcome, Exception):
            raise copy.copy(partial.outcome) if isinstance(partial.outcome, ReplayHubError) else partial.outcome
        # P1, R4: any status but "received" comes from `receive_file`, after the whole file's hash and syncs.
        result = partial.outcome or UploadResult("received", disk_seconds=self._get_disk_seconds())
        return msgspec.structs.replace(result, commit_seconds=get_time() - start_time)

    async def handle_abort(self, principal: Principal, request: AbortUpload) -> Empty:
        """The ID is remembered even if it is unknown, because a cancelled range may arrive after this request."""
        partial = self._uploads.get(principal[:2], {}).get(request.upload_id)
        partial = partial or self._add_upload(principal, request.upload_id, None)
        partial.abort(ConflictError(f"Upload {request.upload_id} was aborted by its sender."))
        return Empty()

    def _open_upload(self, principal: Principal, request: Upload) -> _PartialUpload:
        assert request.upload_id is not None
        validate_size(request.size)
        if request.stop - request.start > MAX_RANGE_BYTES:
            raise LimitExceededError(f"A range has {request.stop - request.start} bytes; at most {MAX_RANGE_BYTES}.")
        if (partial := self._uploads.get(principal[:2], {}).get(request.upload_id)) is None:
            if request.is_open:
                raise ConflictError(f"Upload {request.upload_id} has expired, or the hub has restarted. Start again.")
            partial = self._add_upload(principal, request.upload_id, request)
        first = partial.upload or request
        if (first.id, first.size, first.is_replica) != (request.id, request.size, request.is_replica):
            raise InvalidRequestError(f"Upload {request.upload_id} is of segment {first.id}, with {first.size} bytes.")
        partial.principal = principal  # Its token may have been renewed.
        return partial

    def _add_upload(self, principal: Principal, upload_id: str, upload: Upload | None) -> _PartialUpload:
        uploads = self._uploads.setdefault(principal[:2], {})
        if len(uploads) >= MAX_CLIENT_UPLOAD_COUNT:
            if (ended_id := next((key for key, other in uploads.items() if other.outcome), None)) is None:
                raise OverloadedError(f"{principal.name} has {len(uploads)} unfinished uploads. Retry later.", 1.0)
            del uploads[ended_id]
        partial = uploads[upload_id] = _PartialUpload(principal, upload, self._changed)
        self._active_uploads[partial] = None
        self._changed.notify()
        return partial

    def _has_room(self, partial: _PartialUpload, request: Upload) -> bool:
        """One range that the stream needs next is always admitted, so that full buffers cannot deadlock."""
        length = request.stop - request.start
        return (
            request.start <= partial.contiguous_bytes and not (partial.is_next_range_arriving or partial.has_backlog)
        ) or (
            self.count_buffered_bytes(partial.principal) + length <= MAX_CLIENT_BUFFERED_BYTES
            and self.count_buffered_bytes() + length <= MAX_BUFFERED_BYTES
        )

    async def _store_file(self, partial: _PartialUpload, request: Upload) -> None:
        upload = msgspec.structs.replace(request, upload_id=None, start=0, stop=0, is_open=False)
        try:
            async with contextlib.aclosing(partial.read_chunks(upload.size)) as chunks:
                partial.set_outcome(await self._receive_file(partial.principal, upload, chunks))
        except ReplayHubError as error:  # It is kept, and its traceback would keep the transfer's memory.
            partial.set_outcome(copy.copy(error))
        except Exception as error:  # Each request of this upload raises it.
            partial.set_outcome(error)

    async def expire_uploads(self) -> None:
        """Abort the uploads that are idle, too old, pruned or no longer authorized. Forget those that have ended."""
        await self._changed.wait_until(lambda: self._uploads)
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        for partial in list(self._active_uploads):
            if partial.outcome:
                del self._active_uploads[partial]
            elif partial.upload:
                try:
                    self._check_age(partial, partial.upload)
                    self._check_upload(partial.principal, partial.upload.id)
                except ReplayHubError as error:
                    partial.abort(error)
        min_time = get_time() - INACTIVITY_TIMEOUT_SECONDS
        for client, uploads in list(self._uploads.items()):
            for upload_id in [key for key, item in uploads.items() if item.outcome and item.progress_time < min_time]:
                del uploads[upload_id]
            if not uploads:
                del self._uploads[client]

    def _check_age(self, partial: _PartialUpload, upload: Upload) -> None:
        end_time = min(partial.progress_time, partial.start_time + upload.size / MIN_BYTES_PER_SECOND)
        if get_time() > end_time + INACTIVITY_TIMEOUT_SECONDS:
            raise ConflictError(f"Upload {upload.upload_id} has expired after {partial.contiguous_bytes} bytes.")
