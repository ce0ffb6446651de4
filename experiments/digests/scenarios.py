"""Each scenario changes two copies of one catalog, and returns the positions at which they then differ."""

import asyncio
import contextlib

import msgspec

from benchmarks.scale.history import open_database
from replayhub.catalog import rows
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import Transaction
from replayhub.catalog.page_checksums import open_connection
from replayhub.catalog.records import Add, Run

HUB_COUNT_PER_SIDE = 3


def create_body(generator):
    return msgspec.msgpack.encode(Add(generator.randbytes(32), "landmark-00", 130, 1, "hospital-00", "agent-0", 0.0))


def partition_catalogs(paths, difference_count, generator):
    run_length, positions = difference_count // (2 * HUB_COUNT_PER_SIDE), set()

    async def append_records(side_index, path):
        async with open_database(path) as database:
            catalog = Catalog(database)
            for stream, head in sorted(catalog.vector.heads.items())[side_index::2][:HUB_COUNT_PER_SIDE]:
                await catalog.merge_runs([Run(stream, head + 1, [create_body(generator) for _ in range(run_length)])])
                positions.update(catalog.get_positions(stream, head + 1, head + run_length))

    for side_index, path in enumerate(paths):
        asyncio.run(append_records(side_index, path))
    return positions


@contextlib.contextmanager
def edit_random_rows(path, row_count, generator):
    with contextlib.closing(open_connection(path)) as connection, connection:
        yield connection, generator.sample(connection.execute("SELECT position FROM records").get, row_count)


def damage_rows(paths, difference_count, generator):
    """Delete half of the rows, and overwrite the bodies of the others."""
    with edit_random_rows(paths[0], difference_count, generator) as (connection, positions):
        connection.executemany("DELETE FROM records WHERE position = ?", zip(positions[::2]))
        for position in positions[1::2]:
            connection.execute("UPDATE records SET body = ? WHERE position = ?", (create_body(generator), position))
    return set(positions)


def miswrite_rows(paths, difference_count, generator):
    """Store wrong bodies with valid checksums, as a bug or faulty memory would."""
    with edit_random_rows(paths[0], difference_count, generator) as (connection, positions):
        rows.write_bodies(Transaction(connection, None), {position: create_body(generator) for position in positions})
    return set(positions)


SCENARIOS = {"partition": partition_catalogs, "damaged": damage_rows, "miswritten": miswrite_rows}
