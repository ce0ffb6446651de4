"""A bulk load buffers its index entries, and no lookup can tell."""

import asyncio
import random
from unittest import mock

import msgspec
import pytest

from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.records import Kind, create_stream_id
from replayhub.catalog.rows import get_prefixes
from replayhub.catalog.view import Totals
from replayhub.concurrency import cancel_tasks
from replayhub.errors import SegmentPrunedError, StorageFullError
from tests.catalog.helpers import create_add, create_prune, get_id, list_ids, merge_records, open_catalog
from tests.harness.coroutines import run_async

IDS = [get_id(number) for number in range(150)] + ["ab" * 31 + f"{number:02}" for number in range(4)]
IDS += ["00" * 32, "ff" * 32]


@pytest.fixture(autouse=True)
def shrink_batches(monkeypatch):
    monkeypatch.setattr("replayhub.catalog.catalog.MIN_BULK_ID_COUNT", 3)
    monkeypatch.setattr("replayhub.catalog.id_index.FLUSH_SLICE_SIZE", 8)
    monkeypatch.setattr("replayhub.catalog.id_index.DELETED_ROWS_PER_COMMIT", 1)
    monkeypatch.setattr("replayhub.catalog.sorted_runs.MAX_RUN_ENTRY_COUNT", 16)


def count_rows(catalog, table):
    return catalog.database.query(f"SELECT count(*) FROM {table}")[0][0]


@pytest.mark.parametrize("seed", range(6))
@run_async
async def test_lookups_are_exact_during_merges_interrupted_flushes_and_restarts(tmp_path, seed):
    generator, added_ids, pruned_ids, pruned_entry_count = random.Random(seed), [], set(), 0
    for _ in range(5):
        async with open_catalog(tmp_path / "catalog.db") as catalog:
            flush = None
            for _ in range(6):
                merges = []
                for origin in range(3):  # These merges share one commit.
                    segment_ids = generator.sample(IDS, generator.randint(1, 8))
                    if generator.random() < 0.7:
                        merges.append(merge_records(catalog, origin, list(map(create_add, segment_ids))))
                        added_ids += segment_ids
                    else:
                        merges.append(merge_records(catalog, origin, [create_prune(segment_ids)]))
                        pruned_ids.update(segment_ids)
                        pruned_entry_count += len(set(get_prefixes(segment_ids)))
                await asyncio.gather(*merges)
                if (flush is None or flush.done()) and generator.random() < 0.4:
                    flush = asyncio.create_task(catalog.id_index.flush_buffer())
                lookup, live_ids = catalog.look_up(IDS), set(added_ids) - pruned_ids
                assert {key: len(adds) for key, adds in lookup.adds.items()} == {
                    segment_id: added_ids.count(segment_id) for segment_id in live_ids
                }
                assert lookup.prunes.keys() == pruned_ids
                assert await list_ids(catalog) == sorted(live_ids)
                assert catalog.get_totals() == Totals(len(live_ids), 100 * len(live_ids))
            await cancel_tasks([flush] if flush else [])
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        await catalog.id_index.flush_buffer()
        assert catalog.look_up(IDS) == lookup
        assert count_rows(catalog, "id_index") == pruned_entry_count + sum(map(len, lookup.adds.values()))
        assert count_rows(catalog, "id_index_buffer") == count_rows(catalog, "id_index_deletions") == 0


@run_async
async def test_buffered_prune_refuses_an_add_after_a_restart(tmp_path):
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        await merge_records(catalog, 1, [create_prune(IDS[:5])])
        assert count_rows(catalog, "id_index") == 0
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        await merge_records(catalog, 2, list(map(create_add, IDS[:6])))
        assert await list_ids(catalog) == [IDS[5]]
        with pytest.raises(SegmentPrunedError):
            catalog.get_add(IDS[0])


@run_async
async def test_large_prune_changes_the_index_table_only_at_the_flush(monkeypatch):
    async with open_catalog() as catalog:
        await merge_records(catalog, 1, list(map(create_add, IDS[:140])))
        await catalog.id_index.flush_buffer()
        entries = catalog.database.query("SELECT * FROM id_index")
        monkeypatch.setattr("replayhub.catalog.catalog.MIN_BULK_ID_COUNT", 1000)
        await merge_records(catalog, 1, [create_prune(IDS[:130])])
        assert catalog.database.query("SELECT * FROM id_index") == entries
        lookup = catalog.look_up(IDS)
        assert (lookup.prunes.keys(), lookup.adds.keys()) == (set(IDS[:130]), set(IDS[130:140]))
        await catalog.id_index.flush_buffer()
        assert (catalog.look_up(IDS), count_rows(catalog, "id_index")) == (lookup, 140)


@run_async
async def test_flush_keeps_the_entry_of_a_replaced_add():
    async with open_catalog() as catalog:
        await merge_records(catalog, 1, list(map(create_add, IDS[:5])))
        add = msgspec.structs.replace(create_add(IDS[0]), size=1)
        await catalog.restore_records({catalog.add_positions.min(): msgspec.msgpack.encode(add)})
        await catalog.id_index.flush_buffer()
        assert catalog.get_add(IDS[0]) == add


@run_async
async def test_bulk_load_looks_up_only_repeated_and_pruned_ids_and_fills_the_group_index():
    async with open_catalog() as catalog:
        group_index = GroupIndex(catalog)
        await merge_records(catalog, 1, [create_prune(IDS[:1])])
        await merge_records(catalog, 1, list(map(create_add, IDS[1:5])))
        with mock.patch.object(catalog, "look_up", wraps=catalog.look_up) as look_up:
            await merge_records(catalog, 2, list(map(create_add, [*IDS[:2], *IDS[5:20], IDS[5]])))
        assert look_up.call_args.args[0] == [*IDS[:2], IDS[5], IDS[5]]
        with mock.patch.object(catalog, "read_adds", wraps=catalog.read_adds) as read_adds:
            [positions] = (await group_index.list_segments()).values()
        assert sum(len(call.args[0]) for call in read_adds.call_args_list) == 4
        assert sorted(add.id for add in catalog.read_adds(list(positions)).values()) == sorted(IDS[1:20])


@run_async
async def test_rolled_back_batch_leaves_no_entry():
    def refuse_adds(_transaction, _adds):
        raise StorageFullError("The disk is full.")

    async with open_catalog() as catalog:
        catalog.add_listeners.append(refuse_adds)
        with pytest.raises(StorageFullError):
            await merge_records(catalog, 1, list(map(create_add, IDS[:5])))
        catalog.add_listeners.clear()
        await merge_records(catalog, 1, list(map(create_add, IDS[5:10])))
        assert catalog.id_index.search(catalog.database, IDS[:5]) == []
        assert catalog.id_index.buffered_count == catalog.vector.heads[create_stream_id(1, Kind.ADD)] == 5
