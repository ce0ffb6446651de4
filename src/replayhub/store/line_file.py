"""An append-only file of lines, outside a node's volumes."""

import os
import threading
from pathlib import Path

from replayhub.store.disk import sync_path
from replayhub.store.volume import DiskError

PAGE_BYTES = 1024 * 1024


class LineFile:
    """The production `LineLog`. Each call opens the file again, so an administrator may move it to an archive."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._write_lock = threading.Lock()
        self._is_name_synced = False

    def append_line(self, line: bytes) -> None:
        try:
            with os.fdopen(os.open(self._path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o640), "ab") as file:
                with self._write_lock:
                    size = os.fstat(file.fileno()).st_size
                    is_torn = size > 0 and os.pread(file.fileno(), 1, size - 1) != b"\n"  # By a crash or a full disk.
                    file.write(b"\n" * is_torn + line + b"\n")
                    file.flush()
                    if not size or not self._is_name_synced:
                        self._is_name_synced = False
                        sync_path(self._path.parent)
                        self._is_name_synced = True
                os.fdatasync(file.fileno())
        except OSError as error:
            raise DiskError(f"Cannot append to {self._path.name}: {error.strerror}.") from error

    def read_lines(self, offset: int) -> list[bytes]:
        try:
            with self._path.open("rb") as file:
                file.seek(offset)
                return [line for line in file.readlines(PAGE_BYTES) if line.endswith(b"\n")]
        except FileNotFoundError:
            return []
        except OSError as error:
            raise DiskError(f"Cannot read {self._path.name}: {error.strerror}.") from error
