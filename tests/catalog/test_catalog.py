import random

import pytest

from replayhub.catalog.delta import read_delta
from replayhub.catalog.records import Kind, create_stream_id
from replayhub.catalog.view import CatalogDamagedError, Totals
from replayhub.errors import SegmentPrunedError
from tests.catalog.helpers import create_add, create_prune, get_id, list_ids, merge_records, open_catalog
from tests.harness.coroutines import run_async

IDS = [get_id(number) for number in range(60)]


@pytest.mark.parametrize("seed", range(8))
@run_async
async def test_partial_repeated_and_misdirected_deltas_converge(seed):
    generator, added_ids, pruned_ids, deltas = random.Random(seed), {}, set(), []
    async with open_catalog() as first, open_catalog() as second, open_catalog() as third:
        catalogs = [first, second, third]
        for _ in range(40):
            origin, segment_ids = generator.randrange(3), generator.sample(IDS, 3)
            if generator.random() < 0.7:
                await merge_records(catalogs[origin], origin, list(map(create_add, segment_ids)))
                added_ids.setdefault(create_stream_id(origin, Kind.ADD), []).extend(segment_ids)
            else:
                await merge_records(catalogs[origin], origin, [create_prune(segment_ids)])
                pruned_ids.update(segment_ids)
            sender, receiver = generator.sample(catalogs, 2)
            deltas.append(read_delta(sender, sender.vector.heads, receiver.vector.heads, generator.randint(1, 20))[0])
            await receiver.merge_runs(generator.choice(deltas))
            await receiver.merge_runs(deltas[-1])
            # R9: every add under the vector is either listed or explained by a prune.
            lookup = receiver.look_up(IDS)
            for stream, head in receiver.get_heads(Kind.ADD).items():
                assert set(added_ids[stream][:head]) <= lookup.adds.keys() ^ lookup.prunes.keys()
        for sender, receiver in [(first, second), (second, third), (third, first), (first, second)]:
            is_complete = False
            while not is_complete:
                runs, is_complete = read_delta(sender, sender.vector.heads, receiver.vector.heads, 7)
                await receiver.merge_runs(runs)
        expected = sorted(set().union(*added_ids.values()) - pruned_ids)
        for catalog in catalogs:
            assert await list_ids(catalog) == expected
            assert catalog.get_totals() == Totals(len(expected), 100 * len(expected))


@run_async
async def test_record_stays_pending_across_a_restart_until_a_peer_stores_it(tmp_path):
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        dot = await catalog.append_records(create_stream_id(1, Kind.ADD), list(map(create_add, IDS[:2])))
    async with open_catalog(tmp_path / "catalog.db") as catalog:
        assert await list_ids(catalog) == []
        await catalog.confirm_pending({dot.stream: 1})
        assert await list_ids(catalog) == IDS[:1]


@run_async
async def test_prune_spares_a_segment_with_the_same_index_prefix():
    pruned_id, live_id = "ab" * 31 + "00", "ab" * 31 + "01"
    async with open_catalog() as catalog:
        await merge_records(catalog, 1, [create_add(pruned_id), create_add(live_id)])
        await merge_records(catalog, 1, [create_prune([pruned_id])])
        assert catalog.get_add(live_id) == create_add(live_id)
        with pytest.raises(SegmentPrunedError):
            catalog.get_add(pruned_id)


@pytest.mark.parametrize("sql", ["DELETE FROM records", "UPDATE records SET body = x'00'"])
@run_async
async def test_damaged_row_is_never_relayed(sql):
    async with open_catalog() as catalog:
        await merge_records(catalog, 1, [create_add(IDS[0])])
        await catalog.database.execute(sql)
        with pytest.raises(CatalogDamagedError):
            read_delta(catalog, catalog.vector.heads, {}, 10)
        assert catalog.damaged_positions == catalog.add_positions


@run_async
async def test_known_records_cause_no_commit():
    async with open_catalog() as catalog:
        await merge_records(catalog, 1, list(map(create_add, IDS)))
        commit_count = catalog.database.commit_count
        await catalog.merge_runs(read_delta(catalog, catalog.vector.heads, {}, len(IDS))[0], values={"witness/hub": 1})
        assert catalog.database.commit_count == commit_count
