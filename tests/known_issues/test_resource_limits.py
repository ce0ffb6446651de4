"""State that grows without a bound."""

import pytest

from tests.simulation.test_rollback_witnesses import restart_machines


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K50: a cursor names the stream of each hub process")
def test_checkpoint_does_not_grow_with_hub_restarts_whose_segments_are_pruned(world):
    agent, cursor_lengths = world.open_agent(), []
    for _ in range(6):
        restart_machines(world, world.hubs)
        segment_ids = world.add_segments(1)
        list(agent.pull())
        world.apply_prune(segment_ids)
        cursor_lengths.append(len(agent.state_dict()["cursor"]))
    assert cursor_lengths[-1] <= cursor_lengths[0] + 16  # The compressed length of equal content varies.
