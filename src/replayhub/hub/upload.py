"""The two-hub upload (P1, R4)."""

import contextlib
from collections.abc import AsyncIterable

import msgspec

from replayhub.concurrency import gather_all
from replayhub.errors import UnavailableError
from replayhub.hub.author import RecordAuthor
from replayhub.hub.replicas import ReplicaStore
from replayhub.node.base import Node
from replayhub.node.hedging import TransferHedger
from replayhub.node.links import HubLink
from replayhub.store.files import IncomingSegment
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Upload, UploadResult


class UploadReceiver:
    def __init__(self, node: Node, replicas: ReplicaStore, author: RecordAuthor) -> None:
        self._node = node
        self._replicas = replicas
        self._author = author
        self._hedger = TransferHedger(delay_factor=0.5)  # Sooner than the site, whose hedge costs its slower link.

    async def save_segment(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        """Store a site's upload here and, while it arrives, on a second hub. Then list it."""
        async with self._replicas.create_incoming(upload) as incoming:
            if not self._list_peers(upload.id):
                raise UnavailableError(f"Hub {self._node.name} reaches no other hub that can store the second copy.")
            await gather_all(self._replicas.store(incoming, upload, chunks), self._forward(incoming, upload))
        # R4: both hubs have verified the hash and synced the file, its name and its row.
        await self._author.publish_add(upload, incoming.get_header())
        # P1: the add is now durable on two hubs too, so the loss of any one hub loses neither bytes nor listing.
        return UploadResult("saved")

    async def store_second_copy(self, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        async with self._replicas.create_incoming(upload) as incoming:
            await self._replicas.store(incoming, upload, chunks)
        return UploadResult("stored")

    async def _forward(self, incoming: IncomingSegment, upload: Upload) -> None:
        async def send_copy(link: HubLink) -> None:
            with incoming.open_follower() as follow_chunks:
                async with contextlib.aclosing(follow_chunks(0, upload.size)) as chunks:
                    await link.channel.put_segment(msgspec.structs.replace(upload, is_replica=True), chunks)

        # While the site is still sending, a long transfer says nothing about the peer.
        await self._hedger.run_upload(
            send_copy, lambda: self._list_peers(upload.id), upload.size, lambda: incoming.received_bytes == upload.size
        )

    def _list_peers(self, segment_id: str) -> list[HubLink]:
        return [link for link in self._node.list_sources(segment_id) if link.is_accepting]
