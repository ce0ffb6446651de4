"""Makes a segment's bytes readable in the agent's process: by memory map on the site's host, otherwise over HTTPS."""

import contextlib
import ctypes
import functools
import io
import mmap
import os
import weakref
from typing import Any

from replayhub.errors import InvalidSegmentError, UnavailableError
from replayhub.segment.encoding import compute_segment_id, decode_arrays
from replayhub.segment.verifier import SegmentVerifier
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.messages.status import SegmentEntry

MIN_MAPPED_BYTES = 256 * 1024  # Smaller files are read: that is as fast, and the kernel limits the number of mappings.

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)
_libc.munmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t)


class Segment:
    """One immutable batch of experience. It stays valid for as long as it, or any of its arrays, is referenced."""

    def __init__(self, entry: SegmentEntry, data: memoryview, *, redelivered: bool = False) -> None:
        self.id = entry.id
        self.task = entry.task
        self.site = entry.site
        self.agent = entry.agent
        self.size = entry.size
        self.row_count = entry.row_count
        self.redelivered = redelivered
        self.data = data.toreadonly()  # The safetensors file whose BLAKE3 hash is `id`.

    @functools.cached_property
    def arrays(self) -> dict[str, Any]:
        """The columns as read-only NumPy arrays, nested as they were published."""
        return decode_arrays(self.data)

    def __repr__(self) -> str:
        return f"Segment(id={self.id!r}, task={self.task!r}, site={self.site!r}, redelivered={self.redelivered})"


def read_segment(channel: BlockingChannel, delivery: Delivery, timeout_seconds: float) -> memoryview:
    """Return the bytes of a segment, from the site's file if that is unchanged since the site verified it."""
    entry = delivery.segment
    if channel.kit.memory_map:
        # The file is absent on another host, and after its eviction or prune.
        with contextlib.suppress(OSError), io.FileIO(delivery.path) as file:
            status = os.fstat(file.fileno())
            if (status.st_size, status.st_ctime_ns) == (entry.size, delivery.changed_ns):
                data, is_trusted = _open_local_file(file, status, is_read_back=delivery.is_read_back)
                if is_trusted or compute_segment_id([data]) == entry.id:
                    return data
    return download_segment(channel, entry.id, timeout_seconds)


def download_segment(channel: BlockingChannel, segment_id: str, timeout_seconds: float) -> memoryview:
    data = bytearray()
    try:
        with channel.get_segment(segment_id, timeout_seconds) as (size, chunks):
            verifier = SegmentVerifier(segment_id, size)
            for chunk in chunks:
                verifier.update(chunk)
                data += chunk
        verifier.finish()  # R7
    except InvalidSegmentError as error:
        channel.call(ReportCorruption(segment_id))
        raise UnavailableError(f"The site sent damaged bytes for segment {segment_id}: {error}") from error
    return memoryview(data)


def _open_local_file(file: io.FileIO, status: os.stat_result, *, is_read_back: bool) -> tuple[memoryview, bool]:
    """Return the bytes of `file`, and whether the site has verified them on its disk (R7)."""
    if status.st_size < MIN_MAPPED_BYTES:
        return memoryview(file.readall()), False
    data = _map_file(file, status.st_size)
    if is_read_back:
        # A page fault on the header of an evicted file would read megabytes around it.
        os.posix_fadvise(file.fileno(), 0, mmap.PAGESIZE, os.POSIX_FADV_WILLNEED)
    # Until then, not even a page in memory is trusted: it may have been evicted, and loaded again by another process.
    return data, is_read_back


def _map_file(file: io.FileIO, size: int) -> memoryview:
    """Map a file without keeping a descriptor, as `mmap.mmap` would before Python 3.13.

    The mapping is copy-on-write, so a library that ignores NumPy's read-only flag neither crashes nor alters the file.
    """
    address = _libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE, file.fileno(), 0)
    if address == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    buffer = (ctypes.c_ubyte * size).from_address(address)
    weakref.finalize(buffer, _libc.munmap, address, size).atexit = False
    return memoryview(buffer).cast("B")
