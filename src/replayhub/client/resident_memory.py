"""Loads files into memory that the kernel never reads from the file again, so that one hash of it stays valid.

Loading 40 MB takes 2.8 ms locked and 14 ms copied (`python -m benchmarks.client_memory`, on one core of a busy AMD EPYC
machine).
"""

import ctypes
import io
import mmap
import os
import weakref
from collections.abc import Callable

import numpy as np

from replayhub.store.sealed_files import MADV_POPULATE_READ, libc

Allocator = Callable[[int], memoryview]

MIN_MAPPED_BYTES = 256 * 1024  # Smaller files are read: that is as fast, and the kernel limits the number of mappings.
MAX_MAPPED_DISK_FRACTION = 0.25  # Of the free space. A mapping keeps its file's blocks after the cache has evicted it.

_MLOCK_ONFAULT = 1  # A plain `mlock` would copy every page of a private, writable mapping.

_mappings: "weakref.WeakValueDictionary[int, ctypes.Array[ctypes.c_ubyte]]" = weakref.WeakValueDictionary()
_mapped_sizes: dict[int, int] = {}  # By address.


def allocate_buffer(size: int) -> memoryview:
    return np.empty(size, np.uint8).data  # NumPy requests huge pages, which avoids most page faults.


def load_resident(file: io.FileIO, size: int, allocate: Allocator = allocate_buffer) -> memoryview:
    """Return the bytes of `file`: its locked page cache if RLIMIT_MEMLOCK and disk space allow, or else a copy."""
    if size < MIN_MAPPED_BYTES:
        return copy_file(file, size)
    disk = os.fstatvfs(file.fileno())
    if sum(_mapped_sizes.values()) + size > MAX_MAPPED_DISK_FRACTION * disk.f_bavail * disk.f_frsize:
        return copy_file(file, size, allocate)
    return _map_locked(file, size) or copy_file(file, size, allocate)


def _map_locked(file: io.FileIO, size: int) -> memoryview | None:
    """Map a file without keeping a descriptor, as `mmap.mmap` would before Python 3.13.

    The mapping is copy-on-write, so a library that ignores NumPy's read-only flag neither crashes nor alters the file.
    """
    address = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE, file.fileno(), 0)
    if address == -1:
        return None
    mapping = _mappings[address] = (ctypes.c_ubyte * size).from_address(address)
    _mapped_sizes[address] = size
    weakref.finalize(mapping, _unmap_file, address).atexit = False
    return memoryview(mapping).cast("B") if _lock_pages(address, size) else None


def _unmap_file(address: int) -> None:
    libc.munmap(address, _mapped_sizes.pop(address))


def _lock_pages(address: int, size: int) -> bool:
    return not (libc.mlock2(address, size, _MLOCK_ONFAULT) or libc.madvise(address, size, MADV_POPULATE_READ))


def copy_file(file: io.FileIO, size: int, allocate: Allocator = allocate_buffer) -> memoryview:
    """Return the bytes of `file`, whose expected length is `size`, in this process's own memory."""
    if size < MIN_MAPPED_BYTES:
        return memoryview(file.readall())
    data, offset = allocate(size), 0
    while read_count := file.readinto(data[offset:]):
        offset += read_count
    return data[:offset]


def _lock_inherited_mappings() -> None:
    """A forked child inherits the mappings and the limit that allowed their locks, but not the locks."""
    for address, mapping in _mappings.items():
        _lock_pages(address, len(mapping))


os.register_at_fork(after_in_child=_lock_inherited_mappings)
