"""Reuses the memory of released segments for segments of any size. See journal/decoding-agents.md.

The kernel takes 5 ms to clear 40 MB, 35 without huge pages, and 50 if a hypervisor must supply them.
"""

import contextlib
import ctypes
import mmap
import re
import threading
import weakref
from typing import NamedTuple

from replayhub.client.resident_memory import allocate_buffer
from replayhub.store.sealed_files import HUGE_PAGE_BYTES, libc

PAGE_BYTES = 256 * 1024  # The unit of allocation. Adjacent buffers may share a huge page.
MIN_POOLED_BYTES = 2 * PAGE_BYTES  # Whole pages would waste too much on a smaller buffer, which `malloc` reuses.
ARENA_PAGE_COUNT = 1024  # Unless one buffer needs more.
MAX_IDLE_PAGE_COUNT = 1536  # From this count on, a released buffer is unmapped.
LOCK_TIMEOUT_SECONDS = 0.01

_MADV_HUGEPAGE = 14
_UNUSED, _IDLE, _TAKEN = b"u", b"i", b"t"  # An unused page takes no memory yet.


class _Arena(NamedTuple):
    """One anonymous mapping. A taken page belongs to one buffer, or has been unmapped. The pool owns the others.

    Only its owner unmaps a page, so none is unmapped twice or while it has a view. An interrupt can only leak pages.
    """

    address: int
    page_states: bytearray

    def get_address(self, page_index: int) -> int:
        return self.address + page_index * PAGE_BYTES

    def list_free_ranges(self) -> list[range]:
        return [range(*match.span()) for match in re.finditer(b"[^%b]+" % _TAKEN, bytes(self.page_states))]

    def set_states(self, pages: range, state: bytes) -> None:
        self.page_states[pages.start : pages.stop] = state * len(pages)  # It is atomic, so a finalizer needs no lock.

    def unmap_pages(self, pages: range) -> None:
        libc.munmap(self.get_address(pages.start), len(pages) * PAGE_BYTES)


def _map_arena(page_count: int) -> _Arena:
    """Raise MemoryError if the address space is exhausted."""
    size, flags = page_count * PAGE_BYTES, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    start = libc.mmap(None, size + HUGE_PAGE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1, 0)
    if start == -1:
        raise MemoryError(f"Cannot map an arena of {size} bytes.")
    padding_bytes = -start % HUGE_PAGE_BYTES
    address = start + padding_bytes
    libc.munmap(start, padding_bytes)  # It has no effect if that is 0.
    libc.munmap(address + size, HUGE_PAGE_BYTES - padding_bytes)
    libc.madvise(address, size, _MADV_HUGEPAGE)
    return _Arena(address, bytearray(_UNUSED * page_count))


def _unmap_free_pages(arenas: list[_Arena]) -> None:
    for arena in arenas:
        for pages in arena.list_free_ranges():
            arena.unmap_pages(pages)


class BufferPool:
    """Threads may share it. A buffer that outlives it keeps only its own pages."""

    def __init__(self) -> None:
        self._arenas: list[_Arena] = []
        self._lock = threading.Lock()
        weakref.finalize(self, _unmap_free_pages, self._arenas).atexit = False

    def allocate_buffer(self, size: int) -> memoryview:
        """Return `size` uninitialized bytes. They are reused only after the last view of them is gone."""
        # An interrupt or a fork can leave the lock held, so the wait for it has a timeout.
        if size >= MIN_POOLED_BYTES and self._lock.acquire(timeout=LOCK_TIMEOUT_SECONDS):
            try:
                with contextlib.suppress(MemoryError):  # The buffer may fit where its arena does not.
                    return self._create_buffer(size)
            finally:
                self._lock.release()
        return allocate_buffer(size)

    def _create_buffer(self, size: int) -> memoryview:
        page_count = -(-size // PAGE_BYTES)
        arena, index = self._find_free_pages(page_count)
        pages = range(index, index + page_count)
        arena.set_states(pages, _TAKEN)
        owner = (ctypes.c_ubyte * size).from_address(arena.get_address(index))
        weakref.finalize(owner, BufferPool._release_pages, weakref.ref(self), arena, pages).atexit = False
        return memoryview(owner).cast("B")

    def _find_free_pages(self, page_count: int) -> tuple[_Arena, int]:
        """Return the first fit, which leaves the later pages unused."""
        for arena in self._arenas:
            for pages in arena.list_free_ranges():
                if len(pages) >= page_count:
                    return arena, pages.start
        self._arenas.append(_map_arena(max(page_count, ARENA_PAGE_COUNT)))
        return self._arenas[-1], 0

    @staticmethod
    def _release_pages(get_pool: "weakref.ref[BufferPool]", arena: _Arena, pages: range) -> None:
        pool = get_pool()  # While this reference exists, `_unmap_free_pages` cannot start.
        if pool and sum(item.page_states.count(_IDLE) for item in pool._arenas) < MAX_IDLE_PAGE_COUNT:
            arena.set_states(pages, _IDLE)
        else:
            arena.unmap_pages(pages)
