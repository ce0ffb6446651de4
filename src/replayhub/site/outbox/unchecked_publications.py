"""Remembers the token of each publication that precedes the site's start. A later state may have replaced it."""

from collections.abc import AsyncGenerator, AsyncIterable, Iterable
from contextlib import aclosing

from replayhub.errors import AuthenticationError, OutboxFullError, StorageFullError
from replayhub.node.base import Node
from replayhub.site.outbox.discards import Discarder
from replayhub.site.outbox.queue import Outbox
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Upload, UploadResult

_SCHEMA = """
CREATE TABLE IF NOT EXISTS unchecked_publications (id TEXT, token_hash TEXT, PRIMARY KEY (id, token_hash)) WITHOUT ROWID
"""


class UncheckedPublications:
    def __init__(self, node: Node, outbox: Outbox, discarder: Discarder) -> None:
        node.database.create_tables(_SCHEMA)
        self._node = node
        self._outbox = outbox
        self._discarder = discarder
        self._revoked_hashes: set[str] = set()

    async def enqueue_segment(self, token_hash: str, upload: Upload, chunks: AsyncIterable[Chunk]) -> UploadResult:
        async def read_chunks() -> AsyncGenerator[Chunk, None]:
            async for chunk in chunks:
                if token_hash in self._revoked_hashes:
                    raise AuthenticationError(f"{self._node.name} has learned that the token had been replaced.")
                yield chunk

        if self._node.is_ready:
            return await self._outbox.enqueue(upload, chunks)
        if upload.id not in self._outbox.entries or self._outbox.is_blocked(upload.id):
            sql = "INSERT OR IGNORE INTO unchecked_publications VALUES (?, ?)"
            try:
                await self._node.database.execute(sql, upload.id, token_hash)
            except StorageFullError as error:
                raise OutboxFullError(f"The outbox of {self._node.name} has no space. {error}") from error
        async with aclosing(read_chunks()) as checked_chunks:
            result = await self._outbox.enqueue(upload, checked_chunks)
        if token_hash in self._revoked_hashes:
            await self._discarder.block_segments([upload.id])
        return result

    async def block_revoked(self, token_hashes: Iterable[str]) -> None:
        """Hold what was published with `token_hashes`. Nothing is deleted, since a rightful agent may have sent it."""
        self._revoked_hashes.update(token_hashes)
        rows = self._node.database.query("SELECT id, token_hash FROM unchecked_publications")
        await self._discarder.block_segments([key for key, token_hash in rows if token_hash in self._revoked_hashes])

    async def delete_checked(self) -> None:
        """Delete the rows once the site is ready, and return when it no longer is."""
        node = self._node
        await node.links.changed.wait_until(lambda: node.is_ready)
        if node.database.query("SELECT 1 FROM unchecked_publications LIMIT 1"):
            await node.database.execute("DELETE FROM unchecked_publications")  # Any recovery has run `block_revoked`.
        await node.links.changed.wait_until(lambda: not node.is_ready)
