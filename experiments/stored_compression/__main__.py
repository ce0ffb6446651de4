"""Compares the product's stored files with the row-aware codec, and a site's two ways of caching them.

python -m experiments.stored_compression. Times are the least CPU milliseconds of five, for 40 MB.
"""

import asyncio
import io
import tempfile
import time
from pathlib import Path

from xxhash import xxh3_128_digest

from experiments.stored_compression import payloads, row_codec
from replayhub.client.compressibility import is_incompressible
from replayhub.client.resident_memory import load_resident
from replayhub.concurrency import run_in_thread
from replayhub.deployment.malloc import configure_malloc
from replayhub.segment.encoding import encode_segment
from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.store.cache import SegmentCache
from replayhub.store.decoding_cache import DecodingCache
from replayhub.store.disk import DiskVolume
from replayhub.store.files import SegmentFiles
from replayhub.store.zstd_contexts import DECOMPRESSORS, create_compressor
from tests.harness.stored_files import build_stored_file, iterate_chunks


def measure_call(function):
    """Return the result of `function`, and its least CPU time in milliseconds."""
    durations = []
    for _ in range(5):
        start_time = time.process_time()
        result = function()
        durations.append(time.process_time() - start_time)
    return result, round(1000 * min(durations))


def decompress_frame(frame):
    with DECOMPRESSORS.acquire_context() as decompressor:
        reader = decompressor.stream_reader(frame)
        while reader.read(2 << 20):
            pass


def compare_codecs(name):
    segment = encode_segment(payloads.create_columns(name, seed=7), "task")
    data, compressor = b"".join(segment.buffers), create_compressor()
    frame, encode_ms = measure_call(lambda: compressor.compress(data))
    _, decode_ms = measure_call(lambda: decompress_frame(frame))
    rows, row_encode_ms = measure_call(lambda: row_codec.encode_segment(data))
    decoded, row_decode_ms = measure_call(lambda: row_codec.decode_segment(rows))
    assert decoded == data
    zstd_cells = f"{len(data) / len(frame):.1f} | {encode_ms} / {decode_ms}"
    row_cells = f"{len(data) / len(rows):.1f} | {row_encode_ms} / {row_decode_ms}"
    print(f"| `{name}` | {'raw' if is_incompressible(segment) else 'compress'} | {zstd_cells} | {row_cells} |")


def compare_caches(name, directory):
    segment = encode_segment(payloads.create_columns(name, seed=7), "task")
    data = b"".join(segment.buffers)
    stored = build_stored_file(data, create_compressor().compress(data))
    volume = DiskVolume(directory, is_durable=False)

    async def fill_cache(cache_type):
        volume.delete_files([segment.id])  # ext4 flushes a file that replaces another. The eviction is a real cost.
        cache = cache_type(SegmentFiles(volume, run_in_thread, StoredFileVerifier), lambda: 10**9, lambda _id: None)
        async with cache.create_incoming(segment.id, len(stored)) as incoming:
            await incoming.receive(iterate_chunks(stored, 512 * 1024))
            await cache.insert(incoming)

    def map_file():
        with io.FileIO(volume.get_path(segment.id)) as file:
            xxh3_128_digest(load_resident(file, len(data)))

    def decode_file():
        with DECOMPRESSORS.acquire_context() as decompressor:
            reader = decompressor.stream_reader(Path(volume.get_path(segment.id)).read_bytes(), read_across_frames=True)
            xxh3_128_digest(reader.read(len(data)))

    for label, cache_type, read_file in (("site", DecodingCache, map_file), ("agent", SegmentCache, decode_file)):
        _, site_ms = measure_call(lambda cache_type=cache_type: asyncio.run(fill_cache(cache_type)))
        _, agent_ms = measure_call(read_file)
        print(f"| `{name}` | {label} | {site_ms} | {agent_ms} | {volume.get_status(segment.id).size / 1e6:.1f} |")


def main():
    configure_malloc()
    print("| Payload | Sample says | zstd: ratio | Encode / decode | Row-aware: ratio | Encode / decode |")
    for name in payloads.PAYLOAD_NAMES:
        compare_codecs(name)
    print("| Payload | Decoded by | Site | Each agent | MB written |")
    with tempfile.TemporaryDirectory() as directory:
        for name in ("crop_int16", "crop_float32_normalized"):
            compare_caches(name, Path(directory))


if __name__ == "__main__":
    main()
