"""How a site answers pulls, samples, reads and publications in unusual states."""

import asyncio
from collections import Counter

import pytest

from replayhub.errors import AuthenticationError, LimitExceededError, UnavailableError
from replayhub.site.delivery import pull_scan
from replayhub.transport.messages.agent import CountPending, OpenAgent, Pull
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.reader import SampleSegments
from tests.harness.scripted_world import run_script
from tests.simulation.agent import yield_once
from tests.simulation.disk import FREE_BYTES
from tests.simulation.test_prefetch import Learner, read_segment, save_segment, set_cache_size


async def upload_to_hub(world, upload, index):
    """Upload as site `index` to hub `index`, so that the add is in the stream of that hub."""
    await world.create_channel(world.hubs[index], f"site-{index}").put_segment(upload, world.read_chunks(upload))


def test_limited_pull_of_a_long_prefetched_backlog_interleaves_hubs(monkeypatch):
    async def run_scenario(world):
        site = set_cache_size(world, 100)
        for index in range(12):
            await upload_to_hub(world, world.create_upload(index, "liver"), 1)
            await upload_to_hub(world, world.create_upload(index, "spleen"), 2)
        await world.wait_until(lambda: len(site.prefetcher.fetched_positions) == 24)
        return Counter(entry.task for entry in await Learner(world, "learner").pull_entries(4))

    monkeypatch.setattr(pull_scan, "WINDOW_SIZE", 8)
    assert run_script(run_scenario, site_count=3) == {"liver": 2, "spleen": 2}


@pytest.mark.parametrize("site_name", ["site-1", "site-2"])
def test_repeated_batch_names_the_selected_site(site_name):
    async def run_scenario(world):
        upload, channel = world.create_upload(0), world.create_channel(world.sites[0])
        world.partition_machines(world.hubs[:2])  # Each side then records its own add.
        await asyncio.sleep(5)
        for index in (1, 2):
            await upload_to_hub(world, upload, index)
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        await channel.call(OpenAgent("learner", "session"))
        request = Pull("learner", "session", 1, 1, 10, wait_seconds=5, sites=[site_name])
        return [(await channel.call(request)).deliveries[0].segment.site for _ in range(2)]

    assert run_script(run_scenario, hub_count=4, site_count=3) == [site_name] * 2


@pytest.mark.parametrize("site_name", ["site-1", "site-2"])
def test_pending_count_of_a_site_includes_segments_that_another_site_published_too(site_name):
    async def run_scenario(world):
        channel = world.create_channel(world.sites[0])
        world.partition_machines(world.hubs[:2])  # Each side then records its own adds.
        await asyncio.sleep(5)
        for upload in map(world.create_upload, range(3)):
            for index in (1, 2):
                await upload_to_hub(world, upload, index)
        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        await channel.call(OpenAgent("learner", "session"))
        batch = await channel.call(Pull("learner", "session", 1, 1, 1, wait_seconds=5, sites=[site_name]))
        return len(batch.deliveries), await channel.call(CountPending("learner", "session", sites=[site_name]))

    assert run_script(run_scenario, hub_count=4, site_count=3) == (1, 2)


def test_samples_omit_a_lost_segment():
    async def run_scenario(world):
        lost_id, intact_id = await world.save_segments(2)
        world.oracle.saved_ids.discard(lost_id)
        for machine in world.machines.values():
            machine.node.cache.discard([lost_id])
            machine.disk.durable.names.pop(lost_id, None)
        await world.wait_until(lambda: lost_id in world.sites[1].node.lost_segments)
        deliveries = await world.create_channel(world.sites[1]).call(SampleSegments(count=2, seed=0))
        assert [delivery.segment.id for delivery in deliveries] == [intact_id] * 2

    run_script(run_scenario)


def test_refusal_of_the_site_token_is_a_temporary_error_for_agents():
    def refuse_token(_token):
        raise AuthenticationError("The token is suspended.")

    async def run_scenario(world):
        segment_id = await save_segment(world)
        world.sites[0].node.cache.discard([segment_id])
        for hub in world.hubs:
            hub.node.authenticate = refuse_token
        with pytest.raises(UnavailableError, match="suspended"):
            await read_segment(world, segment_id)

    run_script(run_scenario)


def test_oversized_publication_evicts_nothing():
    async def run_scenario(world):
        segment_id, site = await save_segment(world), world.sites[0]
        with pytest.raises(LimitExceededError):
            await world.create_channel(site).put_segment(Upload("0" * 64, FREE_BYTES, "producer"), yield_once(b""))
        assert segment_id in site.node.cache

    run_script(run_scenario)
