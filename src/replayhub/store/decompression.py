"""Decodes a compressed stored file as a stream. Memory use is bounded by the window, whatever the file declares."""

import contextlib
import functools
from collections.abc import AsyncGenerator, AsyncIterator

import zstandard

from replayhub.concurrency import BlockingRunner, gather_all
from replayhub.errors import InvalidSegmentError
from replayhub.segment.header import SegmentHeader
from replayhub.segment.stored_file import CHECKSUM_START, MAGIC
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.volume import Chunk
from replayhub.store.zstd_contexts import DECOMPRESSORS, WINDOW_LOG


class _ChunkSource:
    """A non-blocking file from which zstandard reads. Only its reader interface bounds the output of a call."""

    def __init__(self) -> None:
        self.next_chunk: Chunk | None = None  # An empty chunk ends the file.

    def read(self, _size: int) -> Chunk:
        if (chunk := self.next_chunk) is None:
            raise BlockingIOError  # `read1` reads only while it has no output, so it can be repeated.
        self.next_chunk = None
        return chunk


async def decompress_chunks(
    chunks: AsyncIterator[Chunk], segment_size: int, run_blocking: BlockingRunner
) -> AsyncGenerator[Chunk, None]:
    """Yield the decoded bytes of a whole compressed file, or raise InvalidSegmentError. The caller verifies them."""
    source, decoded_bytes = _ChunkSource(), 0
    with DECOMPRESSORS.acquire_context() as decompressor:
        reader = decompressor.stream_reader(source, read_across_frames=True)  # type: ignore[arg-type]
        while True:
            try:
                decoded = await run_blocking(functools.partial(reader.read1, BLOCK_BYTES))
            except BlockingIOError:
                source.next_chunk = await _read_nonempty_chunk(chunks)
                continue
            except zstandard.ZstdError as error:
                raise InvalidSegmentError(f"The compressed file cannot be decoded: {error}.") from error
            decoded_bytes += len(decoded)
            if decoded_bytes > segment_size or (not decoded and decoded_bytes < segment_size):
                raise InvalidSegmentError(f"The compressed file does not decode to its declared {segment_size} bytes.")
            if not decoded:
                return
            yield decoded


def decompress_bytes(stored_file: bytes, max_bytes: int) -> bytes:
    """Block to decode a small compressed file, up to one byte beyond `max_bytes`. The caller verifies the result."""
    decompressor = zstandard.ZstdDecompressor(max_window_size=1 << WINDOW_LOG)  # The pool is not safe in threads.
    try:
        return decompressor.stream_reader(stored_file, read_across_frames=True).read(max_bytes + 1)
    except zstandard.ZstdError as error:
        raise InvalidSegmentError(f"The compressed file cannot be decoded: {error}.") from error


def decompress_into(segment_id: str, stored_file: memoryview, output: memoryview, *, is_verified: bool) -> memoryview:
    """Block to fill `output` with the segment, and return it. Raise InvalidSegmentError unless it has the ID (R7).

    `is_verified` means that a site has decoded the same bytes to the ID. That spares the hash if one window spans
    the segment. A match beyond a smaller window could give other bytes here than in a stream, which reuses its buffer.
    """
    frames = stored_file[CHECKSUM_START + int.from_bytes(stored_file[len(MAGIC) : CHECKSUM_START], "little") :]
    decompressor = zstandard.ZstdDecompressor(max_window_size=1 << WINDOW_LOG)
    try:
        # With all input and output in one call, zstd uses `output` as its window, and so copies nothing.
        reader = decompressor.stream_reader(frames, read_across_frames=True)
        if reader.readinto(output) < len(output) or reader.read(1):
            raise InvalidSegmentError(f"The compressed file does not decode to its declared {len(output)} bytes.")
        first_frame = zstandard.get_frame_parameters(frames)
    except zstandard.ZstdError as error:
        raise InvalidSegmentError(f"The compressed file cannot be decoded: {error}.") from error
    if not (is_verified and len(output) == first_frame.content_size <= first_frame.window_size):
        verifier = SegmentVerifier(segment_id, len(output))
        verifier.update(output)
        verifier.finish()
    return output


async def _read_nonempty_chunk(chunks: AsyncIterator[Chunk]) -> Chunk:
    async for chunk in chunks:
        if chunk:
            return chunk
    return b""


async def verify_decompressed(
    segment_id: str, header: SegmentHeader, chunks: AsyncIterator[Chunk], run_blocking: BlockingRunner
) -> None:
    """Raise InvalidSegmentError unless a compressed file decodes to `segment_id`, with its preamble's `header`."""
    verifier = SegmentVerifier(segment_id, header.size)
    async with contextlib.aclosing(decompress_chunks(chunks, header.size, run_blocking)) as decoded_chunks:
        chunk = await anext(decoded_chunks, None)
        while chunk is not None:  # One thread hashes a chunk while another decodes the next.
            hashing = run_blocking(functools.partial(verifier.update, chunk))
            _, chunk = await gather_all(hashing, anext(decoded_chunks, None))
    if verifier.finish() != header:  # The schemas have checked only the preamble's copy.
        raise InvalidSegmentError(f"The header in the preamble of {segment_id} differs from that of the segment.")
