"""No combination of cap and member changes prunes without the operator's consent (R10)."""

import asyncio
import dataclasses
import itertools

import pytest

from replayhub.hub.capacity import compute_limit
from replayhub.hub.hub import Hub
from replayhub.transport.messages.admin import RemoveHub
from tests.harness.scripted_world import list_segment_ids, run_script

SEGMENT_COUNT = 60  # About 55 kB.
LARGE_CAP = {"storage_cap": 100_000, "allow_shrink": False}
SMALL_CAP = {"storage_cap": 10_000, "allow_shrink": False}


@pytest.fixture
def hub_options(monkeypatch):
    """`HubOptions` fields by hub name, which apply from the hub's next start."""
    overrides = {}

    def create_hub(environment, options):
        return Hub(environment, dataclasses.replace(options, **overrides.get(options.name, LARGE_CAP)))

    monkeypatch.setattr("tests.simulation.world.Hub", create_hub)
    return overrides


async def restart_hubs(hubs, hub_options, options):
    for hub in hubs:
        hub_options[hub.name] = options
        hub.crash()
    for hub in hubs:
        hub.start()
    await asyncio.sleep(20)


@pytest.mark.parametrize("seed", range(2))
def test_concurrently_lowered_caps_prune_only_once_each_has_consent(hub_options, seed):
    async def run_scenario(world):
        await world.save_segments(SEGMENT_COUNT)
        await restart_hubs(world.hubs, hub_options, SMALL_CAP)
        await restart_hubs(world.hubs[:1], hub_options, SMALL_CAP | {"allow_shrink": True})
        assert not world.oracle.pruned_ids
        assert world.hubs[0].node.retention.get_status().unconsented_hubs

        await restart_hubs(world.hubs[1:], hub_options, SMALL_CAP | {"allow_shrink": True})
        assert 12_500 < world.hubs[0].node.catalog.get_totals().live_bytes <= 13_500

    run_script(run_scenario, seed, hub_count=4)


def test_removal_of_a_dead_hub_keeps_the_limit_until_it_has_consent(hub_options):
    async def run_scenario(world):
        await world.save_segments(SEGMENT_COUNT)
        await restart_hubs(world.hubs, hub_options, LARGE_CAP | {"storage_cap": 50_000})
        hub, dead_hub = world.hubs[0], world.hubs[-1]
        assert hub.node.retention.get_status().limit_bytes == 67_500  # A change that prunes nothing needs no consent.
        await world.wait_until_settled()
        dead_hub.crash()
        await asyncio.sleep(20)
        await world.create_channel(hub).call(RemoveHub(dead_hub.name, is_dead=True))
        await asyncio.sleep(20)
        assert not world.oracle.pruned_ids

        await world.create_channel(hub).call(RemoveHub(dead_hub.name, is_dead=True, allow_shrink=True))
        await world.wait_until(lambda: hub.node.catalog.get_totals().live_bytes <= 45_000)

    run_script(run_scenario, hub_count=4)


@pytest.mark.usefixtures("hub_options")
def test_hub_that_miscounts_its_usage_gets_no_confirmation():
    async def run_scenario(world):
        segment_ids = await world.save_segments(10)
        await asyncio.sleep(3)
        [usage] = world.hubs[0].node.retention._index.sites.values()
        usage.byte_count += 2**40
        await asyncio.sleep(20)
        assert list_segment_ids(world.hubs[0]) == set(segment_ids)

    run_script(run_scenario)


def test_more_capacity_never_lowers_the_limit():
    sizes = [0, 1, 5, 6, 100, None]
    for others in itertools.product(sizes[1:], sizes[1:], sizes, sizes):
        limits = [compute_limit(dict(enumerate([size, *others]))) for size in sizes]
        assert limits == sorted(limits)


def test_partitioned_hubs_that_list_no_segment_give_no_consent_to_a_lower_cap(hub_options):
    async def run_scenario(world):
        await asyncio.sleep(5)
        world.partition_machines(world.hubs[2:])
        for index in range(100):  # Within the limit of four hubs, and above that of two.
            await world.publish_segment(world.create_upload(index))
        await world.wait_until(lambda: len(list_segment_ids(world.hubs[0])) == 100)

        await restart_hubs(world.hubs[2:], hub_options, SMALL_CAP)
        world.network.dropped_pairs.clear()
        await asyncio.sleep(30)

        assert not world.oracle.pruned_ids
        assert world.hubs[0].node.retention.get_status().unconsented_hubs == [hub.name for hub in world.hubs[2:]]

    run_script(run_scenario, hub_count=4)
