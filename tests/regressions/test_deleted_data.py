"""Public reports of deleted data that returned, and of live data that was taken for deleted."""

import asyncio

import pytest

from replayhub.errors import SegmentPrunedError
from replayhub.transport.messages.agent import GetReceipts
from tests.harness.scripted_world import list_segment_ids, run_script


async def assert_refused_as_pruned(world, machine, segment_id):
    with pytest.raises(SegmentPrunedError) as refusal:
        async with world.create_channel(machine).get_segment(segment_id):
            pass
    assert refusal.value.http_status == 410


def test_repair_does_not_copy_a_pruned_segment_from_a_returning_holder():
    """SeaweedFS repaired replicas from a server that had missed a deletion.

    https://github.com/seaweedfs/seaweedfs/issues/7102
    """

    async def run_scenario(world):
        pruned_id, *live_ids = await world.save_segments(4)
        holder, partner = world.list_holders(pruned_id)
        holder.crash()
        await world.prune_segments(partner, [pruned_id])
        await asyncio.sleep(10)
        assert world.list_holders(pruned_id) == [holder]

        def check_until_deleted():
            assert world.list_holders(pruned_id) in ([holder], [])
            for machine in world.machines.values():
                assert not (machine.node and machine.node.is_ready and pruned_id in list_segment_ids(machine))
                assert pruned_id not in machine.disk.cache.names
            return not world.list_holders(pruned_id)

        holder.start()
        await world.wait_until(check_until_deleted)
        await world.wait_until_settled()
        for machine in world.machines.values():
            assert list_segment_ids(machine) == set(live_ids)
            await assert_refused_as_pruned(world, machine, pruned_id)

    run_script(run_scenario, repair_delay_seconds=1)


def test_unacknowledged_upload_is_not_replayed_after_its_prune():
    """In ScyllaDB, a queued write could outlive the tombstone that should have masked it.

    https://github.com/scylladb/scylladb/issues/24415
    """

    async def run_scenario(world):
        site, upload = world.sites[0], world.create_upload(0)
        observe_saved = world.oracle.observe_saved
        world.oracle.observe_saved = lambda segment_id: (observe_saved(segment_id), site.crash())
        await world.publish_segment(upload)
        await world.wait_until(lambda: site.node is None)
        await world.prune_segments(world.hubs[0], [upload.id])
        await world.wait_until(lambda: not world.list_holders(upload.id))
        assert upload.id in site.disk.durable.names

        await world.start_machines()

        response = await world.create_channel(site).call(GetReceipts([upload.id]))
        assert response == ["pruned"]
        assert not site.disk.durable.names
        for hub in world.hubs:
            hub.node.put_segment = lambda *_: world.oracle.require(False, "The site retried a pruned upload")
        await asyncio.sleep(60)
        assert not any(map(list_segment_ids, world.machines.values()))

    run_script(run_scenario)


def test_empty_nodes_tell_collected_adds_from_live_ones():
    """Corrosion merged ranges of cleared versions over live ones, and ended a sync at a cleared version.

    https://github.com/superfly/corrosion/pull/200
    https://github.com/superfly/corrosion/pull/43
    """

    async def run_scenario(world):
        segment_ids = await world.save_segments(100)
        pruned_ids = segment_ids[::3]  # Includes the first and the last.
        await world.prune_segments(world.hubs[0], pruned_ids)
        await world.wait_until_settled()

        for machine in world.hubs[2], world.sites[1]:
            gap_count = world.counts["R9: gap sent"]
            machine.replace_disk()
            await world.start_machines()

            assert world.counts["R9: gap sent"] >= gap_count + len(pruned_ids)
            assert list_segment_ids(machine) == set(segment_ids) - set(pruned_ids)
            assert machine.node.catalog.vector.heads == world.hubs[0].node.catalog.vector.heads
            for segment_id in pruned_ids:
                await assert_refused_as_pruned(world, machine, segment_id)

    run_script(run_scenario)
