"""`data/cache` and `data/segments` may be on different file systems."""

import shutil
import tempfile
from pathlib import Path

import pytest

from tests.harness import compute_sorted_hashes, publish_saved, pull_segments, wait_until


@pytest.mark.parametrize("volume", ["cache", "segments"])
def test_saved_segments_move_to_the_cache(create_network, request, volume):
    network = create_network(2, 1, site_config={"prefetch_tasks": [], "outbox_size": "1MB"})
    directory = tempfile.TemporaryDirectory(dir="/dev/shm")
    request.session.addfinalizer(directory.cleanup)
    for node in network.nodes.values():
        Path(directory.name, node.name).mkdir()
        shutil.rmtree(node.data_path / volume, ignore_errors=True)
        (node.data_path / volume).symlink_to(Path(directory.name, node.name))
    network.start_nodes()

    site, segment_ids = network.sites[0], publish_saved(network.open_agent("producer"), 20, size_bytes=200_000)

    for segment_id in segment_ids:
        wait_until(site.get_segment_path(segment_id, "cache").exists)
    wait_until(lambda: not any(site.get_segment_path(segment_id).exists() for segment_id in segment_ids))
    assert compute_sorted_hashes(pull_segments(network.open_agent("learner"), 20)) == sorted(segment_ids)
