"""Times three parallel durable writes of 40 MB under TMPDIR, which is the least that a save on one machine must do."""

import mmap
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from replayhub.store.blocks import BLOCK_BYTES
from replayhub.store.disk import sync_path

FILE_BYTES = 40_001_536  # A multiple of the block size.
COPY_COUNT = 3
SAMPLE_COUNT = 15


def write_durably(path: Path, data: memoryview, flags: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    for offset in range(0, len(data), BLOCK_BYTES):
        os.write(descriptor, data[offset : offset + BLOCK_BYTES])
        os.posix_fadvise(descriptor, offset, BLOCK_BYTES, os.POSIX_FADV_DONTNEED)
    os.fsync(descriptor)
    os.close(descriptor)
    sync_path(path.parent)


def measure_median_seconds(data: memoryview, flags: int) -> float:
    samples = []
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(COPY_COUNT) as executor:
        for sample_index in range(SAMPLE_COUNT):
            paths = [Path(directory, f"{sample_index}-{index}") for index in range(COPY_COUNT)]
            start_time = time.perf_counter()
            list(executor.map(lambda path: write_durably(path, data, flags), paths))
            samples.append(time.perf_counter() - start_time)
    return statistics.median(samples)


if __name__ == "__main__":
    aligned_data = memoryview(mmap.mmap(-1, FILE_BYTES))
    aligned_data[:] = os.urandom(FILE_BYTES)
    modes = {"buffered": 0, "direct": os.O_DIRECT}
    print(*(f"{name}={1000 * measure_median_seconds(aligned_data, flags):.1f}" for name, flags in modes.items()))
