"""Public reports of catalogs that never converged."""

import asyncio
import itertools

import pytest

from replayhub.errors import UnreachableError
from replayhub.hub.replication.delegated_add import AddDelegation
from replayhub.transport.messages.sync import GetRangeHashes, GetRecords
from tests.harness.scripted_world import list_segment_ids, run_script

BATCH_COUNT = 4
BATCH_SIZE = 5


def list_dots(machine, segment_id):
    catalog = machine.node.catalog
    return [catalog.get_dot(position) for position in catalog.look_up([segment_id]).adds[segment_id]]


def read_bodies(machine):
    return sorted(machine.query("SELECT body FROM records"))


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
@pytest.mark.parametrize("fault", ["disconnect", "kill_during_commit", "kill_after_commit"])
def test_interrupted_sync_fetches_the_remaining_records(monkeypatch, fault, batch_index):
    """After an interrupted sync, IPFS Cluster held the newest entries and never asked for the older ones.

    https://github.com/ipfs-cluster/ipfs-cluster/issues/1007
    """
    for constant in "POLL_ID_LIMIT", "SYNC_ID_LIMIT":
        monkeypatch.setattr(f"replayhub.hub.catalog.anti_entropy.{constant}", BATCH_SIZE)
    monkeypatch.setattr("replayhub.node.follower.MAX_SYNC_ID_COUNT", BATCH_SIZE)
    monkeypatch.setattr("replayhub.node.audit.FIRST_PASS_DELAY_SECONDS", 10**6)

    async def run_scenario(world):
        receiver, sender, other_hub = world.hubs
        world.partition_machines([receiver])
        uploads = [world.create_upload(index) for index in range(BATCH_COUNT * BATCH_SIZE)]
        await asyncio.sleep(5)
        for upload in uploads:
            await world.create_channel(sender, world.sites[0].name).put_segment(upload, world.read_chunks(upload))
        batch_indexes, interrupted, merge = itertools.count(), asyncio.Event(), receiver.node.catalog.merge_runs

        async def interrupt_merge(runs, values=None):
            if not runs or next(batch_indexes) != batch_index:
                return await merge(runs, values)
            if fault == "kill_after_commit":
                await merge(runs, values)
            world.partition_machines([receiver])
            interrupted.set()
            if fault == "disconnect":
                raise UnreachableError("Connection reset.")
            world.schedule(1e-9, receiver.crash)
            return await merge(runs, values)

        def check_vector():
            assert receiver.query("SELECT total(stored_head) FROM streams") == [(len(read_bodies(receiver)),)]
            return read_bodies(receiver) == read_bodies(sender)

        receiver.node.catalog.merge_runs = interrupt_merge
        world.network.dropped_pairs = {(receiver.name, other_hub.name), (other_hub.name, receiver.name)}
        await world.wait_until(interrupted.is_set)
        await asyncio.sleep(1)
        check_vector()

        world.network.dropped_pairs.clear()
        receiver.start()
        await world.wait_until(check_vector)
        await world.wait_until_settled()
        assert list_segment_ids(receiver) == {upload.id for upload in uploads}

    run_script(run_scenario)


def test_restored_hub_does_not_reuse_a_dot(monkeypatch):
    """A Riak replica that had lost state counted from an old value, so its peers dropped a new write as seen.

    https://github.com/basho/riak_kv/issues/679
    """

    async def run_scenario(world):
        hub, agent = world.hubs[0], world.agents[1]
        hub.take_backup()
        first, second = world.create_upload(0), world.create_upload(1)
        for upload in first, second:
            await world.create_channel(hub, world.sites[0].name).put_segment(upload, world.read_chunks(upload))
            await world.wait_until_settled()
            await agent.pull_segments()  # Fails if a segment is handed twice.
            if upload is first:
                world.oracle.has_unrepaired_loss = True
                hub.replace_disk(hub.backup)
                await world.start_machines()
                world.oracle.has_unrepaired_loss = False

        assert agent.learned_ids == {first.id, second.id}
        for machine in world.machines.values():
            [first_dot], [second_dot] = list_dots(machine, first.id), list_dots(machine, second.id)
            assert first_dot.stream != second_dot.stream

    monkeypatch.setattr(AddDelegation, "send_request", lambda *_: None)  # So the restored hub creates both adds.
    run_script(run_scenario)


def test_audit_repairs_rows_that_disagree_with_the_vector():
    """Syncthing's sequence index named rows that were absent or different, which stopped files from syncing.

    https://github.com/syncthing/syncthing/issues/5257
    """

    async def run_scenario(world):
        hub = world.hubs[1]
        pruned_id, deleted_id, altered_id = await world.save_segments(3)
        await world.prune_segments(hub, [pruned_id])
        await asyncio.sleep(10)
        expected_bodies = read_bodies(hub)
        hub.crash()
        for statement, segment_id in [
            ("DELETE FROM records", pruned_id),
            ("DELETE FROM records", deleted_id),
            ("UPDATE records SET body = unhex(replace(hex(body), hex('liver'), hex('aorta')))", altered_id),
        ]:
            assert len(hub.query(f"{statement} WHERE instr(body, ?) RETURNING 1", bytes.fromhex(segment_id))) == 1
        world.oracle.attach_node = lambda *_: None  # Its reads would detect the damage before the audit does.
        messages = []
        world.observe_messages(messages.append)
        hub.start()
        await world.wait_until(lambda: hub.node and hub.node.is_ready)

        assert await world.count_audit_faults(hub) > 0  # The hub's own reads may have found some rows already.

        assert all(read_bodies(machine) == expected_bodies for machine in world.machines.values())
        assert len({dot for message in messages if isinstance(message, GetRecords) for dot in message.dots}) == 3
        messages.clear()
        assert await world.count_audit_faults(hub) == 0
        assert messages
        assert not any(isinstance(message, GetRecords) for message in messages)

    run_script(run_scenario)


async def alter_record(world, hub):
    """Give `hub` a wrong record with a valid checksum, and return its earlier records."""
    (segment_id,) = await world.save_segments(1)
    await asyncio.sleep(30)  # The first background pass has ended.
    original_bodies = read_bodies(hub)
    world.oracle.has_unrepaired_loss = True
    (position,) = hub.node.catalog.look_up([segment_id]).adds[segment_id]
    (body,) = hub.node.catalog.read_intact([position]).values()
    await hub.process.start_task(hub.node.catalog.restore_records({position: body.replace(b"liver", b"aorta")}))
    return original_bodies


@pytest.mark.parametrize("failing_types", [GetRangeHashes, GetRecords])
def test_audit_reports_a_record_that_it_cannot_confirm(failing_types):
    def fail_request(message):
        if isinstance(message, failing_types):
            raise UnreachableError("The request was lost.")

    async def run_scenario(world):
        await alter_record(world, world.hubs[1])
        world.observe_messages(fail_request)
        pages = await world.audit_catalog(world.hubs[1])
        expected_count = sum(page.checked_count for page in pages) if failing_types is GetRangeHashes else 1
        assert sum(page.unconfirmed_count for page in pages) == expected_count > 0

    run_script(run_scenario)


def test_audit_compares_with_another_hub_when_the_first_fails():
    async def run_scenario(world):
        hub, failed_streams = world.hubs[1], set()
        expected_bodies = await alter_record(world, hub)

        def fail_first_comparison(message):
            if isinstance(message, GetRangeHashes) and message.stream not in failed_streams:
                failed_streams.add(message.stream)
                raise UnreachableError("The request was lost.")

        world.observe_messages(fail_first_comparison)
        assert await world.count_audit_faults(hub) == 1
        assert read_bodies(hub) == expected_bodies

    run_script(run_scenario, hub_count=3)
