"""The two-hub upload (P1, R4)."""

import contextlib
from collections.abc import AsyncIterable, AsyncIterator

import msgspec

from replayhub.concurrency import gather_all, get_time
from replayhub.errors import StorageFullError, UnavailableError, UnreachableError
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.replicas.store import ReplicaStore
from replayhub.hub.replication.delegated_add import AddDelegation, DelegatedAddWriter
from replayhub.hub.replication.rebalancing import MoveQueue
from replayhub.hub.retention.overcommit import RefusedUploads
from replayhub.names import REPAIR_AGENT
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.node.range_uploader import OutgoingFile
from replayhub.store.chunks import UPLOAD_CHUNK_BYTES
from replayhub.store.incoming import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Upload, UploadResult

REFUSAL_LIFETIME_SECONDS = 60.0


class _TimedBody:
    def __init__(self, chunks: AsyncIterable[Chunk]) -> None:
        self._chunks = chunks
        self._last_chunk_time = get_time()

    async def __aiter__(self) -> AsyncIterator[Chunk]:
        async for chunk in self._chunks:
            self._last_chunk_time = get_time()
            yield chunk

    def get_seconds_since_end(self) -> float:
        return get_time() - self._last_chunk_time


class UploadReceiver:
    def __init__(self, node: Node, replicas: ReplicaStore, author: RecordWriter, moves: MoveQueue) -> None:
        self.delegated_adds = DelegatedAddWriter(replicas, author, node.durable_files.incoming_ids)
        self._node = node
        self._replicas = replicas
        self._author = author
        self._moves = moves
        self._refusal: tuple[Upload, float] | None = None
        self._refused_uploads = RefusedUploads(node.links)

    def get_refused_upload(self) -> Upload | None:
        """Return the latest upload that this hub refused for its cap, if that was recent and it is still unsaved."""
        if self._refusal is None or get_time() - self._refusal[1] > REFUSAL_LIFETIME_SECONDS:
            return None
        known = self._node.catalog.look_up([self._refusal[0].id])
        return None if known.adds or known.prunes else self._refusal[0]

    async def _is_overrun(self, upload: Upload) -> bool:
        return await self._refused_uploads.lacks_alternative(upload) and self._replicas.can_store_only_above_cap(upload)

    def _record_refusal(self, upload: Upload) -> None:
        """Record `upload` if it exceeds the space under the cap, but not the whole cap."""
        spare_bytes = self._replicas.get_bytes_under_cap()
        if spare_bytes is not None and 0 < upload.size - spare_bytes <= self._replicas.index.get_stored_bytes():
            self._refusal = upload, get_time()
            self._refused_uploads.record_refusal(upload.id)

    async def save_segment(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        """Store a site's upload here and, while it arrives, on a second hub. Then list it."""
        if upload.agent == REPAIR_AGENT:
            upload = self._attribute_repair(upload)
        publication = upload
        if upload.save_time is not None:
            # R5: a holder would list an interrupted import with the present time. It lists no replica without a site.
            upload = Upload(upload.id, upload.size)
        is_overrun, body = await self._is_overrun(upload), _TimedBody(chunks)
        async with AddDelegation(self._node.catalog, upload).cancel_on_exit() as delegation:
            async with self._create_incoming(upload, is_overrun=is_overrun) as incoming:
                if not self._list_peers(upload):
                    raise UnavailableError(
                        f"Hub {self._node.name} reaches no other hub that can store the second copy."
                    )
                if is_overrun:
                    write = self._replicas.receive_replica(incoming, body)
                elif publication is upload:
                    write = self._store_and_delegate(incoming, upload, body, delegation)
                else:
                    write = self._replicas.store_replica(incoming, upload, body)
                _, second_hub = await gather_all(write, self._forward_segment(incoming, upload))
                if is_overrun:  # Only now, because no prune would remove a single, unlisted copy above the cap.
                    await self._replicas.publish_replica(incoming, upload)
            store_seconds = body.get_seconds_since_end()
            await delegation.wait_for_add(str(second_hub))
        # R4: both hubs have verified the hash and synced the file, its name and its row.
        await self._author.publish_add(publication, incoming.get_header())
        # P1: the add is now durable on two hubs too, so the loss of any one hub loses neither bytes nor listing.
        seconds = body.get_seconds_since_end()
        return UploadResult(
            "saved",
            second_hub=second_hub,
            commit_seconds=seconds,
            store_seconds=store_seconds,
            add_seconds=seconds - store_seconds,
        )

    async def _store_and_delegate(
        self, incoming: IncomingSegment, upload: Upload, chunks: AsyncIterable[Chunk], delegation: AddDelegation
    ) -> None:
        await self._replicas.store_replica(incoming, upload, chunks)
        # Without a third hub, the second one could not put its add into effect if this hub failed after "saved".
        if len(self._node.links.list_reachable()) >= 2:
            suspects = self._node.range_uploader.list_suspects()
            if link := min(self._list_peers(upload), key=lambda link: link.name in suspects, default=None):
                delegation.send_request(link)

    def _attribute_repair(self, upload: Upload) -> Upload:
        """The site that sends a cached copy need not be its publisher, so only an existing add can attribute it."""
        if (add := self._node.catalog.get_add(upload.id)) is None:
            raise UnavailableError(f"Hub {self._node.name} does not list segment {upload.id}, so it cannot repair it.")
        return msgspec.structs.replace(upload, site=add.site, agent=add.agent)

    async def store_second_copy(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        body = _TimedBody(chunks)
        async with self._create_incoming(upload, is_overrun=await self._is_overrun(upload)) as incoming:
            await self._replicas.store_replica(incoming, upload, body)
        self.delegated_adds.record_copy(upload, incoming.get_header())
        # R4: the first hub counts this answer as a copy. The hash is verified, and the file, name and row are synced.
        return UploadResult("stored", commit_seconds=body.get_seconds_since_end())

    @contextlib.asynccontextmanager
    async def _create_incoming(self, upload: Upload, *, is_overrun: bool) -> AsyncIterator[IncomingSegment]:
        async with contextlib.AsyncExitStack() as stack:
            try:
                reservation = self._replicas.create_incoming(upload, is_overrun=is_overrun)
                incoming = await stack.enter_async_context(reservation)
            except StorageFullError:
                self._record_refusal(upload)
                raise
            with self._moves.prioritize_upload():
                yield incoming

    async def _forward_segment(self, incoming: IncomingSegment, upload: Upload) -> str:
        """Return the hub that has stored the second copy."""
        second_copy = msgspec.structs.replace(upload, is_replica=True)
        with incoming.open_follower(UPLOAD_CHUNK_BYTES) as follow_chunks:
            header = await incoming.wait_for_header()
            file = OutgoingFile(second_copy, follow_chunks, lambda: self._list_peers(upload), header.size, incoming)
            try:
                hub_name, _ = await self._node.range_uploader.upload_file(file)
            except UnreachableError as error:  # The sender would take that for its own connection's, and resume here.
                raise UnavailableError(f"Hub {self._node.name} could not store a second copy. {error}") from error
        return hub_name

    def _list_peers(self, upload: Upload) -> list[HubLink]:
        links = [link for link in self._node.list_sources(upload.id) if link.is_accepting]
        return sorted(links, key=lambda link: link.name in (upload.slow_hubs or "").split(","))
