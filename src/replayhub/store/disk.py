"""A `Volume` on a Linux file system: `ROOT/ab/ab12...`, with `ROOT/tmp` and `ROOT/quarantine`."""

import contextlib
import errno
import io
import logging
import mmap
import os
import shutil
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

from replayhub.errors import StorageFullError
from replayhub.names import is_segment_id
from replayhub.store.blocks import BLOCK_BYTES, allocate_block, slice_block
from replayhub.store.files import CATALOG_RESERVE_BYTES
from replayhub.store.page_cache import is_range_cached
from replayhub.store.volume import QUARANTINE, Chunk, DiskError, FileStatus

logger = logging.getLogger(__name__)

MAX_QUARANTINED_FILE_COUNT = 100
READ_AHEAD_BYTES = 8 * 1024 * 1024


@contextlib.contextmanager
def translate_os_errors() -> Iterator[None]:
    """Fail the request, not the node: a file whose write failed is discarded and never acknowledged."""
    try:
        yield
    except OSError as error:
        if error.errno in {errno.ENOSPC, errno.EDQUOT}:
            raise StorageFullError("The disk is full. Free disk space, or prune segments.") from error
        raise DiskError(f"A disk operation failed: {error.strerror}.") from error


def sync_path(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def open_direct(path: str | Path, flags: int) -> int:
    """Open a file with O_DIRECT. Offsets, lengths and buffers must then be page-aligned."""
    try:
        return os.open(path, flags | os.O_DIRECT)  # With `fcntl`, overlayfs can accept the flag and fail all I/O.
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    return os.open(path, flags)  # Some file systems have only buffered I/O, such as tmpfs before Linux 6.6.


class DiskFile:
    def __init__(self, file: io.FileIO, get_path: Callable[[], str | None] = lambda: None) -> None:
        self._file = file
        self._get_path = get_path
        self._status = os.fstat(file.fileno())
        self.size = self._status.st_size
        # Linux would read ahead in the caller of `read_cached`, which is the event loop. `read` does it instead.
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)

    @translate_os_errors()
    def read(self, offset: int, length: int) -> Chunk:
        os.posix_fadvise(self._file.fileno(), offset, READ_AHEAD_BYTES, os.POSIX_FADV_WILLNEED)
        return os.pread(self._file.fileno(), length, offset)

    def read_cached(self, offset: int, length: int) -> Chunk | None:
        buffer = bytearray(length)
        try:
            del buffer[os.preadv(self._file.fileno(), [buffer], offset, os.RWF_NOWAIT) :]
        except (OSError, AttributeError):  # Builds for an old C library, such as conda's, lack `os.RWF_NOWAIT`.
            return None
        return buffer

    def get_cached_path(self, start: int, stop: int) -> str | None:
        # Never /proc/self/fd/N: by the time that it is opened, N may belong to another file, such as the TLS key.
        path = self._get_path()
        with contextlib.suppress(OSError):
            is_same_file = path and os.path.samestat(os.stat(path), self._status)  # noqa: PTH116 - runs for each range.
            if is_same_file and is_range_cached(self._file.fileno(), start, stop):
                return path
        return None

    @translate_os_errors()
    def drop_cached_pages(self) -> None:
        os.posix_fadvise(self._file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        self._file.close()


class UncachedFile(DiskFile):
    """Reads a file from `open_direct`. Linux first writes any dirty pages."""

    @translate_os_errors()
    def read(self, offset: int, length: int) -> Chunk:
        block, skipped_bytes = allocate_block(), offset % mmap.PAGESIZE
        page_count = -(-(skipped_bytes + length) // mmap.PAGESIZE)
        read_bytes = os.preadv(self._file.fileno(), [block[: page_count * mmap.PAGESIZE]], offset - skipped_bytes)
        return slice_block(block[:read_bytes], skipped_bytes, length)

    def read_cached(self, offset: int, length: int) -> None:
        return None


class DiskTemporaryFile(DiskFile):
    _direct_file: io.FileIO | None = None

    def __init__(self, volume: "DiskVolume") -> None:
        path = f"{volume.root}/tmp/{os.urandom(12).hex()}"  # For a small file, pathlib would cost more than the I/O.
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
        super().__init__(io.FileIO(descriptor, "r+"))
        os.fchmod(descriptor, 0o640)  # Agents in the site's group map the file.
        self._volume = volume
        self._temporary_path: str | None = path
        self._latest_path = path
        self._descriptor_path = f"/proc/self/fd/{descriptor}"  # Unlike `path`, it is valid during and after `publish`.
        try:
            self._direct_file = io.FileIO(path, "r+", opener=open_direct) if volume.is_durable else None
        except OSError:
            self.close()
            raise

    @translate_os_errors()
    def read(self, offset: int, length: int) -> Chunk:
        """Without read-ahead, which would fill the holes between the written ranges with zeroed pages."""
        return os.pread(self._file.fileno(), length, offset)

    @translate_os_errors()
    def write(self, offset: int, data: Chunk) -> None:
        written_bytes = 0
        if self._direct_file and isinstance(data, memoryview) and len(data) == BLOCK_BYTES:
            # The block must reach the disk anyway, and filling the page cache would cost more than the write.
            written_bytes = os.pwrite(self._direct_file.fileno(), data, offset)
        while written_bytes < len(data):
            written_bytes += os.pwrite(self._file.fileno(), memoryview(data)[written_bytes:], offset + written_bytes)

    def write_chunks(self, offset: int, chunks: Sequence[Chunk]) -> None:
        for chunk in chunks:  # One `pwritev` of 2 MiB costs more CPU (journal/receiving-cost.md).
            self.write(offset, chunk)
            offset += len(chunk)

    @translate_os_errors()
    def duplicate(self) -> DiskFile:
        if self._volume.is_durable:  # A buffered read beside direct writes could leave stale pages in the page cache.
            return UncachedFile(io.FileIO(self._descriptor_path, opener=open_direct))
        return DiskFile(io.FileIO(self._descriptor_path), lambda: self._latest_path)

    @translate_os_errors()
    def sync(self) -> None:
        os.fsync(self._file.fileno())

    @translate_os_errors()
    def publish(self, segment_id: str) -> None:
        if self._temporary_path:
            os.replace(self._temporary_path, path := self._volume.prepare_path(segment_id))  # noqa: PTH105
            self._temporary_path, self._latest_path = None, path

    def close(self) -> None:
        if self._temporary_path:
            # R5: these bytes were never published, so no acknowledgement counted them.
            with contextlib.suppress(OSError):  # The next start deletes what remains.
                Path(self._temporary_path).unlink()
        if self._direct_file:
            self._direct_file.close()
        super().close()


class DiskVolume:
    def __init__(self, root: Path, *, is_durable: bool) -> None:
        self.root = root.resolve()
        self.is_durable = is_durable
        root.mkdir(mode=0o755, parents=True, exist_ok=True)  # Under any umask, the group cannot replace a shard.
        # R5: temporary files were never published, so no acknowledgement counted them.
        shutil.rmtree(root / "tmp", ignore_errors=True)
        if not (root / "tmp").is_dir():
            (root / "tmp").unlink(missing_ok=True)
            (root / "tmp").mkdir(mode=0o700)
        self._shards = {path.name for path in root.glob("??")}
        for name in ("tmp", QUARANTINE, *self._shards):
            try:
                # Agents in the node's group can open a file whose ID the site gave them, and can list none.
                self._prepare_directory(name, 0o2710 if name in self._shards else 0o2700)
            except OSError as error:  # Operations on its files fail one by one, and a vouch syncs its names again.
                logger.warning("The directory %s is unusable: %s.", root / name, error.strerror)
        self.device_id = root.stat().st_dev
        if is_durable:
            sync_path(root)
            sync_path(root.parent)

    def _prepare_directory(self, name: str, mode_mask: int) -> None:
        path = self.root / name
        path.mkdir(parents=True, exist_ok=True)
        path.chmod(path.stat().st_mode & mode_mask)
        if self.is_durable:  # A killed process may have left a rename unsynced.
            sync_path(path)

    def get_path(self, segment_id: str) -> str:
        return f"{self.root}/{segment_id[:2]}/{segment_id}"

    def prepare_path(self, segment_id: str) -> str:
        shard = segment_id[:2]
        if shard not in self._shards or not os.path.isdir(f"{self.root}/{shard}"):  # noqa: PTH112 - runs for each file.
            self._shards.discard(shard)
            (self.root / shard).mkdir(mode=0o710, exist_ok=True)
            if self.is_durable:
                sync_path(self.root)
            self._shards.add(shard)
        return self.get_path(segment_id)

    @translate_os_errors()
    def create_temporary_file(self) -> DiskTemporaryFile:
        return DiskTemporaryFile(self)

    @translate_os_errors()
    def open_file(self, segment_id: str) -> DiskFile | None:
        path = self.get_path(segment_id)
        try:
            return DiskFile(io.FileIO(path), lambda: path)
        except FileNotFoundError:
            return None

    @translate_os_errors()
    def open_uncached(self, segment_id: str) -> UncachedFile | None:
        try:
            return UncachedFile(io.FileIO(self.get_path(segment_id), opener=open_direct))
        except FileNotFoundError:
            return None

    def get_status(self, segment_id: str) -> FileStatus | None:
        try:
            status = os.stat(self.get_path(segment_id))  # noqa: PTH116 - runs once for each delivery.
        except OSError:
            return None
        return FileStatus(status.st_size, status.st_ctime_ns, status.st_mtime)  # No writer can reset st_ctime.

    @translate_os_errors()
    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.root).free

    @translate_os_errors()
    def get_free_inode_count(self) -> int | None:
        status = os.statvfs(self.root)
        return status.f_favail if status.f_files else None

    @translate_os_errors()
    def list_ids(self, shard: str) -> list[str]:
        try:
            names = os.listdir(self.root / shard)  # noqa: PTH208 - a Path for each of a million files is slow.
        except (FileNotFoundError, NotADirectoryError):
            return []
        return sorted(name for name in names if shard in (name[:2], QUARANTINE) and is_segment_id(name))

    @translate_os_errors()
    def set_modified_time(self, segment_id: str, time: float) -> None:
        os.utime(self.get_path(segment_id), (time, time))

    @translate_os_errors()
    def sync_file(self, segment_id: str) -> None:
        sync_path(self.get_path(segment_id))

    @translate_os_errors()
    def sync_names(self, segment_ids: Iterable[str]) -> None:
        for segment_id in {segment_id[:2]: segment_id for segment_id in segment_ids}.values():
            sync_path(self.prepare_path(segment_id).rpartition("/")[0])

    @translate_os_errors()
    def read_metadata(self, directory: str) -> dict[str, bytes]:
        try:
            paths = sorted((self.root / directory).iterdir())
        except FileNotFoundError:
            return {}
        except OSError as error:
            raise DiskError(f"The directory {self.root / directory} cannot be listed: {error.strerror}.") from error
        contents = {}
        for path in paths:
            try:
                if path.is_file():
                    contents[path.name] = path.read_bytes() if path.stat().st_size else b""
            except OSError as error:  # Callers treat it like a file that a crash has truncated.
                logger.warning("The file %s is unreadable: %s.", path, error.strerror)
                contents[path.name] = b""
        return contents

    @translate_os_errors()
    def write_metadata(self, directory: str, contents: dict[str, bytes]) -> None:
        path = self.root / directory
        if not path.is_dir():
            path.mkdir(mode=0o700, exist_ok=True)
            sync_path(self.root)
        for name, content in contents.items():
            (path / name).write_bytes(content)
            if content:
                sync_path(path / name)
        sync_path(path)

    @translate_os_errors()
    def delete_metadata(self, directory: str, names: Iterable[str]) -> None:
        for name in names:
            (self.root / directory / name).unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            sync_path(self.root / directory)

    @translate_os_errors()
    def move_file(self, segment_id: str, destination: Self) -> None:
        path = Path(self.get_path(segment_id))
        try:
            path.replace(destination.prepare_path(segment_id))
        except OSError:  # Usually EXDEV: `destination` is on another file system.
            with contextlib.suppress(OSError, DiskError, StorageFullError):
                destination._copy_file(path)
            # The caller has given up this copy, and no promise counts a cached one.
            path.unlink(missing_ok=True)

    def _copy_file(self, source_path: Path) -> None:
        if source_path.stat().st_size + CATALOG_RESERVE_BYTES <= self.get_free_bytes():
            with source_path.open("rb") as source, contextlib.closing(self.create_temporary_file()) as copy:
                while chunk := source.read(BLOCK_BYTES):
                    copy.write(source.tell() - len(chunk), chunk)
                copy.publish(source_path.name)

    @translate_os_errors()
    def delete_files(self, segment_ids: Iterable[str]) -> None:
        for segment_id in segment_ids:
            (self.root / QUARANTINE / segment_id).unlink(missing_ok=True)
            Path(self.get_path(segment_id)).unlink(missing_ok=True)

    @translate_os_errors()
    def quarantine_file(self, segment_id: str) -> None:
        directory = self.root / QUARANTINE
        with contextlib.suppress(FileNotFoundError):
            Path(self.get_path(segment_id)).replace(directory / segment_id)
            # Quarantined files failed verification, so none of them counts as a copy.
            by_age = sorted(directory.iterdir(), key=lambda path: path.stat().st_ctime)
            for path in by_age[:-MAX_QUARANTINED_FILE_COUNT]:
                path.unlink()
