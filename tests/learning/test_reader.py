import itertools
import multiprocessing
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest

from replayhub import InvalidRequestError, NotFoundError, SegmentPrunedError
from replayhub.transport.messages.admin import PruneSegments
from tests.harness import compute_sorted_hashes, get_sorted_ids, publish_saved

SEGMENT_COUNTS = {("common", "site-1"): 12, ("common", "site-2"): 3, ("rare", "site-2"): 1}


@pytest.fixture(scope="module")
def writer(shared_network):
    agents = {site: shared_network.open_agent("writer", site) for site in ("site-1", "site-2")}
    batches = [publish_saved(agents[site], count, task) for (task, site), count in SEGMENT_COUNTS.items()]
    shared_network.wait_until_listed(list(itertools.chain(*batches)))
    return agents["site-1"]


def sample_ids(reader, seed):
    return [segment.id for segment in reader.sample_segments(8, seed=seed)]


@pytest.mark.parametrize(
    ("options", "expected_counts"),
    [
        ({}, [4, 4, 8]),
        ({"balance": ("site", "task")}, [8, 4, 4]),
        ({"balance": "site"}, [8, 6, 2]),
        ({"balance": ()}, [12, 3, 1]),
        ({"tasks": "common"}, [8, 8, 0]),
        ({"tasks": "unknown"}, [0, 0, 0]),
    ],
)
def test_samples_are_split_evenly_and_repeat_only_when_they_must(writer, options, expected_counts):
    segments = writer.create_reader().sample_segments(16, **options)
    counts = Counter((segment.task, segment.site) for segment in segments)
    assert [counts[group] for group in SEGMENT_COUNTS] == expected_counts
    assert len({segment.id for segment in segments}) == sum(map(min, expected_counts, SEGMENT_COUNTS.values()))
    assert compute_sorted_hashes(segments) == get_sorted_ids(segments)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_other_processes_get_the_same_samples_and_move_no_cursor(shared_network, writer, start_method):
    agent = shared_network.open_agent(start_method, kit=shared_network.create_remote_kit())
    reader = agent.create_reader()
    expected_samples = [sample_ids(reader, seed) for seed in range(6)]
    assert len(set(map(tuple, expected_samples))) == 6
    with ProcessPoolExecutor(2, multiprocessing.get_context(start_method)) as executor:
        assert list(executor.map(sample_ids, [reader] * 6, range(6))) == expected_samples
    assert [segment.redelivered for segment in agent.pull()] == [False] * 16


@pytest.mark.parametrize(
    "options", [{"count": -1}, {"count": 4097}, {"count": 1.5}, {"seed": "1"}, {"balance": "agent"}, {"balance": None}]
)
def test_invalid_arguments_are_refused(writer, options):
    with pytest.raises(InvalidRequestError, match=next(iter(options))):
        writer.create_reader().sample_segments(**{"count": 1} | options)


def test_a_segment_is_readable_from_its_publication_until_its_prune(start_network):
    network = start_network(hub_count=2, site_count=1)
    agent = network.open_agent("writer")
    reader, kept_ids = agent.create_reader(), publish_saved(agent, 8)
    with pytest.raises(NotFoundError):
        reader.get_segment("0" * 64)
    network.wait_until_listed(kept_ids)
    initial_sample = sample_ids(reader, 0)

    network.hubs[1].kill()
    receipt = agent.publish({"value": np.arange(3)}, task="new")
    segment = reader.get_segment(receipt.segment_id)
    assert (receipt.status, segment.task, segment.site, segment.agent) == ("queued", "new", "site-1", "writer")
    assert segment.arrays["value"].tolist() == [0, 1, 2]
    network.hubs[1].restart()
    network.wait_until_listed([*kept_ids, segment.id])
    assert sample_ids(reader, 0).count(segment.id) == 4

    network.hubs[0].channel.call(PruneSegments([segment.id], "test"))
    network.wait_until_listed(kept_ids)
    assert sample_ids(reader, 0) == initial_sample
    with pytest.raises(SegmentPrunedError):
        reader.get_segment(segment.id)
    network.sites[0].kill()
    network.sites[0].start()
    assert sample_ids(reader, 0) == initial_sample


@pytest.mark.parametrize("segment_ids", [[1], 1, None, [["a"]]])
def test_find_excluded_refuses_ids_that_are_not_strings(world, segment_ids):
    with pytest.raises(InvalidRequestError, match="segment_ids"):
        world.open_agent().create_reader().find_excluded(segment_ids)


def test_find_excluded_has_a_prune_as_soon_as_list_pruned_reports_it(world):
    """`ReplayDataset` relies on this. Each prune is polled while it travels from a hub to the site."""
    segment_ids, agent = world.add_segments(3), world.open_agent()
    reader, unreported_count = agent.create_reader(), 0
    for segment_id in segment_ids:
        world.network.refused_pairs.update((world.site.name, hub.name) for hub in world.hubs)
        world.advance_time(60)
        world.run_coroutine(world.prune_segments(world.hubs[0], [segment_id]))
        world.network.refused_pairs.clear()
        while segment_id not in (reported_ids := {entry.id for entry in agent.list_pruned()}):
            assert reader.find_excluded(segment_ids) >= reported_ids
            unreported_count += 1
        assert reader.find_excluded(segment_ids) == reported_ids
    assert unreported_count
