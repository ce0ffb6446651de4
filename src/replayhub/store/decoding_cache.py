"""The cache of a site. It keeps stored files, and checks that each decodes to its ID. See journal/decoding-agents.md.

Only the small segments of a batch are kept decoded, because most of them fill few disk blocks in either form.
"""

from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.cache import SegmentCache
from replayhub.store.incoming import IncomingSegment
from replayhub.store.small_segments import VerifiedFile, get_decoded_size, verify_decoded


class DecodingCache(SegmentCache):
    def _get_cached_size(self, stored_file: bytes) -> int:
        return get_decoded_size(stored_file)

    def _verify_small_file(self, segment_id: str, stored_file: bytes) -> VerifiedFile:
        return verify_decoded(segment_id, stored_file)

    async def verify_entry(self, segment_id: str, *, should_decompress: bool = True) -> bool:
        """R7: an agent compares a file only with the hash from this pass, so the pass must cover the ID."""
        return await super().verify_entry(segment_id, should_decompress=should_decompress)

    async def insert(self, incoming: IncomingSegment) -> None:
        """Raise InvalidSegmentError unless the decoded bytes have the ID (R7). Any sender can compute a checksum."""
        if (header := incoming.get_header()).size != incoming.size:
            with incoming.open_follower(BLOCK_BYTES) as read_chunks:
                await self.files.verify_decompressed(incoming.id, header, read_chunks, incoming.size)
        await super().insert(incoming)
