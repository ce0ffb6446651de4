import asyncio
import io
import random
import tracemalloc

import numpy as np
import pytest
import zstandard

from replayhub.client.compressibility import is_incompressible
from replayhub.concurrency import run_in_thread
from replayhub.errors import InvalidSegmentError, StorageFullError
from replayhub.segment.encoding import encode_segment
from replayhub.segment.header import decode_header
from replayhub.segment.stored_file import StoredFileVerifier, decode_stored_header
from replayhub.store import zstd_contexts
from replayhub.store.compression import open_stored_file
from replayhub.store.decompression import decompress_chunks, verify_decompressed
from replayhub.store.disk import DiskTemporaryFile, DiskVolume
from replayhub.store.files import SegmentFiles
from replayhub.store.zstd_contexts import WINDOW_LOG
from tests.harness.stored_files import (
    build_stored_file,
    create_transitions,
    iterate_chunks,
    join_chunks,
    serialize_arrays,
)

SEGMENT_ID, DATA = serialize_arrays(create_transitions(5_000_000))
FRAME = zstandard.compress(DATA)


def create_random_rows(row_count, row_bytes=1000):
    return np.random.default_rng(row_count).integers(0, 256, (row_count, row_bytes), np.uint8)


@pytest.fixture
def files(tmp_path):
    return SegmentFiles(DiskVolume(tmp_path, is_durable=True), run_in_thread)


def compress_arrays(files, arrays):
    """Return the segment and its stored file."""
    segment_id, data = serialize_arrays(arrays)

    def read_chunks(start, stop):
        return iterate_chunks(data[start:stop])

    async def read_stored_file():
        async with open_stored_file(files, segment_id, len(data), read_chunks) as (size, read_stored):
            return await join_chunks(read_stored(0, size))

    stored = asyncio.run(read_stored_file())
    assert not list((files.volume.root / "tmp").iterdir())
    assert verify_checksum(segment_id, stored) == decode_header(data)
    return data, stored


def verify_checksum(segment_id, stored, chunk_bytes=300_000):
    verifier = StoredFileVerifier(segment_id, len(stored))
    for offset in range(0, len(stored), chunk_bytes):
        verifier.update(stored[offset : offset + chunk_bytes])
    return verifier.finish()


def decompress_file(stored, size, chunk_bytes=300_000):
    return asyncio.run(join_chunks(decompress_chunks(iterate_chunks(stored, chunk_bytes), size, run_in_thread)))


def test_stored_file_is_standard_zstd(files):
    data, stored = compress_arrays(files, create_transitions(5_000_000))
    assert len(stored) < len(data) / 5
    assert zstandard.ZstdDecompressor().stream_reader(io.BytesIO(stored), read_across_frames=True).read() == data
    assert decompress_file(stored, len(data)) == data
    assert decode_stored_header(stored) == decode_header(data)


@pytest.mark.parametrize(("row_count", "row_bytes"), [(10_000, 1000), (30, 300_000), (40, 1000)])
def test_column_that_repeats_another_is_found_although_neither_shrinks(files, row_count, row_bytes):
    states = create_random_rows(row_count + 1, row_bytes)
    arrays = {"observation": states[:-1], "next_observation": states[1:]}
    data, stored = compress_arrays(files, arrays)
    assert not is_incompressible(encode_segment(arrays, "liver"))
    assert len(stored) < 0.55 * len(data)


def test_random_bytes_stay_raw(files):
    arrays = {"observation": create_random_rows(10_000), "next_observation": create_random_rows(10_001)[1:]}
    data, stored = compress_arrays(files, arrays := arrays | {"reward": np.zeros(10_000)})
    assert stored == data
    assert is_incompressible(encode_segment(arrays, "liver"))


def test_segment_stays_raw_if_only_its_sample_shrinks(files):
    rows = create_random_rows(5000)
    rows[:100] = 0
    data, stored = compress_arrays(files, {"observation": rows})
    assert stored == data
    assert not is_incompressible(encode_segment({"observation": rows}, "liver"))


def test_tiny_segment_stays_raw(files):
    data, stored = compress_arrays(files, {"observation": np.zeros(10_000, np.uint8)})
    assert stored == data


@pytest.mark.parametrize("fault", ["reserve", "write"])
def test_segment_stays_raw_on_a_full_disk(files, monkeypatch, fault):
    def refuse_write(*_arguments):
        raise StorageFullError("The disk is full.")

    if fault == "reserve":
        monkeypatch.setattr(files.volume, "get_free_bytes", lambda: 1_000_000)
    else:
        monkeypatch.setattr(DiskTemporaryFile, "write", refuse_write)
    data, stored = compress_arrays(files, create_transitions())
    assert stored == data


@pytest.mark.parametrize("chunk_bytes", [1, 7, 39, 41, 10**6])
def test_checksum_and_decoding_are_independent_of_chunk_boundaries(chunk_bytes):
    segment_id, data = serialize_arrays(create_transitions(6000))
    stored = build_stored_file(data)
    assert verify_checksum(segment_id, stored, chunk_bytes) == decode_header(data)
    assert decompress_file(stored, len(data), chunk_bytes) == data


def test_checksum_covers_every_byte():
    segment_id, data = serialize_arrays(create_transitions(4000))
    stored, generator = build_stored_file(data), random.Random(0)
    for offset in range(len(stored)):
        damaged = bytearray(stored)
        damaged[offset] ^= 1 << generator.randrange(8)
        for content in (damaged, stored[:offset]):
            with pytest.raises(InvalidSegmentError):
                verify_checksum(segment_id, content)


def test_checksum_refuses_the_file_of_another_segment():
    with pytest.raises(InvalidSegmentError, match="not that of segment"):
        verify_checksum("0" * 64, build_stored_file(DATA))


def test_compressed_file_must_be_smaller_than_its_segment():
    segment_id, data = serialize_arrays({"observation": create_random_rows(10)})
    with pytest.raises(InvalidSegmentError, match="and its segment"):
        verify_checksum(segment_id, build_stored_file(data))


@pytest.mark.parametrize("chunk_bytes", [1000, 10**7])
@pytest.mark.parametrize(
    "frame",
    [
        b"",
        FRAME[:-20],
        FRAME * 2,
        FRAME + b"trailing bytes",
        b"not zstd",
        zstandard.compress(DATA[:-1] + bytes([DATA[-1] ^ 1])),
    ],
    ids=["empty", "truncated", "two-frames", "trailing-bytes", "other-format", "other-content"],
)
def test_invalid_frame_with_a_valid_checksum_is_refused(frame, chunk_bytes):
    stored = build_stored_file(DATA, frame)
    header = verify_checksum(SEGMENT_ID, stored)
    with pytest.raises(InvalidSegmentError):
        asyncio.run(verify_decompressed(SEGMENT_ID, header, iterate_chunks(stored, chunk_bytes), run_in_thread))


def test_preamble_cannot_hide_the_real_header_from_the_schemas():
    allowed_data = serialize_arrays({"allowed": np.zeros(50_000)})[1]
    segment_id, data = serialize_arrays({"patient": np.zeros(50_000)})
    stored = build_stored_file(allowed_data, zstandard.compress(data), segment_id=segment_id)
    header = verify_checksum(segment_id, stored)
    with pytest.raises(InvalidSegmentError, match="differs from that of the segment"):
        asyncio.run(verify_decompressed(segment_id, header, iterate_chunks(stored), run_in_thread))


def test_decoding_stops_at_the_declared_size_within_bounded_memory():
    compressor = zstandard.ZstdCompressor().compressobj()
    frame = b"".join(compressor.compress(bytes(2**20)) for _ in range(300)) + compressor.flush()
    tracemalloc.start()
    try:
        with pytest.raises(InvalidSegmentError, match="declared 5000000 bytes"):
            decompress_file(frame, 5_000_000)
        assert tracemalloc.get_traced_memory()[1] < 20_000_000
    finally:
        tracemalloc.stop()


def test_oversized_window_is_refused():
    parameters = zstandard.ZstdCompressionParameters(window_log=WINDOW_LOG + 1)
    compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    with pytest.raises(InvalidSegmentError, match="memory"):
        decompress_file(compressor.compress(b"x") + compressor.flush(), 1)


def test_volume_of_a_site_refuses_a_compressed_file(files):
    async def receive_file():
        async with files.create_incoming(SEGMENT_ID, len(stored)) as incoming:
            await incoming.receive(iterate_chunks(stored))

    stored = build_stored_file(DATA)
    with pytest.raises(InvalidSegmentError, match="Not a valid segment"):
        asyncio.run(receive_file())


def test_pool_keeps_its_last_context_only_while_it_is_in_use(monkeypatch):
    pool = zstd_contexts.ContextPool(object)

    def release_and_acquire():
        pool.release_oldest()
        with pool.acquire_context() as context:
            return context

    context = release_and_acquire()
    assert release_and_acquire() is context
    monkeypatch.setattr(zstd_contexts, "MAX_IDLE_SECONDS", 0.0)
    assert release_and_acquire() is not context
