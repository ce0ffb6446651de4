"""Makes a segment's bytes readable in the agent's process: by memory map on the site's host, otherwise over HTTPS."""

import contextlib
import io
import os
from typing import Any, Literal

import numpy as np
from xxhash import xxh3_128_hexdigest

from replayhub.client.connection import Deadline
from replayhub.client.resident_memory import Allocator, allocate_buffer, copy_file, load_resident
from replayhub.errors import InvalidSegmentError, UnavailableError, UnreachableError
from replayhub.segment.encoding import decode_arrays
from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.store.decoded_memory import MemoryHandle, request_segment
from replayhub.store.decompression import decompress_into
from replayhub.store.leases import is_lease_held
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.reader import LocateSegment
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.messages.status import SegmentEntry

MIN_READ_TIMEOUT_SECONDS = 2.0
PROGRESS_TIMEOUT_SECONDS = 2.0


class Segment:
    """One immutable batch of experience. It stays valid for as long as it, or any of its arrays, is referenced."""

    def __init__(
        self, entry: SegmentEntry, data: memoryview, *, redelivered: bool = False, is_pulled: bool = False
    ) -> None:
        self.id = entry.id
        self.task = entry.task
        self.site = entry.site
        self.agent = entry.agent
        self.size = entry.size
        self.row_count = entry.row_count
        self.time = entry.time  # When it was first saved, in Unix seconds.
        self.redelivered = redelivered
        # The garbage collector does not traverse an array. Otherwise it would release the memory of a segment in a
        # reference cycle before it calls the cycle's `__del__` methods, which may read the segment or keep it.
        self.data = np.frombuffer(data.toreadonly(), np.uint8).data  # The safetensors file whose BLAKE3 hash is `id`.
        self.arrival_time = entry.time if is_pulled else None  # Its age in a `ReplayBuffer`. A replayed one is new.
        self._arrays: dict[str, Any] | None = None

    @property  # On Python 3.11, `functools.cached_property` takes a lock that a fork can inherit while it is held.
    def arrays(self) -> dict[str, Any]:
        """The columns as read-only NumPy arrays, nested as they were published."""
        if self._arrays is None:
            self._arrays = decode_arrays(self.data)
        return self._arrays

    def __repr__(self) -> str:
        return f"Segment(id={self.id!r}, task={self.task!r}, site={self.site!r}, redelivered={self.redelivered})"


class ReadProgress:
    """Restarts the retry deadline of one read whenever one of its byte counts reaches a new maximum.

    A transfer that keeps failing at the same offset restarts nothing, so its retries end.
    """

    def __init__(self, deadline: Deadline) -> None:
        self._deadline = deadline
        self._max_byte_counts = {"site": 0, "client": 0, "failure": -1}

    def record_bytes(self, stage: Literal["site", "client", "failure"], byte_count: int) -> None:
        if byte_count > self._max_byte_counts[stage]:
            self._max_byte_counts[stage] = byte_count
            self._deadline.restart_timer()


def has_lease(channel: BlockingChannel, delivery: Delivery) -> bool:
    """Return whether the site is running on this host, and would answer a `LocateSegment` for `delivery` now."""
    if delivery.lease_number is None or not channel.kit.memory_map:
        return False
    return is_lease_held(delivery.path.rsplit("/", 2)[0], delivery.lease_number)


def load_cached_file(delivery: Delivery, allocate: Allocator = allocate_buffer) -> memoryview | None:
    """Return the segment from the site's memory, or from its file if that is intact.

    R7: the site's hash does not cover a page that was evicted and read from the disk again, and no process can tell
    whether another one has caused that. So the file is first made resident, and then hashed. Only damage can have
    changed it since the site checked that it is, or decodes to, the ID. So its XXH3 hash from that pass suffices.
    """
    if delivery.memory and (data := request_segment(MemoryHandle(*delivery.memory), delivery.segment.size)):
        return data
    # The file is absent on another host, and after its eviction or prune.
    with contextlib.suppress(OSError, InvalidSegmentError), io.FileIO(delivery.path) as file:
        status, entry = os.fstat(file.fileno()), delivery.segment
        if status.st_ctime_ns == delivery.changed_ns and status.st_size <= entry.size:
            is_raw = status.st_size == entry.size
            # A compressed file is copied, so that no write to it can come between its hash and its decoding.
            data = (load_resident if is_raw else copy_file)(file, status.st_size, allocate)
            if xxh3_128_hexdigest(data) == delivery.xxh3:
                return data if is_raw else decompress_into(entry.id, data, allocate(entry.size), is_verified=True)
    return None


def read_segment(
    channel: BlockingChannel, delivery: Delivery, timeout_seconds: float, progress: ReadProgress | None = None
) -> memoryview:
    """Return the bytes of a segment, from the site's file or else over HTTPS."""
    entry = delivery.segment
    if channel.kit.memory_map and (data := load_cached_file(delivery)):
        return data
    while True:
        request_deadline = Deadline(timeout_seconds)
        try:
            return download_segment(channel, entry.id, timeout_seconds, progress)
        except UnavailableError as error:
            if delivery.changed_ns is not None:
                raise
            if progress and request_deadline.remaining_seconds:
                # It did not time out, so the site's download may have made progress until now.
                progress.record_bytes("failure", delivery.downloaded_bytes)
            if not isinstance(error, UnreachableError):
                raise
            # The site answers for an uncached segment only after its own download, which may still make progress.
            previous, delivery = delivery, channel.call(LocateSegment(entry.id), PROGRESS_TIMEOUT_SECONDS)
            if delivery.changed_ns is None and delivery.downloaded_bytes <= previous.downloaded_bytes:
                raise
            if progress:
                progress.record_bytes("site", entry.size if delivery.changed_ns else delivery.downloaded_bytes)


def download_segment(
    channel: BlockingChannel, segment_id: str, timeout_seconds: float, progress: ReadProgress | None
) -> memoryview:
    data = bytearray()
    try:
        with channel.get_segment(segment_id, timeout_seconds, as_stored=True) as (size, chunks):
            verifier = StoredFileVerifier(segment_id, size)
            for chunk in chunks:
                verifier.update(chunk)
                data += chunk
                if progress:
                    progress.record_bytes("client", len(data))
        if (segment_size := verifier.finish().size) == size:  # R7
            return memoryview(data)
        return decompress_into(segment_id, memoryview(data), allocate_buffer(segment_size), is_verified=False)
    except InvalidSegmentError as error:
        channel.call(ReportCorruption(segment_id))
        raise UnavailableError(f"The site sent damaged bytes for segment {segment_id}: {error}") from error
