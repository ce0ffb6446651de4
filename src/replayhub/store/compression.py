"""Compresses a segment into a temporary stored file, unless it does not shrink. See journal/compression.md."""

import contextlib
import functools
import logging
from collections.abc import AsyncIterator

import zstandard
from blake3 import blake3

from replayhub.errors import InvalidSegmentError, StorageFullError
from replayhub.segment.header import MAX_HEADER_BYTES, SegmentHeader, decode_header
from replayhub.segment.stored_file import CHECKSUM_STOP, encode_preamble
from replayhub.store.chunks import UPLOAD_CHUNK_BYTES, ChunkReader, create_chunk_reader, read_range
from replayhub.store.files import SegmentFiles
from replayhub.store.volume import Chunk, DiskError, TemporaryFile
from replayhub.store.zstd_contexts import COMPRESSORS

logger = logging.getLogger(__name__)

MIN_COMPRESSED_SEGMENT_BYTES = 32 * 1024  # Below this, the temporary files cost more than the bytes that are saved.
MAX_STORED_FRACTION = 0.9  # A smaller gain does not pay for decompression at every site.


class _StoredFileWriter:
    """All methods block."""

    def __init__(
        self, segment_id: str, header: SegmentHeader, file: TemporaryFile, compressor: zstandard.ZstdCompressor
    ) -> None:
        self._encode_preamble = functools.partial(encode_preamble, segment_id, header)
        self._file = file
        self._frame = compressor.compressobj(header.size)
        preamble = self._encode_preamble()
        self._hasher = blake3(preamble[CHECKSUM_STOP:])
        self.size = len(preamble)

    def compress_chunk(self, chunk: Chunk) -> None:
        self._append_bytes(self._frame.compress(chunk))

    def finish_file(self) -> None:
        self._append_bytes(self._frame.flush())
        self._file.write(0, self._encode_preamble(self._hasher.digest()))

    def _append_bytes(self, data: bytes) -> None:
        self._file.write(self.size, data)
        self._hasher.update(data)
        self.size += len(data)


@contextlib.asynccontextmanager
async def open_stored_file(
    files: SegmentFiles, segment_id: str, segment_size: int, read_chunks: ChunkReader
) -> AsyncIterator[tuple[int, ChunkReader]]:
    """Yield the size and the bytes of the file that hubs should store. `read_chunks` may follow an arriving segment.

    That is the segment itself if it does not shrink, or if `files` cannot hold the compressed file: P1 needs no space.
    """
    async with contextlib.AsyncExitStack() as stack:
        stored_file = segment_size, read_chunks
        if segment_size >= MIN_COMPRESSED_SEGMENT_BYTES:
            header = await _read_header(segment_id, segment_size, read_chunks)
            try:
                file = await stack.enter_async_context(files.create_temporary_file())
                if size := await _write_stored_file(files, file, segment_id, header, read_chunks):
                    stored_file = size, create_chunk_reader(file, files.run_blocking, UPLOAD_CHUNK_BYTES)
                else:
                    await stack.aclose()
            except (DiskError, StorageFullError) as error:
                logger.warning("Segment %s is sent uncompressed. %s", segment_id, error)
                await stack.aclose()
        yield stored_file


async def _read_header(segment_id: str, segment_size: int, read_chunks: ChunkReader) -> SegmentHeader:
    header = decode_header(await read_range(read_chunks, 0, min(segment_size, MAX_HEADER_BYTES)))
    if header.size != segment_size:
        raise InvalidSegmentError(
            f"Segment {segment_id} has {segment_size} bytes, but its header describes {header.size}."
        )
    return header


async def _write_stored_file(
    files: SegmentFiles, file: TemporaryFile, segment_id: str, header: SegmentHeader, read_chunks: ChunkReader
) -> int | None:
    """Return the size of the file, or None if the segment shrinks too little."""
    with COMPRESSORS.acquire_context() as compressor:
        writer = _StoredFileWriter(segment_id, header, file, compressor)
        async with contextlib.aclosing(read_chunks(0, header.size)) as chunks:
            async for chunk in chunks:
                files.check_space(len(chunk))  # The final size is unknown, and a reservation would block publications.
                await files.run_blocking(functools.partial(writer.compress_chunk, chunk))
        await files.run_blocking(writer.finish_file)
    return writer.size if writer.size < MAX_STORED_FRACTION * header.size else None
