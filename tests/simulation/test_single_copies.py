"""A segment with fewer than two usable copies is found, reported and repaired, whatever the cause."""

import asyncio
import contextlib

import pytest

from replayhub.client import diagnosis, health
from replayhub.errors import StorageFullError
from replayhub.hub.replicas.index import ReplicaState
from replayhub.hub.replicas.scrub import Scrubber
from replayhub.store.files import CATALOG_RESERVE_BYTES
from replayhub.transport.messages.admin import RemoveHub, ScrubReplicas
from replayhub.transport.messages.status import GetStatus
from tests.harness.scripted_world import run_script
from tests.simulation.test_disk_errors import raise_disk_error


def list_held_ids(hub):
    return sorted(hub.disk.durable.names)


def inject_fault(volume, method_name, is_affected):
    """Make one method of `volume` fail for the first arguments that `is_affected` accepts."""
    method = getattr(volume, method_name)
    setattr(volume, method_name, lambda key, *rest: raise_disk_error() if is_affected(key) else method(key, *rest))


def make_unopenable(hub, segment_ids):
    for method_name in ("open_file", "open_uncached"):
        inject_fault(hub.node.durable_files.volume, method_name, segment_ids.__contains__)


async def save_uncached_segments(world, count):
    """Return the IDs of settled segments that only their two holders have. The sites are left partitioned."""
    segment_ids = await world.save_segments(count)
    await asyncio.sleep(45)  # The checks that follow each upload, and its first census, have ended.
    world.partition_machines(world.sites)
    for hub in world.hubs:
        hub.node.cache.discard(segment_ids)
    world.oracle.has_unrepaired_loss = True
    return segment_ids


async def remove_replicas(hub, segment_ids):
    """Remove files and rows without any event, as a rollback does."""
    for segment_id in segment_ids:
        del hub.disk.durable.names[segment_id], hub.disk.durable.synced_names[segment_id]
    await hub.process.start_task(hub.node.replicas.index.delete_rows(segment_ids))


async def describe_problems(world, hub):
    status = await world.create_channel(hub).call(GetStatus())
    problems = list(health._find_hub_problems(status, set()))
    assert bool(problems) == (status.is_catching_up or any(diagnosis._check_copies(status)))
    return " ".join(problems)


async def wait_for_two_copies(world, segment_ids, timeout_seconds=60):
    async with asyncio.timeout(timeout_seconds):
        while any(world.oracle.count_copies(segment_id) < 2 for segment_id in segment_ids):
            await asyncio.sleep(0.5)


def test_unreadable_directory_fails_the_checks_and_stops_no_scrub():
    async def run_scenario(world):
        segment_ids, hub = sorted(await save_uncached_segments(world, 4)), world.hubs[0]
        shards = {segment_ids[0][:2]}
        inject_fault(hub.node.durable_files.volume, "list_ids", shards.__contains__)
        inode = hub.disk.durable.names[segment_ids[-1]]
        inode.data = inode.data[::-1]
        assert (await world.create_channel(hub).call(ScrubReplicas())).faulty_ids == segment_ids[-1:]
        assert f"cannot list {min(shards)}" in await describe_problems(world, hub)
        shards.clear()
        await asyncio.sleep(10)
        assert not await describe_problems(world, hub)

    run_script(run_scenario, hub_count=2)


def test_pass_that_keeps_failing_fails_the_checks():
    async def run_scenario(world):
        segment_ids, hub = await save_uncached_segments(world, 1), world.hubs[0]
        index = hub.node.replicas.index
        index.record_attempts = raise_disk_error
        await hub.process.start_task(index.schedule_checks(segment_ids))
        await asyncio.sleep(15)
        assert "makes no progress. A disk operation failed" in await describe_problems(world, hub)
        del index.record_attempts
        await asyncio.sleep(5)
        assert not await describe_problems(world, hub)

    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replicas_that_vanish_with_their_rows_are_restored(is_restarted):
    async def run_scenario(world):
        segment_ids, hub = await save_uncached_segments(world, 6), world.hubs[2]
        await remove_replicas(hub, list_held_ids(hub))
        if is_restarted:
            hub.crash()
            hub.start()
        await wait_for_two_copies(world, segment_ids, 10 if is_restarted else 70)

    run_script(run_scenario)


def test_checks_fail_until_the_census_has_ended():
    async def run_scenario(world):
        segment_ids, hub = await save_uncached_segments(world, 2), world.hubs[0]
        await remove_replicas(hub, segment_ids)
        hub.crash()
        hub.start()
        await world.wait_until(lambda: hub.node)
        hub.node.surveyor.survey_hubs = lambda *_arguments: asyncio.Event().wait()
        await world.wait_until(lambda: hub.node.is_ready)
        await asyncio.sleep(5)
        assert "still counting" in await describe_problems(world, hub)

    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize("stopped_role", ["bystander", "holders"])
def test_cached_copy_is_restored_while_members_are_down(stopped_role):
    async def run_scenario(world):
        (segment_id,) = await save_uncached_segments(world, 1)
        holders = world.list_holders(segment_id)
        caching_hub, bystander = (hub for hub in world.hubs if hub not in holders)
        await caching_hub.process.start_task(caching_hub.node.fetcher.fetch_segment(segment_id))
        world.oracle.saved_ids.discard(segment_id)  # The oracle allows no loss of both replicas.
        stopped_hubs = holders if stopped_role == "holders" else [bystander]
        for hub in stopped_hubs:
            hub.crash()
        for hub in holders if stopped_role == "bystander" else []:
            await remove_replicas(hub, [segment_id])
        await asyncio.sleep(70)
        assert len(set(world.list_holders(segment_id)) - set(stopped_hubs)) == 2

    run_script(run_scenario, hub_count=4, repair_delay_seconds=5)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_truncated_replica_is_repaired_before_the_scrub(monkeypatch, is_restarted):
    async def run_scenario(world):
        segment_ids, hub = await save_uncached_segments(world, 1), world.hubs[0]
        inode = hub.disk.durable.names[segment_ids[0]]
        inode.data = inode.data[:-1]
        if is_restarted:
            hub.crash()
            hub.start()
        await wait_for_two_copies(world, segment_ids, 10 if is_restarted else 310)

    monkeypatch.setattr(Scrubber, "advance_pass", lambda _scrubber: asyncio.Event().wait())
    run_script(run_scenario, hub_count=2, site_count=1)


def test_full_hub_counts_its_replica_again_once_it_is_readable():
    async def run_scenario(world):
        (segment_id,) = await save_uncached_segments(world, 1)
        full_hub, other_hub = world.hubs
        full_hub.node.durable_files.volume.get_free_bytes = lambda: CATALOG_RESERVE_BYTES
        make_unopenable(full_hub, unopenable_ids := {segment_id})
        await world.create_channel(full_hub).call(ScrubReplicas())
        other_hub.replace_disk()
        other_hub.start()
        await world.wait_until(lambda: full_hub.node.get_hub_state().lost_count)
        unopenable_ids.clear()
        await wait_for_two_copies(world, [segment_id])
        assert full_hub.node.replicas.index.get_state(segment_id) == ReplicaState.HELD

    run_script(run_scenario, hub_count=2)


def test_drain_waits_for_a_last_copy_in_an_inaccessible_directory():
    async def run_scenario(world):
        (segment_id,) = await save_uncached_segments(world, 1)
        leaving_hub, other_hub = world.list_holders(segment_id)
        make_unopenable(leaving_hub, unopenable_ids := {segment_id})
        volume = leaving_hub.node.durable_files.volume
        volume.get_status = lambda _segment_id: None
        await remove_replicas(other_hub, [segment_id])
        await world.create_channel(leaving_hub).call(RemoveHub(leaving_hub.name))
        await asyncio.sleep(30)
        assert not leaving_hub.node.replicas.is_empty
        unopenable_ids.clear()
        del volume.get_status
        await world.wait_until(lambda: len(set(world.list_holders(segment_id)) - {leaving_hub}) == 2)

    run_script(run_scenario)


@pytest.mark.parametrize("fault", ["stalled_catalog", "full_catalog", "stalled_segments"])
def test_repair_replaces_a_target_that_cannot_write(fault):
    async def run_scenario(world):
        await save_uncached_segments(world, 20)
        *healthy_hubs, faulty_hub, dead_hub = world.hubs
        segment_ids = set(list_held_ids(dead_hub)) - set(list_held_ids(faulty_hub))

        async def fail_write(*_arguments, **_options):
            if fault == "full_catalog":
                raise StorageFullError("The disk is full.")
            await asyncio.Event().wait()

        if fault == "stalled_segments":
            files = faulty_hub.node.durable_files
            files.incoming_runner._run_blocking = files.run_blocking._run_blocking = fail_write
        else:
            faulty_hub.node.replicas.index._insert_rows = fail_write
        dead_hub.crash()
        await asyncio.sleep(60)
        assert all(segment_ids <= set(list_held_ids(hub)) for hub in healthy_hubs)

    run_script(run_scenario, hub_count=4, repair_delay_seconds=3)


def test_hub_that_only_dials_out_is_repaired():
    async def run_scenario(world):
        segment_ids = await save_uncached_segments(world, 6)
        *other_hubs, unreachable_hub = world.hubs
        for hub in other_hubs:
            hub.node.links.get_link(unreachable_hub.name).channel.call = raise_disk_error
        await world.wait_until(lambda: all(list_held_ids(hub) == sorted(segment_ids) for hub in other_hubs))
        assert all(link.is_up for link in unreachable_hub.node.links)

    run_script(run_scenario, repair_delay_seconds=15)


def test_repair_needs_no_cache_space():
    async def run_scenario(world):
        segment_ids, hub = await save_uncached_segments(world, 1), world.hubs[0]
        hub.node.cache.files.volume.get_free_bytes = lambda: CATALOG_RESERVE_BYTES
        del hub.disk.durable.names[segment_ids[0]]
        await world.create_channel(hub).call(ScrubReplicas())
        await wait_for_two_copies(world, segment_ids)

    run_script(run_scenario, hub_count=2)


def test_name_that_can_be_neither_opened_nor_replaced_gets_a_substitute():
    async def run_scenario(world):
        (segment_id,) = await save_uncached_segments(world, 1)
        hub = world.list_holders(segment_id)[0]
        make_unopenable(hub, {segment_id})
        volume = hub.node.durable_files.volume
        create_temporary_file = volume.create_temporary_file

        def create_unpublishable_file():
            file = create_temporary_file()
            file.publish = raise_disk_error
            return file

        volume.create_temporary_file = create_unpublishable_file
        await world.create_channel(hub).call(ScrubReplicas())
        await asyncio.sleep(60)
        assert len(world.list_holders(segment_id)) == 3
        assert not hub.node.replicas.list_held([segment_id])

    run_script(run_scenario)


def test_directory_that_cannot_be_synced_blocks_no_other_vouch_or_deletion():
    async def run_scenario(world):
        (faulty_id, other_id), hub = await save_uncached_segments(world, 2), world.hubs[0]
        inject_fault(hub.node.durable_files.volume, "sync_names", lambda segment_ids: faulty_id in segment_ids)
        assert await hub.process.start_task(hub.node.replicas.vouch_for_replicas([faulty_id, other_id])) == [other_id]
        await world.prune_segments(hub, [faulty_id, other_id])
        await world.wait_until(lambda: hub.node.replicas.index.get_state(other_id) is None)

    run_script(run_scenario, hub_count=2)


def test_damaged_catalog_row_blocks_no_other_repair():
    async def run_scenario(world):
        (damaged_id, deleted_id, vanished_id), hub = await save_uncached_segments(world, 3), world.hubs[0]
        catalog = hub.node.catalog
        (position,), read_intact = catalog.look_up([damaged_id]).adds[damaged_id], catalog.read_intact

        def omit_damaged_row(positions, reader=None):
            bodies = read_intact(positions, reader)
            with contextlib.suppress(KeyError):
                del bodies[position]
                catalog.damaged_positions.add(position)
            return bodies

        catalog.read_intact = omit_damaged_row
        await remove_replicas(hub, [vanished_id])
        del hub.disk.durable.names[damaged_id], hub.disk.durable.names[deleted_id]
        await world.create_channel(hub).call(ScrubReplicas())
        await wait_for_two_copies(world, [deleted_id, vanished_id], 70)

    run_script(run_scenario, hub_count=2)


def test_cut_off_hub_keeps_the_row_of_a_missing_replica_whose_add_has_not_arrived():
    async def run_scenario(world):
        hub, upload = world.hubs[2], world.create_upload(0)
        world.partition_machines([hub])
        await asyncio.sleep(10)
        await world.publish_segment(upload)
        await world.wait_until(lambda: upload.id in world.oracle.saved_ids)
        await hub.process.start_task(hub.node.replicas.index.insert_held([upload]))  # As if its file were lost.
        await asyncio.sleep(20)
        assert hub.node.replicas.index.get_state(upload.id) == ReplicaState.MISSING
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: hub.node.replicas.index.get_state(upload.id) != ReplicaState.MISSING)

    run_script(run_scenario)
