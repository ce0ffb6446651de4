"""The cache of a site. It decodes each download once, so that all agents can map the segment's file."""

import contextlib
from collections.abc import AsyncIterator, Callable

from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.cache import SegmentCache
from replayhub.store.decompression import decompress_chunks
from replayhub.store.incoming import IncomingSegment
from replayhub.store.small_segments import VerifiedFile, get_decoded_size, verify_decoded


class DecodingCache(SegmentCache):
    on_decoded: Callable[[IncomingSegment], None] | None = None  # Gets a compressed file just before its deletion.

    @contextlib.asynccontextmanager
    async def create_incoming(self, segment_id: str, size: int, segment_size: int) -> AsyncIterator[IncomingSegment]:
        """Fail before the download of a compressed file, unless the decoded segment fits beside it."""
        required_bytes = size + segment_size if size < segment_size else size
        await self.reclaim_space(required_bytes)
        self.files.check_space(required_bytes)
        async with self.files.create_incoming(segment_id, size, StoredFileVerifier) as incoming:
            yield incoming

    def _get_cached_size(self, stored_file: bytes) -> int:
        return get_decoded_size(stored_file)

    def _verify_small_file(self, segment_id: str, stored_file: bytes) -> VerifiedFile:
        return verify_decoded(segment_id, stored_file)

    async def insert(self, incoming: IncomingSegment) -> None:
        """Raise InvalidSegmentError unless the decoded bytes have the ID (R7)."""
        segment_size = incoming.get_header().size
        if incoming.size == segment_size:
            await super().insert(incoming)
            return
        async with (
            self.files.decompression_slots,
            super().create_incoming(incoming.id, segment_size, segment_size) as decoded,
        ):
            with incoming.open_follower(BLOCK_BYTES) as read_chunks:
                async with (
                    contextlib.aclosing(read_chunks(0, incoming.size)) as chunks,
                    contextlib.aclosing(
                        decompress_chunks(chunks, segment_size, self.files.run_blocking)
                    ) as decoded_chunks,
                ):
                    await decoded.receive(decoded_chunks)
            await super().insert(decoded)
            if self.on_decoded:
                self.on_decoded(incoming)
