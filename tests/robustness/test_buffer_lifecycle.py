"""A `ReplayBuffer` across a site's offline restart, the removal of all its rows, and a concurrent pickle."""

import pickle
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from replayhub import ReplayBuffer
from replayhub.transport.messages.admin import PruneSegments
from tests.harness import create_arrays, wait_until


def test_prunes_are_removed_after_an_offline_restart(start_network):
    network = start_network(2, 1)
    agent, buffer = network.open_agent("learner", timeout=10), ReplayBuffer(1000)
    segment_ids = []
    for values in np.split(np.arange(20), 2):
        (receipt := agent.publish({"value": values}, "liver")).wait()
        buffer.add_arrays(receipt.segment_id, "liver", agent.site, {"value": values})
        segment_ids.append(receipt.segment_id)
    network.hubs[0].channel.call(PruneSegments(segment_ids[:1], "recall"))
    wait_until(agent.list_pruned)
    for node in [*network.hubs, *network.sites]:
        node.kill()
    network.sites[0].start()
    buffer.remove_pruned(agent)
    assert [segment_id in buffer for segment_id in segment_ids] == [False, True]


def test_a_removed_segment_no_longer_defines_the_columns():
    buffer = ReplayBuffer(1000)
    buffer.add_arrays("foreign", "liver", "site", {"value": np.zeros(3, np.float16)})
    buffer.remove_segments("foreign")
    buffer.add_arrays("valid", "liver", "site", {"value": np.array([7])})
    assert buffer.sample_rows(2).arrays["value"].tolist() == [7, 7]


def test_an_addition_during_a_pickle_does_not_reach_the_copy():
    buffer, chunks = ReplayBuffer(800_000), []
    buffer.add_arrays("first", "liver", "site", {"value": np.zeros(100_000, np.int64)})

    def write_chunk(chunk):  # Another thread can run during each write to a file.
        chunks.append(bytes(chunk))
        buffer.add_arrays("second", "liver", "site", {"value": np.ones(50_000, np.int64)})

    pickle.dump(buffer, SimpleNamespace(write=write_chunk))
    restored = pickle.loads(b"".join(chunks))
    assert restored.get_row_counts() == {("liver", "site"): 100_000}
    assert not restored.sample_rows(1000, seed=0).arrays["value"].any()


def test_saving_a_buffer_needs_at_most_three_times_its_size(tmp_path):
    torch, buffer = pytest.importorskip("torch"), ReplayBuffer(8_000_000)
    for index in range(8):
        buffer.add_arrays(str(index), "liver", "site-1", create_arrays(1_000_000))
    tracemalloc.start()
    try:
        torch.save(buffer.state_dict(), tmp_path / "checkpoint.pt")
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes <= 3 * buffer.max_bytes


def test_state_of_a_segment_with_several_chunks_loads_with_weights_only(tmp_path):
    torch, buffer, loaded = pytest.importorskip("torch"), ReplayBuffer(10**6), ReplayBuffer(10**6)
    buffer.add_arrays("a", "liver", "site-1", {"value": np.arange(100_000)})
    torch.save(buffer.state_dict(), tmp_path / "checkpoint.pt")
    loaded.load_state_dict(torch.load(tmp_path / "checkpoint.pt", weights_only=True))
    np.testing.assert_array_equal(*(item.sample_rows(1000, seed=0).arrays["value"] for item in (buffer, loaded)))
