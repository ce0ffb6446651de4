"""Keeps recent compressed files for a relay, whose cache holds only their decoded form.

They are open handles of deleted temporary files, so a crash leaves nothing behind.
"""

import contextlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from replayhub.concurrency import get_time
from replayhub.site.relay.discovery import MAX_SEGMENT_AGE_SECONDS
from replayhub.store.incoming import IncomingSegment
from replayhub.transport.service import SegmentSource

MAX_FILE_COUNT = 256


@contextlib.contextmanager
def open_incoming(incoming: IncomingSegment) -> Iterator[SegmentSource]:
    with incoming.open_range_follower() as (follow_chunks, locate_range, prepare_range):
        yield SegmentSource(incoming.size, follow_chunks, incoming.etag, locate_range, prepare_range)


@dataclass(eq=False)
class _RetainedFile:
    source: SegmentSource
    resources: contextlib.ExitStack
    expiry_time: float
    reference_count: int = 1

    def release(self) -> None:
        self.reference_count -= 1
        if not self.reference_count:
            self.resources.close()


class RetainedFiles:
    def __init__(self, capacity_bytes: int) -> None:
        self.used_bytes = 0
        self._capacity_bytes = capacity_bytes
        self._files: dict[str, _RetainedFile] = {}  # Oldest first.

    def __contains__(self, segment_id: str) -> bool:
        return segment_id in self._files

    def insert(self, incoming: IncomingSegment) -> None:
        """Keep the verified file of `incoming` readable after that is closed."""
        self.discard([incoming.id])
        resources = contextlib.ExitStack()
        source = resources.enter_context(open_incoming(incoming))
        self._files[incoming.id] = _RetainedFile(source, resources, get_time() + MAX_SEGMENT_AGE_SECONDS)
        self.used_bytes += source.size
        while self.used_bytes > self._capacity_bytes or len(self._files) > MAX_FILE_COUNT:
            self.discard([next(iter(self._files))])

    @contextlib.contextmanager
    def open_source(self, segment_id: str) -> Iterator[SegmentSource]:
        retained = self._files[segment_id]
        retained.reference_count += 1
        try:
            yield retained.source
        finally:
            retained.release()

    def discard(self, segment_ids: Iterable[str]) -> None:
        """No promise counts these files: hubs hold the segments."""
        for segment_id in segment_ids:
            if retained := self._files.pop(segment_id, None):
                self.used_bytes -= retained.source.size
                retained.release()

    def discard_expired(self, time: float) -> None:
        self.discard([key for key, retained in self._files.items() if retained.expiry_time <= time])
