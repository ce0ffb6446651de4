"""Replaces a whole file that is outside a node's volumes, such as a credential or an exported segment."""

import contextlib
import os
import secrets
from pathlib import Path

from replayhub.store.disk import sync_path


def write_file_atomically(path: Path, data: bytes | memoryview, mode: int = 0o666) -> None:
    """On return, the content and the name are durable. After a crash, `path` has either the old or the new content."""
    temporary_path = path.with_name(f".{secrets.token_hex(8)}.partial")
    try:
        with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            with contextlib.suppress(OSError):  # A node must still be able to read a file that root has replaced.
                os.fchown(file.fileno(), path.lstat().st_uid, -1)
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)  # It exists only after a failure, and `path` is then unchanged.
    sync_path(path.parent)
