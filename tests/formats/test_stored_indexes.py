"""The indexes that a release stored in its catalog are used as they are. `write_index_fixture.py` wrote them."""

import shutil
from collections import Counter
from pathlib import Path

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.group_index import GroupIndex
from replayhub.hub.quorum.vote_register import VoteRegister
from replayhub.hub.retention.usage_index import UsageIndex
from tests.catalog.helpers import get_id, open_catalog
from tests.formats.write_index_fixture import ADD_COUNT, BALLOT, PRUNED_COUNT, create_numbered_add
from tests.harness.coroutines import run_async

LIVE_ADDS = list(map(create_numbered_add, range(PRUNED_COUNT, ADD_COUNT)))


def open_fixture(directory):
    shutil.unpack_archive(Path(__file__).with_name("indexes-4.zip"), directory)
    return open_catalog(directory / "catalog.db")


@run_async
async def test_buffered_index_entries_are_found_before_and_after_their_flush(tmp_path):
    async with open_fixture(tmp_path) as catalog:
        assert catalog.database.query("SELECT count(*) FROM id_index_deletions") == [(PRUNED_COUNT,)]
        for buffered_count in (ADD_COUNT + PRUNED_COUNT, 0):
            assert catalog.id_index.buffered_count == buffered_count
            lookup = catalog.look_up(map(get_id, range(ADD_COUNT)))
            assert lookup.adds.keys() == {add.id for add in LIVE_ADDS}
            assert lookup.prunes.keys() == set(map(get_id, range(PRUNED_COUNT)))
            await catalog.id_index.flush_buffer()


@run_async
async def test_stored_blocks_give_groups_and_usage_without_reading_an_add(tmp_path, monkeypatch):
    monkeypatch.delattr(UsageIndex, "_read_entries")
    async with open_fixture(tmp_path) as catalog:
        monkeypatch.setattr(catalog, "read_sorted_adds", None)
        groups = await GroupIndex(catalog).list_segments()
        expected_counts = Counter((add.task, add.site) for add in LIVE_ADDS)
        assert {group: len(positions) for group, positions in groups.items()} == expected_counts
        usage_index = UsageIndex(catalog)
        async with usage_index.hold_current():
            ages_and_sizes = [
                (time, size) for time, _, size in usage_index.iterate_by_age(BitMap64().union(*groups.values()))
            ]
        assert ages_and_sizes == [(add.time, add.size) for add in LIVE_ADDS]


@run_async
async def test_vote_on_a_cap_prune_is_kept(tmp_path):
    async with open_fixture(tmp_path) as catalog:
        vote = VoteRegister(catalog.database).get_vote()
    assert (vote.promised_ballot, vote.accepted_ballot, vote.accepted_ids) == (BALLOT, BALLOT, [get_id(PRUNED_COUNT)])
