"""The stages of pulls and publications. The durations are those of the simulator's clock."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from tests.harness import publish_saved, run_cli
from tests.harness.blocking_world import MIRROR_SECONDS


@pytest.fixture
def world(world, monkeypatch):
    monkeypatch.setattr("replayhub.client.timings.time", SimpleNamespace(perf_counter=world.loop.time))
    return world


def test_pull_separates_the_learner_from_the_downloads(world, monkeypatch):
    segment_ids = world.add_segments(2)
    world.advance_time(MIRROR_SECONDS)
    site = world.site.node
    fetch_segment = site.fetcher.fetch_segment

    async def discard_segments():
        site.cache.discard(segment_ids)

    async def fetch_slowly(*arguments, **options):
        await asyncio.sleep(4)
        await fetch_segment(*arguments, **options)

    world.run_coroutine(discard_segments(), world.site)
    monkeypatch.setattr(site.fetcher, "fetch_segment", fetch_slowly)
    segments, start_time = world.open_agent().pull(), world.loop.time()
    for _ in segments:
        world.advance_time(10)
    elapsed_seconds = world.loop.time() - start_time
    world.advance_time(100)
    assert list(segments) == []

    timings = segments.timings
    assert timings.total_seconds == pytest.approx(elapsed_seconds)
    assert timings.seconds["learner"] == pytest.approx(20)
    assert timings.seconds["download"] == pytest.approx(4, abs=0.5)
    assert timings.seconds["idle"] == 0 < timings.seconds["read"] < 1
    assert set() < set(timings.nodes["download"]) <= {hub.name for hub in world.hubs}
    assert f" s ({', '.join(timings.nodes['download'])})" in str(timings)


def test_wait_for_a_first_segment_is_idle_time(world):
    segments = world.open_agent().pull(wait_seconds=12)
    assert list(segments) == []
    assert segments.timings.seconds["idle"] == pytest.approx(12, abs=1)
    assert (segments.timings.seconds["download"], segments.timings.nodes) == (0, {})


def test_command_line_prints_timings(start_network, tmp_path):
    network = start_network(2, 1)
    options = "--agent", "learner", "--kit", network.get_agent_kit(), "--json"
    network.wait_until_listed(publish_saved(network.open_agent("writer")))
    timings = json.loads(run_cli("pull", "--output", tmp_path / "pulled", *options).stdout)["timings"]
    assert list(timings["seconds"]) == ["site", "download", "idle", "read", "learner"]
    assert timings["seconds"]["learner"] > 0
