"""`ReplayDataset` while downloads are pending, and its sequences."""

import itertools
import threading

import numpy as np
import pytest

from replayhub import InvalidRequestError
from replayhub.client import reader as reader_module
from replayhub.client.connection import NodeConnection
from replayhub.errors import UnreachableError
from replayhub.transport.messages.reader import LocateSegment, SampleSegments
from tests.harness import publish_saved, wait_until

torch = pytest.importorskip("torch")

from replayhub.adapters.torch import ReplayDataset  # noqa: E402


class Downloads:
    """Replaces the site's cache by `cached_ids`. Each read of another segment waits for a permit."""

    def __init__(self, monkeypatch, segment_ids):
        self.segment_ids, self.cached_ids, self.permits, self.error = segment_ids, set(), threading.Semaphore(0), None
        call, read_segment = NodeConnection.call, reader_module.read_segment

        def call_site(connection, request, *arguments):
            if not isinstance(request, SampleSegments):
                return call(connection, request, *arguments)
            if request.is_cached_only:
                return [call(connection, LocateSegment(key)) for key in sorted(self.cached_ids)]
            deliveries = call(connection, request, *arguments)
            for delivery in deliveries:
                delivery.changed_ns = 1 if delivery.segment.id in self.cached_ids else None
            return deliveries

        def read_when_permitted(channel, delivery, *arguments):
            if delivery.segment.id not in self.cached_ids:
                assert self.permits.acquire(timeout=60)
                if self.error:
                    raise self.error
            return read_segment(channel, delivery, *arguments)

        monkeypatch.setattr(NodeConnection, "call", call_site)
        monkeypatch.setattr(reader_module, "read_segment", read_when_permitted)


@pytest.fixture(scope="module")
def segment_ids(shared_network):
    """Segments 0 to 3 have the task `first`, and 4 to 7 `second`. Each has two episodes of five rows."""
    agent, steps = shared_network.open_agent("writer"), np.arange(10)
    result = [
        agent.publish({"value": 10 * index + steps, "done": steps == 4}, ["first", "second"][index // 4]).segment_id
        for index in range(8)
    ]
    shared_network.wait_until_listed(result)
    return result


@pytest.fixture
def reader(shared_network, segment_ids):
    return shared_network.open_agent("learner").create_reader()


@pytest.fixture
def downloads(segment_ids, monkeypatch):
    torch.manual_seed(0)
    yield (result := Downloads(monkeypatch, segment_ids))
    result.permits.release(1000)
    wait_until(lambda: all(thread.name != "replayhub-sample" for thread in threading.enumerate()))


def iterate_segment_indices(reader, **options):
    dataset = ReplayDataset(reader, 400, 10**5, tasks=["first", "second"], **options)
    return (set((tensors["value"] // 10).tolist()) for _, tensors in dataset)


def test_first_batches_come_from_the_cache_until_the_sample_arrives(reader, downloads):
    downloads.cached_ids.update(downloads.segment_ids[3:5])
    batches = iterate_segment_indices(reader, segment_count=8)
    assert list(itertools.islice(batches, 3)) == [{3, 4}] * 3
    downloads.permits.release(1000)
    assert set(range(8)) in batches


def test_uncached_task_is_downloaded_first_and_keeps_its_share(reader, downloads):
    downloads.cached_ids.add(downloads.segment_ids[0])
    downloads.permits.release()
    tasks, tensors = next(iter(ReplayDataset(reader, 1000, 1, segment_count=8, tasks=["first", "second"])))
    assert tasks.count("second") == pytest.approx(500, abs=80)
    assert len(set((tensors["value"] // 10).tolist())) == 2


def test_sample_is_kept_until_the_next_one_arrives(reader, downloads):
    downloads.permits.release(2)
    batches = iterate_segment_indices(reader, segment_count=2, batches_per_sample=2)
    first_batch = next(batches)
    assert list(itertools.islice(batches, 20)) == [first_batch] * 20
    downloads.permits.release(1000)
    assert any(batch != first_batch for batch in batches)


def test_epoch_repeats_if_it_is_deterministic_or_cached(reader, downloads):
    downloads.permits.release(1000)
    epochs = []
    for count in (0, 5, 8):
        downloads.cached_ids.update(downloads.segment_ids[:count])
        torch.manual_seed(0)
        batches = iterate_segment_indices(reader, segment_count=2, batches_per_sample=2, deterministic=count < 8)
        epochs.append(list(itertools.islice(batches, 10)))
    assert epochs[0] == epochs[1] == epochs[2] != epochs[0][:1] * 10


def test_failed_download_raises_in_the_training_loop(shared_network, downloads):
    downloads.cached_ids.update(downloads.segment_ids[3:5])
    reader = reader_module.Reader(shared_network.get_agent_kit(), timeout_seconds=2)
    next(batches := iterate_segment_indices(reader, segment_count=8))
    downloads.error = UnreachableError("No hub answers.")
    downloads.permits.release(1000)
    with pytest.raises(UnreachableError, match="No hub answers"):
        list(batches)


def test_site_draws_only_cached_segments_on_request(start_network):
    network = start_network(2, 2, site_config={"prefetch_tasks": ["other"]})
    network.wait_until_listed(segment_ids := publish_saved(network.open_agent("writer"), 5, "liver"))
    reader = reader_module.Reader(network.get_agent_kit("site-2"), timeout_seconds=60)
    request, observer = SampleSegments(4, 0, is_cached_only=True), reader_module.SampleObserver()
    assert reader.read_sample(request, observer) == []
    reader.get_segment(segment_ids[2])
    assert [segment.id for segment in reader.read_sample(request, observer)] == [segment_ids[2]] * 4


@pytest.mark.parametrize(("padding", "last_steps"), [(None, {2, 3, 4}), ("repeat", {0, 1, 2, 3, 4})])
def test_sequences_stay_within_an_episode(reader, padding, last_steps):
    ((tasks, tensors),) = ReplayDataset(reader, 500, 1, sequence_length=3, padding=padding, tasks=["first", "second"])
    last_values = tensors["value"].numpy()[:, -1:]
    np.testing.assert_array_equal(tensors["value"], np.maximum(last_values + np.arange(-2, 1), last_values // 5 * 5))
    assert set((last_values % 5).ravel().tolist()) == last_steps
    assert [task == "first" for task in tasks] == (last_values < 40).ravel().tolist()


def test_impossible_sequences_are_refused(reader):
    with pytest.raises(InvalidRequestError, match="sequence_length"):
        list(ReplayDataset(reader, 1, 1, sequence_length=6, tasks="first"))
    with pytest.raises(InvalidRequestError, match="sequence_length"):
        ReplayDataset(reader, 1, 1, padding="repeat")


def test_dataset_with_the_pickled_state_of_the_first_release_yields_batches(reader):
    dataset = ReplayDataset.__new__(ReplayDataset)
    counts = dict.fromkeys(["_batch_size", "_batch_count", "_segment_count", "_batches_per_sample"], 1)
    vars(dataset).update(counts, _reader=reader, _balance=("task", "site"), _tasks=None)
    assert len(list(dataset)) == 1
