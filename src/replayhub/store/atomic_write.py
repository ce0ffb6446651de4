"""Replaces a whole file that is outside a node's volumes, such as a credential or an exported segment."""

import contextlib
import fcntl
import os
import secrets
from pathlib import Path

from replayhub.store.disk import sync_path

_TEMPORARY_NAME_PATTERN = f".{'[0-9a-f]' * 16}.partial"


def write_file_atomically(path: Path, data: bytes | memoryview, mode: int = 0o666) -> None:
    """On return, the content and the name are durable. After a crash, `path` has either the old or the new content."""
    temporary_path = path.with_name(f".{secrets.token_hex(8)}.partial")
    try:
        with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            with contextlib.suppress(OSError):  # Where this fails, `delete_abandoned_files` gets no lock either.
                fcntl.flock(file, fcntl.LOCK_EX)
            with contextlib.suppress(OSError):  # A node must still be able to read a file that root has replaced.
                os.fchown(file.fileno(), path.lstat().st_uid, -1)
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
            temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)  # It exists only after a failure, and `path` is then unchanged.
    sync_path(path.parent)


def delete_abandoned_files(directory: Path) -> None:
    """Delete what `write_file_atomically` left in `directory` when its process was killed."""
    for path in directory.glob(_TEMPORARY_NAME_PATTERN):
        with contextlib.suppress(OSError), path.open("rb") as file:
            # A writer holds the lock from before its first byte until the rename.
            if path.stat().st_size:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                path.unlink()
