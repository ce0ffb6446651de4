"""The network prunes its excess once, and committed segments first (R10)."""

import asyncio
import dataclasses
import itertools

import pytest

from replayhub.catalog.dot_sets import DotSet, PullFilter, export_dot_set
from replayhub.catalog.records import Prune
from replayhub.hub.retention.paxos import PrunePaxos
from replayhub.transport.messages.replication import StoreSiteReport
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, AgentStatus
from tests.harness.caps import add_hub, get_limit, save_at_site
from tests.harness.scripted_world import ScriptedWorld, list_segment_ids, run_script
from tests.simulation.oracle import ViolationError
from tests.simulation.world import run_simulation

CAP_BYTES = 20_000
RETAINED_COUNT = 29  # With four hubs.


async def save_task(world, task, count):
    uploads = [world.create_upload(index, task) for index in range(count)]
    for upload in uploads:
        await world.publish_segment(upload)
    await world.wait_until_settled()
    return {upload.id for upload in uploads}


def report_cursor(world, cursor):
    """Add an active agent that has committed `cursor` to every further report of site-1."""

    def add_agent(message):
        if isinstance(message, StoreSiteReport) and message.report.status.name == "site-1":
            message.report.status.agents[:] = [AgentStatus("learner", 0, 0, message.report.time, {})]
            message.report.committed_cursors["learner"] = data

    data = export_dot_set(world.hubs[0].node.catalog, cursor)
    world.observe_messages(add_agent)


@pytest.mark.parametrize("sites", [None, ["site-0"]])
def test_filtered_commit_covers_only_the_segments_that_match(sites):
    async def run_scenario(world):
        committed_ids = await save_task(world, "brain", 8)
        await save_task(world, "liver", RETAINED_COUNT - 8)
        positions = world.hubs[0].node.catalog.add_positions
        report_cursor(world, DotSet().with_positions(positions, PullFilter.from_names(["brain"], sites)))
        await asyncio.sleep(40)

        await save_task(world, "heart", 4)
        await asyncio.sleep(5)
        assert set() < world.oracle.pruned_ids <= committed_ids

    run_script(run_scenario, hub_count=4, storage_cap=CAP_BYTES)


def test_new_hub_without_the_cursors_of_an_offline_site_does_not_select_the_victims():
    async def run_scenario(world):
        committed_ids = await save_task(world, "brain", 8)
        report_cursor(world, DotSet(world.hubs[0].node.catalog.add_positions))
        await asyncio.sleep(40)
        world.destroy_machine(world.sites[1])
        (await add_hub(world, "hub--0")).start()  # The first name in order.
        for hub in world.hubs:
            hub.clock_offset += MAX_REPORT_AGE_SECONDS
        await asyncio.sleep(10)

        await save_task(world, "liver", RETAINED_COUNT - 6)
        await world.wait_until(lambda: world.oracle.pruned_ids)
        assert world.oracle.pruned_ids <= committed_ids

    run_script(run_scenario, storage_cap=CAP_BYTES)


def prune_in_partition(*, is_confirmed_before):
    """With `is_confirmed_before`, the partition separates a hub from the majority that has just confirmed its prune."""

    async def run_scenario(world):
        minority = world.hubs[:2]

        async def append_records(stream, records, append=minority[0].node.catalog.append_records):
            if isinstance(records[0], Prune):
                world.partition_machines(minority)
            return await append(stream, records)

        for hub in world.hubs:
            hub.node.retention._compute_excess = lambda *_arguments, **_options: 0
        await save_task(world, "brain", 10)
        await save_task(world, "liver", 35)
        for hub in minority:
            positions = hub.node.retention._index.sites["site-0"].tasks["brain"].positions
            hub.node.retention._get_learned_positions = lambda positions=positions: asyncio.sleep(0, positions.copy())
        minority[0].node.catalog.append_records = append_records
        if not is_confirmed_before:
            world.partition_machines(minority)
        for hub in world.hubs:
            del hub.node.retention._compute_excess
        await asyncio.sleep(30)
        assert len(list_segment_ids(world.hubs[-1])) == 38

        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        assert len(world.oracle.pruned_ids) == 7

    run_script(run_scenario, hub_count=5, storage_cap=CAP_BYTES)


@pytest.mark.parametrize("is_confirmed_before", [False, True])
def test_sides_of_a_partition_that_prefer_different_victims_prune_the_excess_once(is_confirmed_before):
    prune_in_partition(is_confirmed_before=is_confirmed_before)


def test_oracle_rejects_the_double_prune_of_hubs_that_need_only_one_confirmation(monkeypatch):
    monkeypatch.setattr(PrunePaxos, "_count_required_peers", lambda _quorum: 1)
    with pytest.raises(ViolationError, match="prunes an excess a second time"):
        prune_in_partition(is_confirmed_before=False)


def keep_only_links(world, index_pairs):
    for (first_index, first), (second_index, second) in itertools.permutations(enumerate(world.hubs), 2):
        if not {(first_index, second_index), (second_index, first_index)} & set(index_pairs):
            world.network.refused_pairs.add((first.name, second.name))


def test_ring_of_hubs_adopts_its_first_limit_and_keeps_saving():
    async def run_scenario(world):
        keep_only_links(world, [(index, (index + 1) % 6) for index in range(6)])
        for hub in world.hubs:
            world.hub_options[hub.name] = dataclasses.replace(world.hub_options[hub.name], allow_shrink=False)
        await world.start_machines()
        await world.wait_until(lambda: all(get_limit(hub) == 18_000 for hub in world.hubs))
        for _ in range(8):
            await save_at_site(world, world.sites[0], 4)
        assert world.oracle.pruned_ids

    run_simulation(0, run_scenario, ScriptedWorld, hub_count=6, site_count=1, storage_cap=8000)


def test_voter_that_two_hubs_relay_counts_once():
    """Four of eight hubs form a square, in which each reaches the opposite one by two paths."""

    async def run_scenario(world):
        for hub in world.hubs:
            hub.node.retention._compute_excess = lambda *_arguments: 0
        await save_task(world, "liver", 20)
        keep_only_links(world, [(0, 1), (1, 2), (2, 3), (3, 0)])
        await asyncio.sleep(5)
        for hub in world.hubs:
            del hub.node.retention._compute_excess
            hub.node.retention.quorum.can_propose = lambda: True
        await asyncio.sleep(10)
        assert not world.oracle.pruned_ids

        world.network.refused_pairs -= {("hub-2", "hub-4"), ("hub-4", "hub-2")}
        await world.wait_until(lambda: world.oracle.pruned_ids)

    run_script(run_scenario, hub_count=8, site_count=1, storage_cap=5500)
