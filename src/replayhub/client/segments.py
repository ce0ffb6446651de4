"""Gives the agent's process a verified copy of a segment: from the site's file on its host, otherwise over HTTPS."""

import contextlib
import functools
import io
import os
from collections.abc import Callable
from typing import Any

from replayhub.client.connection import NodeConnection, clamp_socket_timeout
from replayhub.client.mapped_file import MappedFile
from replayhub.errors import InvalidSegmentError, NotFoundError, UnavailableError
from replayhub.segment.encoding import compute_segment_id, decode_arrays
from replayhub.segment.verifier import SegmentVerifier
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.messages.status import SegmentEntry

MIN_MAPPED_BYTES = 256 * 1024  # Smaller files are read: that is as fast, and the kernel limits the number of mappings.

SegmentLoader = Callable[[], memoryview]  # Returns verified bytes.


class Segment:
    """One immutable batch of experience. It stays valid for as long as it, or any of its arrays, is referenced."""

    def __init__(self, entry: SegmentEntry, content: memoryview | SegmentLoader, *, redelivered: bool = False) -> None:
        self.id = entry.id
        self.task = entry.task
        self.site = entry.site
        self.agent = entry.agent
        self.size = entry.size
        self.row_count = entry.row_count
        self.redelivered = redelivered
        self._content = content
        self._arrays: dict[str, Any] | None = None  # Python 3.11's cached_property has one lock for all instances.

    @property
    def data(self) -> memoryview:
        """The safetensors file whose BLAKE3 hash is `id`. On the site's host, the first access copies and hashes it."""
        content = self._content
        if not isinstance(content, memoryview):
            content = self._content = content()
        return content.toreadonly()

    @property
    def arrays(self) -> dict[str, Any]:
        """The columns as read-only NumPy views of `data`, nested as they were published."""
        if self._arrays is None:
            self._arrays = decode_arrays(self.data)
        return self._arrays

    def __repr__(self) -> str:
        return f"Segment(id={self.id!r}, task={self.task!r}, site={self.site!r}, redelivered={self.redelivered})"


def open_segment(connection: NodeConnection, delivery: Delivery, timeout_seconds: float) -> memoryview | SegmentLoader:
    """Return a segment's verified bytes, or a loader for a large file that is unchanged since the site verified it."""
    entry = delivery.segment
    if connection.channel.kit.memory_map:
        # The file is absent on another host, and after its eviction or prune.
        with contextlib.suppress(OSError), io.FileIO(delivery.path) as file:
            status = os.fstat(file.fileno())
            if (status.st_size, status.st_ctime_ns) == (entry.size, delivery.changed_ns):
                if entry.size >= MIN_MAPPED_BYTES:
                    return functools.partial(_load_mapped_file, connection, entry.id, MappedFile(file, entry.size))
                if compute_segment_id([data := memoryview(file.readall())]) == entry.id:  # R7
                    return data
    return download_segment(connection.channel, entry.id, timeout_seconds)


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


def _load_mapped_file(connection: NodeConnection, segment_id: str, file: MappedFile) -> memoryview:
    with contextlib.suppress(OSError):
        # R7: only a copy stays verified. The kernel may read a mapped page from the disk again at any time.
        if compute_segment_id([data := file.copy_bytes()]) == segment_id:
            return data
    timeout_seconds = clamp_socket_timeout(connection.timeout_seconds)
    try:  # If the site sends the same damaged file, that attempt makes it fetch the segment again.
        return connection.retry(lambda: download_segment(connection.channel, segment_id, timeout_seconds))
    except (UnavailableError, NotFoundError) as error:
        raise UnavailableError(
            f"The site's file of segment {segment_id} is damaged or unreadable, and no other copy is obtainable now. "
            f"Access the segment again later. {error}"
        ) from error
