"""A node's `data/` directory: its lock, its marker, and the files beside the database."""

import fcntl
import io
import os
import shutil
from pathlib import Path

from replayhub.errors import ConfigurationError
from replayhub.store.disk import translate_os_errors
from replayhub.store.marker import Marker
from replayhub.store.reserve import ReserveFile

_WATCHED_NAMES = ("catalog.db", "catalog.db-wal", "segments/tmp/", "cache/tmp/")


def initialize_data_directory(path: Path, *, needs_recovery: bool = False) -> None:
    """Create a node's data directory. With `needs_recovery`, it may exist, and the node starts like a rebuilt one."""
    directory = DataDirectory(path, rebuild=True)
    if needs_recovery:
        directory.marker.mark_stale()
    else:
        directory.marker.record_commit(0)
    directory.close()


class DataDirectory:
    def __init__(self, path: Path, *, rebuild: bool = False) -> None:
        self.path = path
        self.database_path = path / "catalog.db"
        self.reserve = ReserveFile(path / "reserve")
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
        self.marker = Marker(path, self._identity.fileno())

    def _open_file(self, name: str) -> io.FileIO:
        return io.FileIO(os.open(self.path / name, os.O_RDWR | os.O_CREAT, 0o600), "r+")

    def close(self) -> None:
        self.marker.flush()
        self._identity.close()

    @translate_os_errors()
    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.path).free

    def list_inodes(self) -> list[int | None]:
        """Return a value that changes when the database or a volume is deleted or replaced."""
        return [self._get_inode(name) for name in _WATCHED_NAMES]

    def _get_inode(self, name: str) -> int | None:
        try:
            return os.stat(f"{self.path}/{name}").st_ino  # noqa: PTH116 - Path drops a trailing slash.
        except (FileNotFoundError, NotADirectoryError):  # A file can get the inode number of a deleted directory.
            return None

    def check_locked(self) -> None:
        if self._get_inode("identity") != os.fstat(self._identity.fileno()).st_ino:
            raise ConfigurationError(f"The data directory {self.path} was deleted or replaced. Start the node again.")
