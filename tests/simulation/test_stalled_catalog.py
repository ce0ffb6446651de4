"""A hub that cannot commit to its catalog stops answering clients from it."""

import asyncio

import apsw
import pytest

from replayhub.catalog.settings import SiteAccess
from replayhub.errors import UnavailableError
from replayhub.transport.messages.status import ListSegments
from tests.harness.scripted_world import list_segment_ids


def test_hub_with_a_stalled_disk_is_not_ready_while_it_lists_a_pruned_segment(world, monkeypatch):
    segment_ids, stalled_hub = world.add_segments(1), world.hubs[2]
    monkeypatch.setattr(stalled_hub.node.database.runner, "_run_blocking", lambda _function: asyncio.Event().wait())
    world.apply_prune(segment_ids)
    world.advance_time(70)
    assert not (stalled_hub.node.is_ready and list_segment_ids(stalled_hub))


@pytest.mark.parametrize("is_full", [False, True])
def test_hub_refuses_listings_until_it_can_commit_again(world, monkeypatch, is_full):
    pruned_id, live_id = world.add_segments(2)
    hub, repair_time = world.hubs[2], world.loop.time() + 100
    run_blocking = hub.node.database.runner._run_blocking

    async def run_with_fault(function):
        if is_full and world.loop.time() < repair_time:
            raise apsw.FullError("The simulated disk is full.")
        await asyncio.sleep(repair_time - world.loop.time())
        return await run_blocking(function)

    monkeypatch.setattr(hub.node.database.runner, "_run_blocking", run_with_fault)
    world.apply_prune([pruned_id])
    for _ in range(2):
        world.advance_time(40)
        with pytest.raises(UnavailableError, match="disk of its catalog"):
            world.call_node(hub, ListSegments())
    world.advance_time(20)
    assert [segment.id for segment in world.call_node(hub, ListSegments()).segments] == [live_id]


@pytest.mark.parametrize("world", [4], indirect=True)
@pytest.mark.parametrize("reaches_other_hubs", [False, True])
def test_site_reads_a_segment_whose_holders_both_have_a_full_catalog_disk(world, monkeypatch, reaches_other_hubs):
    pruned_id, live_id = world.add_segments(2)
    holders = world.list_holders(live_id)
    other_hubs = [hub for hub in world.hubs if hub not in holders]
    agent = world.open_agent()

    async def raise_full_error(_function):
        raise apsw.FullError("The simulated disk is full.")

    for hub in holders:
        monkeypatch.setattr(hub.node.database.runner, "_run_blocking", raise_full_error)
    world.run_coroutine(world.prune_segments(other_hubs[0], [pruned_id]))
    world.advance_time(10)
    if not reaches_other_hubs:
        world.network.refused_pairs |= {(world.site.name, hub.name) for hub in other_hubs}
    world.advance_time(60)
    assert not any(hub.node.is_ready for hub in holders)

    async def clear_cache():
        with monkeypatch.context() as patch:
            patch.setattr(world.site.node.cache, "get_capacity_bytes", lambda: 0)
            await world.site.node.cache.reclaim_space(0)
        assert live_id not in world.site.node.cache

    world.run_coroutine(clear_cache(), world.site)
    assert [segment.id for segment in agent.pull()] == [live_id]


def test_prune_succeeds_if_it_is_the_write_that_releases_the_reserve(world, monkeypatch):
    async def run_with_one_failure(_function):
        monkeypatch.setattr(runner, "_run_blocking", run_blocking)
        raise apsw.FullError("The simulated disk is full.")

    async def append_on_full_disk(*arguments):
        monkeypatch.setattr(catalog, "append_records", append_records)
        monkeypatch.setattr(runner, "_run_blocking", run_with_one_failure)
        return await append_records(*arguments)

    pruned_id, live_id = world.add_segments(2)
    catalog, runner = world.hubs[0].node.catalog, world.hubs[0].node.database.runner
    append_records, run_blocking = catalog.append_records, runner._run_blocking
    monkeypatch.setattr(catalog, "append_records", append_on_full_disk)

    world.apply_prune([pruned_id])

    assert [list_segment_ids(hub) for hub in world.hubs] == [{live_id}] * 3


def fill_catalog_disk(world, monkeypatch):
    """Return a segment's ID, a peer of its full holder, and a coroutine function that reads it from that holder."""
    [segment_id] = world.add_segments(1)
    world.advance_time(10)
    hub = world.list_holders(segment_id)[0]
    peer = next(other for other in world.hubs if other is not hub)

    async def read_segment():
        async with world.site.node.links.get_link(hub.name).channel.get_segment(segment_id) as download:
            return b"".join([bytes(chunk) async for chunk in download.chunks])

    async def raise_full_error(_function):
        raise apsw.FullError("The simulated disk is full.")

    monkeypatch.setattr(hub.node.database.runner, "_run_blocking", raise_full_error)
    return segment_id, peer, read_segment


@pytest.mark.parametrize("change", ["prune", "prune_after_a_full_batch", "suspension"])
def test_hub_sends_no_segment_against_a_record_that_it_cannot_store(world, monkeypatch, change):
    segment_id, peer, read_segment = fill_catalog_disk(world, monkeypatch)
    world.run_coroutine(world.prune_segments(peer, ["ab" * 32]))
    world.advance_time(40)
    assert world.run_coroutine(read_segment(), world.site)
    if change == "suspension":
        world.run_coroutine(
            peer.node.author.publish_settings([SiteAccess(name=world.site.name, state="suspended")], "test", ""), peer
        )
    else:
        if change == "prune_after_a_full_batch":
            world.run_coroutine(world.prune_segments(peer, [f"{index:064x}" for index in range(200)]))
        world.run_coroutine(world.prune_segments(peer, [segment_id]))
    world.advance_time(5)

    with pytest.raises(UnavailableError, match="could not store"):
        world.run_coroutine(read_segment(), world.site)
