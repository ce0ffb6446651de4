"""Catalogs in temporary directories, and records for them."""

import contextlib
import tempfile
from pathlib import Path

import msgspec
from blake3 import blake3

from benchmarks.scale.history import open_database
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Add, Kind, Prune, Run, create_stream_id, pack_ids


@contextlib.asynccontextmanager
async def open_catalog(path=None):
    with tempfile.TemporaryDirectory() as directory:
        async with open_database(path or Path(directory, "catalog.db")) as database:
            yield Catalog(database)


def get_id(number):
    return blake3(str(number).encode()).hexdigest()


def create_add(segment_id):
    return Add(bytes.fromhex(segment_id), "task", 100, 1, "site", "agent", 0.0)


def create_prune(segment_ids):
    return Prune(pack_ids(segment_ids), "admin", "test", 0.0)


async def merge_records(catalog, origin, records):
    """Put `records` into effect at the end of the stream of `origin`."""
    stream = create_stream_id(origin, Kind.ADD if isinstance(records[0], Add) else Kind.PRUNE)
    bodies = list(map(msgspec.msgpack.encode, records))
    await catalog.merge_runs([Run(stream, catalog.vector.heads.get(stream, 0) + 1, bodies)])


async def list_ids(catalog):
    return sorted([add.id async for page in catalog.iterate_pages() for add in page])
