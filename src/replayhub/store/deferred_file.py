"""The temporary file of a small upload. Its creation and its closing need no thread switch of their own.

The bytes are forwarded from memory before the file exists, so the next hop does not wait for this node's disk.
"""

from collections.abc import Sequence

from replayhub.errors import StorageFullError
from replayhub.store.volume import Chunk, DiskError, TemporaryFile, Volume

MAX_DEFERRED_FILE_BYTES = 512 * 1024


class MemoryFile:
    """A `ReadableFile` without a disk."""

    def __init__(self, content: bytearray) -> None:
        self.content = content
        self.size = len(content)

    def read(self, offset: int, length: int) -> Chunk:
        return bytes(self.content[offset : offset + length])

    def read_cached(self, offset: int, length: int) -> Chunk:
        return self.read(offset, length)

    def get_cached_path(self, start: int, stop: int) -> None:
        return None

    def drop_cached_pages(self) -> None:
        pass

    def close(self) -> None:
        pass


class DeferredFile(MemoryFile):
    """A `TemporaryFile` that is created by its first write, and closed by `publish`. Reads come from a copy."""

    def __init__(self, volume: Volume, size: int) -> None:
        super().__init__(bytearray(size))
        self.creation_error: str | None = None
        self.file: TemporaryFile | None = None
        self._volume = volume
        self._is_published = False

    def write(self, offset: int, data: Chunk) -> None:
        self.content[offset : offset + len(data)] = data
        self._open_file().write(offset, data)

    def write_chunks(self, offset: int, chunks: Sequence[Chunk]) -> None:
        self.write(offset, b"".join(chunks))

    def duplicate(self) -> MemoryFile:
        return MemoryFile(self.content)

    def sync(self) -> None:
        self._open_file().sync()

    def publish(self, segment_id: str) -> None:
        self._open_file().publish(segment_id)
        self._is_published = True
        self.close()

    def close(self) -> None:
        if file := self.file:
            self.file = None
            file.close()

    def _open_file(self) -> TemporaryFile:
        assert not self._is_published  # P1: a second file would lack the bytes.
        try:
            self.file = self.file or self._volume.create_temporary_file()
        except (DiskError, StorageFullError) as error:
            self.creation_error = str(error)
            raise
        return self.file
