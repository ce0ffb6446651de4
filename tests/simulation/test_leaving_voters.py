"""A leaving hub counts for no majority, in the nodes or in the oracle (Q3, Q8)."""

import asyncio

from replayhub.transport.messages.admin import RemoveHub
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.simulation.test_quorum import START_SECONDS, confirm_changes, split_network, wait_for_voters
from tests.simulation.test_site_starts import restart_site


async def rebuild_site_during_drain(world, uninformed_hub):
    """Drain the last hub, prune a segment without `uninformed_hub`, and rebuild the site with only that hub."""
    (*voters, leaving_hub), site = world.hubs, world.sites[0]
    segment_ids = await world.save_segments(1)
    await asyncio.sleep(START_SECONDS)
    await world.create_channel(voters[0]).call(RemoveHub(leaving_hub.name))
    await wait_for_voters(world, voters)
    await split_network(world, uninformed_hub)
    await world.prune_segments(voters[0], segment_ids)
    await world.wait_until(lambda: not list_segment_ids(site))
    await split_network(world, uninformed_hub, site)
    await restart_site(site, "rebuild")


async def reconnect_and_wait_for_prune(world):
    await split_network(world)
    await world.wait_until(lambda: world.sites[0].node.is_ready and not list_segment_ids(world.sites[0]))


def test_prune_on_one_of_two_voters_and_a_leaving_hub_is_not_confirmed():
    async def script(world):
        informed_voter, uninformed_voter, _ = world.hubs
        await rebuild_site_during_drain(world, uninformed_voter)
        assert world.sites[0].node.is_ready  # The oracle accepts its listing, which is known issue UP1.
        assert await confirm_changes(world, informed_voter) == [uninformed_voter.name]
        await reconnect_and_wait_for_prune(world)

    run_script(script, site_count=1)


def test_rebuilt_site_does_not_start_from_a_leaving_hub_that_lacks_a_prune():
    """The script requests no confirmation, so the oracle must find the prune on both voters."""

    async def script(world):
        await rebuild_site_during_drain(world, world.hubs[-1])
        assert not world.sites[0].node.is_ready
        await reconnect_and_wait_for_prune(world)

    run_script(script, site_count=1)
