"""What repair verifies, and how much work it and a hub's start do, in messages and directory listings."""

import asyncio
from collections import Counter

from replayhub.hub.replicas.index import ReplicaState
from replayhub.store.volume import SHARDS
from replayhub.transport.messages.replication import ReadSmallReplicas, ReportSettled
from tests.harness.scripted_world import run_script
from tests.simulation.disk import Inode, SimulatedFile, SimulatedVolume


def test_wiped_hub_restores_small_replicas_in_batches():
    async def run_scenario(world):
        await world.save_segments(60)
        await asyncio.sleep(20)
        hub, messages = world.hubs[0], []
        lost_ids = set(hub.disk.durable.names)
        hub.replace_disk()
        world.oracle.has_unrepaired_loss = True
        world.observe_messages(messages.append)
        await world.start_machines()

        payloads = {segment_id: world.oracle.payloads[segment_id] for segment_id in lost_ids}
        assert all(hub.disk.durable.holds_durably(*item) for item in payloads.items())
        batches = [message.ids for message in messages if isinstance(message, ReadSmallReplicas)]
        assert len(batches) == 2
        assert set().union(*batches) == lost_ids

    run_script(run_scenario)


def test_batch_neither_sends_nor_stores_damaged_or_pruned_bytes():
    async def run_scenario(world):
        good, damaged, pruned = uploads = [world.create_upload(index) for index in range(3)]
        hub = world.hubs[0]
        await world.prune_segments(hub, [pruned.id])
        contents = {upload.id: world.oracle.payloads[upload.id] for upload in uploads}
        contents[damaged.id] = contents[good.id]

        async def store_and_read():
            store = hub.node.replicas
            await store.index.insert_missing(uploads)
            received = {row: contents[row.id] for row in store.index.get_replicas(contents)}
            assert await store.store_small_replicas(received) == [good.id]
            assert store.index.get_state(good.id) == ReplicaState.HELD
            assert set(hub.disk.durable.names) == {good.id}
            assert await store.read_small_replicas(list(contents)) == {good.id: contents[good.id]}
            hub.disk.durable.names[good.id].data = contents[pruned.id]
            assert await store.read_small_replicas([good.id]) == {}

        await hub.process.start_task(store_and_read())

    run_script(run_scenario)


def test_surplus_replica_is_kept_until_an_undetected_damaged_copy_is_repaired(monkeypatch):
    async def run_scenario(world):
        upload = world.create_upload(0)
        await world.publish_segment(upload)
        await asyncio.sleep(10)  # The first scrub pass starts after 20 s, so only a vouch can find the damage.
        home, other_home = world.list_holders(upload.id)
        (surplus_hub,) = (hub for hub in world.hubs if hub not in (home, other_home))
        payload, damaged_inode = world.oracle.payloads[upload.id], home.disk.durable.names[upload.id]
        damaged_inode.data = payload[:-1] + b"\xff"

        def open_page_cache(volume, segment_id):
            if volume.directory.names.get(segment_id) is damaged_inode:
                return SimulatedFile(volume, Inode(payload))  # Only the disk is damaged.
            return volume.open_uncached(segment_id)

        monkeypatch.setattr(SimulatedVolume, "open_file", open_page_cache)
        receiver = surplus_hub.node.uploads
        await surplus_hub.process.start_task(receiver.store_second_copy(upload, world.read_chunks(upload)))
        await world.wait_until(lambda: surplus_hub not in world.list_holders(upload.id))
        assert world.oracle.count_copies(upload.id) == 2

    run_script(run_scenario)


def test_replica_that_is_rescheduled_during_its_check_is_not_reported_as_settled():
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        await asyncio.sleep(20)
        hub, messages = world.list_holders(segment_id)[0], []
        index, survey_hubs = hub.node.replicas.index, hub.node.surveyor.survey_hubs

        async def survey_and_reschedule(segment_ids):
            survey = await survey_hubs(segment_ids)
            await index.schedule_checks(segment_ids)  # As the other holder's report does.
            return survey

        world.observe_messages(messages.append)
        hub.node.surveyor.survey_hubs = survey_and_reschedule
        await hub.process.start_task(index.schedule_checks([segment_id]))
        await asyncio.sleep(5)
        assert ReportSettled([segment_id]) not in messages
        hub.node.surveyor.survey_hubs = survey_hubs
        await asyncio.sleep(5)
        assert messages.count(ReportSettled([segment_id])) == 1

    run_script(run_scenario)


def test_recovering_hub_lists_each_shard_once(monkeypatch):
    async def run_scenario(world):
        await world.save_segments(10)
        hub, counts, list_ids = world.hubs[0], Counter(), SimulatedVolume.list_ids

        def count_listing(volume, shard):
            counts[shard] += volume.directory is hub.disk.durable
            return list_ids(volume, shard)

        hub.take_backup()
        hub.replace_disk(hub.backup)
        monkeypatch.setattr(SimulatedVolume, "list_ids", count_listing)
        await world.start_machines()
        await asyncio.sleep(5)  # The first scrub pass, which lists them again, starts after 20 s.
        assert {counts[shard] for shard in SHARDS} == {1}

    run_script(run_scenario)
