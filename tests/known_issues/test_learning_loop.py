"""What a learner sees in plain use, without any fault."""

import numpy as np
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K37: remove_pruned tracks only imported rows")
def test_stable_baselines3_buffer_drops_own_rows_of_a_pruned_segment(world):
    buffers = pytest.importorskip("stable_baselines3.common.buffers")
    from gymnasium import spaces

    from replayhub.adapters.stable_baselines3 import export_transitions, remove_pruned

    agent, buffer = world.open_agent(), buffers.ReplayBuffer(4, spaces.Box(0, 9, (1,)), spaces.Discrete(2), "cpu")
    buffer.add(np.ones((1, 1)), np.ones((1, 1)), np.zeros(1), np.zeros(1), np.zeros(1), [{}])
    receipt = agent.publish(export_transitions(buffer, 1), "liver")
    receipt.wait()
    world.apply_prune([receipt.segment_id])
    remove_pruned(buffer, agent)
    assert buffer.size() == 0
