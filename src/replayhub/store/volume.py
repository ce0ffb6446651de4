"""The file operations that protocol code may use. `DiskVolume` implements them; so does a simulated disk.

Except for `open_*`, `get_*`, `duplicate` and `read_cached`, methods block and run in a `BlockingRunner`.
A write that the disk cannot hold raises StorageFullError. Other failures raise DiskError.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol, Self

from replayhub.errors import UnavailableError

Chunk = bytes | bytearray | memoryview

SHARDS = tuple(f"{index:02x}" for index in range(256))
QUARANTINE = "quarantine"


class DiskError(UnavailableError):
    """A file operation failed. The cause may be transient, so it does not prove that the file is damaged."""


class FileStatus(NamedTuple):
    size: int
    changed_ns: int
    modified_time: float


class ReadableFile(Protocol):
    size: int

    def read(self, offset: int, length: int) -> Chunk:
        """Return up to `length` bytes, and none only at the end of the file. A read ends early before a bad block."""

    def read_cached(self, offset: int, length: int) -> Chunk | None:
        """Return up to `length` bytes if that needs no disk access."""

    def get_cached_path(self, start: int, stop: int) -> str | None:
        """Return the file's path, if it still has one and a read of the range needs no disk access."""

    def drop_cached_pages(self) -> None:
        """Evict the file from the page cache, which ext4 with `data=journal` reads in spite of O_DIRECT."""

    def close(self) -> None: ...


class TemporaryFile(ReadableFile, Protocol):
    """A file that is deleted on `close` or at the next start, unless it was published."""

    def write(self, offset: int, data: Chunk) -> None:
        """Writes may run concurrently. A memoryview must be the start of a block from `allocate_block`, or smaller."""

    def write_chunks(self, offset: int, chunks: Sequence[Chunk]) -> None:
        """Write consecutive chunks without joining them. Each must be smaller than a block."""

    def duplicate(self) -> ReadableFile:
        """Return a handle that also reads later writes, and stays valid after this one is closed."""

    def sync(self) -> None: ...

    def publish(self, segment_id: str) -> None:
        """Give the file its final name atomically, replacing any file of that name."""


class Volume(Protocol):
    device_id: int  # Volumes with the same one share their free space.

    def create_temporary_file(self) -> TemporaryFile: ...

    def open_file(self, segment_id: str) -> ReadableFile | None: ...

    def open_uncached(self, segment_id: str) -> ReadableFile | None:
        """Like `open_file`, but reads come from the disk itself."""

    def get_status(self, segment_id: str) -> FileStatus | None:
        """Return None if the file is missing or inaccessible. Only `open_file` distinguishes the two."""

    def get_path(self, segment_id: str) -> str: ...

    def get_free_bytes(self) -> int: ...

    def get_free_inode_count(self) -> int | None:
        """Return None if the file system has no limit on inodes."""

    def list_ids(self, shard: str) -> list[str]:
        """Return the IDs that start with `shard`, in order; for QUARANTINE, those of the quarantined files."""

    def set_modified_time(self, segment_id: str, time: float) -> None: ...

    def sync_file(self, segment_id: str) -> None:
        """Make the content of a named file durable."""

    def sync_names(self, segment_ids: Iterable[str]) -> None:
        """Make the directory entries of `segment_ids`, or their absence, durable."""

    def read_metadata(self, directory: str) -> dict[str, bytes]:
        """Return the content of the small files in `directory`, by name. A copy of the volume includes them.

        An unreadable file has empty content.
        """

    def write_metadata(self, directory: str, contents: dict[str, bytes]) -> None:
        """Create or overwrite files durably. A crash or an error may leave them truncated."""

    def delete_metadata(self, directory: str, names: Iterable[str]) -> None:
        """Delete files durably, if they exist."""

    def move_file(self, segment_id: str, destination: Self) -> None:
        """Move a file, if it exists, to the cache volume. If that has no space for it, only delete it."""

    def delete_files(self, segment_ids: Iterable[str]) -> None:
        """Delete the files of `segment_ids`, quarantined ones included."""

    def quarantine_file(self, segment_id: str) -> None:
        """Move a damaged file, if it exists, to where it is never served but an operator can inspect it."""
