"""A fork inherits no lock that reading a segment needs."""

import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor

from replayhub.client import segments
from tests.harness import publish_saved


def test_child_reads_arrays_while_a_thread_of_its_parent_decodes_others(shared_network, unique_name, monkeypatch):
    agent, barrier = shared_network.open_agent(unique_name), threading.Barrier(2)
    first, second = map(agent.create_reader().get_segment, publish_saved(agent, 2))
    monkeypatch.setattr(segments, "decode_arrays", lambda _data: (barrier.wait(), barrier.wait()))
    child = multiprocessing.get_context("fork").Process(target=lambda: second.arrays["observation"])
    with ThreadPoolExecutor() as executor:
        executor.submit(lambda: first.arrays)
        barrier.wait()
        monkeypatch.undo()
        child.start()
        barrier.wait()
    child.join(20)
    child.kill()
    assert child.exitcode == 0
