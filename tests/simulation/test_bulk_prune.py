"""A bulk prune between distant hubs does not wait a round trip for each record."""

import asyncio

from replayhub.catalog.records import MAX_IDS_PER_PRUNE, Kind
from replayhub.catalog.vectors import count_missing
from replayhub.concurrency import get_time
from replayhub.hub.catalog.catalog_requests import MAX_PRUNE_WINDOW_SIZE
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from tests.catalog.helpers import get_id
from tests.harness.scripted_world import run_script


def test_prune_keeps_a_bounded_window_of_records_in_flight():
    async def run_scenario(world):
        world.network.latency_seconds = 0.2
        hub, segment_ids = world.hubs[0], list(map(get_id, range(MAX_BATCH_ID_COUNT - 1)))
        catalog, pending_counts = hub.node.catalog, []
        for link in hub.node.links:
            link.round_trip_samples.extend([0.4] * 5)
        start_time = get_time()
        prune = asyncio.create_task(world.prune_segments(hub, [*segment_ids, segment_ids[0]]))
        while not prune.done():
            pending_counts.append(count_missing(catalog.vector.heads, catalog.pending_heads))
            await asyncio.sleep(0.01)
        await prune

        assert catalog.look_up(segment_ids).prunes.keys() == set(segment_ids)
        assert list(catalog.get_heads(Kind.PRUNE).values()) == [MAX_BATCH_ID_COUNT // MAX_IDS_PER_PRUNE]
        assert max(pending_counts) == MAX_PRUNE_WINDOW_SIZE // MAX_IDS_PER_PRUNE
        assert get_time() - start_time < 6  # One record of 128 IDs at a time takes 32 round trips of 0.4 s.
        await world.wait_until(lambda: not catalog.id_index.buffered_count)
        assert hub.query("SELECT count(*) FROM id_index") == [(len(segment_ids),)]

    run_script(run_scenario)


def test_concurrent_batches_share_one_window_between_nearby_hubs():
    async def run_scenario(world):
        hub, segment_ids = world.hubs[0], list(map(get_id, range(600)))
        catalog, pending_counts = hub.node.catalog, []
        world.network.latency_seconds = 0.001
        for link in hub.node.links:
            link.round_trip_samples.extend([0.002] * 5)
        prunes = asyncio.gather(*(world.prune_segments(hub, segment_ids[index::2]) for index in range(2)))
        while not prunes.done():
            pending_counts.append(count_missing(catalog.vector.heads, catalog.pending_heads))
            await asyncio.sleep(0.001)
        await prunes

        assert catalog.look_up(segment_ids).prunes.keys() == set(segment_ids)
        assert max(pending_counts) == 1

    run_script(run_scenario)
