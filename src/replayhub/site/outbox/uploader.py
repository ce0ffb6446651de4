"""Uploads the outbox until each segment is saved, with failover between hubs (P1)."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec

from replayhub.concurrency import cancel_tasks, gather_all, get_time
from replayhub.errors import ReplayHubError, SegmentPrunedError, UnavailableError
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.node.range_uploader import OutgoingFile
from replayhub.node.transfer_driver import SLOW_TRANSFER_SECONDS
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.site.outbox.entry import OutboxEntry
from replayhub.site.outbox.queue import Outbox
from replayhub.site.outbox.retry_schedule import RetrySchedule, compute_backoff
from replayhub.site.outbox.upload_policy import Egress
from replayhub.store.chunks import UPLOAD_CHUNK_BYTES, ChunkReader, create_chunk_reader
from replayhub.store.compression import open_stored_file
from replayhub.store.incoming import IncomingSegment
from replayhub.store.small_segments import MAX_BATCHED_SEGMENT_BYTES
from replayhub.transport.messages.agent import PublicationStatus
from replayhub.transport.messages.base import Upload

logger = logging.getLogger(__name__)

UPLOAD_CONCURRENCY = 4
SMALL_GROUP_LENGTH = 4  # For each worker. A hub admits 16 uploads of one site.
ARRIVAL_CONCURRENCY = 4  # Separate workers, so that an agent that stalls while it sends cannot block the queue.
RETRY_CONCURRENCY = 2  # Separate workers too, so that entries that keep failing take no slot from the others.
MAX_RECENT_SAVE_COUNT = 4096


class SaveTimings(NamedTuple):
    """The stages of the attempt that saved a segment. They follow each other, so their sum is its duration."""

    hubs: tuple[str, ...]  # The hub that the site sent the segment to, and the one that stored the second copy.
    compress_seconds: float  # Includes the wait for a segment that was still arriving, and the egress record.
    upload_seconds: float  # Until the first hub had the last byte. Includes failovers, and the answer's way back.
    store_seconds: float  # Until both hubs had verified and synced their copies.
    add_seconds: float  # Until the add was in effect.
    end_time: float  # By the event loop's clock.


def _describe_unusable_hub(link: HubLink) -> str:
    if link.error:
        return f"{link.name}: {link.error}"
    if link.state and not link.state.is_accepting:
        return f"{link.name} is full or leaving."
    if link.state and not link.state.has_peer:
        return f"{link.name} reaches no second hub."
    return f"The site has not caught up with {link.name}."


def _get_retry_after(error: ReplayHubError) -> float:
    return error.retry_after_seconds if isinstance(error, UnavailableError) else 0.0


class Uploader:
    def __init__(self, node: Node, outbox: Outbox, egress: Egress, mirror: CatalogMirror) -> None:
        self.recent_saves: dict[str, SaveTimings] = {}  # By segment ID, oldest first. Only for display.
        self._mirror = mirror
        self._egress = egress
        self._node = node
        self._outbox = outbox
        self._active_ids: set[str] = set()
        self._start_times: dict[str, float] = {}
        self._arriving_ids: set[str] = set()  # Their uploads are as slow as their agents, whatever the link's speed.
        self._retries = RetrySchedule(node.environment.random)
        self._consecutive_failure_count = 0  # Of first attempts with an intact file.

    def has_slow_upload(self, max_start_time: float) -> bool:
        max_start_time = min(max_start_time, get_time() - SLOW_TRANSFER_SECONDS)
        return any(time < max_start_time and key not in self._arriving_ids for key, time in self._start_times.items())

    def is_uploading(self) -> bool:
        """Return whether bytes are on their way. The wait for a commit leaves the link free."""
        return self._node.range_uploader.count_outstanding_bytes() > 0

    def has_usable_hub(self) -> bool:
        return bool(self._list_hubs())

    def describe_delay(self, entry: OutboxEntry) -> str:
        """Return why an entry that the schemas allow is not saved yet."""
        if reason := self._node.get_not_ready_reason():
            return f"The site {reason}."
        if not self._list_hubs():
            return " ".join(["No hub can save it.", *map(_describe_unusable_hub, self._node.links)])
        state = "Uploading." if entry.upload.id in self._start_times else "Waiting for an upload slot."
        return f"{state} The last attempt failed: {entry.last_error}" if entry.last_error else state

    def _find_next(self) -> OutboxEntry | None:
        return next(self._iterate_idle(), None)

    def _iterate_idle(self) -> Iterator[OutboxEntry]:
        # Every worker calls this after each change of the outbox, so entries that a schema holds cost no Python call.
        segment_ids = itertools.filterfalse(self._egress.held_ids.__contains__, self._outbox.entries)
        entries = (self._outbox.entries[key] for key in segment_ids if key not in self._retries)
        return filter(self._is_idle, entries)

    def _is_idle(self, entry: OutboxEntry) -> bool:
        return entry.upload.id not in self._active_ids and not self._egress.is_held(entry.upload.id)

    def _find_arrival(self) -> IncomingSegment | None:
        """Return a publication in progress that can be uploaded without overtaking a queued segment."""
        if not self._outbox.arrivals:
            return None
        if sum(key not in self._retries for key in self._active_ids) >= UPLOAD_CONCURRENCY or self._find_next():
            return None
        return next((incoming for incoming in self._outbox.arrivals if incoming.id not in self._active_ids), None)

    def _list_hubs(self) -> list[HubLink]:
        links = filter(self._egress.may_upload_to, self._mirror.rank_hubs(by_distance=True))
        return [link for link in links if link.is_accepting and link.state and link.state.has_peer]

    async def upload_next(self) -> None:
        """Make the first attempt for the oldest entry, and for the next ones too if they are all small."""
        while (entry := self._find_next()) is None:
            await self._outbox.changed.wait()
        # Round trips and commits limit small uploads, and concurrent ones share the commits of both hubs and the site.
        small = itertools.takewhile(lambda item: item.upload.size <= MAX_BATCHED_SEGMENT_BYTES, self._iterate_idle())
        entries = list(itertools.islice(small, 0 if self._consecutive_failure_count else SMALL_GROUP_LENGTH)) or [entry]
        self._active_ids.update(item.upload.id for item in entries)
        await gather_all(*map(self._make_first_attempt, entries))

    async def _make_first_attempt(self, entry: OutboxEntry) -> None:
        error = await self._attempt_entry(entry)
        if error is None:
            self._consecutive_failure_count = 0
        elif entry.upload.id in self._retries and not entry.has_local_fault:
            # Failures of several entries in a row indicate a fault of the hubs, which the next entry would meet too.
            backoff_seconds = compute_backoff(self._consecutive_failure_count)
            self._consecutive_failure_count += 1
            jitter = self._node.environment.random.uniform(0.5, 1.0)
            await asyncio.sleep(max(backoff_seconds * jitter, _get_retry_after(error)))

    async def retry_next(self) -> None:
        segment_id = await self._retries.take_due()
        entry = self._outbox.entries.get(segment_id)
        if entry is None or not self._is_idle(entry):
            self._retries.remove_entry(segment_id)
        elif await self._attempt_entry(entry) is None:
            # The cause has passed, so the others return to the queue in their order, in which caps prune them too.
            # A much larger one may still not fit.
            for other in self._outbox.entries.values():
                if other.upload.size <= 2 * entry.upload.size and not other.has_local_fault:
                    self._retries.remove_entry(other.upload.id)
        self._outbox.changed.notify()

    async def _attempt_entry(self, entry: OutboxEntry) -> ReplayHubError | None:
        """Save and remove an entry. After a failure, schedule its retry and return the error."""
        segment_id = entry.upload.id
        self._active_ids.add(segment_id)
        try:
            # Another status is an outcome that is already known, after which only the removal failed.
            status = await self._upload_entry(entry) if entry.status == "queued" else entry.status
            await self._outbox.complete_entry(segment_id, status)
        except ReplayHubError as error:
            await self._outbox.quarantine_if_damaged(segment_id)
            if segment_id in self._outbox.entries and not self._egress.is_held(segment_id):
                logger.warning("Segment %s is still in the outbox, and will be retried: %s", segment_id, error)
                entry.last_error = str(error)
                entry.failure_count += 1
                self._retries.record_failure(segment_id, _get_retry_after(error))
            else:
                self._retries.remove_entry(segment_id)
            return error
        finally:
            self._active_ids.remove(segment_id)
        self._retries.remove_entry(segment_id)
        return None

    async def _upload_entry(self, entry: OutboxEntry) -> PublicationStatus:
        try:
            self._node.catalog.check_not_pruned(entry.upload.id)
            await self._node.links.changed.wait_until(self._list_hubs)
            upload = self._outbox.entries.get(entry.upload.id, entry).upload  # A discard may have changed its agent.
            with self._open_entry(upload.id) as read_chunks:
                await self._save_segment(upload, read_chunks)
        except SegmentPrunedError:  # R2: only a prune in effect raises it, here or at the hub.
            return "pruned"
        return "saved"  # P1: a hub accepts an upload only after two hubs have synced both the bytes and the add.

    async def upload_arrival(self) -> None:
        """Upload a segment while its agent is still sending it. After a failure it is uploaded from the queue."""
        while (incoming := self._find_arrival()) is None:
            await self._outbox.changed.wait()
        upload = self._outbox.arrivals.pop(incoming)
        self._active_ids.add(upload.id)
        self._arriving_ids.add(upload.id)
        arrival = asyncio.create_task(self._record_arrival_end(incoming))
        try:
            with incoming.retain_blocks():
                await incoming.wait_until_readable(0)
                with incoming.open_follower(UPLOAD_CHUNK_BYTES) as follow_chunks:
                    await self._save_segment(upload, follow_chunks, incoming)
            # P1: "saved" rests on the two hubs' own hashes and syncs, so it may precede the sync of the outbox file.
            await incoming.wait_until_closed()
            await self._outbox.complete_entry(upload.id, "saved")
        except ReplayHubError as error:
            logger.debug("Segment %s was not saved during its arrival: %s", upload.id, error)
        finally:
            self._active_ids.remove(upload.id)
            self._arriving_ids.discard(upload.id)
            self._outbox.changed.notify()
            await cancel_tasks([arrival])

    async def _record_arrival_end(self, incoming: IncomingSegment) -> None:
        await incoming.wait_until_closed()
        self._arriving_ids.remove(incoming.id)
        if incoming.id in self._start_times:
            self._start_times[incoming.id] = get_time()

    @contextlib.contextmanager
    def _open_entry(self, segment_id: str) -> Iterator[ChunkReader]:
        files, entry = self._node.durable_files, self._outbox.entries.get(segment_id)
        # A retry reads the pages that `_attempt_entry` verified, which can be intact when the disk's bytes are not.
        file = (files.volume.open_file if entry and entry.last_error else files.volume.open_uncached)(segment_id)
        if file is None:
            raise UnavailableError("Its outbox file is missing.")
        with contextlib.closing(file):
            yield create_chunk_reader(file, files.run_blocking, UPLOAD_CHUNK_BYTES)

    async def send_segment(
        self,
        upload: Upload,
        read_chunks: ChunkReader,
        before_attempt: Callable[[], None] = lambda: None,
        incoming: IncomingSegment | None = None,
        before_range: Callable[[], None] = lambda: None,
    ) -> SaveTimings:
        """Compress a segment once, for all hubs, and upload its stored file. `read_chunks` may follow `incoming`."""

        size, read_stored_file = upload.size, read_chunks

        async def record_attempt(link: HubLink) -> None:
            before_attempt()  # The log must not list a segment that a discard has reported as unsent.
            await self._egress.log.record_upload(upload, read_chunks, link.name)
            before_attempt()

        async def record_first_attempt() -> None:
            """Within a range's timeout, a slow disk would look like a silent hub."""
            suspects = uploader.list_suspects()
            if link := min(self._list_hubs(), key=lambda link: link.name in suspects, default=None):
                await record_attempt(link)

        async def compress_segment() -> None:
            nonlocal size, read_stored_file
            stored_file = open_stored_file(self._node.durable_files, upload.id, upload.size, read_chunks)
            size, read_stored_file = await stack.enter_async_context(stored_file)

        start_time, uploader = get_time(), self._node.range_uploader
        async with contextlib.AsyncExitStack() as stack:
            if upload.is_incompressible:
                await record_first_attempt()
            else:
                await gather_all(record_first_attempt(), compress_segment())
            upload_time = get_time()
            stored_upload = msgspec.structs.replace(upload, size=size)
            incoming = incoming if size == upload.size else None
            hub_name, result = await uploader.upload_file(
                OutgoingFile(
                    stored_upload,
                    read_stored_file,
                    self._list_hubs,
                    upload.size,
                    incoming,
                    record_attempt,
                    before_range,
                )
            )
        return SaveTimings(
            tuple(filter(None, (hub_name, result.second_hub))),
            upload_time - start_time,
            max(0.0, get_time() - upload_time - result.store_seconds - result.add_seconds),
            result.store_seconds,
            result.add_seconds,
            get_time(),
        )

    async def _save_segment(
        self, upload: Upload, read_chunks: ChunkReader, incoming: IncomingSegment | None = None
    ) -> None:
        await self._egress.check_upload(upload, read_chunks)
        self._start_times[upload.id] = get_time()
        try:
            self.recent_saves[upload.id] = await self.send_segment(
                upload,
                read_chunks,
                lambda: self._egress.record_transmission(upload.id),
                incoming,
                lambda: self._egress.check_not_discarded(upload.id),
            )
        finally:
            del self._start_times[upload.id]
        if len(self.recent_saves) > MAX_RECENT_SAVE_COUNT:
            del self.recent_saves[next(iter(self.recent_saves))]
