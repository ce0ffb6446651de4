"""Variant: outbox files and replicas are written with O_DIRECT. See journal/write-path.md."""

import mmap
import os
from unittest.mock import patch

from replayhub.store.disk import DiskTemporaryFile, DiskVolume

BLOCK_BYTES = 4096
BUFFER_BYTES = 64 * 1024 * 1024  # Address space. Only the pages that a batch fills are allocated.


class DirectFile(DiskTemporaryFile):
    def __init__(self, volume: DiskVolume) -> None:
        super().__init__(volume)
        self._descriptor = os.open(self._temporary_path, os.O_WRONLY | os.O_DIRECT)
        self._buffer = memoryview(mmap.mmap(-1, BUFFER_BYTES))  # Aligned. It starts with the last, partial block.

    def append(self, data: bytes) -> None:
        partial_bytes = self.size % BLOCK_BYTES
        stop = partial_bytes + len(data)
        self._buffer[partial_bytes:stop] = data
        os.pwrite(self._descriptor, self._buffer[: stop + -stop % BLOCK_BYTES], self.size - partial_bytes)
        self._buffer[: stop % BLOCK_BYTES] = self._buffer[stop - stop % BLOCK_BYTES : stop]
        self.size += len(data)

    def sync(self) -> None:
        os.ftruncate(self._descriptor, self.size)
        super().sync()

    def close(self) -> None:
        os.close(self._descriptor)
        super().close()


def create_temporary_file(volume: DiskVolume) -> DiskTemporaryFile:
    return DirectFile(volume) if volume.is_durable else DiskTemporaryFile(volume)


patch.object(DiskVolume, "create_temporary_file", create_temporary_file).start()
