"""Actors, and the options of the command line, on a running network."""

import json
import multiprocessing
import pickle

import numpy as np
import pytest

from replayhub import InvalidRequestError, Publisher
from tests.harness import create_arrays, get_sorted_ids, publish_saved, run_cli, wait_until


def run_actor(publisher, index):
    with publisher:
        segment_id = publisher.publish({"actor": np.array([index])}, publisher.name).segment_id
        publisher.flush()
    return segment_id


def test_learner_gets_the_segments_of_actors_that_share_its_name(shared_network, unique_name):
    learner, publisher = shared_network.open_agent(unique_name), Publisher(unique_name, shared_network.get_agent_kit())
    publish_saved(learner, task=unique_name)
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        result, segments = pool.starmap_async(run_actor, [(publisher, index) for index in range(4)]), []
        while len(segments) < 4:
            segments += [next(learner.pull(tasks=unique_name, wait_seconds=60))]
        assert get_sorted_ids(segments) == sorted(result.get(60))
    assert not list(learner.pull(tasks=unique_name))
    assert publisher._connection.channel.kit.token.encode() not in pickle.dumps(publisher)
    publisher.close()
    with pytest.raises(InvalidRequestError, match="closed"):
        publisher.publish(create_arrays(), unique_name)


def test_commands_pull_the_newest_and_skip_the_rest(shared_network, unique_name, tmp_path):
    def pull_files(*options):
        run_cli("pull", "--agent", unique_name, "--output", tmp_path, *common_options, *options)
        return {path.stem for path in tmp_path.iterdir()}

    common_options = "--task", unique_name, "--kit", shared_network.get_agent_kit()
    producer = shared_network.open_agent(unique_name)
    segment_ids = [publish_saved(producer, task=unique_name)[0] for _ in range(5)]
    wait_until(lambda: len(list(producer.list_available(unique_name))) == 5)
    assert not pull_files("--include-own", "--site", "site-2", "--wait", "0.1s")
    assert not pull_files("--include-own", "--max-time", "0s")
    assert pull_files("--include-own", "--order", "newest", "--limit", "1") == {segment_ids[4]}
    run_cli("agent", "skip", "misspelled", "--yes", *common_options, expected_exit_code=1)
    result = run_cli("agent", "skip", unique_name, "--keep-newest", "1", "--yes", "--json", *common_options)
    assert json.loads(result.stdout)["skipped_count"] == 3
    assert not pull_files("--site", "site-2") - {segment_ids[4]}
    assert pull_files("--include-own") == set(segment_ids[3:])
    publish_saved(shared_network.open_agent(unique_name), task=unique_name)
    assert pull_files("--wait", "1s") == set(segment_ids[3:])
