"""A learner gets each row intact and once, and none after its prune, under interrupts and disk faults."""

import ctypes
import itertools
import mmap
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from replayhub import ReplayBuffer
from replayhub.client import resident_memory
from replayhub.client.session import ClientSession
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.replication import ReportCorruption
from tests.harness import compute_sorted_hashes, get_sorted_ids, publish_saved, pull_segments
from tests.harness.interrupts import run_with_interrupt

MADV_PAGEOUT = 21


def publish_cached(network, task, count, size_bytes=1000):
    segment_ids = publish_saved(network.open_agent("writer"), count, task, size_bytes)
    pull_segments(network.open_agent("remote", kit=network.create_remote_kit()), count, tasks=task)
    return sorted(segment_ids)


def test_a_reported_prune_reaches_a_running_pull_and_a_late_addition(shared_network, unique_name):
    segment_ids = publish_cached(shared_network, unique_name, 60, 300_000)
    agent, buffer = shared_network.open_agent(unique_name), ReplayBuffer(10**7)
    iterator = agent.pull(tasks=unique_name)
    buffer.add_segment(segment := next(iterator))
    with ThreadPoolExecutor(1) as executor:
        executor.submit(shared_network.hubs[0].channel.call, PruneSegments(segment_ids, "recall"))
        while len(buffer):
            buffer.remove_pruned(agent)
        assert list(iterator) == []
    buffer.add_segment(segment)
    buffer.remove_pruned(agent)
    assert len(buffer) == 0


def test_a_rejection_applies_to_the_samples_of_that_agent_only(shared_network, unique_name):
    rejected_id, kept_id = publish_cached(shared_network, unique_name, 2)
    agents = [shared_network.open_agent(name) for name in (unique_name, "other")]
    agents[0].reject(rejected_id, "other columns")
    samples = [get_sorted_ids(agent.create_reader().sample_segments(2, tasks=unique_name)) for agent in agents]
    assert samples == [[kept_id, kept_id], [rejected_id, kept_id]]


@pytest.mark.parametrize("may_lock", [True, False])
def test_unhashed_bytes_from_the_disk_reach_no_learner(shared_network, unique_name, monkeypatch, may_lock):
    if not may_lock:
        monkeypatch.setattr(resident_memory, "_lock_pages", lambda _address, _size: False)
    (segment_id,) = publish_cached(shared_network, unique_name, 1, 500_000)
    site, agent = shared_network.sites[0], shared_network.open_agent(unique_name)
    path = site.get_segment_path(segment_id, "cache")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[-1] ^= 0  # Only the first write to a mapped page updates the file's timestamps.
        site.channel.call(ReportCorruption(segment_id))  # The site verifies the intact file.
        time.sleep(3)  # The damage must not be found merely because it follows a verification closely.
        mapping[-1] ^= 1
    (segment,) = pull_segments(agent, 1, tasks=unique_name)
    assert compute_sorted_hashes([segment]) == [segment_id]

    data = agent.create_reader().get_segment(segment_id).data
    owner = data.obj.base.obj
    if not isinstance(owner, np.ndarray):  # Unless it is a private copy, the kernel must refuse to evict it.
        address = ctypes.c_void_p(ctypes.addressof(owner))
        assert may_lock
        assert ctypes.CDLL(None).madvise(address, ctypes.c_size_t(len(data)), MADV_PAGEOUT) == -1


def test_an_interrupt_after_a_segment_is_marked_as_yielded_skips_nothing(shared_network, unique_name, monkeypatch):
    segment_ids, agent = publish_cached(shared_network, unique_name, 1), shared_network.open_agent(unique_name)
    mark_yielded = ClientSession.mark_yielded

    def mark_and_interrupt(session, segment_id):
        mark_yielded(session, segment_id)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(ClientSession, "mark_yielded", mark_and_interrupt)
        next(agent.pull(tasks=unique_name))
    agent.commit()
    assert get_sorted_ids(shared_network.open_agent(unique_name).pull(tasks=unique_name)) == segment_ids


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")  # Interrupts inside finalizers.
def test_signals_in_a_pull_loop_skip_and_repeat_nothing(shared_network, unique_name):
    segment_ids, agent = publish_cached(shared_network, unique_name, 30), shared_network.open_agent(unique_name)
    generator, segments, interrupt_count = random.Random(0), [], 0

    def consume_segments():
        for segment in agent.pull(tasks=unique_name):
            segments.append(segment)
            if len(segments) % 10 == 0:
                agent.commit()

    while interrupt_count < 1000:
        attempt_counts = itertools.count(1)
        while run_with_interrupt(consume_segments, generator.uniform(1e-6, 1e-4) * next(attempt_counts)):
            interrupt_count += 1
        assert get_sorted_ids(segments) == segment_ids
        segments.clear()
        agent.rewind()


@pytest.mark.xfail(
    sys.version_info[:2] == (3, 14), run=False, reason="KC5: an interrupt can leak the lock, and this test then hangs"
)
def test_signals_and_threads_leave_a_replay_buffer_consistent():
    buffer, generator, indices = ReplayBuffer(8 * 200), random.Random(0), itertools.count()

    def change_buffer():
        for index in itertools.islice(indices, 10):
            buffer.add_arrays(str(index), str(index % 3), "site", {"value": np.full(7, index)})
            buffer.remove_segments(str(index - 5) if index % 2 else [])

    change_buffer()
    with ThreadPoolExecutor(1) as executor:
        for _ in range(500):
            sample = executor.submit(buffer.sample_rows, 50)
            run_with_interrupt(change_buffer, generator.uniform(1e-6, 5e-4))
            tasks, arrays = sample.result()
            assert tasks.astype(int).tolist() == (arrays["value"] % 3).tolist()
            assert len(buffer) == sum(buffer.get_row_counts().values())
            assert all(str(value) in buffer for value in buffer.sample_rows(20).arrays["value"])


def test_start_of_an_existing_name_is_reported_and_applied_by_rewind(shared_network, unique_name, caplog):
    segment_ids = publish_cached(shared_network, unique_name, 1)
    shared_network.open_agent(unique_name, start="now")
    assert "rewind" not in caplog.text
    agent = shared_network.open_agent(unique_name, start="all")
    assert "rewind" in caplog.text
    assert list(agent.pull(tasks=unique_name)) == []
    agent.rewind()
    assert get_sorted_ids(agent.pull(tasks=unique_name)) == segment_ids
