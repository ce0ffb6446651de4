"""A flipped bit anywhere in a catalog causes no wrong answer, prune, stall or crash loop."""

import random

import pytest

from tests.harness import compute_sorted_hashes, publish_saved, pull_segments
from tests.simulation.flip_campaign import run_flip
from tests.simulation.page_damage import flip_random_bit


@pytest.mark.parametrize("seed", range(18))
def test_flipped_bit_in_the_simulator(seed):
    assert run_flip(seed)


def test_flipped_bits_on_real_processes(start_network):
    network, generator = start_network(3, 1, hub_config={"storage_cap": "100MB"}), random.Random(0)
    segment_ids = publish_saved(network.open_agent("producer"), 10)
    for index, node in enumerate(2 * list(network.nodes.values())):
        network.wait_until_settled(segment_ids)
        node.execute_sql("SELECT 1 FROM node_state")  # It kills the node, and moves the WAL into the database file.
        print(node.name, flip_random_bit([node.data_path / "catalog.db"], generator))
        node.restart()
        segment_ids += publish_saved(network.open_agent(f"producer-{index}"))
        network.wait_until_verified()
        network.wait_until_listed(segment_ids)
    assert compute_sorted_hashes(pull_segments(network.open_agent("learner"), len(segment_ids))) == sorted(segment_ids)
    assert list(network.directory.glob("*/data/damaged.db"))
