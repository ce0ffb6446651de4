"""A node that is far behind copies the catalog in pipelined batches, and buffers their index entries."""

import asyncio

import pytest

from replayhub.catalog.records import Kind
from replayhub.client.network import describe_state
from replayhub.errors import StorageFullError
from replayhub.transport.messages.status import GetStatus
from replayhub.transport.messages.sync import Sync
from tests.harness.scripted_world import list_segment_ids, run_script

BATCH_SIZE = 4
SEGMENT_COUNT = 40
PRUNED_COUNT = 10


@pytest.fixture(autouse=True)
def shrink_batches(monkeypatch):
    monkeypatch.setattr("replayhub.catalog.catalog.MIN_BULK_ID_COUNT", BATCH_SIZE)
    for constant in (
        "node.follower.MAX_SYNC_ID_COUNT",
        "hub.catalog.anti_entropy.POLL_ID_LIMIT",
        "site.catalog.mirror.SYNC_ID_LIMIT",
        "site.catalog.mirror.CATCH_UP_ID_LIMIT",
    ):
        monkeypatch.setattr(f"replayhub.{constant}", BATCH_SIZE)


async def create_backlog(world, machine):
    """Save and prune while `machine` is down, and return the live IDs."""
    machine.crash()
    hub, uploads = world.hubs[0], [world.create_upload(index) for index in range(SEGMENT_COUNT)]
    await asyncio.sleep(5)
    for upload in uploads:
        await world.create_channel(hub, world.sites[0].name).put_segment(upload, world.read_chunks(upload))
    for upload in uploads[:PRUNED_COUNT]:
        await world.prune_segments(hub, [upload.id])
    await asyncio.sleep(5)
    return {upload.id for upload in uploads[PRUNED_COUNT:]}


@pytest.mark.parametrize("role", ["hubs", "sites"])
def test_load_shows_progress_and_resumes_after_a_crash(role):
    async def run_scenario(world):
        machine, messages = getattr(world, role)[-1], []
        live_ids = await create_backlog(world, machine)
        world.observe_messages(messages.append)
        machine.start()
        await world.wait_until(lambda: machine.node and machine.node.catalog.id_index.buffered_count >= 3 * BATCH_SIZE)
        status = await world.create_channel(machine).call(GetStatus())
        assert status.catalog_backlog_count > 0
        assert f"{status.catalog_backlog_count} catalog records left" in describe_state(status)
        buffered_count = machine.node.catalog.id_index.buffered_count

        machine.crash()
        machine.start()
        await world.wait_until(lambda: machine.node)
        assert machine.node.catalog.id_index.buffered_count >= buffered_count
        await world.wait_until_settled()
        await world.wait_until(lambda: not machine.node.catalog.id_index.buffered_count)

        assert any(isinstance(message, Sync) and message.received_heads for message in messages)
        assert list_segment_ids(machine) == live_ids == machine.node.catalog.look_up(live_ids).adds.keys()
        assert machine.query("SELECT count(*) FROM id_index") == [(SEGMENT_COUNT,)]
        assert (await world.create_channel(machine).call(GetStatus())).catalog_backlog_count == 0

    run_script(run_scenario)


@pytest.mark.parametrize("fault", ["full_disk", "ignored_response"])
def test_next_batch_is_dropped_if_the_prunes_before_it_were_not_stored(fault):
    async def run_scenario(world):
        site = world.sites[-1]
        await create_backlog(world, site)
        site.start()
        await world.wait_until(lambda: site.node)
        catalog, merge_runs, dropped_runs = site.node.catalog, site.node.catalog.merge_runs, []

        async def drop_last_prunes(runs, values=None):
            if any(run.last_sequence == PRUNED_COUNT == hub_prune_heads.get(run.stream) for run in runs):
                dropped_runs.append(runs)
                if fault == "full_disk":
                    raise StorageFullError("The disk is full.")
            else:
                await merge_runs(runs, values)

        hub_prune_heads = world.hubs[0].node.catalog.get_heads(Kind.PRUNE)
        catalog.merge_runs = drop_last_prunes
        await asyncio.sleep(3)
        assert dropped_runs
        assert not catalog.add_positions

    run_script(run_scenario)
