"""Outbox entries that fail, in simulated time."""

import asyncio

import pytest

from replayhub.concurrency import get_time
from replayhub.errors import UnavailableError
from replayhub.monitoring.status_metrics import generate_samples
from replayhub.transport.messages.agent import Flush
from tests.harness.scripted_world import run_script
from tests.simulation.test_disk_errors import raise_disk_error


def test_entries_that_hubs_keep_refusing_do_not_slow_the_others():
    async def run_scenario(world):
        site, refused = world.sites[0], [world.create_upload(index) for index in range(12)]
        site.node.outbox.capacity_bytes = 10**6
        refused_ids = {upload.id for upload in refused}

        def refuse_slowly(put_segment):
            async def put_unless_refused(principal, upload, chunks):
                if upload.id in refused_ids:
                    await asyncio.sleep(2)
                    raise UnavailableError("The test refuses this segment.")
                return await put_segment(principal, upload, chunks)

            return put_unless_refused

        async def measure_saving(first_index):
            start_time = get_time()
            for upload in map(world.create_upload, range(first_index, first_index + 30)):
                await world.publish_segment(upload)
                await world.wait_until(lambda upload=upload: upload.id not in site.node.outbox.entries)
            return get_time() - start_time

        baseline_seconds = await measure_saving(100)
        for hub in world.hubs:
            hub.node.put_segment = refuse_slowly(hub.node.put_segment)
        for upload in refused:
            await world.publish_segment(upload)
        await asyncio.sleep(60)
        assert await measure_saving(200) < 1.5 * baseline_seconds
        assert "The test refuses" in site.node.get_status().outbox_faults.stall_reason

        refused_ids.clear()
        await world.wait_until_settled()
        assert site.node.get_status().outbox_faults.stall_reason is None

    run_script(run_scenario)


@pytest.mark.parametrize("operations", [["move_file"], ["move_file", "delete_files"]])
def test_saved_file_that_cannot_be_removed_blocks_no_upload_or_flush(monkeypatch, operations):
    async def run_scenario(world):
        site, uploads = world.sites[0], [world.create_upload(index) for index in range(20)]
        site.node.outbox.capacity_bytes = 10**6
        for operation in operations:
            monkeypatch.setattr(site.node.durable_files.volume, operation, raise_disk_error)
        for upload in uploads:
            await world.publish_segment(upload)
        assert await world.create_channel(site).call(Flush("producer", 5.0)) == 0
        assert {upload.id for upload in uploads} <= world.oracle.saved_ids
        monkeypatch.undo()
        await world.wait_until_settled()

    run_script(run_scenario)


@pytest.mark.parametrize("is_pruned", [False, True])
def test_loss_is_found_offline_and_ends_when_the_segment_is_saved_elsewhere_or_pruned(is_pruned):
    async def run_scenario(world):
        site, upload = world.sites[0], world.create_upload(0)
        world.partition_machines([site])
        await world.wait_until(lambda: not site.node.links.list_reachable())
        await world.publish_segment(upload)
        del site.disk.durable.names[upload.id]
        await world.wait_until(lambda: site.node.get_status().outbox_faults.lost_count == 1)
        samples = generate_samples(site.node.get_status(), 0)
        assert [sample.value for sample in samples if sample.name == "outbox_lost_segments"] == [1]

        if is_pruned:
            await world.prune_segments(world.hubs[0], [upload.id])
        else:
            await world.publish_segment(upload, world.sites[1])
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: site.node.get_status().outbox_faults.lost_count == 0)

    run_script(run_scenario)
