"""A node's `data/` directory: its lock, and the evidence that it is not an older copy (R12, R16).

`identity` is an empty file whose inode number and change time no file-level copy can preserve. `marker` records both,
and the database's commit count. It is rewritten after each commit, so a tool that restores only changed files restores
it too, which leaves its change time later than its modification time, or than the time that it records.
"""

import contextlib
import fcntl
import io
import math
import os
import shutil
import struct
import time
from pathlib import Path

from replayhub.errors import ConfigurationError
from replayhub.store.disk import sync_path

MARKER_VERSION = 1
MAX_MARKER_WRITE_SECONDS = 1.0
RESERVE_FILE_BYTES = 24 * 1024 * 1024

_WATCHED_NAMES = ("catalog.db", "catalog.db-wal", "segments/tmp", "cache/tmp")
_MARKER = struct.Struct("<QQQQd")  # Version, inode number, change time in nanoseconds, commit count, write time.


def initialize_data_directory(path: Path, *, needs_recovery: bool = False) -> None:
    """Create a node's data directory. With `needs_recovery`, it may exist, and the node starts like a rebuilt one."""
    directory = DataDirectory(path, rebuild=True)
    if needs_recovery:
        directory.mark_stale()
    else:
        directory.record_commit(0)
    directory.close()


class DataDirectory:
    def __init__(self, path: Path, *, rebuild: bool = False) -> None:
        self.path = path
        self.database_path = path / "catalog.db"
        if not rebuild and not (path / "identity").exists() and not self.database_path.exists():
            raise ConfigurationError(
                f"The data directory {path} is missing or empty. If its disk is not mounted, mount it. "
                "If the data is lost, start with --rebuild to recover from the hubs."
            )
        path.mkdir(mode=0o710, parents=True, exist_ok=True)  # Agents in the site's group open segment files by path.
        self._identity = self._open_file("identity")
        try:
            fcntl.flock(self._identity, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self._identity.close()
            raise ConfigurationError(f"Another process is using the data directory {path}. Stop it first.") from None
        status = os.fstat(self._identity.fileno())
        self._fingerprint = (MARKER_VERSION, status.st_ino, status.st_ctime_ns)
        self._marker = self._open_file("marker")
        self._marker_sync_time = -math.inf

    def _open_file(self, name: str) -> io.FileIO:
        return io.FileIO(os.open(self.path / name, os.O_RDWR | os.O_CREAT, 0o600), "r+")

    def close(self) -> None:
        self._marker.close()
        self._identity.close()

    def list_inodes(self) -> list[int | None]:
        """Return a value that changes when the database or a volume is deleted or replaced."""
        return [self._get_inode(name) for name in _WATCHED_NAMES]

    def _get_inode(self, name: str) -> int | None:
        try:
            return (self.path / name).stat().st_ino
        except FileNotFoundError:
            return None

    def check_locked(self) -> None:
        if self._get_inode("identity") != os.fstat(self._identity.fileno()).st_ino:
            raise ConfigurationError(f"The data directory {self.path} was deleted or replaced. Start the node again.")

    def is_stale(self, commit_count: int) -> bool:
        """Return whether a database with `commit_count` commits may lack something that this node acknowledged."""
        content = os.pread(self._marker.fileno(), _MARKER.size, 0)
        status = os.fstat(self._marker.fileno())
        if len(content) != _MARKER.size or status.st_mtime_ns != status.st_ctime_ns:
            return True
        *fingerprint, recorded_count, write_time = _MARKER.unpack(content)
        # A power loss can keep a write's change time without its content, so only a change since the boot counts.
        boot_time = time.clock_gettime(time.CLOCK_REALTIME) - time.clock_gettime(time.CLOCK_BOOTTIME)
        is_rewritten = status.st_ctime > max(boot_time, write_time + MAX_MARKER_WRITE_SECONDS)
        return is_rewritten or tuple(fingerprint) != self._fingerprint or recorded_count > commit_count

    def record_commit(self, commit_count: int) -> None:
        """Declare the directory current. A stale node's first commit states that it is recovering, so that survives."""
        content = _MARKER.pack(*self._fingerprint, commit_count, time.clock_gettime(time.CLOCK_REALTIME))
        os.pwrite(self._marker.fileno(), content, 0)
        # A lost count raises no false alarm, and neither does a lost time while the synced one is this recent.
        if (now := time.monotonic()) - self._marker_sync_time > MAX_MARKER_WRITE_SECONDS / 2:
            os.fsync(self._marker.fileno())
            if self._marker_sync_time == -math.inf:
                sync_path(self.path)
            self._marker_sync_time = now

    def mark_stale(self) -> None:
        self._marker.truncate(0)
        os.fsync(self._marker.fileno())
        self._marker_sync_time = -math.inf

    def quarantine_database(self) -> Path:
        """Rename a damaged database, so that the node recovers with an empty one. No segment file is touched."""
        self.mark_stale()  # R12, R16: first, so that the node recovers even after a crash between the renames.
        for suffix in ("-wal", "-shm", ""):
            with contextlib.suppress(FileNotFoundError):
                (self.path / f"catalog.db{suffix}").replace(self.path / f"damaged.db{suffix}")
        return self.path / "damaged.db"

    def allocate_reserve(self) -> None:
        """Hold some disk space back for the catalog, in case another program fills the disk."""
        if shutil.disk_usage(self.path).free < 2 * RESERVE_FILE_BYTES:
            self.release_reserve()
            return
        with self._open_file("reserve") as file:
            os.posix_fallocate(file.fileno(), 0, RESERVE_FILE_BYTES)

    def release_reserve(self) -> None:
        (self.path / "reserve").unlink(missing_ok=True)  # The file holds no data.
