"""Uploads the outbox until each segment is saved, with failover between hubs (P1)."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, Iterator

from replayhub.concurrency import get_time
from replayhub.errors import ReplayHubError, SegmentPrunedError, UnavailableError
from replayhub.node.base import Node
from replayhub.node.hedging import upload_hedged
from replayhub.node.links import HubLink
from replayhub.node.progress import SLOW_TRANSFER_SECONDS, ThroughputMonitor
from replayhub.site.egress import Egress
from replayhub.site.mirror import CatalogMirror
from replayhub.site.outbox import Outbox, OutboxEntry
from replayhub.store.chunks import UPLOAD_CHUNK_BYTES, ChunkReader, create_chunk_reader
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Upload

logger = logging.getLogger(__name__)

UPLOAD_CONCURRENCY = 4
ARRIVAL_CONCURRENCY = 4  # Separate workers, so that an agent that stalls while it sends cannot block the queue.
FIRST_RETRY_SECONDS = 0.1
MAX_RETRY_SECONDS = 3.0


def _describe_unusable_hub(link: HubLink) -> str:
    if link.error:
        return f"{link.name}: {link.error}"
    if link.state and not link.state.is_accepting:
        return f"{link.name} is full or leaving."
    if link.state and not link.state.has_peer:
        return f"{link.name} reaches no second hub."
    return f"The site has not caught up with {link.name}."


class Uploader:
    def __init__(self, node: Node, outbox: Outbox, egress: Egress, mirror: CatalogMirror) -> None:
        self._mirror = mirror
        self._egress = egress
        self._node = node
        self._outbox = outbox
        self._throughput = ThroughputMonitor(prior=node.throughput)  # The uplink may be slower than the downlink.
        self._active_ids: set[str] = set()
        self._start_times: dict[str, float] = {}
        self._retry_seconds = FIRST_RETRY_SECONDS

    def has_slow_upload(self, max_start_time: float) -> bool:
        max_start_time = min(max_start_time, get_time() - SLOW_TRANSFER_SECONDS)
        return any(start_time < max_start_time for start_time in self._start_times.values())

    def describe_delay(self, entry: OutboxEntry) -> str:
        """Return why an entry that the schemas allow is not saved yet."""
        if reason := self._node.get_not_ready_reason():
            return f"The site {reason}."
        if not self._list_hubs():
            return " ".join(["No hub can save it.", *map(_describe_unusable_hub, self._node.links)])
        state = "Uploading." if entry.upload.id in self._start_times else "Waiting for an upload slot."
        return f"{state} The last attempt failed: {entry.last_error}" if entry.last_error else state

    def _find_next(self) -> Upload | None:
        waiting = (entry.upload for entry in self._outbox.entries.values() if entry.upload.id not in self._active_ids)
        return next((upload for upload in waiting if upload.id not in self._egress.held_ids), None)

    def _find_arrival(self) -> IncomingSegment | None:
        """Return a publication in progress that can be uploaded without overtaking a queued segment."""
        if len(self._active_ids) >= UPLOAD_CONCURRENCY or self._find_next():
            return None
        return next((incoming for incoming in self._outbox.arrivals if incoming.id not in self._active_ids), None)

    def _list_hubs(self) -> list[HubLink]:
        links = filter(self._egress.may_upload_to, self._mirror.rank_hubs(by_distance=True))
        return [link for link in links if link.is_accepting and link.state and link.state.has_peer]

    async def upload_next(self) -> None:
        while (upload := self._find_next()) is None:
            await self._outbox.changed.wait()
        self._active_ids.add(upload.id)
        try:
            self._node.catalog.check_not_pruned(upload.id)
            await self._node.links.changed.wait_until(self._list_hubs)
            with self._open_entry(upload.id) as read_chunks:
                await self._save_segment(upload, read_chunks)
            if self._retry_seconds > FIRST_RETRY_SECONDS:
                self._retry_seconds = FIRST_RETRY_SECONDS
                self._restore_order(upload.size)
            # P1: a hub accepts an upload only after two hubs have synced both the bytes and the add.
            await self._outbox.complete_entry(upload.id, "saved")
        except SegmentPrunedError:  # R2: only a prune in effect raises it, here or at the hub.
            await self._outbox.complete_entry(upload.id, "pruned")
        except ReplayHubError as error:
            if upload.id in self._outbox.entries and upload.id not in self._egress.held_ids:
                await self._schedule_retry(upload, error)
        finally:
            self._active_ids.remove(upload.id)

    async def upload_arrival(self) -> None:
        """Upload a segment while its agent is still sending it. After a failure it is uploaded from the queue."""
        while (incoming := self._find_arrival()) is None:
            await self._outbox.changed.wait()
        upload = self._outbox.arrivals.pop(incoming)
        self._active_ids.add(upload.id)
        try:
            await incoming.wait_until_readable(0)
            with incoming.open_follower(UPLOAD_CHUNK_BYTES) as follow_chunks:
                await self._save_segment(upload, follow_chunks)
            # P1: "saved" rests on the two hubs' own hashes and syncs, so it may precede the sync of the outbox file.
            await incoming.wait_until_closed()
            await self._outbox.complete_entry(upload.id, "saved")
        except ReplayHubError as error:
            logger.debug("Segment %s was not saved during its arrival: %s", upload.id, error)
        finally:
            self._active_ids.remove(upload.id)
            self._outbox.changed.notify()

    @contextlib.contextmanager
    def _open_entry(self, segment_id: str) -> Iterator[ChunkReader]:
        files, entry = self._node.durable_files, self._outbox.entries.get(segment_id)
        # A retry reads the pages that `_schedule_retry` verified, which can be intact when the disk's bytes are not.
        file = (files.volume.open_file if entry and entry.last_error else files.volume.open_uncached)(segment_id)
        if file is None:
            raise UnavailableError("Its outbox file is missing.")
        with contextlib.closing(file):
            yield create_chunk_reader(file, files.run_blocking, UPLOAD_CHUNK_BYTES)

    async def _save_segment(self, upload: Upload, read_chunks: ChunkReader) -> None:
        def start_transmission(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
            self._egress.record_transmission(upload.id)
            return read_chunks(start, stop)

        await self._egress.check_upload(upload, read_chunks)
        self._start_times[upload.id] = get_time()
        try:
            await upload_hedged(upload, start_transmission, self._list_hubs, self._throughput)
        finally:
            del self._start_times[upload.id]

    def _restore_order(self, accepted_bytes: int) -> None:
        """Undo the retries' rotation, because caps prune in the order of saving. What may be too large stays last."""

        def get_rank(entry: OutboxEntry) -> tuple[bool, float]:
            return entry.last_error is not None and entry.upload.size > accepted_bytes, entry.time

        self._outbox.entries = {entry.upload.id: entry for entry in sorted(self._outbox.entries.values(), key=get_rank)}

    async def _schedule_retry(self, upload: Upload, error: ReplayHubError) -> None:
        logger.warning("Segment %s is not saved yet, and will be retried: %s", upload.id, error)
        await self._outbox.quarantine_if_damaged(upload.id)
        if entry := self._outbox.entries.pop(upload.id, None):
            entry.last_error = str(error)
            self._outbox.entries[upload.id] = entry  # To the end of the queue, so that it cannot block the others.
        delay_seconds = self._retry_seconds * self._node.environment.random.uniform(0.5, 1.0)
        self._retry_seconds = min(MAX_RETRY_SECONDS, 2 * self._retry_seconds)
        await asyncio.sleep(max(delay_seconds, error.retry_after_seconds if isinstance(error, UnavailableError) else 0))
