"""What a learner sees in plain use, without any fault."""

import copy

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K37: a copy of arrays does not name its segment")
def test_stable_baselines3_buffer_drops_copied_rows_of_a_pruned_segment(world):
    pytest.importorskip("stable_baselines3")
    from replayhub.adapters.stable_baselines3 import import_transitions, remove_pruned
    from tests.adapters.test_stable_baselines3_values import create_buffer, create_transitions

    agent, buffer = world.open_agent(), create_buffer()
    (receipt := agent.publish(create_transitions(1, 4), "liver")).wait()
    import_transitions(buffer, copy.deepcopy(agent.create_reader().get_segment(receipt.segment_id).arrays))
    world.apply_prune([receipt.segment_id])
    remove_pruned(buffer, agent)
    assert buffer.size() == 0
