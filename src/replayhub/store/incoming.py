"""Receives one segment: hashes it, writes it, and lets followers read it meanwhile."""

import asyncio
import contextlib
import functools
import math
import re
from collections.abc import AsyncGenerator, AsyncIterable, Awaitable, Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from replayhub.concurrency import BlockingRunner, Signal, defer_cancellation, gather_all, get_time
from replayhub.errors import InvalidRequestError, UnavailableError
from replayhub.segment.header import MAX_HEADER_BYTES, SegmentHeader
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.blocks import BlockWriter, get_block_stop
from replayhub.store.chunks import READ_CHUNK_BYTES, ChunkReader, RangeLocator, RangePreparer, create_chunk_reader
from replayhub.store.volume import Chunk, TemporaryFile, Volume

MAX_BATCH_SECONDS = 0.05  # On a slow link, followers do not wait for a full block.
MAX_AWAITED_BYTES = 4 * 1024 * 1024  # A longer range starts before all of it has arrived.
RETENTION_FACTOR = 3  # A single transfer then keeps 48 MiB.
MAX_INLINE_HASH_BYTES = 512 * 1024  # Hashing a smaller file takes less time than a thread switch.


class _Batch(NamedTuple):
    parts: list[memoryview]
    destination: memoryview  # In a block.
    start: int


class IncomingSegment:
    """One transfer into a temporary file. R7: the file gets its name only after its hash was verified."""

    def __init__(
        self,
        verifier: SegmentVerifier,
        volume: Volume,
        file: TemporaryFile,
        run_blocking: BlockingRunner,
        get_block_allowance: Callable[[], int],
    ) -> None:
        self.id = verifier.segment_id
        self.size = verifier.size
        self.received_bytes = 0
        self.etag = ""  # What the senders call this file, if that is known.
        self._volume = volume
        self._run_blocking = run_blocking
        self._file = file
        self._verifier = verifier
        self._writer = BlockWriter(
            file,
            self.size,
            run_blocking,
            lambda: get_block_allowance() * (RETENTION_FACTOR if self._is_retained else 1),
        )
        self._is_retained = False
        self._batch: list[memoryview] = []  # Received, and not in a block yet.
        self._batch_offset = 0
        self._batch_deadline = -math.inf
        self._unhashed_batches: list[_Batch] = []
        self._hashing: asyncio.Task[None] | None = None
        self._range_stops: dict[int, int] = {}  # By start: ranges that are written, and not hashed yet.
        self._written_runs: list[tuple[int, int]] = []  # The start and stop of each maximal run of written ranges.
        self._is_hashing_ranges = True  # False after a mismatch, since it is unknown which bytes will be replaced.
        self._is_completing = False  # The write of the last missing range has started.
        self._readable_bytes = 0
        self._is_closed = False
        self._progress = Signal()

    def close(self) -> None:
        self._is_closed = True
        if not self._is_retained:
            self._writer.release_blocks()
        if self._writer.has_failed:
            self._readable_bytes = 0  # The file has a hole.
        self._progress.notify()

    @contextlib.contextmanager
    def retain_blocks(self) -> Iterator[None]:
        """Keep more bytes in memory, also after `close`, for one follower that is slower than the transfer."""
        self._is_retained = True
        try:
            yield
        finally:
            self._is_retained = False
            if self._is_closed:
                self._writer.release_blocks()

    def record_etag(self, header: str) -> None:
        """Followers then need not wait for the preamble. A value that a proxy has altered is ignored."""
        if match := re.fullmatch(r'"?([0-9a-f]{16,64})"?', header):
            self.etag = match[1]

    async def wait_until_closed(self) -> None:
        await self._progress.wait_until(lambda: self._is_closed)

    def get_header(self) -> SegmentHeader:
        """Return the header of the received segment. Raise InvalidSegmentError unless it is complete and correct."""
        return self._verifier.finish()

    def get_xxh3(self) -> str:
        return self._verifier.get_xxh3()

    async def receive(self, chunks: AsyncIterable[Chunk]) -> None:
        """Verify and write `chunks`. Receiving, hashing, writing and the followers' reads all overlap.

        After an interruption, another call may continue at `received_bytes`, unless a write has failed.
        """
        try:
            await self._submit_batch()
            async for chunk in chunks:
                self._verifier.check_length(self.received_bytes + len(chunk))
                remainder = memoryview(chunk)
                while remainder:
                    block_stop = min(self.size, get_block_stop(self.received_bytes))
                    self._batch.append(part := remainder[: block_stop - self.received_bytes])
                    self.received_bytes += len(part)
                    remainder = remainder[len(part) :]
                    if self.received_bytes == block_stop or get_time() >= self._batch_deadline:
                        await self._submit_batch()
        finally:
            await defer_cancellation(asyncio.create_task(self._drain_pipeline()))
        self._verifier.finish()

    async def _submit_batch(self) -> None:
        if self._batch:
            if self._hashing and self._writer.needs_commit(self._batch_offset):
                await asyncio.shield(self._hashing)
            view = await self._writer.reserve_range(self._batch_offset, self.received_bytes, self._batch[0])
            if self._hashing and self._hashing.done():
                self._hashing.result()
                self._hashing = None
            self._unhashed_batches.append(_Batch(self._batch, view, self._batch_offset))
            self._hashing = self._hashing or asyncio.create_task(self._hash_batches())
            self._batch, self._batch_offset = [], self.received_bytes
            self._batch_deadline = get_time() + MAX_BATCH_SECONDS

    async def _hash_batches(self) -> None:
        """One thread call takes all waiting batches: each call costs several iterations of a busy event loop."""
        while batches := self._unhashed_batches:
            # `read_local_body` yields the header by itself, so that the egress record is synced while the rest arrives.
            is_header = batches[0].start == 0 and len(batches[0].destination) == MAX_HEADER_BYTES
            batches, self._unhashed_batches = (batches[:1], batches[1:]) if is_header else (batches, [])
            if is_header or self.size <= MAX_INLINE_HASH_BYTES:
                self._copy_and_hash(batches)
            else:
                await self._run_blocking(functools.partial(self._copy_and_hash, batches))
            for _, view, start in batches:
                self._writer.commit_range(start, stop := start + len(view))
                self._release_bytes(stop)

    def _copy_and_hash(self, batches: list[_Batch]) -> None:
        for parts, view, _ in batches:
            unfilled = view
            for part in () if parts[0] is view else parts:
                unfilled[: len(part)], unfilled = part, unfilled[len(part) :]
            self._verifier.update(view)

    def _release_bytes(self, stop: int) -> None:
        """Let followers read the hashed bytes before `stop`."""
        if stop == self.size:
            self._verifier.finish()  # R7: a follower gets the last bytes only if the whole segment is correct.
        if self._verifier.header:
            self._readable_bytes = stop
            self._progress.notify()

    async def _drain_pipeline(self) -> None:
        try:
            if self._hashing:
                await self._hashing
        finally:
            await self._writer.wait_for_writes()

    async def write_ranges(self, ranges: Mapping[int, Sequence[Chunk]]) -> None:
        """An alternative to `receive`: write disjoint `ranges`, by start, one call at a time. Then `verify_ranges`.

        Bytes are hashed in order: from memory if they are next, and otherwise from the file, once the gap is filled.
        """
        stops = {start: start + sum(map(len, chunks)) for start, chunks in sorted(ranges.items())}
        self._range_stops.update(stops)
        hashed_stop = self.received_bytes
        while self._is_hashing_ranges and hashed_stop in self._range_stops:
            hashed_stop = self._range_stops.pop(hashed_stop)
        self._is_completing = hashed_stop == self.size

        def write_and_hash() -> None:
            for start in stops:
                self._file.write_chunks(start, ranges[start])
            offset = self.received_bytes
            for start in (start for start in stops if self.received_bytes <= start < hashed_stop):
                self._hash_file(offset, start)
                for chunk in ranges[start]:
                    self._verifier.update(chunk)
                offset = stops[start]
            self._hash_file(offset, hashed_stop)

        try:
            await self._run_blocking(write_and_hash)
            if hashed_stop > self.received_bytes:
                self.received_bytes = hashed_stop
                self._release_bytes(hashed_stop)
        except InvalidRequestError:  # `verify_ranges` raises it again.
            self.discard_hash()
        if self._is_hashing_ranges:
            for start, stop in stops.items():
                self._record_written_range(start, stop)

    def _record_written_range(self, start: int, stop: int) -> None:
        for run in [run for run in self._written_runs if run[0] <= stop and start <= run[1]]:
            self._written_runs.remove(run)
            start, stop = min(start, run[0]), max(stop, run[1])
        self._written_runs.append((start, stop))
        self._progress.notify()

    def _is_written(self, start: int, stop: int) -> bool:
        """Return whether a part of the file can be read from it, though its bytes may not be hashed yet.

        R7: whoever assembles parts must verify the whole. If that fails, they report this node for its source's
        damage, which costs a hub one needless verification, and a relay its ranges for a while. The whole file is no
        part: its last bytes are withheld until its hash has matched.
        """
        return stop - start < self.size and any(first <= start and stop <= last for first, last in self._written_runs)

    def _hash_file(self, start: int, stop: int) -> None:
        while start < stop and (chunk := self._file.read(start, min(READ_CHUNK_BYTES, stop - start))):
            self._verifier.update(chunk)
            start += len(chunk)

    def discard_hash(self) -> None:
        """Prepare for the replacement of damaged ranges. R7: present followers may have read them, and are aborted."""
        self._verifier = type(self._verifier)(self.id, self.size)
        self._is_hashing_ranges, self._readable_bytes, self._written_runs = False, 0, []
        self._progress.notify()

    async def verify_ranges(self) -> None:
        """Raise InvalidSegmentError unless the file is correct. Then call `discard_hash` before the next write."""
        if not self._is_hashing_ranges:
            await self._run_blocking(lambda: self._hash_file(0, self.size))
        self._release_bytes(self.size)

    async def wait_until_readable(self, offset: int, verifier: SegmentVerifier | None = None) -> int:
        """Wait for the byte at `offset`, and return how many are readable. None is before the header is validated.

        The wait also fails if `verifier`, which checked the bytes that the caller has read, was discarded.
        """

        def is_discarded() -> bool:
            return verifier not in (None, self._verifier)

        await self._progress.wait_until(lambda: offset < self._readable_bytes or self._is_closed or is_discarded())
        if offset >= self._readable_bytes or is_discarded():
            raise UnavailableError(f"The transfer of segment {self.id} was aborted at byte {self._readable_bytes}.")
        return self._readable_bytes

    async def wait_for_header(self) -> SegmentHeader:
        """Return the header as soon as it has arrived. Unlike `get_header`, it is not verified by a hash."""
        await self.wait_until_readable(0)
        assert self._verifier.header is not None
        return self._verifier.header

    @contextlib.contextmanager
    def open_follower(self, chunk_bytes: int = READ_CHUNK_BYTES) -> Iterator[ChunkReader]:
        """Read the bytes as they arrive. A follower does not slow the transfer, and may outlive it."""
        with self.open_range_follower(chunk_bytes) as (follow_chunks, _, _):
            yield follow_chunks

    @contextlib.contextmanager
    def open_range_follower(
        self, chunk_bytes: int = READ_CHUNK_BYTES
    ) -> Iterator[tuple[ChunkReader, RangeLocator, RangePreparer]]:
        """Like `open_follower`, but also wait for a range, which may arrive before earlier ones, and locate it."""

        def is_written(start: int, stop: int) -> bool:
            return verifier is self._verifier and self._is_written(start, stop)

        async def prepare_range(start: int, stop: int) -> float:
            def has_arrived() -> bool:
                is_streamed = not self._written_runs or stop - start > MAX_AWAITED_BYTES  # Its first byte suffices.
                return is_written(start, stop) or (start if is_streamed else stop - 1) < self._readable_bytes

            start_time = get_time()
            await self._progress.wait_until(lambda: has_arrived() or self._is_closed or verifier is not self._verifier)
            if not is_written(start, stop):
                await self.wait_until_readable(start, verifier)
            return get_time() - start_time

        async def locate_range(start: int, stop: int) -> str | None:
            # A file is renamed soon after its last write. Until then, the range is streamed.
            has_stable_name = self._is_closed or not self._is_completing
            return file.get_cached_path(start, stop) if has_stable_name and is_written(start, stop) else None

        async def follow_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
            if is_written(start, stop):
                async for chunk in read_from_file(start, stop):
                    yield chunk
                return
            while start < stop:
                await self.wait_until_readable(start, verifier)
                end = min(stop, self._readable_bytes, get_block_stop(start), start + chunk_bytes)
                if (block := self._writer.read_range(start, end)) is not None:
                    yield block
                else:
                    async for chunk in read_from_file(start, end):
                        yield chunk
                start = end

        verifier = self._verifier
        if self._is_closed:
            raise UnavailableError(f"The transfer of segment {self.id} has ended.")
        with contextlib.closing(self._file.duplicate()) as file:
            read_from_file = create_chunk_reader(file, self._run_blocking, chunk_bytes)
            yield follow_chunks, locate_range, prepare_range

    async def publish(self) -> None:
        """Make the verified file visible. It may not survive a power loss."""
        await self._run_blocking(lambda: self._file.publish(self.id))

    async def publish_durably(self, *metadata_writes: Awaitable[None]) -> None:
        """Make the verified file visible and durable.

        `metadata_writes` commit while the file syncs and before it is named, so a named file always has its metadata.
        """

        def publish_and_sync() -> None:
            self._file.publish(self.id)
            self._volume.sync_names([self.id])

        await gather_all(self._run_blocking(self._file.sync), *metadata_writes)
        await self._run_blocking(publish_and_sync)
