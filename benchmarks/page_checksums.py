"""Times catalog writes, lookups and opening: `python -m benchmarks.page_checksums DIRECTORY [RECORD_COUNT]`.

It also runs on release 0.1.0, which has no page checksums. DIRECTORY must not exist, and keeps the catalog.
"""

import asyncio
import random
import statistics
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.scale.history import open_database
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Add, Kind, Run, create_stream_id

BATCH_SIZE = 1000


async def measure_catalog(path, record_count):
    generator, stream, segment_ids = random.Random(0), create_stream_id(1, Kind.ADD), []

    async def measure_merge(add_count):
        adds = [Add(generator.randbytes(32), "liver", 40_000_000, 1, "site", "agent", 0.0) for _ in range(add_count)]
        run = Run(stream, len(segment_ids) + 1, list(map(msgspec.msgpack.encode, adds)))
        segment_ids.extend(add.id for add in adds)
        start_time = time.perf_counter()
        await catalog.merge_runs([run])
        return time.perf_counter() - start_time

    async with open_database(path) as database:
        catalog = Catalog(database)
        seconds = sum([await measure_merge(BATCH_SIZE) for _ in range(record_count // BATCH_SIZE)])
        print(f"bulk merge: {record_count / seconds:.0f} records/s")
        print(f"median commit: {1e3 * statistics.median([await measure_merge(1) for _ in range(500)]):.2f} ms")
    start_time = time.perf_counter()
    async with open_database(path) as database:
        catalog = Catalog(database)
        print(f"opening {path.stat().st_size / 1e6:.1f} MB: {1e3 * (time.perf_counter() - start_time):.0f} ms")
        sample, start_time = generator.choices(segment_ids, k=20_000), time.perf_counter()
        assert [catalog.get_add(segment_id).id for segment_id in sample] == sample
        print(f"random lookup: {1e6 * (time.perf_counter() - start_time) / len(sample):.1f} us")


if __name__ == "__main__":
    Path(sys.argv[1]).mkdir()
    asyncio.run(measure_catalog(Path(sys.argv[1], "catalog.db"), int(sys.argv[2]) if sys.argv[2:] else 200_000))
