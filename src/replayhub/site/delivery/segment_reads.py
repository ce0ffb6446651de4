"""Admits the agents' `GET` requests for segments (R18)."""

import contextlib
import functools
from collections.abc import AsyncGenerator, AsyncIterator

from replayhub.errors import StorageFullError
from replayhub.node.base import Node
from replayhub.node.segment_sources import open_segment_source
from replayhub.store.chunks import READ_CHUNK_BYTES
from replayhub.store.decoded_memory import DecodedMemory
from replayhub.store.volume import Chunk, DiskError
from replayhub.transport.admission import AdmissionPool
from replayhub.transport.service import ReadRequest, SegmentSource


async def _read_memory(data: memoryview, start: int, stop: int) -> AsyncGenerator[Chunk, None]:
    for offset in range(start, stop, READ_CHUNK_BYTES):
        yield bytes(data[offset : min(stop, offset + READ_CHUNK_BYTES)])


class SegmentReads:
    """A request that starts a download from a hub takes a slot of `fetch_pool`, so it cannot block local reads."""

    def __init__(
        self, node: Node, memory: DecodedMemory | None, read_pool: AdmissionPool, fetch_pool: AdmissionPool
    ) -> None:
        self._node = node
        self._memory = memory
        self._read_pool = read_pool
        self._fetch_pool = fetch_pool

    @contextlib.asynccontextmanager
    async def open_segment(self, client: str, segment_id: str, *, as_stored: bool) -> AsyncIterator[SegmentSource]:
        node = self._node
        node.catalog.check_not_pruned(segment_id)
        async with node.verify_on_disk_error(segment_id), contextlib.AsyncExitStack() as stack:
            with node.cache.pin(segment_id):
                if segment_id in node.fetcher.get_progress() and not self._has_file(segment_id):
                    # This holds no slot: a client repeats its request while it waits, and an abandoned one still runs.
                    with contextlib.suppress(StorageFullError, DiskError):  # `open_segment_source` then streams it.
                        await node.fetcher.fetch_segment(segment_id)
                pool = self._read_pool if self._has_file(segment_id) else self._fetch_pool
                await stack.enter_async_context(pool.admit(client))
                if self._memory and not as_stored and (data := self._memory.map_segment(segment_id)):
                    source = SegmentSource(len(data), functools.partial(_read_memory, data), segment_id)
                else:
                    request = ReadRequest(as_stored)
                    source = await stack.enter_async_context(
                        open_segment_source(node, client, segment_id, may_fetch=True, may_spool=True, request=request)
                    )
            # No range is located for native sending, whose refusals only a node's client retries.
            yield SegmentSource(source.size, source.read_chunks, source.etag)

    def _has_file(self, segment_id: str) -> bool:
        return segment_id in self._node.cache or self._node.durable_files.has_servable_file(segment_id)
