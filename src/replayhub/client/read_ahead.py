"""Loads the next segments of a batch from the site's files in threads, while the learner works on the present one."""

import _thread
import contextlib
import os
from collections.abc import Iterator, Sequence
from queue import SimpleQueue

from replayhub.client.buffer_pool import BufferPool
from replayhub.client.resident_memory import Allocator
from replayhub.client.segments import load_cached_file
from replayhub.transport.messages.agent import Delivery

MIN_THREADED_BYTES = 2 * 1024 * 1024  # A smaller segment loads in less time than a thread takes to start.
MAX_THREAD_COUNT = 8
MAX_READ_AHEAD_BYTES = 320 * 10**6  # Decoded.


class _ThreadedLoad:
    """One call of `load_cached_file`. It has no effect, so it can be abandoned at any time.

    A pool refuses work once the main thread has ended. `threading.Thread.start` waits until the thread gets a core,
    under a lock that a KeyboardInterrupt can leave held.
    """

    def __init__(self, delivery: Delivery, allocate: Allocator) -> None:
        self._result: SimpleQueue[memoryview | None] = SimpleQueue()
        _thread.start_new_thread(self._load_file, (delivery, allocate))

    def _load_file(self, delivery: Delivery, allocate: Allocator) -> None:
        try:
            self._result.put(load_cached_file(delivery, allocate))
        except Exception:  # The learner's thread repeats a failed load, and gets its exception.
            self._result.put(None)

    def take_data(self) -> memoryview | None:
        return self._result.get()


def select_read_ahead(deliveries: Sequence[Delivery], max_file_count: int) -> Iterator[Delivery]:
    """Yield the `deliveries` to load in threads. One in the site's memory needs no core, so it counts as no file."""
    free_bytes, file_count = MAX_READ_AHEAD_BYTES, 0
    for delivery in deliveries:
        if delivery.segment.size >= MIN_THREADED_BYTES:
            free_bytes -= delivery.segment.size
            file_count += not delivery.memory
            if free_bytes < 0 or file_count > max_file_count:
                return
            yield delivery


class ReadAhead:
    """An agent has one, so a pull takes over the loads of an abandoned one, and their memory does not accumulate."""

    def __init__(self) -> None:
        self._max_count = min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)) + 1)
        self.release_memory()

    def release_memory(self) -> None:
        self._loads: dict[str, _ThreadedLoad] = {}  # By ID.
        self._buffers = BufferPool()

    def load_segment(self, deliveries: Sequence[Delivery], index: int) -> memoryview | None:
        """Return `load_cached_file(deliveries[index])`, and start the loads of the following ones."""
        delivery, allocate = deliveries[index], self._buffers.allocate_buffer
        previous_loads, self._loads = self._loads, {}
        for later in select_read_ahead(deliveries[index + 1 : index + 1 + MAX_THREAD_COUNT], self._max_count):
            with contextlib.suppress(RuntimeError):  # The process is at its thread limit.
                self._loads[later.segment.id] = previous_loads.get(later.segment.id) or _ThreadedLoad(later, allocate)
        load = previous_loads.get(delivery.segment.id)
        return (load and load.take_data()) or load_cached_file(delivery, allocate)
