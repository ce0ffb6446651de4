"""Measures a site's sampling index on a large catalog. Usage: python -m benchmarks.sampling [SEGMENT_COUNT]"""

import asyncio
import contextlib
import mmap
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.scale.history import build_catalog, open_database
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.group_index import GroupIndex
from replayhub.concurrency import cancel_tasks
from replayhub.errors import UnavailableError
from replayhub.site.delivery.sampling import SegmentSampler
from replayhub.transport.messages.reader import MAX_SAMPLE_COUNT, SampleSegments

STREAM_COUNT = 60


def get_private_bytes() -> int:
    _, resident_count, shared_count, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident_count - shared_count) * mmap.PAGESIZE


async def record_loop_stalls(durations: list[float]) -> None:
    while True:
        start_time = time.perf_counter()
        await asyncio.sleep(0)
        durations.append(time.perf_counter() - start_time)


async def measure_sampler(path: Path) -> None:
    async with open_database(path) as database:
        sampler, stalls, adds = SegmentSampler(catalog := Catalog(database), GroupIndex(catalog)), [0.0], None
        initial_bytes, monitor = get_private_bytes(), asyncio.create_task(record_loop_stalls(stalls))
        while adds is None:
            with contextlib.suppress(UnavailableError):
                adds = await sampler.sample_adds(SampleSegments(1, seed=0))
        await cancel_tasks([monitor])
        print(f"first sample: {sum(stalls):.1f} s; longest event loop stall: {max(stalls) * 1000:.0f} ms")
        print(f"memory, with SQLite's page cache: {(get_private_bytes() - initial_bytes) / 1e6:.0f} MB")
        for count in (16, MAX_SAMPLE_COUNT):
            durations = []
            for seed in range(30):
                start_time = time.perf_counter()
                assert len(await sampler.sample_adds(SampleSegments(count, seed))) == count
                durations.append(1000 * (time.perf_counter() - start_time))
            print(f"sample of {count}: median {statistics.median(durations):.1f} ms, max {max(durations):.1f} ms")


if __name__ == "__main__":
    segment_count = int(sys.argv[1]) if sys.argv[1:] else 2_000_000
    # Another process builds the catalog, so that the index cannot reuse memory that the build has freed.
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(1) as executor:
        catalog_path = executor.submit(build_catalog, Path(directory), segment_count, STREAM_COUNT).result()
        asyncio.run(measure_sampler(catalog_path))
