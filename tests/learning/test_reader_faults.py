"""Readers go on during slow downloads, restarts of their site and outages of hubs."""

import asyncio
import contextlib
from random import Random
from types import SimpleNamespace
from unittest import mock

import pytest

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.group_blocks import Group
from replayhub.client.connection import NodeConnection
from replayhub.client.reader import Reader
from replayhub.errors import OverloadedError, UnavailableError, UnreachableError
from replayhub.segment.encoding import encode_segment
from replayhub.site.delivery.sampling import replace_positions
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.reader import SampleSegments
from replayhub.transport.messages.status import SegmentEntry
from tests.harness import create_arrays
from tests.simulation.agent import AGENT_TOKEN

SEGMENT = encode_segment(create_arrays(), "liver")
DATA = b"".join(SEGMENT.buffers)


def evict_segments(world, machine, segment_ids):
    async def discard_segments():
        machine.node.cache.discard(segment_ids)
        await asyncio.sleep(1)

    world.run_coroutine(discard_segments(), machine)


@pytest.mark.parametrize(("segment_count", "repeat_count"), [(16, 6), (64, 1)])
def test_requests_that_wait_for_slow_downloads_block_no_read(world, segment_count, repeat_count):
    async def read_size(segment_id):
        async with node.open_segment(node.authenticate(AGENT_TOKEN), segment_id) as source:
            return source.size

    async def read_during_downloads():
        has_bandwidth = asyncio.Event()
        node.downloader.rate_limiter = SimpleNamespace(consume=lambda _size: has_bandwidth.wait())
        tasks = []
        for _ in range(repeat_count):
            tasks += [asyncio.create_task(read_size(segment_id)) for segment_id in uncached_ids]
            await asyncio.sleep(0.5)
        assert await asyncio.wait_for(read_size(cached_id), 5)
        assert not any(task.done() for task in tasks)
        has_bandwidth.set()
        return await asyncio.gather(*tasks)

    node, (cached_id, *uncached_ids) = world.site.node, world.add_segments(1 + segment_count)
    node.cache.get_capacity_bytes = lambda: 10**9
    world.open_agent().create_reader().get_segment(cached_id)
    evict_segments(world, world.site, uncached_ids)
    assert all(world.run_coroutine(read_during_downloads(), world.site))


def test_downloads_of_uncached_segments_are_limited(world):
    async def read_size(segment_id):
        async with node.open_segment(node.authenticate(AGENT_TOKEN), segment_id) as source:
            return source.size

    async def read_all():
        node.downloader.rate_limiter = SimpleNamespace(consume=lambda _size: asyncio.sleep(5))
        return await asyncio.gather(*map(read_size, segment_ids), return_exceptions=True)

    node, segment_ids = world.site.node, world.add_segments(65)
    evict_segments(world, world.site, segment_ids)
    assert sum(isinstance(result, OverloadedError) for result in world.run_coroutine(read_all(), world.site)) == 1


class RestartingSite:
    """A channel to a site that needs 100 s for a download, and that is down for 2 s after each `uptime_seconds`."""

    kit = SimpleNamespace(memory_map=False)

    def __init__(self, uptime_seconds):
        self.time = self._start_time = 0.0
        self._uptimes = iter(uptime_seconds)
        self._stop_time = next(self._uptimes)

    def monotonic(self):
        return self.time

    def sleep(self, seconds):
        self.time += seconds
        assert self.time < 1000, "The reader retries without limit."

    def _check_running(self):
        if self.time >= self._stop_time + 2:
            self._start_time, self._stop_time = self.time, self.time + next(self._uptimes, float("inf"))
        if self.time >= self._stop_time:
            raise UnreachableError("The site is down.")

    def call(self, request, _timeout_seconds):
        self._check_running()
        entry = SegmentEntry(SEGMENT.id, "liver", len(DATA), 1, "site", "producer", 0.0)
        delivery = Delivery(entry, False, "", None, int(self.time - self._start_time))
        return [delivery] if isinstance(request, SampleSegments) else delivery

    def get_segment(self, _segment_id, timeout_seconds, **_options):
        self._check_running()
        self.time = min(self.time + timeout_seconds, self._stop_time, self._start_time + 100)
        if self.time < self._start_time + 100:
            raise UnreachableError("The request failed.")
        return contextlib.nullcontext((len(DATA), [DATA]))


@pytest.fixture(params=["get_segment", "sample_segments"])
def read_from_site(request, monkeypatch):
    def read_segment(site):
        monkeypatch.setattr("replayhub.client.connection.time", site)
        reader = Reader(None, 20, connection=NodeConnection(site, 20))
        return reader.get_segment(SEGMENT.id) if request.param == "get_segment" else reader.sample_segments(1)[0]

    return read_segment


@pytest.mark.parametrize("uptime_seconds", [[25], [33], [55], [33, 85]], ids=str)
def test_read_that_outlasts_its_timeout_is_retried_after_a_restart(read_from_site, uptime_seconds):
    assert read_from_site(RestartingSite(uptime_seconds)).data == DATA


@pytest.mark.parametrize("uptime_seconds", [10, 70])
def test_read_that_always_fails_at_the_same_offset_times_out(read_from_site, uptime_seconds):
    with pytest.raises(UnreachableError):
        read_from_site(RestartingSite([uptime_seconds] * 1000))


def test_read_without_progress_ends_at_its_timeout(read_from_site):
    def call_stalled_site(request, _timeout_seconds):
        return [delivery] if isinstance(request, SampleSegments) else delivery

    site = RestartingSite([1000])
    delivery, site.call = site.call(None, 0), call_stalled_site
    with pytest.raises(UnavailableError):
        read_from_site(site)
    assert site.time == 20


def test_interrupted_transfer_from_the_site_is_retried_after_its_timeout(read_from_site):
    def send_slowly():
        for offset in range(5):
            site.sleep(10)
            yield DATA[offset : offset + 1]
        raise UnreachableError("The connection was reset.")

    site = RestartingSite([1000])
    delivery = site.call(None, 0)
    delivery.changed_ns = 1
    site.call = lambda request, _timeout_seconds: [delivery] if isinstance(request, SampleSegments) else delivery
    site.get_segment = mock.Mock(
        side_effect=[contextlib.nullcontext((len(DATA), chunks)) for chunks in (send_slowly(), [DATA])]
    )
    assert read_from_site(site).data == DATA


@pytest.mark.parametrize("world", [5], indirect=True)
def test_sample_replaces_segments_whose_hubs_are_down_unless_no_others_remain(world):
    segment_ids, agent = world.add_segments(30), world.open_agent()
    holders = world.list_holders(segment_ids[0])
    unavailable_ids = {key for key in segment_ids if world.list_holders(key) == holders}
    for hub in holders:
        hub.crash()
    world.advance_time(60)
    for machine in world.machines.values():
        if machine not in holders:
            evict_segments(world, machine, segment_ids)
    world.advance_time(60)
    reader, available_ids = agent.create_reader(), set(segment_ids) - unavailable_ids
    assert {segment.id for segment in reader.sample_segments(30)} == available_ids
    for segment_id in available_ids:
        agent.reject(segment_id, "invalid")
    with pytest.raises(UnavailableError):
        reader.sample_segments(1)
    for hub in holders:
        hub.start()
    # The hubs return during this call. Until the site reaches all, it replaces a segment whose read has failed.
    sampled_ids = [segment.id for segment in reader.sample_segments(30)]
    assert len(sampled_ids) == 30 and set(sampled_ids) <= unavailable_ids
    world.run_coroutine(world.wait_until(lambda: all(link.is_up for link in world.site.node.links)))
    assert {segment.id for segment in reader.sample_segments(30)} == unavailable_ids


def test_sample_is_not_restricted_to_the_cache_while_all_hubs_are_down(world):
    (cached_id, evicted_id), reader = world.add_segments(2), world.open_agent(timeout=5).create_reader()
    reader.get_segment(cached_id)
    for hub in world.hubs:
        hub.crash()
    evict_segments(world, world.site, [evicted_id])
    world.advance_time(60)
    with pytest.raises(UnavailableError):
        reader.sample_segments(2)


def test_replacements_converge_and_keep_their_group_without_repeats():
    groups = {Group("liver", f"site-{index}"): BitMap64(range(index, 100_000, 2)) for index in range(2)}
    positions, replaced = Random(0).sample(range(100_000), 4096), BitMap64()
    for _ in range(15):
        sample = replace_positions(positions, groups, replaced, seed=0)
        replaced |= BitMap64(position for position in sample if position % 5 == 0)
    assert all(position % 5 for position in sample)
    assert [position % 2 for position in sample] == [position % 2 for position in positions]
    assert len(set(sample)) == len(positions)
