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


@pytest.mark.xfail(strict=True, raises=AttributeError, reason="GL6: a pickle of 0.1.0 has no _parent_rank")
def test_dataset_with_the_pickled_state_of_the_first_release_yields_batches(world):
    pytest.importorskip("torch")
    from replayhub.adapters.torch import ReplayDataset

    world.add_segments(1)
    dataset = ReplayDataset(world.open_agent().create_reader(), batch_size=1, batch_count=1)
    del vars(dataset)["_parent_rank"]
    assert len(list(dataset)) == 1
