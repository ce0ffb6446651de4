"""Moves of small replicas, and moves from a hub that is full or near its cap, do not wait for uploads."""

import asyncio

import numpy as np
import pytest

from replayhub.hub.replication import rebalancing
from replayhub.node.placement import Placement
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.base import Upload
from tests.harness.scripted_world import run_script

SMALL_BYTES, LARGE_BYTES = 32_000, 33_000  # With the header, on either side of MAX_SMALL_SEGMENT_BYTES.
MAX_DELAY_SECONDS, OBSERVATION_SECONDS = 30, 10


@pytest.mark.parametrize(
    ("size_bytes", "is_disk_full", "storage_cap", "is_deferred"),
    [
        pytest.param(LARGE_BYTES, False, None, True, id="large_replica"),
        pytest.param(SMALL_BYTES, False, None, False, id="small_replica"),
        pytest.param(LARGE_BYTES, True, None, False, id="full_disk"),
        pytest.param(LARGE_BYTES, False, 10 * LARGE_BYTES, False, id="near_cap"),
        pytest.param(LARGE_BYTES, False, 10_000 * LARGE_BYTES, True, id="far_below_cap"),
    ],
)
def test_move_to_a_home_with_an_endless_upload(monkeypatch, size_bytes, is_disk_full, storage_cap, is_deferred):
    monkeypatch.setattr(rebalancing, "MIN_MOVE_BYTES_PER_SECOND", size_bytes / MAX_DELAY_SECONDS)

    async def run_scenario(world):
        segment = encode_segment({"rows": np.zeros(size_bytes, np.uint8)}, "liver")
        world.oracle.payloads[segment.id] = b"".join(segment.buffers)
        upload = Upload(segment.id, segment.size, "producer")
        ranking = Placement.from_settings(world.hubs[0].node.catalog.settings).rank_hubs(upload.id)
        other_home, home, entry_hub = (world.machines[name] for name in ranking)
        stalled_upload = world.start_stalled_upload(home, 0)
        await world.create_channel(entry_hub, "site-0").put_segment(upload, world.read_chunks(upload))
        assert set(world.list_holders(upload.id)) == {entry_hub, other_home}
        entry_hub.disk.is_full = is_disk_full

        await asyncio.sleep(OBSERVATION_SECONDS)

        assert not stalled_upload.done()
        assert (home not in world.list_holders(upload.id)) == is_deferred

    run_script(run_scenario, storage_cap=storage_cap)
