"""Decodes a compressed stored file as a stream. Memory use is bounded by the window, whatever the file declares."""

import contextlib
import functools
from collections.abc import AsyncGenerator, AsyncIterator, Callable

import zstandard

from replayhub.concurrency import BlockingRunner
from replayhub.errors import InvalidSegmentError
from replayhub.segment.header import SegmentHeader
from replayhub.segment.stored_file import CHECKSUM_START, MAGIC
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.volume import Chunk
from replayhub.store.zstd_contexts import DECOMPRESSORS, WINDOW_LOG

VERIFIED_CHUNK_BYTES = 512 * 1024  # It is hashed while it is in the CPU's cache.
MAX_CHUNKS_PER_CALL = 128  # Bounds the time of a thread call, which a cancellation must await.


class _StreamDecoder:
    """It is also the non-blocking file from which zstandard reads. Only that interface bounds the output of a call."""

    def __init__(self, decompressor: zstandard.ZstdDecompressor, segment_size: int) -> None:
        self.next_chunk: Chunk | None = None  # An empty chunk ends the file.
        self._reader = decompressor.stream_reader(self, read_across_frames=True)  # type: ignore[arg-type]
        self._segment_size = segment_size
        self._decoded_bytes = 0

    def read(self, _size: int) -> Chunk:
        if (chunk := self.next_chunk) is None:
            raise BlockingIOError  # `read1` reads only while it has no output, so it can be repeated.
        self.next_chunk = None
        return chunk

    def decode_chunk(self, max_bytes: int) -> bytes:
        """Block to return the next bytes, or none at the end. Raise BlockingIOError if `next_chunk` must be set."""
        try:
            decoded = self._reader.read1(max_bytes)
        except zstandard.ZstdError as error:
            raise InvalidSegmentError(f"The compressed file cannot be decoded: {error}.") from error
        self._decoded_bytes += len(decoded)
        if self._decoded_bytes > self._segment_size or (not decoded and self._decoded_bytes < self._segment_size):
            raise InvalidSegmentError(
                f"The compressed file does not decode to its declared {self._segment_size} bytes."
            )
        return decoded


async def _run_decoder(
    decode: Callable[[_StreamDecoder], Chunk],
    chunks: AsyncIterator[Chunk],
    segment_size: int,
    run_blocking: BlockingRunner,
) -> AsyncGenerator[Chunk, None]:
    """Yield the results of `decode` until one is empty, and supply it with `chunks`."""
    with DECOMPRESSORS.acquire_context() as decompressor:
        decoder = _StreamDecoder(decompressor, segment_size)
        decoder.next_chunk = await _read_nonempty_chunk(chunks)
        while True:
            try:
                decoded = await run_blocking(functools.partial(decode, decoder))
            except BlockingIOError:
                decoder.next_chunk = await _read_nonempty_chunk(chunks)
                continue
            if not decoded:
                return
            yield decoded


def decompress_chunks(
    chunks: AsyncIterator[Chunk], segment_size: int, run_blocking: BlockingRunner
) -> AsyncGenerator[Chunk, None]:
    """Yield the decoded bytes of a whole compressed file, or raise InvalidSegmentError. The caller verifies them."""
    return _run_decoder(lambda decoder: decoder.decode_chunk(BLOCK_BYTES), chunks, segment_size, run_blocking)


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
        verifier = SegmentVerifier(segment_id, len(output), has_xxh3=False)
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
    verifier = SegmentVerifier(segment_id, header.size, has_xxh3=False)

    def hash_available(decoder: _StreamDecoder) -> Chunk:
        """One thread call takes all bytes that have arrived: each call costs several iterations of the event loop."""
        for _ in range(MAX_CHUNKS_PER_CALL):
            if not (decoded := decoder.decode_chunk(VERIFIED_CHUNK_BYTES)):
                break
            verifier.update(decoded)
        return decoded

    async with contextlib.aclosing(_run_decoder(hash_available, chunks, header.size, run_blocking)) as steps:
        async for _ in steps:
            pass
    if verifier.finish() != header:  # The schemas have checked only the preamble's copy.
        raise InvalidSegmentError(f"The header in the preamble of {segment_id} differs from that of the segment.")
