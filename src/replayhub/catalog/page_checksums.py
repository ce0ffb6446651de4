"""An SQLite VFS that verifies every page before SQLite sees it, and raises `apsw.CorruptError` for a damaged one.

While a file is open, the checksums of its pages are in memory, so a read returns what was last written or fails.
Between processes:

- Each page of the database file ends with a CRC-32 of its index and content, so a misplaced or zeroed page fails too.
  No header field turns the check off.
- The first page also holds the *file checksum*, a CRC-32 of the other pages' checksums. It reveals an outdated page.
- The write-ahead log (WAL) keeps SQLite's format, whose checksums SQLite verifies when it opens the log.

SQLite's own `cksumvfs` detects only altered pages of the database file (journal/page-checksums.md).
"""

# ruff: noqa: N802 - SQLite names the methods of a VFS.

import contextlib
import errno
import io
import os
import time
import weakref
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NoReturn

import apsw

VFS_NAME = "replayhub"
PAGE_BYTES = 4096
CHECKSUM_BYTES = 4
TRAILER_BYTES = 2 * CHECKSUM_BYTES  # The file checksum, then the page's own.
DATABASE_HEADER_BYTES = 100
WAL_HEADER_BYTES = 32
FRAME_HEADER_BYTES = 24
FRAME_BYTES = FRAME_HEADER_BYTES + PAGE_BYTES
READ_RETRY_DELAYS_SECONDS = (0.0, 0.1, 0.4, 1.5)


@dataclass
class _Checksums:
    """The expected content of one open file. All of this process's connections to it share this object."""

    database_pages: bytearray = field(default_factory=bytearray)  # CHECKSUM_BYTES for each page.
    wal_pages: dict[int, int] = field(default_factory=dict)  # By offset.
    matched_file_checksum: bool = True
    open_files: list[io.FileIO] = field(default_factory=list)

    def matches_database_page(self, page: bytes, offset: int) -> bool:
        expected = self.database_pages[_get_checksum_slice(offset)]
        return expected == page[-CHECKSUM_BYTES:] == _compute_page_checksum(page, offset)

    def compute_file_checksum(self) -> bytes:
        return zlib.crc32(self.database_pages[CHECKSUM_BYTES:]).to_bytes(CHECKSUM_BYTES)


_checksums_by_path = weakref.WeakValueDictionary[str, _Checksums]()


def open_connection(path: Path, flags: int = apsw.SQLITE_OPEN_READWRITE | apsw.SQLITE_OPEN_CREATE) -> apsw.Connection:
    """Open a catalog. A writable connection without this VFS damages it, because even closing can write pages."""
    connection = apsw.Connection(str(path), flags=flags, vfs=VFS_NAME)
    connection.reserve_bytes("main", TRAILER_BYTES)
    return connection


def matches_file_checksum(connection: apsw.Connection) -> bool:
    """Return whether the database file, when it was opened, held exactly the pages of one completed checkpoint."""
    return _checksums_by_path[connection.filename].matched_file_checksum


def verify_pages_on_disk(database_path: str, first_index: int, limit: int) -> bool:
    """Verify up to `limit` pages of an open database file, bypassing all caches. Return whether more pages follow.

    Call it after a complete checkpoint, which replaces any torn page, and not during one.
    """
    checksums = _checksums_by_path[database_path]
    file = checksums.open_files[0]  # Closing another descriptor of the file would release SQLite's POSIX locks.
    page_count = len(checksums.database_pages) // CHECKSUM_BYTES
    offsets = range(0, page_count * PAGE_BYTES, PAGE_BYTES)[first_index : first_index + limit]
    if offsets:
        os.posix_fadvise(file.fileno(), offsets.start, len(offsets) * PAGE_BYTES, os.POSIX_FADV_DONTNEED)
    for offset in offsets:
        page = read_with_retries(file, PAGE_BYTES, offset)
        is_hole = not any(checksums.database_pages[_get_checksum_slice(offset)]) and not any(page)
        if not (is_hole or checksums.matches_database_page(page, offset)):
            _raise_damage(file, offset)
    return first_index + limit < page_count


def _raise_damage(file: io.FileIO, offset: int) -> NoReturn:
    raise apsw.CorruptError(f"the page at offset {offset} of {file.name} fails its checksum")


def read_with_retries(file: io.FileIO, amount: int, offset: int) -> bytes:
    """Return `amount` bytes, or fewer at the end of the file. Raise `apsw.CorruptError` if they stay unreadable."""
    data, delays = b"", iter(READ_RETRY_DELAYS_SECONDS)
    while len(data) < amount:
        try:
            if not (chunk := os.pread(file.fileno(), amount - len(data), offset + len(data))):
                break
            data += chunk
        except OSError as error:  # If it lasts: a bad sector, or a block that fails the checksum of ZFS or Btrfs.
            if (delay_seconds := next(delays, None)) is None:
                message = f"the page at offset {offset} of {file.name} is unreadable: {error.strerror}"
                raise apsw.CorruptError(message) from error
            time.sleep(delay_seconds)
    return data


def _compute_page_checksum(page: bytes, offset: int) -> bytes:
    return zlib.crc32(page[:-CHECKSUM_BYTES], offset // PAGE_BYTES).to_bytes(CHECKSUM_BYTES)


def _get_checksum_slice(offset: int) -> slice:
    start = offset // PAGE_BYTES * CHECKSUM_BYTES
    return slice(start, start + CHECKSUM_BYTES)


def _is_wal_page(offset: int) -> bool:
    return offset % FRAME_BYTES == WAL_HEADER_BYTES + FRAME_HEADER_BYTES


class _File(apsw.VFSFile):
    """Inherits locking and shared memory. Its I/O uses `os`, which releases the GIL and reports the error number."""

    def __init__(self, name: apsw.URIFilename | str, flags: list[int]) -> None:
        super().__init__("unix", name, flags)
        path = name if isinstance(name, str) else name.filename()
        self._file = io.FileIO(path, "r" if flags[0] & apsw.SQLITE_OPEN_READONLY else "r+")
        self._is_name_synced = False
        self._checksums = _checksums_by_path[path] = _checksums_by_path.get(path) or self._load_checksums()
        self._checksums.open_files.append(self._file)

    def _load_checksums(self) -> _Checksums:
        return _Checksums()

    def _read_bytes(self, amount: int, offset: int) -> bytes:
        return read_with_retries(self._file, amount, offset)

    def _write_bytes(self, data: bytes, offset: int) -> None:
        try:
            while data:
                written_bytes = os.pwrite(self._file.fileno(), data, offset)
                data, offset = data[written_bytes:], offset + written_bytes
        except OSError as error:
            error_type = apsw.FullError if error.errno in {errno.ENOSPC, errno.EDQUOT} else apsw.IOError
            raise error_type(f"Writing {self._file.name} failed: {error.strerror}.") from error

    def xSync(self, flags: int) -> None:
        try:
            os.fdatasync(self._file.fileno())
        except OSError as error:  # Never FullError: the state of the file is unknown now.
            raise apsw.IOError(f"Syncing {self._file.name} failed: {error.strerror}.") from error
        if not self._is_name_synced:
            super().xSync(flags)  # It also syncs the directory of a new WAL.
            self._is_name_synced = True

    def xDeviceCharacteristics(self) -> int:
        return apsw.SQLITE_IOCAP_POWERSAFE_OVERWRITE  # The default without SUBPAGE_READ, so pages are read whole.

    def xClose(self) -> None:
        self._checksums.open_files = [file for file in self._checksums.open_files if file is not self._file]
        self._checksums = _Checksums()  # A traceback may keep this object, but must not keep the shared checksums.
        with contextlib.closing(self._file):
            super().xClose()


class _DatabaseFile(_File):
    def _load_checksums(self) -> _Checksums:
        checksums = _Checksums()
        for offset in range(PAGE_BYTES - CHECKSUM_BYTES, self.xFileSize(), PAGE_BYTES):
            checksums.database_pages += self._read_bytes(CHECKSUM_BYTES, offset)
        if stored := self._read_bytes(CHECKSUM_BYTES, PAGE_BYTES - TRAILER_BYTES):
            checksums.matched_file_checksum = stored == checksums.compute_file_checksum()
        return checksums

    def xRead(self, amount: int, offset: int) -> bytes:
        data = self._read_bytes(amount, offset)
        # SQLite takes only hints from the bare header, and then reads the whole first page. After a power loss that
        # page may be torn here and intact in the WAL.
        if offset + amount > DATABASE_HEADER_BYTES and not self._checksums.matches_database_page(data, offset):
            _raise_damage(self._file, offset)
        return data

    def xWrite(self, data: Any, offset: int) -> None:
        checksum, checksum_slice = _compute_page_checksum(data, offset), _get_checksum_slice(offset)
        self._write_bytes(bytes(data[:-CHECKSUM_BYTES]) + checksum, offset)
        self._replace_checksums(checksum_slice, checksum)

    def xTruncate(self, newsize: int) -> None:
        super().xTruncate(newsize)
        self._replace_checksums(slice(_get_checksum_slice(newsize).start, None), b"")

    def _replace_checksums(self, checksum_slice: slice, replacement: bytes) -> None:
        checksums = self._checksums.database_pages
        checksums.extend(bytes(max(0, checksum_slice.start - len(checksums))))  # A hole in the file reads as zeros.
        checksums[checksum_slice] = replacement

    def xSync(self, flags: int) -> None:
        if self._checksums.database_pages:
            trailer = self._checksums.compute_file_checksum() + bytes(CHECKSUM_BYTES)
            self.xWrite(self.xRead(PAGE_BYTES, 0)[:-TRAILER_BYTES] + trailer, 0)
        super().xSync(flags)


class _WalFile(_File):
    def xRead(self, amount: int, offset: int) -> bytes:
        data, checksums = self._read_bytes(amount, offset), self._checksums.wal_pages
        if len(data) == FRAME_BYTES:  # SQLite uses a frame of an earlier process only if its own checksum matches.
            checksum = zlib.crc32(data[FRAME_HEADER_BYTES:])
            if checksums.setdefault(offset + FRAME_HEADER_BYTES, checksum) != checksum:
                _raise_damage(self._file, offset + FRAME_HEADER_BYTES)
        elif _is_wal_page(offset) and checksums.get(offset) != zlib.crc32(data):
            _raise_damage(self._file, offset)
        return data

    def xWrite(self, data: Any, offset: int) -> None:
        self._checksums.wal_pages.pop(offset, None)
        self._write_bytes(bytes(data), offset)
        if _is_wal_page(offset):
            self._checksums.wal_pages[offset] = zlib.crc32(data)


class _ChecksumVfs(apsw.VFS):
    def xFullPathname(self, name: str) -> str:
        """apsw's inherited method takes SQLITE_OK_SYMLINK, the result for a path with a symbolic link, for an error."""
        return os.path.realpath(name)

    def xOpen(self, name: apsw.URIFilename | str | None, flags: list[int]) -> apsw.VFSFile:
        if name and flags[0] & apsw.SQLITE_OPEN_MAIN_DB:
            return _DatabaseFile(name, flags)
        if name and flags[0] & apsw.SQLITE_OPEN_WAL:
            return _WalFile(name, flags)
        return apsw.VFSFile("unix", name, flags)


_VFS = _ChecksumVfs(VFS_NAME, "unix")  # It stays registered while this reference exists.
