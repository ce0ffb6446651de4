"""Decides from a sample whether a segment shrinks, so that the site can upload one that does not while it arrives.

The site cannot decide that early: a column that repeats the first one starts in the middle of the stream.
"""

from replayhub.segment.encoding import EncodedSegment
from replayhub.store.compression import MAX_STORED_FRACTION, MIN_COMPRESSED_SEGMENT_BYTES
from replayhub.store.zstd_contexts import create_compressor

SAMPLE_FRACTION = 1 / 128
MIN_SAMPLE_BYTES = 64 * 1024
MAX_SAMPLE_BYTES = 4 * 1024 * 1024
MIN_SAMPLE_ROW_COUNT = 4  # `next_observation` repeats `observation` one row later.


def is_incompressible(segment: EncodedSegment) -> bool:
    """Compress the same first rows of all columns together."""
    if segment.size < MIN_COMPRESSED_SEGMENT_BYTES:
        return True
    fraction = max(SAMPLE_FRACTION, MIN_SAMPLE_BYTES / segment.size, MIN_SAMPLE_ROW_COUNT / segment.header.row_count)
    fraction = min(fraction, MAX_SAMPLE_BYTES / segment.size)
    sample = b"".join(buffer[: int(fraction * len(buffer))] for buffer in segment.buffers)
    return len(create_compressor().compress(sample)) >= MAX_STORED_FRACTION * len(sample)
