"""The memory and the selection of the segments that a pull loads ahead."""

import gc
import mmap
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

from replayhub.client import buffer_pool
from replayhub.client.buffer_pool import PAGE_BYTES, BufferPool
from replayhub.client.read_ahead import select_read_ahead
from replayhub.client.segments import Segment
from replayhub.store.sealed_files import libc
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.status import SegmentEntry


def allocate_array(pool, page_count):
    return np.frombuffer(pool.allocate_buffer(page_count * PAGE_BYTES - 7), np.uint8)


@pytest.fixture
def unmapped_pages(monkeypatch):
    """The address of each page that a pool has unmapped."""
    addresses, unmap_pages = [], buffer_pool._Arena.unmap_pages

    def record_pages(arena, pages):
        addresses.extend(map(arena.get_address, pages))
        unmap_pages(arena, pages)

    def map_arena(page_count, map_arena=buffer_pool._map_arena):
        arena = map_arena(page_count)
        return type("RecordingArena", (type(arena),), {"unmap_pages": record_pages})(*arena)

    monkeypatch.setattr(buffer_pool, "_map_arena", map_arena)
    return addresses


def test_buffer_is_reused_only_after_its_last_view():
    pool = BufferPool()
    column = np.frombuffer(pool.allocate_buffer(3 * PAGE_BYTES).toreadonly(), np.uint8)[10:]
    address = column.ctypes.data - 10
    other = allocate_array(pool, 3)

    assert other.ctypes.data == address + 3 * PAGE_BYTES
    del column
    assert allocate_array(pool, 3).ctypes.data == address


def test_segment_in_a_reference_cycle_keeps_its_pages_during_the_finalizers():
    class Learner:
        def __del__(self):
            allocate_array(pool, 3)[:] = 2
            first_bytes.append(self.segment.data[0])

    pool, learner, first_bytes = BufferPool(), Learner(), []
    data = pool.allocate_buffer(3 * PAGE_BYTES)
    data[0], address = 1, np.frombuffer(data, np.uint8).ctypes.data
    learner.cycle = learner
    learner.segment = Segment(SegmentEntry("id", "task", len(data), 1, "site", "agent", 0.0), data)
    del learner, data
    gc.collect()

    assert first_bytes == [1]
    assert allocate_array(pool, 3).ctypes.data == address


def test_released_pages_are_merged_and_split_for_other_sizes():
    pool = BufferPool()
    arrays = [allocate_array(pool, 4) for _ in range(3)]
    address = arrays[0].ctypes.data
    arrays.clear()

    assert allocate_array(pool, 11).ctypes.data == address
    arrays = [allocate_array(pool, 3) for _ in range(4)]
    assert [array.ctypes.data for array in arrays] == [address + 3 * index * PAGE_BYTES for index in range(4)]


def test_small_buffer_takes_no_page():
    pool = BufferPool()
    pool.allocate_buffer(buffer_pool.MIN_POOLED_BYTES - 1)
    assert not pool._arenas


def test_buffer_that_outlives_its_pool_keeps_only_its_own_pages(unmapped_pages):
    pool = BufferPool()
    released, kept = allocate_array(pool, 3), allocate_array(pool, 3)
    pages = [released.ctypes.data + index * PAGE_BYTES for index in range(buffer_pool.ARENA_PAGE_COUNT)]
    kept[:] = 5
    del released, pool

    assert unmapped_pages == pages[:3] + pages[6:]
    assert kept.min() == kept.max() == 5
    del kept
    assert sorted(unmapped_pages) == pages


def test_idle_pages_are_bounded(unmapped_pages):
    pool = BufferPool()
    arrays = [allocate_array(pool, 256) for _ in range(20)]
    arrays.clear()

    assert 20 * 256 - len(unmapped_pages) == buffer_pool.MAX_IDLE_PAGE_COUNT


def test_unmapped_pages_are_not_reused(monkeypatch):
    monkeypatch.setattr(buffer_pool, "MAX_IDLE_PAGE_COUNT", 0)
    pool = BufferPool()
    monkeypatch.setattr(libc, "munmap", munmap := Mock(wraps=libc.munmap))
    address = allocate_array(pool, 3).ctypes.data

    munmap.assert_any_call(address, 3 * PAGE_BYTES)
    assert allocate_array(pool, 3).ctypes.data == address + 3 * PAGE_BYTES


@pytest.mark.parametrize("page_count", [buffer_pool.ARENA_PAGE_COUNT, buffer_pool.ARENA_PAGE_COUNT + 1])
def test_buffer_that_fills_an_arena_is_mapped_to_its_end(page_count):
    pool = BufferPool()
    array = allocate_array(pool, page_count)

    assert [(arena.address, len(arena.page_states)) for arena in pool._arenas] == [(array.ctypes.data, page_count)]
    assert libc.madvise(array.ctypes.data, len(array), mmap.MADV_NORMAL) == 0  # It fails for an unmapped page.


def test_page_that_is_reused_after_a_fork_changes_only_in_that_process():
    pool = BufferPool()
    array = allocate_array(pool, 3)
    array[0] = 1
    if not (process_id := os.fork()):
        try:
            del array
            allocate_array(pool, 3)[0] = 2
            os._exit(0)
        finally:
            os._exit(1)

    assert os.waitpid(process_id, 0)[1] == 0
    assert array[0] == 1


def test_unused_pages_do_not_count_as_idle(unmapped_pages):
    pool = BufferPool()
    arrays = [allocate_array(pool, 513) for _ in range(3)]  # Each leaves 511 pages of its arena unused.
    arrays.clear()

    assert not unmapped_pages


def test_buffer_is_allocated_without_an_arena_or_the_lock(monkeypatch):
    pool = BufferPool()
    with pool._lock:
        assert len(pool.allocate_buffer(5_000_000)) == 5_000_000
    monkeypatch.setattr(libc, "mmap", lambda *_: -1)
    assert len(pool.allocate_buffer(5_000_000)) == 5_000_000


def test_thread_gets_no_pages_that_another_has_found_and_not_taken(monkeypatch):
    def find_and_allocate(page_count):
        result = find_free_pages(page_count)
        if threading.get_ident() == first_thread_id:
            with ThreadPoolExecutor(1) as executor:
                arrays.append(executor.submit(allocate_array, pool, 3).result())
        return result

    pool, arrays, first_thread_id = BufferPool(), [], threading.get_ident()
    find_free_pages = pool._find_free_pages
    monkeypatch.setattr(pool, "_find_free_pages", find_and_allocate)

    assert not np.shares_memory(allocate_array(pool, 3), arrays[0])


def test_buffers_of_concurrent_threads_never_overlap():
    pool = BufferPool()

    def replace_buffers(seed):
        generator, markers = random.Random(seed), {}
        for _ in range(300):
            index = generator.randrange(2)
            if index in markers:
                assert (markers.pop(index) == 2 * seed + index).all()
            markers[index] = allocate_array(pool, generator.randint(3, 6))[:: PAGE_BYTES // 2]
            markers[index][:] = 2 * seed + index

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(replace_buffers, range(4)))


@pytest.mark.parametrize(
    ("segments", "expected_indexes"),
    [
        ([(40, False)] * 4, [0, 1]),
        ([(40, True), (40, False), (40, True), (40, False), (40, True), (40, False)], [0, 1, 2, 3, 4]),
        ([(100, True)] * 4 + [(10, True)], [0, 1, 2]),
        ([(1, False), (40, False), (1, False), (40, False)], [1, 3]),
    ],
)
def test_read_ahead_is_limited_by_its_files_and_bytes(segments, expected_indexes):
    deliveries = [
        Delivery(
            SegmentEntry(str(index), "task", megabytes * 10**6, 1, "site", "agent", 0.0),
            redelivered=False,
            path="",
            changed_ns=1,
            memory=("address", "token", 1, 1) if is_in_memory else None,
        )
        for index, (megabytes, is_in_memory) in enumerate(segments)
    ]
    assert [int(delivery.segment.id) for delivery in select_read_ahead(deliveries, 2)] == expected_indexes
