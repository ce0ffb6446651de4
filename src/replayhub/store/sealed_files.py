"""Immutable files in memory (memfd_create(2)). No disk backs them, so a mapping needs no lock and no second hash."""

import ctypes
import fcntl
import io
import mmap
import os
import weakref
from collections.abc import Callable

HUGE_PAGE_BYTES = 2 * 1024 * 1024

# Python defines these only if it was built for a recent C library, or not at all.
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_F_ADD_SEALS, _ALL_SEALS = 1033, 0xF  # Against writing, growing, shrinking and further seals.
_PROT_NONE, _MAP_FIXED = 0, 0x10
_MADV_COLLAPSE = 25
MADV_POPULATE_READ = 22  # Reports an unreadable block as an error, where a page fault would raise SIGBUS.

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_ssize_t
libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)
libc.munmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t)
libc.mlock2.argtypes = libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


def _check_result(result: int) -> int:
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def _map_aligned(file: io.FileIO, size: int, flags: int) -> tuple[int, memoryview]:
    """Return the address and the bytes of a mapping that starts at a huge page, and ends with its last view."""
    length = size + HUGE_PAGE_BYTES
    start = _check_result(libc.mmap(None, length, _PROT_NONE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0))
    address = start + -start % HUGE_PAGE_BYTES
    owner = (ctypes.c_ubyte * size).from_address(address)
    weakref.finalize(owner, libc.munmap, start, length).atexit = False
    _check_result(libc.mmap(address, size, mmap.PROT_READ | mmap.PROT_WRITE, flags | _MAP_FIXED, file.fileno(), 0))
    return address, memoryview(owner).cast("B")


def _map_for_writing(file: io.FileIO, size: int) -> memoryview:
    """With huge pages, 40 MB takes 9 ms to allocate instead of 45, and each reader 0.05 ms to map instead of 5."""
    address, view = _map_aligned(file, size, mmap.MAP_SHARED)
    for offset in range(0, size, HUGE_PAGE_BYTES):
        view[offset] = 0  # Linux collapses no empty range.
    libc.madvise(address, size - size % HUGE_PAGE_BYTES, _MADV_COLLAPSE)  # It needs Linux 6.1, and may fail.
    return view


def create_sealed_file(size: int, fill_buffer: Callable[[memoryview], object]) -> io.FileIO:
    """Block to create a file of `size` bytes, or raise OSError. `fill_buffer` must keep no view of its argument."""
    file = io.FileIO(_check_result(libc.memfd_create(b"replayhub-segment", _MFD_CLOEXEC | _MFD_ALLOW_SEALING)), "r+")
    try:
        file.truncate(size)
        fill_buffer(_map_for_writing(file, size))
        fcntl.fcntl(file, _F_ADD_SEALS, _ALL_SEALS)
    except BaseException:
        file.close()
        raise
    return file


def map_sealed_file(file: io.FileIO, size: int) -> memoryview:
    """Map all pages of `file`. It is copy-on-write, for libraries that ignore NumPy's read-only flag."""
    address, view = _map_aligned(file, size, mmap.MAP_PRIVATE)
    libc.madvise(address, size, MADV_POPULATE_READ)
    return view
