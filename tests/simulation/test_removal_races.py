"""Removals and cancellations whose records cross."""

import asyncio
from unittest.mock import Mock

import pytest

from replayhub.catalog.settings import HubMember
from replayhub.errors import OverloadedError
from replayhub.transport.messages.admin import CancelDrain, RemoveHub
from tests.harness.scripted_world import run_script


def list_states(world, hub):
    return {other.node.catalog.settings.get(HubMember, hub.name).state for other in world.hubs}


@pytest.mark.parametrize(("hub_count", "removal_count"), [(3, 2), (3, 3), (4, 4)])
@pytest.mark.parametrize("segment_count", [0, 6])
def test_simultaneous_removals_leave_two_active_hubs(hub_count, removal_count, segment_count):
    async def run_scenario(world):
        await world.save_segments(segment_count)
        barrier = asyncio.Barrier(removal_count)

        async def remove_hub(hub):
            author = hub.node.author

            async def publish_together(*arguments):
                del author.publish_settings
                await barrier.wait()
                await author.publish_settings(*arguments)

            author.publish_settings = publish_together
            await world.create_channel(hub).call(RemoveHub(hub.name))

        await asyncio.gather(*map(remove_hub, world.hubs[:removal_count]))
        await world.publish_segment(upload := world.create_upload(100))
        await asyncio.sleep(3)
        assert upload.id in world.oracle.saved_ids
        await world.wait_until(lambda: "removed" in list_states(world, world.hubs[0]))
        world.destroy_machine(world.hubs[0])
        await world.wait_until_settled()
        assert all(list_states(world, hub) == {"active"} for hub in world.hubs)

    run_script(run_scenario, hub_count=hub_count)


@pytest.mark.parametrize("delay_seconds", [0, 0.5, 1, 1.5, 2, 3])
def test_hub_is_removed_exactly_if_its_cancellation_failed(delay_seconds):
    async def run_scenario(world):
        channel = world.create_channel(hub := world.hubs[0])
        await channel.call(RemoveHub(hub.name))
        await asyncio.sleep(delay_seconds)
        (outcome,) = await asyncio.gather(channel.call(CancelDrain()), return_exceptions=True)
        await asyncio.sleep(10)
        assert ("removed" in list_states(world, hub)) == isinstance(outcome, Exception)

    run_script(run_scenario)


def test_drain_cancels_itself_when_a_successor_fills_up():
    async def run_scenario(world):
        await world.save_segments(20)
        await world.create_channel(world.hubs[0]).call(RemoveHub(world.hubs[0].name))
        world.hubs[1].disk.is_full = True
        await world.publish_segment(upload := world.create_upload(100))
        await world.wait_until(lambda: upload.id in world.oracle.saved_ids)
        assert world.hubs[0].node.replicas.is_active

    run_script(run_scenario)


def test_search_for_last_copies_resumes_in_the_next_request(monkeypatch):
    async def run_scenario(world):
        await world.save_segments(3)
        world.destroy_machine(dead_hub := world.hubs[2])
        await asyncio.sleep(10)
        channel, catalog, positions = world.create_channel(world.hubs[0]), world.hubs[0].node.catalog, []
        monkeypatch.setattr("replayhub.hub.membership.removal_checks.SCAN_STEP_SECONDS", 0)

        def list_two_pages(position, _filter):
            positions.append(position)
            return ([], None) if position else (catalog.list_page(0)[0], 1)

        monkeypatch.setattr(
            world.hubs[0].node.membership._last_copies, "_catalog", Mock(wraps=catalog, list_page=list_two_pages)
        )
        with pytest.raises(OverloadedError, match="checked so far"):
            await channel.call(RemoveHub(dead_hub.name, is_dead=True))
        assert list_states(world, dead_hub) == {"active"}
        await channel.call(RemoveHub(dead_hub.name, is_dead=True))
        assert positions == [0, 1]

    run_script(run_scenario)
