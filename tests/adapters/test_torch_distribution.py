"""`ReplayDataset` under several ranks, and under prunes."""

import pickle

import numpy as np
import pytest

from replayhub.transport.messages.admin import PruneSegments
from tests.harness import wait_until

torch = pytest.importorskip("torch")

from replayhub.adapters.torch import ReplayDataset  # noqa: E402


def create_dataset(network, task, **options):
    agent = network.open_agent(task)
    segment_ids = [agent.publish({"value": values}, task).segment_id for values in np.split(np.arange(2000), 2)]
    wait_until(lambda: len(list(agent.list_available(task))) == 2)
    return ReplayDataset(agent.create_reader(), 32, 20, tasks=task, **options), agent, segment_ids


def load_epoch(dataset):
    torch.manual_seed(0)
    return {tuple(tensors["value"].tolist()) for _, tensors in dataset}


def test_ranks_with_one_seed_get_distinct_batches(shared_network, unique_name, monkeypatch):
    dataset, *_ = create_dataset(shared_network, unique_name, deterministic=True)
    with monkeypatch.context() as patch:
        patch.setattr(torch.distributed, "is_initialized", lambda: True)
        patch.setattr(torch.distributed, "get_rank", lambda: 1)
        batches, worker_state = load_epoch(dataset), pickle.dumps(dataset)
    assert len(batches | load_epoch(dataset)) == 40
    assert load_epoch(pickle.loads(worker_state)) == batches
    monkeypatch.setenv("RANK", "1")
    assert load_epoch(dataset) == batches


@pytest.mark.parametrize("deterministic", [False, True])
def test_no_batch_has_rows_of_a_reported_prune(shared_network, unique_name, deterministic):
    dataset, agent, segment_ids = create_dataset(shared_network, unique_name, deterministic=deterministic)
    next(iterator := iter(dataset))
    shared_network.hubs[0].channel.call(PruneSegments(segment_ids[:1], "recall"))
    # The network is shared, so the list also has the prunes of earlier tests.
    wait_until(lambda: segment_ids[0] in {entry.id for entry in agent.list_pruned()})
    assert [int(tensors["value"].min()) >= 1000 for _, tensors in iterator] == [True] * 19
