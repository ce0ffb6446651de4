"""A small file in /dev/shm. It outlasts a process, and no rollback of a disk affects it."""

import contextlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path

from blake3 import blake3

logger = logging.getLogger(__name__)

FILE_BYTES = 256


class SharedMemoryFile:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def read_bytes(self) -> bytes:
        return os.pread(self._descriptor, FILE_BYTES, 0).rstrip(b"\0")

    def write_bytes(self, data: bytes) -> None:
        os.pwrite(self._descriptor, data.ljust(FILE_BYTES, b"\0"), 0)


def get_seal_path(network_id: str, node_directory: Path) -> Path:
    """A copy of a site in another directory has its own seal, which would otherwise make the original recover."""
    key = network_id.encode() + os.fsencode(node_directory.resolve())
    return Path("/dev/shm", f"replayhub-{os.getuid()}-{blake3(key).hexdigest(8)}.seal")


@contextlib.contextmanager
def open_shared_memory(path: Path) -> Iterator[SharedMemoryFile | None]:
    """Yield None if `path` cannot be used. Its page is allocated here, so that no later write fails."""
    with contextlib.ExitStack() as stack:
        file = None
        try:
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
            stack.callback(os.close, descriptor)
            if (status := os.fstat(descriptor)).st_uid != os.getuid() or status.st_nlink != 1:
                raise PermissionError("Another user has created or linked it")
            os.posix_fallocate(descriptor, 0, FILE_BYTES)
            file = SharedMemoryFile(descriptor)
        except OSError as error:
            logger.warning("Cannot use %s: %s. A crash causes a recovery.", path, error)
        yield file
