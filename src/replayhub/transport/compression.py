"""`Content-Encoding: zstd` for segment transfers. IDs, hashes and stored bytes are those of the decoded segment.

A transfer is compressed only if the link is slow, a sample compresses, and a compression thread is free.
journal/compression.md has the measurements.
"""

import asyncio
import collections
import contextlib
import math
import re
from collections.abc import AsyncIterator, Callable, Iterator

import pyzstd

from replayhub.concurrency import get_time
from replayhub.errors import InvalidRequestError, ReplayHubError, UnreachableError
from replayhub.store.volume import Chunk

ZSTD_ENCODING = "zstd"
DECODED_LENGTH_HEADER = "replayhub-decoded-length"
COMPRESSION_LEVEL = 1
MAX_COMPRESSION_THREAD_COUNT = 2
SAMPLE_BYTES = 32 * 1024
MAX_SAMPLE_FRACTION = 0.8
MAX_WINDOW_LOG = 23  # 8 MiB, as RFC 9659 requires.
DECODED_CHUNK_BYTES = 512 * 1024
SLOW_LINK_BYTES_PER_SECOND = 40_000_000
MIN_MEASURED_BYTES = 4_000_000  # The duration of a smaller transfer is mostly latency.
MEASURED_TRANSFER_COUNT = 4
CLOCK_RESOLUTION_SECONDS = 0.001
COMPRESSION_SUSPENSION_SECONDS = 600.0


class Encoder:
    def __init__(self) -> None:
        self._busy_thread_count = 0

    async def encode_body(
        self, chunks: AsyncIterator[Chunk], size: int, is_link_slow: bool
    ) -> tuple[list[tuple[str, str]], AsyncIterator[Chunk]]:
        """Return the headers and the body with which to send the `size` bytes of `chunks`."""
        identity_headers = [("content-length", str(size)), (DECODED_LENGTH_HEADER, str(size))]
        # An overloaded node makes every link seem slow. Without the thread limit, compression would add to its load.
        if not is_link_slow or self._busy_thread_count >= MAX_COMPRESSION_THREAD_COUNT:
            return identity_headers, chunks
        first_chunk = await anext(chunks, b"")
        chunks = _prepend_chunk(first_chunk, chunks)
        sample = memoryview(first_chunk)[-SAMPLE_BYTES:]  # The header and any short leading columns are not typical.
        if len(pyzstd.compress(sample, COMPRESSION_LEVEL)) > MAX_SAMPLE_FRACTION * len(sample):
            return identity_headers, chunks
        return [("content-encoding", ZSTD_ENCODING), (DECODED_LENGTH_HEADER, str(size))], self._compress_chunks(chunks)

    async def _compress_chunks(self, chunks: AsyncIterator[Chunk]) -> AsyncIterator[Chunk]:
        compressor = pyzstd.ZstdCompressor(COMPRESSION_LEVEL)
        async for chunk in chunks:
            self._busy_thread_count += 1
            try:
                # Each chunk is flushed, so that the receiver's inactivity timeout sees the progress of a slow source.
                block = await asyncio.to_thread(compressor.compress, chunk, compressor.FLUSH_BLOCK)
            finally:
                self._busy_thread_count -= 1
            yield block
        yield compressor.flush()


ENCODER = Encoder()  # The thread limit applies to the whole process.


async def _prepend_chunk(first_chunk: Chunk, chunks: AsyncIterator[Chunk]) -> AsyncIterator[Chunk]:
    yield first_chunk
    async for chunk in chunks:
        yield chunk


def decode_body(
    get_header: Callable[[str], str | None], chunks: AsyncIterator[Chunk]
) -> tuple[int, AsyncIterator[Chunk]]:
    """Return the decoded length and the decoded bytes of a body. Raise ValueError if its headers are unusable."""
    encoding = (get_header("content-encoding") or "identity").lower()
    if encoding not in {"identity", ZSTD_ENCODING}:
        raise ValueError(f"Content-Encoding must be zstd or identity, not {encoding!r:.50}")
    length_header = DECODED_LENGTH_HEADER if encoding == ZSTD_ENCODING else "content-length"
    # A proxy that inspects a body may forward it in chunks, without Content-Length.
    length = get_header(length_header) or get_header(DECODED_LENGTH_HEADER) or ""
    if not re.fullmatch(r"[0-9]{1,20}", length):
        raise ValueError(f"it needs a {length_header.title()} header with a number of bytes")
    return int(length), _decompress_chunks(chunks, int(length)) if encoding == ZSTD_ENCODING else chunks


async def _decompress_chunks(chunks: AsyncIterator[Chunk], size: int) -> AsyncIterator[Chunk]:
    """Decode one frame of exactly `size` bytes. Memory use is independent of `size` and of the compression ratio.

    Any other body raises UnreachableError: the transfer failed, which says nothing about the sender's stored copy.
    """
    decompressor = pyzstd.ZstdDecompressor(option={pyzstd.DParameter.windowLogMax: MAX_WINDOW_LOG})
    message = f"The body is not one zstd frame of {size} decoded bytes"
    decoded_bytes = 0
    async for chunk in chunks:
        while chunk or not (decompressor.needs_input or decompressor.eof):
            try:
                decoded = await asyncio.to_thread(decompressor.decompress, chunk, DECODED_CHUNK_BYTES)
            except (pyzstd.ZstdError, EOFError) as error:
                raise UnreachableError(f"{message}: {error}") from error
            chunk = b""
            decoded_bytes += len(decoded)
            if decoded_bytes > size or decompressor.unused_data:
                raise UnreachableError(f"{message}: it is longer.")
            if decoded:
                yield decoded
    if decoded_bytes < size:
        raise UnreachableError(f"{message}: it stopped after {decoded_bytes}.")


class Transfer:
    def __init__(self) -> None:
        self.decoded_length = 0
        self.wire_bytes = 0
        self.is_complete = False

    async def count_chunks(self, chunks: AsyncIterator[Chunk]) -> AsyncIterator[Chunk]:
        async for chunk in chunks:
            self.wire_bytes += len(chunk)
            self.is_complete = self.wire_bytes == self.decoded_length  # An HTTP client stops at the Content-Length.
            yield chunk
        self.is_complete = True


class LinkMeter:
    """The wire throughput of the latest transfers in one direction of one link."""

    def __init__(self) -> None:
        self._rates: collections.deque[float] = collections.deque(maxlen=MEASURED_TRANSFER_COUNT)
        self._suspension_end_time = -math.inf

    @property
    def is_slow(self) -> bool:
        return bool(self._rates) and max(self._rates) < SLOW_LINK_BYTES_PER_SECOND

    @property
    def should_compress(self) -> bool:
        return self.is_slow and get_time() >= self._suspension_end_time

    @property
    def min_bytes_per_second(self) -> float:
        return min(self._rates, default=0.0)

    @contextlib.contextmanager
    def measure_transfer(self) -> Iterator[Transfer]:
        transfer, start_time = Transfer(), get_time()
        try:
            yield transfer
        except UnreachableError:
            self._rates.clear()  # The retry is then uncompressed, in case a proxy refuses the encoding.
            raise
        except ReplayHubError as error:
            # If a proxy removes a header of the encoding, the receiver finds the request or the segment invalid.
            if isinstance(error, InvalidRequestError) or isinstance(error.__cause__, InvalidRequestError):
                self._suspension_end_time = get_time() + COMPRESSION_SUSPENSION_SECONDS
            raise
        if transfer.is_complete and transfer.decoded_length >= MIN_MEASURED_BYTES:
            self._rates.append(transfer.wire_bytes / max(CLOCK_RESOLUTION_SECONDS, get_time() - start_time))
