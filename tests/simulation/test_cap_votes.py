"""A hub votes on cap prunes after a complete read, and no loss of its data undoes a vote that counted (Q9)."""

import asyncio

import pytest

from replayhub.transport.messages.retention import AcceptCapPrune, PrepareCapPrune
from tests.harness.caps import save_at_site
from tests.harness.scripted_world import run_script
from tests.simulation.test_quorum import FAULTS, restart_hub

CAP_BYTES = 20_000
RETAINED_COUNT = 48  # With six hubs.


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("restarted_count", [1, 4])
def test_caps_prune_while_two_of_six_hubs_are_down_and_others_have_restarted(fault, restarted_count):
    async def run_scenario(world):
        await world.save_segments(RETAINED_COUNT)
        await asyncio.sleep(30)
        for hub in world.hubs[4:]:
            hub.crash()
        for index, hub in enumerate(world.hubs[:restarted_count]):
            hub.take_backup()
            await restart_hub(world, hub, "restart" if index else fault)
        assert not world.oracle.pruned_ids
        await save_at_site(world, world.sites[0], 6)
        await world.wait_until(lambda: len(world.oracle.pruned_ids) >= 5)

    run_script(run_scenario, hub_count=6, site_count=1, storage_cap=CAP_BYTES)


@pytest.mark.parametrize("fault", ["rollback", "rebuild"])
def test_hub_regains_its_vote_from_a_complete_read(fault):
    async def run_scenario(world):
        victim_ids, (restored_hub, other_voter, proposer, *_) = await world.save_segments(1), world.hubs
        restored_hub.take_backup()
        for hub in restored_hub, other_voter, proposer:
            await hub.process.start_task(hub.node.retention.quorum.store_vote((1, 1), victim_ids))
            await hub.process.start_task(hub.node.retention.quorum.store_vote((3, 1)))
        proposer.crash()
        await restart_hub(world, restored_hub, fault)
        vote = await world.create_channel(restored_hub, other_voter.name).call(PrepareCapPrune((2, 1)))
        assert (vote.promised_ballot, vote.accepted_ballot, vote.accepted_ids) == ((3, 1), (1, 1), victim_ids)

    run_script(run_scenario, hub_count=5, site_count=1)


@pytest.mark.parametrize("request_type", [PrepareCapPrune, AcceptCapPrune])
def test_vote_of_a_process_that_has_ended_does_not_count(request_type):
    async def run_scenario(world):
        proposer, voter, stopped_hub = world.hubs
        retention = proposer.node.retention
        for hub in world.hubs:
            hub.node.retention._has_excess = lambda: asyncio.sleep(0, False)
        await world.save_segments(22)
        stopped_hub.crash()
        await asyncio.sleep(5)

        async def collect_and_restart(request, is_approval, collect=retention.quorum.collect_majority):
            votes = await collect(request, is_approval)
            if isinstance(request, request_type):
                assert votes
                del retention.quorum.collect_majority
                await world.client_process.start_task(restart_voter())
            return votes

        async def restart_voter():
            voter.crash()
            voter.start()
            await world.wait_until(lambda: voter.node)
            voter.node.retention._has_excess = lambda: asyncio.sleep(0, False)
            await asyncio.sleep(10)

        retention.quorum.collect_majority = collect_and_restart
        assert not await proposer.process.start_task(retention._prune_excess())
        assert await proposer.process.start_task(retention._prune_excess())

    run_script(run_scenario, site_count=1, storage_cap=CAP_BYTES)
