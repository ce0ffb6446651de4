"""Bounds the free memory that glibc retains in a node. See mallopt(3), and journal/soak.md for the measurements."""

import ctypes

M_TRIM_THRESHOLD = -1
M_MMAP_THRESHOLD = -3
M_ARENA_MAX = -8

MMAP_THRESHOLD_BYTES = 8 * 1024 * 1024


def configure_malloc() -> None:
    """Call before the first thread starts: glibc reads M_ARENA_MAX only once."""
    mallopt = ctypes.CDLL(None).mallopt
    # Freed chunks of a transfer are reused, because faulting in new memory costs more than filling it.
    mallopt(M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES)
    mallopt(M_TRIM_THRESHOLD, 2 * MMAP_THRESHOLD_BYTES)
    # An arena for each thread would retain that much each. The GIL serializes most allocations anyway.
    mallopt(M_ARENA_MAX, 1)
