"""Compares the product's stored files with the row-aware codec.

python -m experiments.stored_compression. Times are the least CPU milliseconds of five, for 40 MB.
"""

import time

from experiments.stored_compression import payloads, row_codec
from replayhub.client.compressibility import is_incompressible
from replayhub.deployment.malloc import configure_malloc
from replayhub.segment.encoding import encode_segment
from replayhub.store.zstd_contexts import DECOMPRESSORS, create_compressor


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


def main():
    configure_malloc()
    print("| Payload | Sample says | zstd: ratio | Encode / decode | Row-aware: ratio | Encode / decode |")
    for name in payloads.PAYLOAD_NAMES:
        compare_codecs(name)


if __name__ == "__main__":
    main()
