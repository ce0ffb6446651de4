"""Compressible segments, and stored files that a test builds by itself, valid or not."""

import contextlib
import functools
import itertools

import numpy as np
import zstandard
from blake3 import blake3

from replayhub.errors import InvalidSegmentError
from replayhub.segment.encoding import encode_segment
from replayhub.segment.header import decode_header
from replayhub.segment.stored_file import CHECKSUM_STOP, MAGIC, encode_preamble

_seeds = itertools.count()


def create_transitions(size_bytes=400_000, value_count=4):
    """Return arrays that differ on every call. They shrink about 16 / log2(`value_count`) times."""
    states = np.random.default_rng([1, next(_seeds)]).integers(0, value_count, (size_bytes // 2000 + 1, 1000), np.uint8)
    return {"observation": states[:-1], "next_observation": states[1:], "done": np.arange(len(states) - 1) % 50 == 0}


def serialize_arrays(arrays, task="liver"):
    """Return the ID and the bytes of a segment."""
    segment = encode_segment(arrays, task)
    return segment.id, b"".join(segment.buffers)


def build_stored_file(data, frame=None, *, segment_id=None):
    """Return a file with a valid checksum, whose preamble describes `data`, whatever `frame` holds."""
    segment_id, header = segment_id or blake3(data).hexdigest(), decode_header(data)
    frame = zstandard.compress(data) if frame is None else frame
    checksum = blake3(encode_preamble(segment_id, header)[CHECKSUM_STOP:] + frame).digest()
    return encode_preamble(segment_id, header, checksum) + frame


def decode_stored_file(content):
    """Return the segment in a file of either form. A damaged compressed file is returned as it is."""
    return _decompress_file(content) if content.startswith(MAGIC) else content


@functools.lru_cache(maxsize=256)  # The simulator's oracle reads the same files at every commit.
def _decompress_file(content):
    frame = content[8 + int.from_bytes(content[4:8], "little") :]
    with contextlib.suppress(zstandard.ZstdError, InvalidSegmentError):
        data = zstandard.ZstdDecompressor().decompressobj().decompress(frame)
        if build_stored_file(data, frame) == content:
            return data
    return content


async def iterate_chunks(data, chunk_bytes=300_000):
    for offset in range(0, len(data), chunk_bytes):
        yield data[offset : offset + chunk_bytes]


async def join_chunks(chunks):
    return b"".join([chunk async for chunk in chunks])
