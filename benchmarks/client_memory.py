"""Times an agent's verified load of a cached 40 MB file, and `ReplayBuffer.sample_rows(256)`. Prints medians in ms."""

import io
import os
import statistics
import tempfile
import timeit
from functools import partial

import numpy as np
from xxhash import xxh3_128_digest

from replayhub import ReplayBuffer
from replayhub.client import resident_memory

FILE_BYTES = 40_000_000


def print_median(label, function):
    print(f"{label}: {1000 * statistics.median(timeit.repeat(function, number=1, repeat=51)):.2f}")


def load_file(path, load, *, is_hashed):
    with io.FileIO(path) as file:
        data = load(file, FILE_BYTES)
    if data is None:
        raise SystemExit("RLIMIT_MEMLOCK is too low for this benchmark.")
    if is_hashed:
        xxh3_128_digest(data)


def main():
    for segment_count in (500, 20_000, 200_000):
        buffer = ReplayBuffer(10**9)
        arrays = {"observation": np.zeros((10, 64), np.uint8), "action": np.arange(10), "reward": np.zeros(10)}
        for index in range(segment_count):
            buffer.add_arrays(str(index), f"task-{index % 3}", f"site-{index % 40}", arrays)
        print_median(f"sample_rows(256), {segment_count} segments", partial(buffer.sample_rows, 256))
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(os.urandom(FILE_BYTES))
        for label, load in (("copy", resident_memory.copy_file), ("lock", resident_memory._map_locked)):
            print_median(label, partial(load_file, file.name, load, is_hashed=False))
            print_median(f"{label} and hash", partial(load_file, file.name, load, is_hashed=True))


if __name__ == "__main__":
    main()
