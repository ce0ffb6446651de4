"""R18: the restoration of second copies shares a hub's link with uploads."""

import asyncio

import pytest

from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication import rereplication
from tests.harness.scripted_world import run_script


@pytest.mark.parametrize(("has_upload", "expected_concurrency"), [(False, 8), (True, 2)])
def test_restoration_completes_with_fewer_transfers_during_an_upload(monkeypatch, has_upload, expected_concurrency):
    active_stores, concurrencies, acquire_replica = [], [], ReplicaStore.acquire_replica

    async def acquire_slowly(store, replica, priority):
        active_stores.append(store)
        concurrencies.append(active_stores.count(store))
        try:
            await asyncio.sleep(1)
            await acquire_replica(store, replica, priority)
        finally:
            active_stores.remove(store)

    async def lose_hub(world):
        segment_ids = await world.save_segments(60)
        await world.wait_until(lambda: all(len(world.list_holders(item)) == 2 for item in segment_ids))
        monkeypatch.setattr(ReplicaStore, "acquire_replica", acquire_slowly)
        lost_hub, *survivors = world.hubs
        for hub in survivors if has_upload else []:
            world.start_stalled_upload(hub, 60)
        lost_hub.crash()
        await world.wait_until(lambda: all(set(survivors) <= set(world.list_holders(item)) for item in segment_ids))

    monkeypatch.setattr(rereplication, "MAX_SMALL_SEGMENT_BYTES", 0)
    run_script(lose_hub, repair_delay_seconds=1)
    assert max(concurrencies) == expected_concurrency
