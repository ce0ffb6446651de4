"""A hub keeps a file open between ranges, but serves from it only what a new opening would."""

import asyncio
from unittest.mock import Mock

import pytest

from replayhub.concurrency import get_time
from replayhub.errors import NotFoundError, SegmentPrunedError
from replayhub.hub.transfer import open_files
from replayhub.store.chunks import read_range
from replayhub.transport.service import Principal, ReadRequest
from tests.harness.scripted_world import run_script


def open_range(world, hub, segment_id):
    peer = next(other for other in world.hubs if other is not hub)  # A peer's request starts no cache fill.
    request = ReadRequest(as_stored=True, range_time=get_time())
    return hub.node.open_segment(Principal("hub", peer.name), segment_id, request)


async def read_first_range(world, hub, segment_id):
    async with open_range(world, hub, segment_id) as source:
        return await read_range(source.read_chunks, 0, 100)


def test_ranges_share_one_opening_which_is_closed_after_its_expiry_and_its_last_reader():
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        hub, opened = world.list_holders(segment_id)[0], []

        def record_opening(segment_id):
            opened.append(file := open_file(segment_id))
            file.close = Mock(wraps=file.close)
            return file

        open_file = hub.node.durable_files.open_servable_file
        hub.node.durable_files.open_servable_file = record_opening
        for _ in range(3):
            assert await read_first_range(world, hub, segment_id) == world.oracle.payloads[segment_id][:100]
        async with open_range(world, hub, segment_id):
            await asyncio.sleep(2 * open_files.LIFETIME_SECONDS)
            assert [file.close.call_count for file in opened] == [0]
        assert [file.close.call_count for file in opened] == [1]
        assert segment_id not in hub.node.reads.open_files

    run_script(run_scenario)


@pytest.mark.parametrize(("change", "error_type"), [("prune", SegmentPrunedError), ("quarantine", NotFoundError)])
def test_open_file_is_not_served_after_a_prune_or_a_quarantine(monkeypatch, change, error_type):
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        hub = world.list_holders(segment_id)[0]
        await read_first_range(world, hub, segment_id)
        if change == "prune":
            hub.node.durable_files.volume.delete_files = Mock()  # Only the catalog shows the prune.
            await world.prune_segments(hub, [segment_id])
            del hub.node.durable_files.volume.delete_files
        else:
            hub.disk.durable.names[segment_id].data = world.oracle.payloads[segment_id][:-1] + b"\xff"
            await hub.node.durable_files.quarantine_file(segment_id)
        with pytest.raises(error_type):
            await read_first_range(world, hub, segment_id)

    monkeypatch.setattr(open_files, "LIFETIME_SECONDS", 60)
    run_script(run_scenario)
