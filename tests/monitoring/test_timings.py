"""The stages of pulls and publications. The durations are those of the simulator's clock."""

import asyncio
import json
import pickle
from types import SimpleNamespace

import numpy as np
import pytest

from tests.harness import create_arrays, publish_saved, run_cli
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


def test_receipt_shows_the_wait_for_a_hub_and_the_hubs_that_saved(world, monkeypatch):
    agent = world.open_agent()
    world.partition_machines([world.site])
    world.advance_time(60)
    start_time = world.loop.time()
    receipt = agent.publish(create_arrays(), "liver")
    world.advance_time(30)
    assert list(receipt.timings.seconds) == ["encode", "queue", "outbox"]
    assert receipt.timings.seconds["outbox"] == pytest.approx(30, abs=1)

    world.network.dropped_pairs.clear()
    receipt.wait(300)
    elapsed_seconds, holder_names = (
        world.loop.time() - start_time,
        {hub.name for hub in world.list_holders(receipt.segment_id)},
    )
    world.advance_time(100)
    timings = receipt.timings
    assert list(timings.seconds) == ["encode", "queue", "outbox", "compress", "upload", "store", "list"]
    assert timings.total_seconds == pytest.approx(elapsed_seconds, abs=0.5)
    assert timings.seconds["outbox"] > 30 > timings.seconds["upload"] > 0
    assert set(timings.nodes["upload"]) < set(timings.nodes["store"]) <= holder_names
    assert pickle.loads(pickle.dumps(timings)) == timings


def test_receipt_keeps_its_own_stages_after_the_site_has_restarted(world):
    receipt = world.open_agent().publish(create_arrays(), "liver")
    receipt.wait()
    world.advance_time(MIRROR_SECONDS)
    world.site.crash()
    world.site.start()
    world.run_coroutine(world.wait_until_settled())
    assert list(receipt.timings.seconds) == ["encode", "queue"]


def test_command_line_prints_timings(start_network, tmp_path):
    network = start_network(2, 1)
    options = "--agent", "learner", "--kit", network.get_agent_kit(), "--json"
    network.wait_until_listed(publish_saved(network.open_agent("writer")))
    timings = json.loads(run_cli("pull", "--output", tmp_path / "pulled", *options).stdout)["timings"]
    assert list(timings["seconds"]) == ["site", "download", "idle", "read", "learner"]
    assert timings["seconds"]["learner"] > 0

    np.savez(path := tmp_path / "segment.npz", **create_arrays())
    timings = json.loads(run_cli("publish", path, "--task", "liver", *options).stdout)["timings"]
    assert timings["seconds"]["queue"] > 0
    assert timings["nodes"]["upload"] in (["hub-1"], ["hub-2"])
