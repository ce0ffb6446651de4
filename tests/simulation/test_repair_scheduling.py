"""What repair does first, which hubs it uses, and that it comes to rest under any pattern of cut links."""

import asyncio
import itertools

import pytest

from replayhub.hub.replication import rereplication
from replayhub.transport.messages.admin import RemoveHub, ScrubReplicas
from replayhub.transport.messages.replication import VouchForReplicas
from tests.harness.scripted_world import run_script
from tests.simulation.disk import Inode


def get_replica_inodes(world):
    return {hub.name: dict(hub.disk.durable.names) for hub in world.hubs}


@pytest.mark.parametrize("seed", range(6))
def test_no_replica_is_copied_or_hashed_repeatedly_under_cut_links(seed):
    async def run_scenario(world):
        await world.save_segments(8)
        names = [hub.name for hub in world.hubs]
        pairs = [pair for pair in itertools.permutations(names, 2) if set(pair) != set(names[:2])]
        world.network.refused_pairs |= set(world.generator.sample(pairs, world.generator.randint(1, len(pairs) // 2)))
        await asyncio.sleep(3)
        for index in range(100, 108):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(40)

        inodes, messages = get_replica_inodes(world), []
        world.observe_messages(messages.append)
        await asyncio.sleep(25)
        assert not any(isinstance(message, VouchForReplicas) for message in messages)
        assert get_replica_inodes(world) == inodes

        world.network.refused_pairs.clear()
        await world.wait_until_settled()

    run_script(run_scenario, seed, hub_count=3 + seed % 3, site_count=1, repair_delay_seconds=[5, 600][seed // 3 % 2])


def test_single_copies_are_restored_while_evictions_wait_for_a_slow_disk():
    async def run_scenario(world):
        segment_ids = await world.save_segments(30)
        first = world.machines[world.sites[0].node.options.preferred_hub]
        slow, wiped, _ = (hub for hub in world.hubs if hub is not first)
        vouch_for_replicas, is_vouching = slow.node.replicas.vouch_for_replicas, asyncio.Event()

        async def vouch_slowly(requested_ids):
            is_vouching.set()
            await asyncio.sleep(25)
            return await vouch_for_replicas(requested_ids)

        await asyncio.sleep(10)
        slow.node.replicas.vouch_for_replicas = vouch_slowly
        for index in range(1000, 1020):
            await world.publish_segment(world.create_upload(index))
        await world.wait_until(is_vouching.is_set)
        exposed_ids = [item for item in segment_ids if set(world.list_holders(item)) == {first, wiped}]
        world.oracle.has_unrepaired_loss = True
        wiped.replace_disk()
        wiped.start()

        await asyncio.sleep(5)
        assert {world.oracle.count_copies(segment_id) for segment_id in exposed_ids} == {2}

    run_script(run_scenario, hub_count=4, site_count=1)


def test_evictions_finish_although_a_voucher_cannot_hash_a_full_batch_in_time():
    async def run_scenario(world):
        for hub in world.hubs:

            async def vouch_slowly(requested_ids, vouch_for_replicas=hub.node.replicas.vouch_for_replicas):
                await asyncio.sleep(11 * len(requested_ids))
                return await vouch_for_replicas(requested_ids)

            hub.node.replicas.vouch_for_replicas = vouch_slowly
        await world.save_segments(20)  # Returns once no segment has a surplus copy.
        assert world.counts["R6: surplus evicted"] > 3

    run_script(run_scenario, site_count=1)


def test_hub_cache_restores_a_segment_whose_holders_were_both_wiped():
    async def run_scenario(world):
        await world.save_segments(10)
        await asyncio.sleep(10)
        site = world.sites[0]
        segment_id = min(world.machines[site.node.options.preferred_hub].disk.cache.names)
        site.crash()
        for hub in world.list_holders(segment_id):
            hub.replace_disk()
            hub.start()
        world.oracle.has_unrepaired_loss = True

        await world.wait_until(lambda: world.oracle.count_copies(segment_id) == 2)

    run_script(run_scenario, site_count=1)


def test_segments_with_the_fewest_copies_are_acquired_first(monkeypatch):
    monkeypatch.setattr(rereplication, "ACQUISITION_BATCH_SIZE", 1)

    async def run_scenario(world):
        hub, attempted_ids = world.hubs[0], []
        *moves, promoted, single, cached = (world.create_upload(index) for index in range(8))

        async def fail_slowly(upload):
            attempted_ids.append(upload.id)
            await asyncio.sleep(5)

        async def queue_acquisitions():
            index = hub.node.replicas.index
            await index.insert_missing(moves, copy_count=2)
            await world.wait_until(lambda: attempted_ids)
            for upload, copy_count in [(promoted, 2), (promoted, 1), (single, 1), (cached, 0)]:
                await index.insert_missing([upload], copy_count)
                await asyncio.sleep(0.1)
            await index.schedule_checks([single.id])  # As a sweep does.

        peer = world.hubs[1]
        peer.disk.cache.names[cached.id] = Inode(world.oracle.payloads[cached.id])
        await peer.process.start_task(peer.node.cache.load_entries())
        hub.node.replicas.try_acquisition = fail_slowly
        await hub.process.start_task(queue_acquisitions())
        await world.wait_until(lambda: len(attempted_ids) == 4)
        assert attempted_ids[1:] == [cached.id, promoted.id, single.id]

    run_script(run_scenario, site_count=1)


async def destroy_all_copies(world, segment_id):
    """Return the hub that has detected the loss of its replica."""
    await asyncio.sleep(10)
    holder = world.list_holders(segment_id)[0]
    for machine in world.machines.values():
        machine.disk.durable.names.pop(segment_id, None)
        machine.disk.cache.names.pop(segment_id, None)
    await world.create_channel(holder).call(ScrubReplicas())
    return holder


def test_lost_segment_does_not_delay_a_drain_and_stays_reported():
    async def run_scenario(world):
        lost_id, *_ = await world.save_segments(5)
        leaving = await destroy_all_copies(world, lost_id)
        await world.wait_until(lambda: lost_id in world.sites[0].node.lost_segments)
        remaining = [hub for hub in world.hubs if hub is not leaving]

        await world.create_channel(remaining[0]).call(RemoveHub(leaving.name))

        await world.wait_until(lambda: len(remaining[0].node.catalog.settings.list_members()) == len(remaining))
        await world.wait_until(lambda: sum(hub.node.get_hub_state().lost_count for hub in remaining) == 2)

    run_script(run_scenario, hub_count=4, site_count=1)


def test_segment_is_not_lost_while_an_unreachable_hub_may_hold_it():
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        await asyncio.sleep(10)
        damaged, stopped = world.list_holders(segment_id)
        stopped.crash()
        for machine in world.machines.values():
            machine.disk.cache.names.pop(segment_id, None)
        del damaged.disk.durable.names[segment_id]
        await world.create_channel(damaged).call(ScrubReplicas())

        await asyncio.sleep(20)
        lost_segments = world.sites[0].node.lost_segments
        assert lost_segments.is_unavailable(segment_id)
        assert segment_id not in lost_segments
        stopped.start()
        await world.wait_until_settled()
        await world.wait_until(lambda: not lost_segments.is_unavailable(segment_id))

    run_script(run_scenario, site_count=1, repair_delay_seconds=5)
