"""The two-hub upload (P1, R4)."""

import asyncio
import contextlib
from collections.abc import AsyncIterable, AsyncIterator

import msgspec

from replayhub.concurrency import gather_all, get_time
from replayhub.errors import StorageFullError, UnavailableError
from replayhub.hub import capacity
from replayhub.hub.author import RecordAuthor
from replayhub.hub.moves import MoveQueue
from replayhub.hub.replicas import ReplicaStore
from replayhub.names import REPAIR_AGENT
from replayhub.node.base import Node
from replayhub.node.hedging import upload_hedged
from replayhub.node.links import HubLink
from replayhub.node.progress import ThroughputMonitor
from replayhub.store.chunks import UPLOAD_CHUNK_BYTES
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Upload, UploadResult

REFUSAL_LIFETIME_SECONDS = 60.0
MIN_RETRY_INTERVAL_SECONDS = 2.0  # One attempt can reach a hub twice: from the site, and as a second copy.
MAX_REFUSAL_COUNT = 1024
PRUNE_TIMEOUT_SECONDS = 10.0
PRUNE_POLL_SECONDS = 0.5


class UploadReceiver:
    def __init__(self, node: Node, replicas: ReplicaStore, author: RecordAuthor, moves: MoveQueue) -> None:
        self._node = node
        self._replicas = replicas
        self._author = author
        self._moves = moves
        self._refusal: tuple[Upload, float] | None = None
        self._first_refusal_times: dict[str, float] = {}  # By segment ID, oldest first.
        self._throughput = ThroughputMonitor(prior=node.throughput)  # Cache fills use the other direction of the link.

    def get_refused_upload(self) -> Upload | None:
        """Return the latest upload that this hub refused for its cap, if that was recent and it is still unsaved."""
        if self._refusal is None or get_time() - self._refusal[1] > REFUSAL_LIFETIME_SECONDS:
            return None
        known = self._node.catalog.look_up([self._refusal[0].id])
        return None if known.adds or known.prunes else self._refusal[0]

    def can_admit_refused(self, freed_bytes: float) -> bool:
        """Return whether a sender retries a refused upload that would fit under the cap with `freed_bytes` more."""
        if self._refusal is None or self.get_refused_upload() is None:
            return False
        upload, refusal_time = self._refusal
        is_retry = refusal_time - self._first_refusal_times[upload.id] >= MIN_RETRY_INTERVAL_SECONDS
        return is_retry and upload.size <= (self._replicas.get_bytes_under_cap() or 0) + freed_bytes

    def _record_refusal(self, upload: Upload) -> None:
        """Record `upload` if it exceeds the space under the cap, but not the whole cap."""
        spare_bytes = self._replicas.get_bytes_under_cap()
        if spare_bytes is not None and 0 < upload.size - spare_bytes <= self._replicas.index.get_stored_bytes():
            self._refusal = upload, get_time()
            self._first_refusal_times.setdefault(upload.id, get_time())
            if len(self._first_refusal_times) > MAX_REFUSAL_COUNT:
                del self._first_refusal_times[next(iter(self._first_refusal_times))]

    async def save_segment(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        """Store a site's upload here and, while it arrives, on a second hub. Then list it."""
        if upload.agent == REPAIR_AGENT:
            upload = self._attribute_repair(upload)
        async with self._create_incoming(upload) as incoming:
            if not self._list_peers(upload):
                raise UnavailableError(f"Hub {self._node.name} reaches no other hub that can store the second copy.")
            local_write = self._replicas.store_replica(incoming, upload, chunks)
            await gather_all(local_write, self._forward_segment(incoming, upload))
        # R4: both hubs have verified the hash and synced the file, its name and its row.
        await self._author.publish_add(upload, incoming.get_header())
        # P1: the add is now durable on two hubs too, so the loss of any one hub loses neither bytes nor listing.
        return UploadResult("saved")

    def _attribute_repair(self, upload: Upload) -> Upload:
        """The site that sends a cached copy need not be its publisher, so only an existing add can attribute it."""
        if (add := self._node.catalog.get_add(upload.id)) is None:
            raise UnavailableError(f"Hub {self._node.name} does not list segment {upload.id}, so it cannot repair it.")
        return msgspec.structs.replace(upload, site=add.site, agent=add.agent)

    async def store_second_copy(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        async with self._create_incoming(upload) as incoming:
            await self._replicas.store_replica(incoming, upload, chunks)
        # R4: the first hub counts this answer as a copy. The hash is verified, and the file, name and row are synced.
        return UploadResult("stored")

    @contextlib.asynccontextmanager
    async def _create_incoming(self, upload: Upload) -> AsyncIterator[IncomingSegment]:
        async with contextlib.AsyncExitStack() as stack:
            try:
                incoming = await stack.enter_async_context(self._replicas.create_incoming(upload))
            except StorageFullError:
                self._record_refusal(upload)
                if not self._suspends_tolerance(upload):
                    raise
                # The attempt that causes a prune uses the space itself, since its sender may make no further one.
                await self._wait_for_space(upload.size)
                incoming = await stack.enter_async_context(self._replicas.create_incoming(upload))
            with self._moves.prioritize_upload():
                yield incoming

    def _suspends_tolerance(self, upload: Upload) -> bool:
        """Return whether the refusal of `upload` causes a prune that would not happen otherwise."""
        catalog = self._node.catalog
        totals, limit_bytes = catalog.get_totals(), capacity.compute_prune_limit(catalog.settings)
        return (
            totals.live_bytes > limit_bytes
            and not capacity.compute_excess(totals, limit_bytes)
            and self.get_refused_upload() == upload
            and self.can_admit_refused(capacity.estimate_freed_bytes(totals, limit_bytes))
        )

    async def _wait_for_space(self, size: int) -> None:
        deadline = get_time() + PRUNE_TIMEOUT_SECONDS
        while get_time() < deadline:
            await asyncio.sleep(PRUNE_POLL_SECONDS)
            if size <= self._replicas.get_spare_bytes():
                return

    async def _forward_segment(self, incoming: IncomingSegment, upload: Upload) -> None:
        second_copy = msgspec.structs.replace(upload, is_replica=True)
        with incoming.open_follower(UPLOAD_CHUNK_BYTES) as follow_chunks:
            await upload_hedged(second_copy, follow_chunks, lambda: self._list_peers(upload), self._throughput)

    def _list_peers(self, upload: Upload) -> list[HubLink]:
        links = [link for link in self._node.list_sources(upload.id) if link.is_accepting]
        return sorted(links, key=lambda link: link.name == upload.slow_hub)
