"""A node with a stalled or read-only volume reports it, and does the work that needs no write there."""

import asyncio

import pytest

from replayhub.client.diagnosis import _check_site
from replayhub.client.health import _find_site_problems
from replayhub.transport.messages.status import GetStatus, ReportedSite
from tests.harness import pull_segments
from tests.harness.scripted_world import run_script
from tests.simulation.test_disk_errors import raise_disk_error
from tests.simulation.test_single_copies import describe_problems, save_uncached_segments


async def read_segment(world, hub, segment_id):
    async with world.create_channel(hub).get_segment(segment_id) as download:
        return b"".join([bytes(chunk) async for chunk in download.chunks])


async def save_remote_segment(world):
    """Return a hub, and the ID of a segment that only its peers have."""
    (segment_id,) = await save_uncached_segments(world, 1)
    await asyncio.sleep(1)
    return next(hub for hub in world.hubs if hub not in world.list_holders(segment_id)), segment_id


async def stall_cache_deletion(world):
    """Return a hub whose cache is on its own disk, which never completes the deletion of a pruned segment."""
    hub, segment_id = await save_remote_segment(world)
    await read_segment(world, hub, segment_id)
    hub.node.cache.shares_disk = False
    hub.node.cache.files.run_blocking._run_blocking = lambda _function: asyncio.Event().wait()
    await world.prune_segments(hub, [segment_id])
    return hub


def test_stalled_cache_disk_fails_the_checks():
    async def run_scenario(world):
        hub = await stall_cache_deletion(world)
        await asyncio.sleep(35)
        assert "has waited for its disk" in await describe_problems(world, hub)

    run_script(run_scenario)


def test_stalled_cache_disk_does_not_block_new_replicas():
    async def run_scenario(world):
        hub, upload = await stall_cache_deletion(world), world.create_upload(100)
        storing = hub.process.start_task(hub.node.uploads.store_second_copy(upload, world.read_chunks(upload)))
        await asyncio.wait([storing], timeout=5)
        assert hub in world.list_holders(upload.id)

    run_script(run_scenario)


@pytest.mark.parametrize("is_cached", [False, True])
def test_undeletable_pruned_file_fails_the_checks_until_it_is_deleted(is_cached):
    async def run_scenario(world):
        hub, segment_id = await save_remote_segment(world)
        await read_segment(world, hub, segment_id)
        hub = hub if is_cached else world.list_holders(segment_id)[0]
        volume = (hub.node.cache.files if is_cached else hub.node.durable_files).volume
        volume.delete_files = raise_disk_error
        await world.prune_segments(hub, [segment_id])
        await asyncio.sleep(90)
        assert f"cannot delete {segment_id}" in await describe_problems(world, hub)
        del volume.delete_files
        await asyncio.sleep(15)
        assert volume.get_status(segment_id) is None
        assert not await describe_problems(world, hub)

    run_script(run_scenario)


def test_hub_with_a_read_only_cache_relays_segments_and_fails_the_checks():
    async def run_scenario(world):
        hub, segment_id = await save_remote_segment(world)
        volume = hub.node.cache.files.volume
        volume.create_temporary_file = raise_disk_error
        assert await read_segment(world, hub, segment_id) == world.oracle.payloads[segment_id]
        assert "cannot create files in data/cache" in await describe_problems(world, hub)
        del volume.create_temporary_file
        await read_segment(world, hub, segment_id)
        assert not await describe_problems(world, hub)

    run_script(run_scenario)


def test_site_reports_a_pruned_file_until_it_can_delete_it(world, monkeypatch):
    def list_problems():
        status = world.call_node(world.site, GetStatus())
        errors = [finding.detail for finding in _check_site(status) if finding.level == "error"]
        return [*_find_site_problems(ReportedSite(status, 0.0), 0.0), *errors]

    (segment_id,), volume = world.add_segments(1), world.site.node.cache.files.volume
    pull_segments(world.open_agent(), 1)
    with monkeypatch.context() as patch:
        patch.setattr(volume, "delete_files", raise_disk_error)
        world.apply_prune([segment_id])
        world.advance_time(70)
        assert [f"cannot delete {segment_id}" in problem for problem in list_problems()] == [True, True]

    world.advance_time(70)
    assert (volume.get_status(segment_id), list_problems()) == (None, [])


def test_hub_downloads_no_replica_while_it_cannot_create_files(world, monkeypatch):
    [segment_id] = world.add_segments(1)
    world.advance_time(30)
    hub, download_times = world.list_holders(segment_id)[0], []
    download_segment = hub.node.fetcher.download_segment

    async def record_download(*arguments):
        download_times.append(world.loop.time())
        await download_segment(*arguments)

    monkeypatch.setattr(hub.node.fetcher, "download_segment", record_download)
    with monkeypatch.context() as patch:
        patch.setattr(hub.node.durable_files.volume, "create_temporary_file", raise_disk_error)
        del hub.disk.durable.names[segment_id]
        world.run_coroutine(hub.node.verify_durable_file(segment_id), hub)
        world.advance_time(120)
        assert len(download_times) == 1
    world.advance_time(120)
    assert hub in world.list_holders(segment_id)


def test_site_with_a_full_disk_relays_an_uncached_segment(world, monkeypatch):
    [segment_id] = world.add_segments(1)
    world.advance_time(10)
    cache, expected_content = world.site.node.cache, world.run_coroutine(read_segment(world, world.hubs[0], segment_id))
    monkeypatch.setattr(cache.files.volume, "get_free_bytes", lambda: 0)
    world.run_coroutine(cache.reclaim_space(0), world.site)
    assert segment_id not in cache

    assert world.run_coroutine(read_segment(world, world.site, segment_id)) == expected_content


def test_hub_serves_an_intact_copy_if_it_cannot_quarantine_its_damaged_replica(world, monkeypatch):
    [segment_id] = world.add_segments(1)
    world.advance_time(30)
    hub = world.list_holders(segment_id)[0]
    inode = hub.disk.durable.names[segment_id]
    expected_content, inode.data = inode.data, inode.data[:-1] + bytes([inode.data[-1] ^ 1])
    for method_name in ("quarantine_file", "create_temporary_file"):
        monkeypatch.setattr(hub.node.durable_files.volume, method_name, raise_disk_error)
    world.run_coroutine(hub.node.verify_durable_file(segment_id), hub)

    for _ in range(2):  # The hub deletes the replica's row in between.
        assert world.run_coroutine(read_segment(world, hub, segment_id)) == expected_content
        world.advance_time(60)
