"""The local evidence that a data directory is not a file-level copy of an earlier state (R12, Q7).

`marker` records the inode number and birth time of the directory, of `identity` and of itself. No copy preserves those,
and no change of owner, mode, link count or timestamps alters them. The node keeps replacing `marker` by a new file, so
a tool that overwrites files in place puts an old content into an inode that it does not describe.

`identity` records the commit count after every commit, which reveals a database that is older than its directory.
"""

import ctypes
import errno
import math
import os
import struct
import time
from pathlib import Path

from replayhub.store.disk import sync_path

MARKER_VERSION = 2
REPLACEMENT_INTERVAL_SECONDS = 0.25

_NUMBER = struct.Struct("<Q")
_HEADER = struct.Struct("<QQ")  # Version, commit count. Three fingerprints follow.

# From statx(2), for which Python has no wrapper.
_AT_FDCWD = -100
_STATX_INO, _STATX_BTIME = 0x100, 0x800
_STATX = struct.Struct("=32x8s40x12s164x")  # stx_ino and stx_btime, which is zero if the file system has none.
_libc = ctypes.CDLL(None, use_errno=True)


def _read_fingerprint(path: Path) -> bytes:
    """Return the inode number and the birth time. Inode numbers alone are reused."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    if _libc.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_INO | _STATX_BTIME, buffer):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))
    return b"".join(_STATX.unpack(buffer))


class Marker:
    def __init__(self, directory: Path, identity_descriptor: int) -> None:
        self._directory = directory
        self._path = directory / "marker"
        self._identity_descriptor = identity_descriptor
        # Read once, so that this process never declares a directory current that has replaced the one that it locked.
        self._fingerprints = _read_fingerprint(directory) + _read_fingerprint(directory / "identity")
        self._replacement_time = -math.inf
        self._unmarked_commit_count: int | None = None  # Set while `marker` is older than the latest commit.

    def is_stale(self, commit_count: int) -> bool:
        """Return whether a database with `commit_count` commits may lack something that this node acknowledged."""
        verified_count = self.read_verified_commit_count()
        return verified_count is None or verified_count > commit_count

    def read_verified_commit_count(self) -> int | None:
        """Return the last recorded commit count, or None if `marker` is missing, a copy or of version 1."""
        content = self._path.read_bytes() if self._path.exists() else b""
        if len(content) < _HEADER.size:
            return None
        _, marked_count = _HEADER.unpack_from(content)
        is_copy = content != self._encode_marker(self._path, marked_count)
        return None if is_copy else max(marked_count, self.read_commit_count())

    def read_commit_count(self) -> int:
        return int.from_bytes(os.pread(self._identity_descriptor, _NUMBER.size, 0), "little")

    def _encode_marker(self, marker_path: Path, commit_count: int) -> bytes:
        return _HEADER.pack(MARKER_VERSION, commit_count) + self._fingerprints + _read_fingerprint(marker_path)

    def record_commit(self, commit_count: int) -> None:
        """Declare the directory current. A stale node's first commit states that it is recovering, so that survives.

        If a power loss or a full disk drops these writes, the previous marker and count remain, which raise no alarm.
        """
        self._unmarked_commit_count = commit_count
        try:
            if self._replacement_time == -math.inf:
                self._sync_lowered_count(commit_count)
            if time.monotonic() - self._replacement_time > REPLACEMENT_INTERVAL_SECONDS:
                self._replace_marker(commit_count)
            os.pwrite(self._identity_descriptor, _NUMBER.pack(commit_count), 0)
        except OSError as error:
            # Other checks report a deleted directory and a lack of descriptors.
            if error.errno not in {errno.ENOSPC, errno.EDQUOT, errno.ENOENT, errno.EMFILE, errno.ENFILE}:
                raise

    def _sync_lowered_count(self, commit_count: int) -> None:
        """Remove a replaced database's higher count from `identity`. Beside a valid marker, it means lost commits."""
        if self.read_commit_count() > commit_count:  # An unconditional write would invalidate a marker of version 1.
            os.pwrite(self._identity_descriptor, _NUMBER.pack(commit_count), 0)
        os.fsync(self._identity_descriptor)

    def _replace_marker(self, commit_count: int) -> None:
        next_path = self._path.with_suffix(".next")
        next_path.unlink(missing_ok=True)  # A crash left it, and it was never the marker.
        with os.fdopen(os.open(next_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb", buffering=0) as file:
            file.write(self._encode_marker(next_path, commit_count))
            os.fsync(file.fileno())
        next_path.replace(self._path)
        if self._replacement_time == -math.inf:
            sync_path(self._directory)
        self._replacement_time, self._unmarked_commit_count = time.monotonic(), None

    def flush(self) -> None:
        """Invalidate every copy of the marker that was taken before the latest commit."""
        if self._unmarked_commit_count is not None:
            self._replacement_time = -math.inf
            self.record_commit(self._unmarked_commit_count)

    def mark_stale(self) -> None:
        self._path.unlink(missing_ok=True)  # Without it, the node only recovers.
        sync_path(self._directory)
        self._replacement_time, self._unmarked_commit_count = -math.inf, None
