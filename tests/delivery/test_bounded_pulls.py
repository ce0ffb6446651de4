"""`max_seconds`, `order`, `sites` and `wait_seconds` change which segments come first, and lose or repeat none."""

import asyncio
import itertools
from collections import Counter

import pytest

from replayhub import InvalidRequestError
from replayhub.site.delivery import pull_requests, pull_scan
from replayhub.transfer.events import Priority
from replayhub.transport.messages.agent import OpenAgent, Pull, ReportProgress
from tests.harness import get_sorted_ids


def learn_segments(world, pull, seconds_per_segment=1):
    return [segment for segment in pull if not world.advance_time(seconds_per_segment)]


@pytest.mark.parametrize("order", ["oldest", "newest"])
def test_pull_ends_after_max_seconds_and_the_rest_stays_unseen(world, save_segment, order):
    segment_ids = [save_segment() for _ in range(8)][:: 1 if order == "oldest" else -1]
    world.advance_time(5)
    agent = world.open_agent(auto_commit=True)
    assert not list(agent.pull(max_seconds=0))
    pull = agent.pull(max_seconds=25, order=order)
    assert [segment.id for segment in learn_segments(world, pull, 10)] == segment_ids[:3]
    assert pull.pending_count == 0
    remaining = list(world.open_agent().pull(order=order))
    assert [(segment.id, segment.redelivered) for segment in remaining] == [(key, False) for key in segment_ids[3:]]
    assert [segment.time for segment in remaining] == sorted((s.time for s in remaining), reverse=order == "newest")


@pytest.mark.parametrize("timeout_seconds", [0.5, 2, 3.3, 10])
@pytest.mark.parametrize("fault", ["partition", "full disk"])
def test_retries_of_an_unobtainable_segment_do_not_extend_the_timeout(world, save_segment, fault, timeout_seconds):
    world.site.node.prefetcher._tasks = []
    save_segment(site="site-1")
    agent = world.open_agent()
    if fault == "partition":
        world.network.refused_pairs.update((world.site.name, hub.name) for hub in world.hubs)
    else:
        world.site.node.cache.files.volume.get_free_bytes = lambda: 0
    start_time, pull = world.loop.time(), agent.pull(max_seconds=100, timeout=timeout_seconds)
    assert (list(pull), pull.pending_count) == ([], 1)
    assert timeout_seconds <= world.loop.time() - start_time < timeout_seconds + 1


def test_max_seconds_bounds_the_wait_for_an_unobtainable_segment(world, save_segment):
    world.site.node.prefetcher._tasks = []
    save_segment(site="site-1")
    agent = world.open_agent()
    world.partition_machines([world.site])
    start_time = world.loop.time()
    assert not list(agent.pull(max_seconds=2, timeout=60))
    assert 2 <= world.loop.time() - start_time < 2.5


@pytest.mark.parametrize("taken_count", [1, 2, 4])
def test_newest_pull_precedes_what_an_abandoned_pull_had_received(world, save_segment, inject_site_fault, taken_count):
    agent, segment_ids = world.open_agent(), [save_segment() for _ in range(6)]
    world.advance_time(5)
    taken_ids = [segment.id for segment in itertools.islice(agent.pull(), taken_count)]
    newest_id = save_segment()
    world.advance_time(5)
    first = next(agent.pull(order="newest"))
    checkpoint = agent.state_dict()
    inject_site_fault()
    remaining_ids = [key for key in reversed(segment_ids) if key not in taken_ids]
    remaining = list(agent.pull(order="newest"))
    assert [segment.id for segment in [first, *remaining]] == [newest_id, *remaining_ids]
    assert not any(segment.redelivered for segment in remaining)
    agent.load_state_dict(checkpoint)
    assert [(item.id, item.redelivered) for item in agent.pull(order="newest")] == [
        (key, True) for key in remaining_ids
    ]


def test_delayed_return_does_not_undo_a_later_delivery(world, save_segment):
    segment_id = save_segment()
    world.call_node(world.site, OpenAgent("learner", "session"))
    world.call_node(world.site, Pull("learner", "session", 1, 1, wait_seconds=5))
    world.call_node(world.site, report := ReportProgress("learner", "session", 2, returned_ids=[segment_id]))
    assert world.call_node(world.site, Pull("learner", "session", 2, 2, wait_seconds=5)).deliveries
    world.call_node(world.site, report)
    assert not world.call_node(world.site, Pull("learner", "session", 3, 3, wait_seconds=5)).deliveries


def test_sites_filter_also_applies_to_what_an_earlier_pull_had_received(world, save_segment):
    ids = {site: [save_segment(site=site) for _ in range(2)] for site in ("site-1", "site-2")}
    world.advance_time(5)
    agent = world.open_agent()
    first = next(agent.pull())
    ids[first.site].remove(first.id)
    for site, segment_ids in ids.items():
        assert get_sorted_ids(agent.pull(sites=site)) == sorted(segment_ids)


def test_pull_waits_for_a_first_matching_segment(world):
    async def publish_later():
        for upload in uploads:
            await asyncio.sleep(12)
            await world.publish_segment(upload)

    agent, uploads = world.open_agent(), [world.create_upload(0, "spleen"), *map(world.create_upload, (1, 2))]
    start_time = world.loop.time()
    assert not list(agent.pull(wait_seconds=7, timeout=1))
    assert 7 <= world.loop.time() - start_time < 7.5
    start_time = world.loop.time()
    world.client_process.start_task(publish_later())
    assert get_sorted_ids(agent.pull(tasks="liver", wait_seconds=60, timeout=1)) == [uploads[1].id]
    assert 24 <= world.loop.time() - start_time < 25


@pytest.mark.parametrize("download_seconds", [0, 7])
def test_slow_learner_keeps_its_round_time_on_fresh_data_of_every_group(world, save_segment, download_seconds):
    """With the slow link, each download outlasts a pull, and a newer segment of its group arrives meanwhile."""

    async def fetch_slowly(segment_id, *arguments, **options):
        if segment_id not in world.site.node.cache:
            await asyncio.sleep(download_seconds)
        await fetch_segment(segment_id, *arguments, **options)

    fetcher, agent, learned = world.site.node.fetcher, world.open_agent(), []
    fetch_segment, fetcher.fetch_segment = fetcher.fetch_segment, fetch_slowly
    groups, round_indexes = list(itertools.product(["liver", "spleen"], ["site-1", "site-2"])), {}
    for round_index in range(16):
        round_indexes |= {save_segment(*group): round_index for group in groups * 2}
        start_time = world.loop.time()
        segments = learn_segments(world, agent.pull(max_seconds=3.9, order="newest"))
        assert world.loop.time() - start_time < 5
        world.advance_time(4)
        if round_index >= 4:
            assert all(round_index - round_indexes[segment.id] <= 2 for segment in segments)
            learned += segments
    counts = Counter((segment.task, segment.site) for segment in learned)
    assert min(counts[group] for group in groups) >= 8


def test_long_search_answers_in_time_and_the_pull_continues(world, save_segment, monkeypatch):
    monkeypatch.setattr(pull_scan, "WINDOW_SIZE", 1)
    monkeypatch.setattr(pull_requests, "MIN_SCAN_SECONDS", 0)
    *_, segment_id = [save_segment(task) for task in ["spleen"] * 5 + ["liver"]]
    world.advance_time(5)
    world.call_node(world.site, OpenAgent("other", "session"))
    batch = world.call_node(world.site, Pull("other", "session", 1, 1, tasks=["liver"]))
    assert (batch.deliveries, batch.is_finished, batch.has_progress) == ([], False, True)
    assert get_sorted_ids(world.open_agent().pull(tasks="liver", timeout=0)) == [segment_id]


@pytest.mark.parametrize(
    "option", [{"order": "latest"}, {"max_seconds": -1}, {"wait_seconds": float("nan")}, {"sites": 3}]
)
def test_invalid_option_is_refused_by_name(world, option):
    with pytest.raises(InvalidRequestError, match=next(iter(option))):
        world.open_agent().pull(**option)


def test_newest_pull_takes_every_arrival_before_the_stale_segments_of_a_rare_group(world, save_segment):
    """The task `kidney` has no arrival, so it keeps its share."""
    agent = world.open_agent()
    old_ids = {task: [save_segment(task) for _ in range(3)] for task in ("liver", "spleen", "kidney")}
    assert not list(agent.pull(order="newest", sites="site-1"))
    fresh_ids = [save_segment(task) for task in ("spleen", "liver", "liver", "liver", "liver")]
    world.advance_time(5)
    segment_ids = [segment.id for segment in agent.pull(order="newest")]
    assert set(segment_ids[:8]) == {*fresh_ids, *old_ids["kidney"]}
    assert set(segment_ids[8:]) == {*old_ids["liver"], *old_ids["spleen"]}


@pytest.mark.parametrize("keep_newest", [0, 1])
def test_skip_after_a_timed_pull_keeps_the_running_download(world, save_segment, keep_newest):
    """A newer segment arrives during each download, so without this a slow site would deliver nothing."""
    agent, fetcher = world.open_agent(), world.site.node.fetcher
    (downlink := world.network.get_links(world.site.name)[1]).bytes_per_second = 20
    first_id = save_segment()
    assert not list(agent.pull(max_seconds=0.5, order="newest"))
    second_id = save_segment()
    assert first_id in fetcher.get_progress()
    assert agent.skip_backlog(keep_newest) == (0 if keep_newest else 2)
    downlink.bytes_per_second, downlink.idle_time = 10**6, 0
    world.advance_time(120)
    assert get_sorted_ids(agent.pull()) == (sorted([first_id, second_id]) if keep_newest else [])


@pytest.mark.parametrize(("idle_pull_count", "expected_tasks"), [(0, {"liver"}), (1, {"liver", "spleen"})])
def test_group_supplies_its_backlog_from_its_second_pull_without_an_arrival(
    world, save_segment, idle_pull_count, expected_tasks
):
    agent = world.open_agent()
    assert not list(agent.pull(order="newest"))
    for tasks in [["spleen"] * 6, *[["liver"] * 2] * (1 + idle_pull_count)]:
        for task in tasks:
            save_segment(task)
        world.advance_time(5)
        segments = list(agent.pull(2, order="newest"))
    assert {segment.task for segment in segments} == expected_tasks


@pytest.mark.parametrize(("order", "expected_priority"), [("newest", Priority.PULL), ("oldest", Priority.PREFETCH)])
def test_prefetch_is_not_starved_by_timed_pulls_of_the_newest(world, save_segment, order, expected_priority):
    agent, fetcher = world.open_agent(), world.site.node.fetcher
    world.network.get_links(world.site.name)[1].bytes_per_second = 1
    for _ in range(3):
        assert not list(agent.pull(max_seconds=0.5, order=order))
        segment_id = save_segment()
    world.advance_time(0.1)
    assert fetcher.find_download(segment_id).priority == expected_priority
