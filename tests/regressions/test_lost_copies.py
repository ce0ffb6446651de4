"""Public reports of acknowledged data that a cleanup or a power loss destroyed."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from replayhub.errors import SegmentPrunedError
from replayhub.hub.replication.delegated_add import AddDelegation
from replayhub.node.placement import Placement
from tests.harness.scripted_world import list_segment_ids, run_script

# In place of a random generator, this makes a power loss discard every unsynced name and byte.
DISCARD_ALL_UNSYNCED = SimpleNamespace(choice=lambda options: options[-1], random=lambda: 1.0)


def start_upload(world, hub, upload):
    """Hand `upload` to `hub` without a network in between, so that no client timeout or latency applies."""
    principal = hub.node.authenticate(world.sites[0].name)

    async def put_segment():
        with contextlib.suppress(SegmentPrunedError):
            return (await hub.node.put_segment(principal, upload, world.read_chunks(upload))).status
        return "pruned"

    return hub.process.start_task(put_segment())


def find_non_home_hub(world, segment_id):
    return world.machines[Placement.from_settings(world.hubs[0].node.catalog.settings).rank_hubs(segment_id)[-1]]


@pytest.mark.parametrize("seed", range(3))
def test_second_copy_survives_a_power_loss_right_after_saved(seed):
    """SeaweedFS acknowledged a durable write that only the primary had synced.

    https://github.com/seaweedfs/seaweedfs/pull/10805
    """

    async def run_scenario(world):
        first_hub, upload = world.hubs[seed], world.create_upload(0)
        assert await start_upload(world, first_hub, upload) == "saved"

        for hub in world.hubs:
            hub.crash()
            hub.disk.durable.lose_power(DISCARD_ALL_UNSYNCED)
        world.destroy_machine(first_hub)
        world.oracle.has_unrepaired_loss = True

        assert world.oracle.count_copies(upload.id) >= 1  # A hedged upload can leave a third copy.
        sql = "SELECT 1 FROM records WHERE instr(body, ?)"
        assert any(hub.query(sql, bytes.fromhex(upload.id)) for hub in world.hubs)
        await world.start_machines()
        assert world.oracle.count_copies(upload.id) == 2
        assert all(list_segment_ids(hub) == {upload.id} for hub in world.hubs)

    run_script(run_scenario, seed, repair_delay_seconds=1)


@pytest.mark.parametrize("seed", range(4))
def test_concurrent_evictions_leave_two_copies(seed):
    """In SeaweedFS, two maintenance jobs each deleted one copy, and each counted on the other copy.

    https://github.com/seaweedfs/seaweedfs/issues/2585
    """

    async def run_scenario(world):
        async def evict_replica(hub, segment_id, delay_seconds):
            await asyncio.sleep(delay_seconds)
            stale_holder_names = [other.name for other in world.hubs if other is not hub]
            replicas = hub.node.replicas.index.get_replicas([segment_id])
            await hub.node.evictor.evict_surplus(stale_holder_names, replicas)

        for index, segment_id in enumerate(await world.save_segments(10)):
            upload = msgspec.structs.replace(world.create_upload(index), is_replica=True)
            hub = find_non_home_hub(world, segment_id)
            await world.wait_until(lambda hub=hub, upload=upload: hub not in world.list_holders(upload.id))
            await hub.process.start_task(hub.node.uploads.store_second_copy(upload, world.read_chunks(upload)))
            assert world.oracle.count_copies(segment_id) == 3

            world.network.draw_latency = lambda generator: generator.expovariate(20)
            delays = {hub: world.generator.uniform(0, 0.02 * index) for hub in world.hubs}
            await asyncio.gather(
                *(hub.process.start_task(evict_replica(hub, segment_id, delays[hub])) for hub in delays)
            )
            assert world.oracle.count_copies(segment_id) >= 2  # The oracle also counts at each deletion.
            await world.wait_until_settled()
        assert world.counts["R6: surplus evicted"] >= 10

    run_script(run_scenario, seed)


@pytest.mark.parametrize(("expected_status", "expected_copy_count"), [("saved", 2), ("pruned", 0)])
def test_upload_paused_before_its_add_is_saved_only_with_two_copies(monkeypatch, expected_status, expected_copy_count):
    """Garage's garbage collection raced with a new reference to a block, and deleted it (its bug 39).

    https://github.com/deuxfleurs-org/garage/blob/d6ae3c21/doc/book/design/internals.md
    """

    async def run_scenario(world):
        upload = world.create_upload(0)
        hub = find_non_home_hub(world, upload.id)
        paused, resumed, publish_add = asyncio.Event(), asyncio.Event(), hub.node.author.publish_add
        monkeypatch.setattr(AddDelegation, "send_request", lambda *_: None)  # As if the request were lost.

        async def pause_first_add(*arguments):
            if not paused.is_set():
                paused.set()
                await resumed.wait()
            await publish_add(*arguments)

        hub.node.author.publish_add = pause_first_add
        upload_task = start_upload(world, hub, upload)
        await paused.wait()
        assert world.oracle.count_copies(upload.id) == 2
        for machine in world.machines.values():
            machine.clock_offset = 86_400
        await asyncio.sleep(120)  # Several scrub passes and every retry of repair.
        assert hub not in world.list_holders(upload.id)  # The copy that the upload counted on was evicted.
        if expected_status == "pruned":
            await world.prune_segments(hub, [upload.id])
            await world.wait_until_settled()

        resumed.set()
        assert await upload_task == expected_status
        assert world.oracle.count_copies(upload.id) == expected_copy_count

    run_script(run_scenario)
