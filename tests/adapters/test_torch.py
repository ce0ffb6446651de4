import io
import pickle
import tracemalloc

import numpy as np
import pytest

from replayhub import InvalidSegmentError, ReplayBuffer

torch = pytest.importorskip("torch")

from replayhub.adapters.torch import ReplayDataset  # noqa: E402


@pytest.fixture(scope="module")
def reader(shared_network):
    agent, segment_ids = shared_network.open_agent("writer"), []
    for index, task in enumerate(["rare", *["common"] * 9]):
        values = np.arange(1000) + 1000 * index
        segment_ids.append(agent.publish({"value": values, "next": {"value": values + 1}}, task=task).segment_id)
    segment_ids.append(agent.publish({"other": np.arange(3)}, task="other").segment_id)
    shared_network.wait_until_listed(segment_ids)
    return agent.create_reader()


@pytest.mark.parametrize(("worker_count", "start_method"), [(0, None), (3, "fork"), (2, "spawn")])
def test_workers_and_epochs_yield_distinct_balanced_batches(reader, worker_count, start_method):
    dataset = ReplayDataset(reader, 64, 25, segment_count=4, batches_per_sample=3, tasks=["rare", "common"])
    loader = torch.utils.data.DataLoader(
        dataset,
        batch_size=None,
        num_workers=worker_count,
        multiprocessing_context=start_method,
        persistent_workers=worker_count > 0,
    )
    torch.manual_seed(0)
    batches = [*loader, *loader]
    assert len({tuple(tensors["value"].tolist()) for _, tensors in batches}) == len(batches) == 2 * len(loader) == 50
    for tasks, tensors in batches:
        assert torch.equal(tensors["value"] + 1, tensors["next"]["value"])
        assert [task == "rare" for task in tasks] == (tensors["value"] < 1000).tolist()
    assert np.mean([tasks.count("rare") for tasks, _ in batches]) == pytest.approx(32, abs=3)


def test_manual_seed_repeats_an_epoch(reader):
    epochs = []
    for _ in range(2):
        torch.manual_seed(1)
        epochs.append(
            [
                tensors["value"].tolist()
                for _, tensors in ReplayDataset(reader, 8, 3, tasks="common", deterministic=True)
            ]
        )
    assert epochs[0] == epochs[1] != []


def test_no_segments_give_no_batches_and_mixed_columns_are_refused(reader):
    assert list(ReplayDataset(reader, 8, 3, tasks="unknown")) == []
    with pytest.raises(InvalidSegmentError, match="tasks="):
        list(ReplayDataset(reader, 8, 3))


def test_a_checkpoint_loads_with_weights_only(shared_network):
    agent, buffer, file = shared_network.open_agent("learner"), ReplayBuffer(1000), io.BytesIO()
    buffer.add_arrays("id", "task", "site", {"value": np.arange(5)})
    state = {"buffer": buffer.state_dict(), "replayhub": agent.state_dict()}
    torch.save(state, file)
    loaded_state = torch.load(io.BytesIO(file.getvalue()), weights_only=True)
    (loaded := ReplayBuffer(1000)).load_state_dict(loaded_state["buffer"])
    assert loaded_state | {"buffer": loaded.state_dict()} == state


@pytest.mark.parametrize("save", [torch.save, pickle.dump])
def test_a_checkpoint_of_random_bytes_needs_one_more_copy(tmp_path, save):
    buffer, generator = ReplayBuffer(20 * 10**6), np.random.default_rng(0)
    for index in range(20):
        buffer.add_arrays(str(index), "task", "site", {"value": generator.integers(256, size=(1000, 1000), dtype="u1")})
    with (tmp_path / "checkpoint").open("wb") as file:
        tracemalloc.start()
        try:
            save(buffer.state_dict(), file)
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert peak_bytes < 1.2 * buffer.byte_count
