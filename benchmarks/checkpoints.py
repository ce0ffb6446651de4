"""Times `torch.save` of a full `ReplayBuffer`, twice with one new segment in between, and its load. Prints JSON."""

import argparse
import json
import os
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import torch

from replayhub import ReplayBuffer


def save_state(buffer, path):
    start_time = time.perf_counter()
    torch.save(buffer.state_dict(), path)
    with path.open("rb") as file:
        os.fsync(file.fileno())
    return round(time.perf_counter() - start_time, 3)


def get_peak_bytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buffer-mb", type=int, default=2000)
    parser.add_argument("--segment-kb", type=int, default=40_000)
    parser.add_argument("--columns", type=Path, help="An npz file to use for every segment, instead of random bytes.")
    parser.add_argument("--directory", action="store_true", help="Give the buffer a directory.")
    arguments = parser.parse_args()
    random_columns = {"value": np.random.default_rng().integers(256, size=(arguments.segment_kb, 1000), dtype=np.uint8)}
    columns = dict(np.load(arguments.columns)) if arguments.columns else random_columns
    with tempfile.TemporaryDirectory() as directory:
        options = {"directory": Path(directory, "buffer")} if arguments.directory else {}
        buffer, path = ReplayBuffer(arguments.buffer_mb * 10**6, **options), Path(directory, "checkpoint.pt")
        for index in range(buffer.max_bytes // sum(column.nbytes for column in columns.values())):
            buffer.add_arrays(str(index), f"task-{index % 4}", "site", columns)
        initial_bytes, result = get_peak_bytes(), {"first_seconds": save_state(buffer, path)}
        result["extra_memory_ratio"] = round((get_peak_bytes() - initial_bytes) / buffer.byte_count, 3)
        buffer.add_arrays("new", "task-0", "site", columns)
        result["next_seconds"] = save_state(buffer, path)
        row_count, buffer = len(buffer), ReplayBuffer(buffer.max_bytes, **options)
        start_time = time.perf_counter()
        buffer.load_state_dict(torch.load(path, weights_only=True))
        assert len(buffer) == row_count
        print(json.dumps(result | {"load_seconds": round(time.perf_counter() - start_time, 3)}))


if __name__ == "__main__":
    main()
