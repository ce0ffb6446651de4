"""`verify` reads the ID index and the replicas in order, and the census continues after a restart."""

import asyncio
from unittest import mock

import pytest

from replayhub.catalog.rows import get_prefixes
from replayhub.hub.replication import copy_count, missing_replica_scan
from replayhub.node import audit
from replayhub.transport.messages.admin import CountCopies
from tests.harness.scripted_world import run_script
from tests.simulation.test_single_copies import raise_disk_error, save_uncached_segments

SEGMENT_COUNT = 24


@pytest.mark.parametrize("lost_index", [None, 3, 23])
def test_audit_searches_the_index_only_for_a_slice_that_lost_an_entry(monkeypatch, lost_index):
    async def run_scenario(world):
        segment_ids, hub = await save_uncached_segments(world, SEGMENT_COUNT), world.hubs[0]
        await world.prune_segments(hub, segment_ids[:3])
        await asyncio.sleep(10)  # Until the first pass of the background audit has ended.
        catalog, lost_ids = hub.node.catalog, [] if lost_index is None else [segment_ids[lost_index]]
        await hub.process.start_task(catalog.id_index.flush_buffer())
        for prefix in get_prefixes(lost_ids):
            await hub.process.start_task(catalog.database.execute("DELETE FROM id_index WHERE prefix = ?", prefix))
        with mock.patch.object(catalog.id_index, "search", wraps=catalog.id_index.search) as search:
            assert await world.count_audit_faults(hub) == len(lost_ids)
        searched_ids = {segment_id for call in search.call_args_list for segment_id in call.args[1]}
        assert set(lost_ids) <= searched_ids
        assert bool(searched_ids) == bool(lost_ids)
        assert len(searched_ids - set(segment_ids[:3])) <= audit.SLICE_ID_COUNT  # The oracle looks up the pruned IDs.
        lookup = catalog.look_up(segment_ids)
        assert (lookup.prunes.keys(), lookup.adds.keys()) == (set(segment_ids[:3]), set(segment_ids[3:]))

    for name, value in ("SLICE_ID_COUNT", 4), ("INDEX_SLICE_ENTRY_COUNT", 3), ("INDEX_SLICES_PER_PAGE", 2):
        monkeypatch.setattr(audit, name, value)
    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize("listed_limit", [2, copy_count.MAX_BATCH_ID_COUNT])
def test_count_surveys_only_the_segments_that_the_listings_leave_in_doubt(monkeypatch, listed_limit):
    async def run_scenario(world):
        segment_ids, (hub, other) = await save_uncached_segments(world, SEGMENT_COUNT), world.hubs
        await world.prune_segments(hub, segment_ids[:3])
        volume, deficient_ids = other.node.durable_files.volume, [min(segment_ids[3:]), max(segment_ids[3:])]
        volume.create_temporary_file = raise_disk_error  # A repaired copy would count.
        get_status = volume.get_status
        volume.get_status = lambda segment_id: None if segment_id in deficient_ids else get_status(segment_id)
        counter, channel = hub.node.copy_counter, world.create_channel(hub)
        with mock.patch.object(counter, "_find_deficient_ids", wraps=counter._find_deficient_ids) as survey:
            pages = [await channel.call(CountCopies())]
            while pages[-1].next_page_token:
                pages.append(await channel.call(CountCopies(pages[-1].next_page_token)))
        assert len(pages) > 1
        assert sum(page.checked_count for page in pages) == SEGMENT_COUNT - 3
        assert [segment_id for page in pages for segment_id in page.faulty_ids] == deficient_ids
        surveyed_ids = [segment_id for call in survey.call_args_list for segment_id in call.args[0]]
        assert (surveyed_ids == deficient_ids) == (listed_limit > SEGMENT_COUNT)

    monkeypatch.setattr(copy_count, "PAGE_ENTRY_COUNT", 5)
    monkeypatch.setattr(copy_count, "MAX_BATCH_ID_COUNT", listed_limit)
    run_script(run_scenario, hub_count=2)


def test_census_reaches_every_segment_although_each_process_checks_only_a_few(monkeypatch):
    checked_positions, page_limit = [], None

    async def check_page(census, positions, check=missing_replica_scan.Census._check_page):
        if census._node.name == "hub-1" and page_limit is not None:
            if len(checked_positions) >= page_limit:
                await asyncio.Event().wait()
            checked_positions.append(positions)
        return await check(census, positions)

    async def run_scenario(world):
        nonlocal page_limit
        await save_uncached_segments(world, SEGMENT_COUNT)
        hub = next(hub for hub in world.hubs if hub.name == "hub-1")
        expected_positions = set(hub.node.catalog.add_positions)
        for restart_count in range(1, 5):
            hub.crash()
            page_limit = 2 * restart_count
            hub.start()
            await world.wait_until(lambda limit=page_limit: len(checked_positions) == limit)
            await asyncio.sleep(1)
        assert set().union(*checked_positions) == expected_positions

    monkeypatch.setattr(missing_replica_scan, "SURVEY_BATCH_SIZE", 4)
    monkeypatch.setattr(missing_replica_scan, "STORE_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(missing_replica_scan.Census, "_check_page", check_page)
    run_script(run_scenario, hub_count=2)
