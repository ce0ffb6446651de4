"""Asks Linux whether a range of a file is in the page cache, without reading it. See mincore(2)."""

import ctypes
import mmap

_libc = ctypes.PyDLL(None)  # It keeps the GIL: to release and regain that would cost more than these calls.
_libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
_libc.mmap.restype = ctypes.c_void_p
_libc.mincore.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_char_p
_libc.munmap.argtypes = ctypes.c_void_p, ctypes.c_size_t
_MAP_FAILED = ctypes.c_void_p(-1).value


def is_range_cached(descriptor: int, start: int, stop: int) -> bool:
    """Return whether every page of the range is in memory. A page whose read has failed is not."""
    offset = start - start % mmap.PAGESIZE
    length = stop - offset
    address = _libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, offset)
    if address == _MAP_FAILED:
        return False
    page_flags = ctypes.create_string_buffer(-(-length // mmap.PAGESIZE))  # Stays zero if `mincore` fails.
    _libc.mincore(address, length, page_flags)
    _libc.munmap(address, length)
    return 0 not in page_flags.raw
