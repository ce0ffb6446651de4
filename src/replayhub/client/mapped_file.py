"""Keeps a file's bytes available after its deletion, without a descriptor and without reading them."""

import ctypes
import io
import mmap
import os
import weakref

import numpy as np

_IoVector = ctypes.c_size_t * 2  # struct iovec: an address and a length.

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = _libc.process_vm_readv.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)
_libc.munmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t)
_libc.process_vm_readv.argtypes = (ctypes.c_int, _IoVector, ctypes.c_ulong, _IoVector, ctypes.c_ulong, ctypes.c_ulong)


class MappedFile:
    """Unlike this class, `mmap.mmap` keeps a descriptor before Python 3.13."""

    def __init__(self, file: io.FileIO, size: int) -> None:
        self._size = size
        self._address = _libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
        if self._address == -1:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        weakref.finalize(self, _libc.munmap, self._address, size).atexit = False

    def copy_bytes(self) -> memoryview:
        """Return a private copy. The kernel makes it, so an unreadable page raises OSError and not SIGBUS."""
        copy, offset = np.empty(self._size, np.uint8), 0  # NumPy requests huge pages, which saves most page faults.
        while length := self._size - offset:  # A call stops at 2 GiB, and before an unreadable page.
            target, source = _IoVector(copy.ctypes.data + offset, length), _IoVector(self._address + offset, length)
            if (copied_bytes := _libc.process_vm_readv(os.getpid(), target, 1, source, 1, 0)) <= 0:
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
            offset += copied_bytes
        return copy.data
