"""An `Agent` under threads, interrupts, unusual timeouts and a failing site."""

import gc
import inspect
import itertools
import json
import math
import mmap
import re
import resource
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from replayhub.client import pull
from replayhub.client.resident_memory import MIN_MAPPED_BYTES
from replayhub.errors import NotFoundError, UnavailableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.agent import CountPending, GetReceipts
from tests.harness import Network, create_arrays, get_sorted_ids, publish_saved, pull_segments

SEGMENT_COUNT = 100
THREAD_COUNT = 4
CAP_IPC_LOCK = 14


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with Network(tmp_path_factory.mktemp("agents") / "network", 2, 1) as network:
        network.start_nodes()
        publisher = network.open_agent("publisher")
        network.segment_ids = sorted(publish_saved(publisher, SEGMENT_COUNT, size_bytes=MIN_MAPPED_BYTES))
        network.wait_until_listed(network.segment_ids)
        yield network


def run_before_request(monkeypatch, request_type, action):
    """Run `action` once, before the next request of `request_type` is sent."""
    send_request, actions = BlockingChannel.call, [action]

    def intercept_request(channel, request, *arguments):
        if isinstance(request, request_type) and actions:
            actions.pop()()
        return send_request(channel, request, *arguments)

    monkeypatch.setattr(BlockingChannel, "call", intercept_request)


def get_lock_limit_bytes():
    capabilities = int(re.search(r"CapEff:\s+(\w+)", Path("/proc/self/status").read_text())[1], 16)
    limit_bytes, _ = resource.getrlimit(resource.RLIMIT_MEMLOCK)
    return math.inf if capabilities >> CAP_IPC_LOCK & 1 or limit_bytes == resource.RLIM_INFINITY else limit_bytes


def raise_interrupt():
    raise KeyboardInterrupt


@pytest.mark.parametrize("shares_iterator", [True, False])
def test_threads_receive_each_segment_once(network, shares_iterator):
    agent = network.open_agent(f"threads-{int(shares_iterator)}")
    shared_iterator, segments = agent.pull(), []

    def consume_segments(_index):
        for _ in range(SEGMENT_COUNT // THREAD_COUNT):
            segments.extend(itertools.islice(shared_iterator if shares_iterator else agent.pull(limit=1), 1))
            agent.commit()

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(consume_segments, range(THREAD_COUNT)))
    assert get_sorted_ids([*segments, *agent.pull()]) == network.segment_ids


def test_interrupt_at_any_call_in_the_iterator_skips_nothing(network):
    agent, segments = network.open_agent("interrupted"), []

    def interrupt_call(frame, _event, _argument):
        # Python runs signal handlers on entry to a function. An exception in a generator's finalizer is discarded.
        is_generator = frame.f_code.co_flags & inspect.CO_GENERATOR
        if frame.f_back.f_code.co_filename == pull.__file__ and not is_generator and next(countdown) == 0:
            raise KeyboardInterrupt

    for call_index in reversed(range(60)):  # More than the calls of one `next` that requests a batch.
        iterator, countdown, previous_tracer = agent.pull(), itertools.count(call_index, -1), sys.gettrace()
        sys.settrace(interrupt_call)
        try:
            segments.append(next(iterator))
        except KeyboardInterrupt:
            agent.commit()
        finally:
            sys.settrace(previous_tracer)
    assert 0 < len(segments) < 60
    assert get_sorted_ids([*segments, *agent.pull()]) == network.segment_ids


def test_iterator_continues_after_an_outage_longer_than_the_timeout(network):
    iterator = network.open_agent("outage", timeout=2, kit=network.create_remote_kit()).pull()
    segments = [next(iterator)]
    network.sites[0].kill()
    with pytest.raises(UnavailableError):
        next(iterator)
    network.sites[0].restart()
    assert get_sorted_ids([*segments, *iterator]) == network.segment_ids


def test_abandoned_iterators_and_json_checkpoints_skip_nothing(network):
    agent, segments = network.open_agent("resumed"), []
    for _ in range(5):
        segments += itertools.islice(agent.pull(timeout=0), 3)
        state = json.dumps(agent.state_dict())
        next(agent.pull())
        agent.commit()
        agent = network.open_agent("resumed")
        agent.load_state_dict(json.loads(state))
    assert get_sorted_ids([*segments, *agent.pull()]) == network.segment_ids


def test_infinite_timeouts_are_accepted(network):
    agent = network.open_agent("unlimited", timeout=math.inf, kit=network.create_remote_kit())
    agent.flush(math.inf)
    assert len(list(agent.pull(limit=1, timeout=math.inf))) == 1


def test_mapped_segments_hold_no_descriptors_and_are_unmapped(network):
    def count_mappings():
        return Path("/proc/self/maps").read_text().count(str(network.directory))

    reader = network.open_agent("mapper").create_reader()
    gc.collect()
    descriptor_count, mapping_count = len(list(Path("/proc/self/fd").iterdir())), count_mappings()
    arrays = [segment.arrays for _ in range(50) for segment in reader.sample_segments(SEGMENT_COUNT)]
    # The first read of an unverified file is a download, and files beyond RLIMIT_MEMLOCK are copied.
    lockable_count = get_lock_limit_bytes() / (MIN_MAPPED_BYTES + mmap.PAGESIZE) - 1
    assert count_mappings() >= min(len(arrays) - SEGMENT_COUNT, lockable_count)
    assert len(list(Path("/proc/self/fd").iterdir())) <= descriptor_count + 1
    del arrays
    assert count_mappings() == mapping_count


def test_pending_count_survives_a_site_restart(start_network, monkeypatch):
    network = start_network(2, 1)
    (site,) = network.sites
    (segment_id,) = publish_saved(network.open_agent("publisher"))
    network.wait_until_listed([segment_id])
    for hub in network.hubs:
        hub.kill()
    site.get_segment_path(segment_id, "cache").unlink()
    run_before_request(monkeypatch, CountPending, lambda: (site.kill(), site.start()))
    iterator = network.open_agent("learner").pull(timeout=0)
    assert (list(iterator), iterator.pending_count) == ([], 1)


def test_checkpoint_after_a_site_rebuild_covers_what_was_yielded(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("publisher"), 4)
    agent = network.open_agent("learner")
    learned = [pull_segments(agent, 1, limit=1)[0] for _ in range(2)]
    network.sites[0].wipe_data()
    network.sites[0].restart("--rebuild")
    agent.load_state_dict(agent.state_dict())
    assert get_sorted_ids([*learned, *agent.pull()]) == sorted(segment_ids)


def test_repeated_flush_reports_every_lost_segment(create_network, monkeypatch):
    monkeypatch.setattr("replayhub.client.receipts.MAX_BATCH_ID_COUNT", 2)
    network = create_network(2, 1)
    network.sites[0].start()
    agent = network.open_agent("publisher")
    segment_ids = [agent.publish(create_arrays(), "liver").segment_id for _ in range(5)]
    network.sites[0].kill()
    for segment_id in segment_ids:
        network.sites[0].get_segment_path(segment_id).unlink()
    shutil.rmtree(network.sites[0].data_path / "segments" / "publications")
    network.sites[0].execute_sql("DELETE FROM unsaved_segments")  # Only the agent knows of them now.
    for node in network.nodes.values():  # Only a checked disk is evidence of a loss.
        node.start()
    run_before_request(monkeypatch, GetReceipts, raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        agent.flush()
    with pytest.raises(NotFoundError, match=".*".join(segment_ids)):
        agent.flush()
