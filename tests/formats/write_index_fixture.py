"""`python -m tests.formats.write_index_fixture NAME` adds a catalog with the rows that only large networks store.

Those are the blocks of the group and usage indexes, an unflushed bulk load and prune, and a vote on a cap prune.
"""

import asyncio
import shutil
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.records import Add
from replayhub.hub.quorum.vote_register import VoteRegister
from replayhub.hub.retention.usage_index import UsageIndex
from tests.catalog.helpers import create_prune, get_id, merge_records, open_catalog

ADD_COUNT, PRUNED_COUNT = 600, 200
BALLOT = (3, 7)


def create_numbered_add(number):
    task, site = ("liver", "spleen")[number % 2], f"site-{number % 3}"
    return Add(bytes.fromhex(get_id(number)), task, 1000 + number, 1, site, "agent", 1.7e9 + number)


async def write_catalog(path):
    async with open_catalog(path) as catalog:
        group_index, usage_index = GroupIndex(catalog), UsageIndex(catalog)
        with patch("replayhub.catalog.catalog.MIN_BULK_ID_COUNT", ADD_COUNT):
            await merge_records(catalog, 1, list(map(create_numbered_add, range(ADD_COUNT))))
        await group_index.index_ahead()
        async with usage_index.hold_current():
            await usage_index._store_blocks()
        await merge_records(catalog, 1, [create_prune(list(map(get_id, range(PRUNED_COUNT))))])
        await VoteRegister(catalog.database).cast_vote(BALLOT, [get_id(PRUNED_COUNT)])


def write_fixture(name):
    if (archive_path := Path(__file__).with_name(f"{name}.zip")).exists():
        sys.exit(f"{archive_path} exists, and later releases must keep opening it. Choose another name.")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(write_catalog(Path(directory, "catalog.db")))
        shutil.make_archive(str(archive_path.with_name(name)), "zip", directory)


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])
