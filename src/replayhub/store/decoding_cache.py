"""The cache of a site. It keeps stored files, and checks that each decodes to its ID. See journal/decoding-agents.md.

Only the small segments of a batch are kept decoded, because most of them fill few disk blocks in either form.
"""

import functools
import io
import itertools
from collections.abc import Callable, Coroutine
from typing import Any

from replayhub.concurrency import repeat_forever
from replayhub.errors import InvalidSegmentError
from replayhub.segment.header import SegmentHeader
from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.cache import CacheEntry, SegmentCache
from replayhub.store.chunks import ChunkReader, read_range
from replayhub.store.decoded_memory import MIN_SEGMENT_BYTES, DecodedMemory
from replayhub.store.decompression import decompress_into
from replayhub.store.files import SegmentFiles
from replayhub.store.incoming import IncomingSegment
from replayhub.store.small_segments import VerifiedFile, get_decoded_size, verify_decoded

MEMORY_CHECK_INTERVAL_SECONDS = 0.25
MAX_STORED_MEMORY_BYTES = 128 * 1024 * 1024  # Of a file that is read whole. That is as much as a stream's window takes.


class DecodingCache(SegmentCache):
    def __init__(
        self, files: SegmentFiles, get_capacity_bytes: Callable[[], int], check_not_pruned: Callable[[str], None]
    ) -> None:
        super().__init__(files, get_capacity_bytes, check_not_pruned)
        self.memory: DecodedMemory | None = None  # Has the decoded bytes of some entries.
        self.is_unlearned: Callable[[str], bool] = lambda _segment_id: True

    def _get_cached_size(self, stored_file: bytes) -> int:
        return get_decoded_size(stored_file)

    def _verify_small_file(self, segment_id: str, stored_file: bytes) -> VerifiedFile:
        return verify_decoded(segment_id, stored_file)

    async def verify_entry(self, segment_id: str, *, should_decompress: bool = True) -> bool:
        """R7: an agent compares a file only with the hash from this pass, so the pass must cover the ID."""
        return await super().verify_entry(segment_id, should_decompress=should_decompress)

    async def insert(self, incoming: IncomingSegment) -> None:
        """Raise InvalidSegmentError unless the decoded bytes have the ID (R7). Any sender can compute a checksum."""
        header, decoded = incoming.get_header(), None
        if header.size != incoming.size:
            with incoming.open_follower(BLOCK_BYTES) as read_chunks:
                if not (decoded := await self._decode_into_memory(incoming, header, read_chunks)):
                    await self.files.verify_decompressed(incoming.id, header, read_chunks, incoming.size)
        try:
            await super().insert(incoming)
            if decoded and self.memory and incoming.id in self:  # R8: a prune has removed the entry, or will.
                self.memory.insert(incoming.id, decoded)
                decoded = None
        finally:
            if decoded:
                decoded.close()

    async def _decode_into_memory(
        self, incoming: IncomingSegment, header: SegmentHeader, read_chunks: ChunkReader
    ) -> io.FileIO | None:
        """Verify `incoming`, and keep the bytes which that decodes. Return None if it did neither."""
        is_suitable = header.size >= MIN_SEGMENT_BYTES and incoming.size <= MAX_STORED_MEMORY_BYTES
        if not (self.memory and is_suitable and self.is_unlearned(incoming.id)):
            return None
        async with self.files.decompression_slots:
            stored_file = await read_range(read_chunks, 0, incoming.size)
            fill_buffer = functools.partial(_decode_verified, incoming.id, header, stored_file)
            return await self.memory.create_file(header.size, fill_buffer, self.files.run_blocking)

    def get_trusted_entry(self, segment_id: str) -> CacheEntry | None:
        if (entry := super().get_trusted_entry(segment_id)) and self.memory:
            entry.memory = self.memory.get_handle(segment_id)
        return entry

    def list_background_work(self, max_memory_bytes: float) -> list[Coroutine[Any, Any, object]]:
        if not (memory := self.memory):
            return []

        async def release_memory() -> None:
            """Drop the oldest segments if all agents have committed them, or if other programs need the memory."""
            if segment_ids := memory.list_ids():
                memory.reclaim_memory(0)
                memory.discard(itertools.takewhile(lambda key: not self.is_unlearned(key), segment_ids))

        return [memory.serve_requests(max_memory_bytes), repeat_forever(release_memory, MEMORY_CHECK_INTERVAL_SECONDS)]

    def _remove_entry(self, segment_id: str) -> None:
        super()._remove_entry(segment_id)
        if self.memory:
            self.memory.discard([segment_id])


def _decode_verified(segment_id: str, header: SegmentHeader, stored_file: bytes, output: memoryview) -> None:
    decompress_into(segment_id, memoryview(stored_file), output, is_verified=False)
    if output[: len(header.encoded)] != header.encoded:
        raise InvalidSegmentError(f"The header in the preamble of {segment_id} differs from that of the segment.")
