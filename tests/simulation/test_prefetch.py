"""Whatever one agent does, the site keeps prefetching for the others, and downloads what its agents will take."""

import asyncio
import itertools
from collections import Counter
from dataclasses import replace

import pytest

from replayhub.site.delivery import pull_scan
from replayhub.transport.messages.agent import OpenAgent, Pull
from replayhub.transport.messages.base import Upload
from tests.harness import create_segment
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.simulation.agent import AGENT_TOKEN

SEGMENT_BYTES = 930


class Learner:
    def __init__(self, world, name):
        self._channel = world.create_channel(world.sites[0])
        self._name = name
        self._pull_numbers = itertools.count(1)
        self._batch_number = 1

    async def iterate_entries(self, limit=512, **options):
        await self._channel.call(OpenAgent(self._name, "session"))
        pull_number, is_finished = next(self._pull_numbers), False
        while limit > 0 and not is_finished:
            arguments = self._name, "session", self._batch_number, pull_number, limit
            batch = await self._channel.call(Pull(*arguments, wait_seconds=5, **options))
            assert not any(delivery.redelivered for delivery in batch.deliveries)
            self._batch_number, is_finished = batch.next_batch_number, batch.is_finished
            limit -= len(batch.deliveries)
            for delivery in batch.deliveries:
                yield delivery.segment

    async def pull_entries(self, limit=512, **options):
        return [entry async for entry in self.iterate_entries(limit, **options)]

    async def pull_ids(self, limit=512, **options):
        return [entry.id for entry in await self.pull_entries(limit, **options)]


def set_cache_size(world, segment_count):
    site = world.sites[0].node
    site.options = replace(site.options, cache_bytes=segment_count * SEGMENT_BYTES)
    return site


async def read_segment(world, segment_id):
    async with world.create_channel(world.sites[0]).get_segment(segment_id) as download:
        return b"".join([chunk async for chunk in download.chunks])


async def save_segment(world, task="liver", site_index=1, upload=None):
    upload = upload or world.create_upload(len(world.oracle.payloads), task)
    await world.publish_segment(upload, world.sites[site_index])
    await world.wait_until(lambda: upload.id in list_segment_ids(world.sites[0]))
    await asyncio.sleep(0.7)
    return upload.id


@pytest.mark.parametrize(
    "other_options", [{"tasks": ["spleen"]}, {"sites": ["site-0"]}, {"limit": 1}], ids=["tasks", "sites", "slow"]
)
@pytest.mark.parametrize("cache_segment_count", [5, 24])
def test_prefetch_continues_with_a_full_cache_beside_another_agent(other_options, cache_segment_count):
    async def run_scenario(world):
        site, learner = set_cache_size(world, cache_segment_count), Learner(world, "learner")
        await learner.pull_ids()
        await Learner(world, "other").pull_ids(**other_options)
        for _ in range(cache_segment_count + 8):
            segment_id = await save_segment(world)
            assert segment_id in site.cache
            assert await learner.pull_ids() == [segment_id]

    run_script(run_scenario)


def test_other_tasks_do_not_displace_what_a_filtering_agent_needs():
    async def run_scenario(world):
        site = set_cache_size(world, 5)
        await Learner(world, "learner").pull_ids(tasks=["liver"])
        saved_ids = [await save_segment(world, task) for task in ["liver", *["spleen"] * 8, "liver"]]
        assert saved_ids[0] in site.cache
        assert saved_ids[-1] in site.cache

    run_script(run_scenario)


def test_prefetch_does_not_displace_the_backlog_of_the_only_agent():
    async def run_scenario(world):
        site, learner = set_cache_size(world, 5), Learner(world, "learner")
        await learner.pull_ids()
        saved_ids = [await save_segment(world) for _ in range(9)]
        assert [segment_id in site.cache for segment_id in saved_ids] == [True] * 5 + [False] * 4
        assert await learner.pull_ids() == saved_ids

    run_script(run_scenario)


def test_newest_order_holds_across_windows_streams_and_cache_misses(monkeypatch):
    async def run_scenario(world):
        set_cache_size(world, 3)
        saved_ids = [await save_segment(world) for _ in range(7)]
        for hub in world.hubs:  # Their next adds start new streams.
            hub.crash()
            hub.start()
        saved_ids += [await save_segment(world) for _ in range(7)]
        learner = Learner(world, "learner")
        assert await learner.pull_ids(3, order="newest") == saved_ids[:-4:-1]
        latest_id = await save_segment(world)
        assert await learner.pull_ids(order="newest") == [latest_id, *saved_ids[-4::-1]]

    monkeypatch.setattr(pull_scan, "WINDOW_SIZE", 4)
    run_script(run_scenario)


def test_learner_at_a_quarter_of_the_feed_gets_every_task_and_wastes_no_download():
    async def run_scenario(world):
        site, learner, entries = set_cache_size(world, 100), Learner(world, "learner"), []
        for round_index in range(11):
            if round_index == 2:
                entries, initial_bytes = [], site.get_status().downloaded_bytes
            for task in ["kidney", "spleen", "liver", "liver"]:
                await save_segment(world, task)
            entries += await learner.pull_entries(1, order="newest")
        assert Counter(entry.task for entry in entries) == {"kidney": 3, "spleen": 3, "liver": 3}
        assert site.get_status().downloaded_bytes - initial_bytes == sum(entry.size for entry in entries)

    run_script(run_scenario)


def test_filters_by_task_and_site_hand_over_each_segment_once():
    async def run_scenario(world):
        ids = {
            (task, index): await save_segment(world, task, index) for task in ["liver", "spleen"] for index in [1, 2]
        }
        learner = Learner(world, "learner")
        assert await learner.pull_ids(tasks=["liver"], sites=["site-1"]) == [ids["liver", 1]]
        assert await learner.pull_ids(sites=["site-1"]) == [ids["spleen", 1]]
        assert await learner.pull_ids(sites=[]) == []
        assert await learner.pull_ids(tasks=["spleen"], order="newest") == [ids["spleen", 2]]
        assert await learner.pull_ids() == [ids["liver", 2]]

    run_script(run_scenario, site_count=3)


def test_site_prefetches_while_an_agent_publishes_slowly():
    async def run_scenario(world):
        async def send_slowly():
            for offset in range(0, segment.size, 50_000):
                yield data[offset : offset + 50_000]
                await asyncio.sleep(1)

        site, segment = world.sites[0], create_segment(4_000_000)
        upload, data = Upload(segment.id, segment.size, "producer"), b"".join(segment.buffers)
        site.node.outbox.capacity_bytes = segment.size
        site.process.start_task(site.node.put_segment(site.node.authenticate(AGENT_TOKEN), upload, send_slowly()))
        await asyncio.sleep(10)
        segment_id = await save_segment(world)
        await asyncio.sleep(30)
        return segment_id in site.node.cache

    assert run_script(run_scenario)
