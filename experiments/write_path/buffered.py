"""Writes replicas and outbox files through the page cache, with early writeback, instead of with O_DIRECT."""

import io
import os
from unittest.mock import patch

from replayhub.store.disk import DiskFile, DiskTemporaryFile
from replayhub.store.volume import Chunk


def write_buffered(file: DiskTemporaryFile, offset: int, data: Chunk) -> None:
    descriptor = file._file.fileno()
    if os.pwrite(descriptor, data, offset) < len(data):
        raise OSError("The disk is full.")
    if file._volume.is_durable:  # Starts writeback. Dirty pages stay in the page cache.
        os.posix_fadvise(descriptor, offset, len(data), os.POSIX_FADV_DONTNEED)


patch.object(DiskTemporaryFile, "write", write_buffered).start()
patch.object(DiskTemporaryFile, "duplicate", lambda file: DiskFile(io.FileIO(file._descriptor_path))).start()
