"""Writes a long history straight into hubs' data directories, with the production classes.

Segment number N is always the same valid segment of about 130 bytes, so a scenario can compute any expected ID.
"""

import asyncio
import contextlib
import functools
import io
import itertools
import random
import shutil
import tempfile
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import Database
from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.records import ORIGIN_BITS, Add, Kind, Run, create_stream_id
from replayhub.concurrency import cancel_tasks, run_in_thread
from replayhub.hub.replicas.index import ReplicaState
from replayhub.node.placement import Placement
from replayhub.segment.encoding import encode_segment
from replayhub.store.disk import DiskVolume

TASKS = [f"landmark-{index:02}" for index in range(24)]
BATCH_SIZE = 500_000
FIRST_TIME = 1.7e9
SECONDS_PER_SEGMENT = 1.2

_ZIPF_TASKS = random.Random(0).choices(TASKS, [1 / rank for rank in range(1, len(TASKS) + 1)], k=100_003)


def get_task(number: int) -> str:
    return _ZIPF_TASKS[number % len(_ZIPF_TASKS)]


@functools.cache
def _get_header(task: str) -> bytes:
    return encode_segment({"number": np.zeros(1, "<u8")}, task).header.encoded


def get_content(number: int) -> bytes:
    return _get_header(get_task(number)) + number.to_bytes(8, "little")


def get_segment_id(number: int) -> str:
    return blake3(get_content(number)).hexdigest()


def _encode_add(number: int) -> bytes:
    content, time = get_content(number), FIRST_TIME + number * SECONDS_PER_SEGMENT
    site, agent = f"hospital-{number % 40:02}", f"agent-{number % 3}"
    return msgspec.msgpack.encode(Add(blake3(content).digest(), get_task(number), len(content), 1, site, agent, time))


@contextlib.asynccontextmanager
async def open_database(path: Path) -> AsyncIterator[Database]:
    with contextlib.closing(Database(path, run_in_thread)) as database:
        writer = asyncio.create_task(database.run())
        try:
            yield database
        finally:
            await cancel_tasks([writer])


async def _write_catalog(path: Path, segment_count: int, stream_count: int) -> None:
    generator = random.Random(0)
    boundaries = [segment_count * index // stream_count for index in range(stream_count + 1)]
    async with open_database(path) as database:
        catalog = Catalog(database)
        for first, stop in itertools.pairwise(boundaries):
            stream = create_stream_id(generator.getrandbits(ORIGIN_BITS), Kind.ADD)
            for start in range(first, stop, BATCH_SIZE):
                numbers = range(start, min(stop, start + BATCH_SIZE))
                await catalog.merge_runs([Run(stream, start - first + 1, list(map(_encode_add, numbers)))])
        await catalog.id_index.flush_buffer()
        group_index = GroupIndex(catalog)
        while group_index.is_behind:
            await group_index.index_ahead()


def build_catalog(cache_directory: Path, segment_count: int, stream_count: int) -> Path:
    """Return a database that lists segments 0 to `segment_count` - 1, as written by `stream_count` hub processes."""
    path = cache_directory / f"catalog-{segment_count}-{stream_count}.db"
    if not path.exists():
        cache_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=cache_directory) as directory:
            asyncio.run(_write_catalog(Path(directory, path.name), segment_count, stream_count))
            shutil.move(Path(directory, path.name), path)
    return path


def write_home_replicas(segment_count: int, generations: Mapping[str, int], hub_name: str, data_path: Path) -> None:
    """Give a stopped hub the files of its home segments, with rows that name the other home and its disk generation."""
    volume = DiskVolume(data_path / "segments", is_durable=False)
    placement = Placement(dict.fromkeys(generations, 1))
    rows = []
    for number in range(segment_count):
        if hub_name in (homes := placement.select_homes(segment_id := get_segment_id(number))):
            (partner,) = set(homes) - {hub_name}
            with io.FileIO(volume.prepare_path(segment_id), "w") as file:
                rows.append((bytes.fromhex(segment_id), file.write(get_content(number)), partner, generations[partner]))
    rows.sort()
    sql = (
        "INSERT INTO replicas (id, size, partner, partner_generation, site, agent, state) "
        f"VALUES (?, ?, ?, ?, 'unknown', 'unknown', {ReplicaState.HELD:d})"
    )

    async def write_rows() -> None:
        async with open_database(data_path / "catalog.db") as database:
            await database.execute("DELETE FROM replicas")  # The census has begun to list the files as missing.
            await database.write(lambda transaction: transaction.execute_many(sql, rows))

    asyncio.run(write_rows())
