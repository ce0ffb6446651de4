"""Keeps the stored file of a segment open between the ranges that clients request.

A hub's event loop limits how many ranges it serves, and each query or system call hands the GIL to the server's
threads. With this, a range needs one `stat` instead of the catalog's queries, the opening and the preamble.
"""

import asyncio
import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from replayhub.node.base import Node
from replayhub.segment.stored_file import PREAMBLE_FIELD_BYTES, decode_preamble
from replayhub.store.chunks import create_chunk_reader, create_range_locator
from replayhub.store.files import SegmentFiles
from replayhub.store.volume import DiskError, FileStatus, ReadableFile
from replayhub.transport.service import SegmentSource

LIFETIME_SECONDS = 1.0  # Also for how long a deleted file may keep its disk space.
MAX_FILE_COUNT = 128


@dataclass(eq=False, slots=True)
class _OpenFile:
    source: SegmentSource
    file: ReadableFile
    files: SegmentFiles
    status: FileStatus  # From before the opening.
    prune_generation: int
    reference_count: int = 1  # The readers, and one until the expiry.

    def release_reference(self) -> None:
        self.reference_count -= 1
        if not self.reference_count:
            self.file.close()


class OpenFiles:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._entries: dict[str, _OpenFile] = {}

    def __contains__(self, segment_id: str) -> bool:
        return segment_id in self._entries

    @contextlib.contextmanager
    def borrow_source(self, segment_id: str) -> Iterator[SegmentSource | None]:
        """Yield a complete local file, or None if opening one would need a wait."""
        if not (entry := self._entries.get(segment_id)) or not self._is_current(segment_id, entry):
            self._entries.pop(segment_id, None)
            entry = self._open_entry(segment_id)
        if not entry:
            yield None
            return
        entry.reference_count += 1
        try:
            yield entry.source
        finally:
            entry.release_reference()

    def _is_current(self, segment_id: str, entry: _OpenFile) -> bool:
        """R8: no prune has taken effect since the check. R7: the file is unchanged, and was not found damaged."""
        return (
            entry.prune_generation == self._node.catalog.vector.prune_generation
            and entry.files.volume.get_status(segment_id) == entry.status
            and not entry.files.is_known_damaged(segment_id)
            and (entry.files is self._node.durable_files or self._node.cache.get_trusted_entry(segment_id) is not None)
        )

    def _open_entry(self, segment_id: str) -> _OpenFile | None:
        node, files = self._node, self._node.durable_files
        if not (status := files.volume.get_status(segment_id)) and node.cache.is_ready(segment_id):
            files, status = node.cache.files, node.cache.files.volume.get_status(segment_id)
        if not status or len(self._entries) >= MAX_FILE_COUNT:
            return None
        node.catalog.check_not_pruned(segment_id)
        with contextlib.suppress(DiskError), contextlib.ExitStack() as stack:  # The caller's own attempt reports it.
            if file := files.open_servable_file(segment_id):
                stack.callback(file.close)
                if source := self._create_source(segment_id, file):
                    entry = _OpenFile(source, file, files, status, node.catalog.vector.prune_generation)
                    task = node.start_task(asyncio.sleep(LIFETIME_SECONDS))
                    task.add_done_callback(lambda _task: self._expire_entry(segment_id, entry))
                    stack.pop_all()
                    self._entries[segment_id] = entry
        return self._entries.get(segment_id)

    def _create_source(self, segment_id: str, file: ReadableFile) -> SegmentSource | None:
        prefix = file.read_cached(0, prefix_bytes := min(file.size, PREAMBLE_FIELD_BYTES))
        if not prefix or len(prefix) < prefix_bytes:
            return None
        preamble, run_blocking = decode_preamble(bytes(prefix)), self._node.environment.run_blocking
        read_chunks, locate_range = create_chunk_reader(file, run_blocking), create_range_locator(file, run_blocking)
        return SegmentSource(file.size, read_chunks, preamble.checksum if preamble else segment_id, locate_range)

    def _expire_entry(self, segment_id: str, entry: _OpenFile) -> None:
        if self._entries.get(segment_id) is entry:
            del self._entries[segment_id]
        entry.release_reference()
