"""A recovering site skips an unreachable hub only if every record of that hub has a second copy (R16)."""

import asyncio

import pytest

from replayhub.catalog.settings import HubMember
from replayhub.cli.status import format_status
from replayhub.client.health import NetworkStatus
from replayhub.hub.catalog.removal_syncs import list_synced_removals
from replayhub.transport.messages.status import GetStatus
from tests.harness.scripted_world import list_segment_ids, run_script


async def remove_dead_hub(world, hub, dead_hub):
    world.oracle.has_unrepaired_loss = True
    world.destroy_machine(dead_hub)
    await asyncio.sleep(10)
    removal = HubMember(name=dead_hub.name, url=f"https://{dead_hub.name}", state="removed")
    await hub.process.start_task(hub.node.author.publish_settings([removal], "admin", "host lost"))


@pytest.mark.parametrize("hub_count", [4, 6])
def test_presumption_awaits_a_hub_that_may_hold_the_last_copy_of_a_removed_hubs_records(hub_count):
    async def run_scenario(world):
        (offline_hub, dead_hub, other_hub, *_), site = world.hubs, world.sites[0]
        (pruned_id,) = await world.save_segments(1)
        world.partition_machines([offline_hub, dead_hub, site])
        await asyncio.sleep(10)
        await world.prune_segments(offline_hub, [pruned_id])
        await world.publish_segment(upload := world.create_upload(99), site)
        await world.wait_until(lambda: list_segment_ids(site) == {upload.id})
        offline_hub.crash()
        dead_hub.crash()
        site.replace_disk()
        world.network.dropped_pairs.clear()
        site.start()

        await remove_dead_hub(world, other_hub, dead_hub)
        await asyncio.sleep(30)
        status = site.node.get_status()
        assert site.node.is_ready == (hub_count == 6)
        assert offline_hub.name in (status.unread_hubs if site.node.is_ready else status.waiting_for)

        offline_hub.start()
        await world.wait_until(lambda: site.node.is_ready and not site.node.cursors.is_presuming)
        assert list_segment_ids(site) == {upload.id}

    run_script(run_scenario, hub_count=hub_count)


def test_site_skips_a_hub_that_has_synced_since_the_removal():
    async def run_scenario(world):
        (offline_hub, dead_hub, *other_hubs), site = world.hubs, world.sites[0]
        segment_ids = await world.save_segments(2)
        await remove_dead_hub(world, other_hubs[0], dead_hub)
        await asyncio.sleep(10)
        for hub in world.hubs:
            hub.crash()
        for hub in other_hubs:
            hub.start()
        await asyncio.sleep(10)
        assert all(list_synced_removals(hub.node.catalog, offline_hub.name) == [dead_hub.name] for hub in other_hubs)
        offline_hub.start()  # R11: until it has answered, the others may have been rolled back.
        await world.wait_until(lambda: all(hub.node.get_hub_state().report_state == "started" for hub in other_hubs))
        offline_hub.crash()
        site.replace_disk()
        site.start()
        await world.wait_until(lambda: site.node and site.node.is_ready)
        assert list_segment_ids(site) == set(segment_ids)
        assert not site.node.cursors.is_presuming

    run_script(run_scenario, hub_count=4)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_status_shows_whether_a_hub_may_lack_reports(is_rebuilt):
    async def run_scenario(world):
        hub, stopped_hubs = world.hubs[0], world.hubs[2:]

        async def get_report_state():
            status = await world.create_channel(hub).call(GetStatus())
            _, row, *_ = format_status(NetworkStatus(0.0, [status], {}, [], {}, problems=[])).splitlines()
            assert row.split()[-1] == status.report_state
            return status.report_state

        await asyncio.sleep(10)
        for machine in hub, *stopped_hubs:
            machine.crash()
        if is_rebuilt:
            hub.replace_disk()
        hub.start()
        await asyncio.sleep(20)
        assert await get_report_state() == ("recovering" if is_rebuilt else "starting")
        stopped_hubs[0].start()
        stopped_hubs[1].start()
        await asyncio.sleep(20)
        assert await get_report_state() == "started"

    run_script(run_scenario, hub_count=6)
