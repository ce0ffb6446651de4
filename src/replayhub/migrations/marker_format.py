"""Judges a `data/marker` of version 1 by the rule of the release that wrote it. The first commit replaces it."""

import struct
import time
from pathlib import Path

from replayhub.store.marker import Marker

_VERSION_1 = struct.Struct("<QQQQd")  # Version, inode number and change time of `identity`, commit count, write time.
_WRITE_SECONDS = 1.0


def is_directory_stale(data_path: Path, marker: Marker, commit_count: int) -> bool:
    """Like `Marker.is_stale`, for a marker of any version."""
    marker_path = data_path / "marker"
    content = marker_path.read_bytes() if marker_path.exists() else b""
    if len(content) != _VERSION_1.size:
        return marker.is_stale(commit_count)
    *fingerprint, recorded_count, write_time = _VERSION_1.unpack(content)
    status, identity = marker_path.stat(), (data_path / "identity").stat()
    # A power loss can keep a write's change time without its content, so only a change since the boot counts.
    boot_time = time.clock_gettime(time.CLOCK_REALTIME) - time.clock_gettime(time.CLOCK_BOOTTIME)
    return bool(
        status.st_mtime_ns != status.st_ctime_ns
        or status.st_ctime > max(boot_time, write_time + _WRITE_SECONDS)
        or fingerprint != [1, identity.st_ino, identity.st_ctime_ns]
        or recorded_count > commit_count
    )
