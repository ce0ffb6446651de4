"""Leases that a process on the same host can check without a request: locks on single bytes of a directory.

The lock of a lease is at the offset of its number. A release needs no disk access, so a full or failed disk cannot
prevent it, and the kernel releases all locks when their holder exits. See journal/small-segments.md.
"""

import fcntl
import os
import struct
from pathlib import Path

# Python defines these only if it was built for a recent C library, which conda's is not.
_F_OFD_GETLK, _F_OFD_SETLK = 36, 37
_FLOCK = struct.Struct("hhqqi0q")  # l_type, l_whence, l_start, l_len, l_pid


def _run_lock_command(descriptor: int, command: int, lock_type: int, number: int) -> int:
    result = fcntl.fcntl(descriptor, command, _FLOCK.pack(lock_type, os.SEEK_SET, number, 1, 0))
    return int(_FLOCK.unpack(result)[0])


class DirectoryLeases:
    def __init__(self, directory: Path) -> None:
        self._descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)

    def acquire_lease(self, number: int) -> bool:
        try:
            _run_lock_command(self._descriptor, _F_OFD_SETLK, fcntl.F_RDLCK, number)
        except OSError:  # The file system has no locks on directories.
            return False
        return True

    def release_lease(self, number: int) -> None:
        _run_lock_command(self._descriptor, _F_OFD_SETLK, fcntl.F_UNLCK, number)

    def close(self) -> None:
        os.close(self._descriptor)


def is_lease_held(directory: str, number: int) -> bool:
    """Return False also if `directory` is on another host, or unreadable."""
    try:
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            return _run_lock_command(descriptor, _F_OFD_GETLK, fcntl.F_WRLCK, number) == fcntl.F_RDLCK
        finally:
            os.close(descriptor)
    except OSError:
        return False
