"""A rebuilt hub keeps the latest of its peers' copies of a node's disk states, in any order of arrival (R11)."""

import pytest

from replayhub.transport.messages.recovery import MAX_STATE_COPY_COUNT, DiskState
from replayhub.transport.messages.sync import DiskVersion


def create_states(generation, first_commit_count, superseded_generations):
    commit_counts = range(first_commit_count, first_commit_count + MAX_STATE_COPY_COUNT)
    return [DiskState(DiskVersion(generation, count, count, b""), superseded_generations) for count in commit_counts]


@pytest.mark.parametrize("order", [list, reversed])
@pytest.mark.parametrize(
    "current_states", [create_states(1, 200, []), create_states(2, 1, [1])], ids=["restarts", "recovery"]
)
def test_old_copies_do_not_evict_current_ones(world, current_states, order):
    copies = world.hubs[0].node.disk_gossip.states.copies
    for states in order([current_states, create_states(1, 100, [])]):
        copies.restore_states("site-9", states)
    assert copies.list_states("site-9") == current_states
