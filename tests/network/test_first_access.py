"""Damage to a cached file never reaches an agent on the site's host, whenever it occurs."""

import contextlib
import mmap
import os

import numpy as np
import pytest

from replayhub.errors import SegmentPrunedError, UnavailableError
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.replication import ReportCorruption
from tests.harness import compute_sorted_hashes, get_sorted_ids, publish_saved, pull_segments, wait_until

FAULTS = ["header_bit", "array_bit", "unreadable_page"]


class CachedFile:
    """The site's verified file of a new segment. Its bits can be flipped without a change of its timestamps."""

    def __init__(self, network):
        self.network, self.site = network, network.sites[0]
        (self.id,) = publish_saved(network.open_agent("producer"), size_bytes=500_000)
        pull_segments(network.open_agent("remote", kit=network.create_remote_kit()), 1)
        self.path = self.site.get_segment_path(self.id, "cache")
        with self.path.open("r+b") as file:
            self.mapping = mmap.mmap(file.fileno(), 0)
        self.mapping[:] = self.mapping[:]  # Only the first write to a mapped page updates the timestamps.
        self.site.channel.call(ReportCorruption(self.id))  # The site verifies the intact file.

    def inject_fault(self, fault):
        if fault == "unreadable_page":
            os.truncate(self.path, 100)  # A page past the end raises SIGBUS, as an unreadable block does.
        else:
            self.mapping[20 if fault == "header_bit" else -1] ^= 1


@pytest.fixture
def file(start_network):
    file = CachedFile(start_network(2, 1))
    with contextlib.closing(file.mapping):
        yield file


@pytest.mark.parametrize("fault", FAULTS)
def test_damage_after_the_hand_over_changes_no_segment(file, fault):
    agent = file.network.open_agent("learner")
    accessed, located = (agent.create_reader().get_segment(file.id) for _ in range(2))
    (pulled,) = agent.pull()
    expected = {name: array.copy() for name, array in accessed.arrays.items()}

    file.inject_fault(fault)

    for segment in accessed, pulled, located:
        np.testing.assert_equal(segment.arrays, expected)
        assert compute_sorted_hashes([segment]) == [file.id]


def test_first_access_needs_neither_the_site_nor_the_file_name(file):
    (segment,) = file.network.open_agent("learner").pull()
    file.site.kill()
    file.path.unlink()
    assert compute_sorted_hashes([segment]) == [file.id]


@pytest.mark.parametrize("next_step", ["access", "pull", "restart"])
def test_segment_whose_first_access_failed_is_learned_exactly_once(file, next_step):
    agent = file.network.open_agent("learner", timeout=2)
    (segment,) = agent.pull()
    file.site.kill()
    file.inject_fault("array_bit")
    with pytest.raises(UnavailableError, match=f"{file.id} is damaged"):
        _ = segment.arrays
    file.site.restart()

    if next_step == "access":
        pull_segments(file.network.open_agent("other"), 1)
        assert compute_sorted_hashes([segment]) == [file.id]
    else:
        agent.commit()
        agent = file.network.open_agent("learner") if next_step == "restart" else agent
        segments = pull_segments(agent, 1)
        assert compute_sorted_hashes(segments) == [file.id]
        assert segments[0].redelivered
    assert get_sorted_ids(agent.pull()) == []


def test_damaged_file_of_a_pruned_segment_raises(file):
    (segment,) = file.network.open_agent("learner").pull()
    file.inject_fault("array_bit")
    wait_until(lambda: file.network.hubs[0].channel.call(PruneSegments([file.id], "recalled")))
    file.network.wait_until_listed([])
    with pytest.raises(SegmentPrunedError):
        _ = segment.data
