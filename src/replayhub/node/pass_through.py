"""Streams a segment from a hub to a client without a file, for a node whose cache is full or unwritable."""

import contextlib
import functools
from collections.abc import AsyncGenerator, AsyncIterator

from replayhub.errors import AuthenticationError, InvalidRequestError, NotFoundError, StorageFullError, UnavailableError
from replayhub.node.base import Node
from replayhub.node.links import HubLink, call_each
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.volume import Chunk, DiskError
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.service import Download, SegmentSource


@contextlib.asynccontextmanager
async def open_file_or_pass_through(
    node: Node, segment_id: str, *, may_fetch: bool, may_pass_through: bool = False
) -> AsyncIterator[SegmentSource]:
    """Like `Node.open_segment_file`, but stream the segment if the cache cannot store its download."""
    async with contextlib.AsyncExitStack() as stack:
        try:
            opening = node.open_segment_file(segment_id, may_fetch=may_fetch, may_pass_through=may_pass_through)
            source = await stack.enter_async_context(opening)
        except StorageFullError:  # Only a download into the cache raises it.
            source = await stack.enter_async_context(open_relay(node, segment_id))
        except DiskError:
            if not may_fetch or segment_id in node.cache or node.durable_files.has_servable_file(segment_id):
                raise  # A read of a local file failed, and not a download into the cache.
            source = await stack.enter_async_context(open_relay(node, segment_id))
        yield source


@contextlib.asynccontextmanager
async def open_relay(node: Node, segment_id: str) -> AsyncIterator[SegmentSource]:
    async with contextlib.AsyncExitStack() as stack:
        for link in node.list_sources(segment_id):
            try:
                download = await stack.enter_async_context(link.channel.get_segment(segment_id))
            except (NotFoundError, UnavailableError, AuthenticationError):  # The last is not about the client's token.
                continue
            yield SegmentSource(
                download.size, functools.partial(_pass_chunks_through, node, link, segment_id, download)
            )
            return
    raise UnavailableError(f"No reachable hub can send segment {segment_id}.")


async def _pass_chunks_through(
    node: Node, link: HubLink, segment_id: str, download: Download, start: int, stop: int
) -> AsyncGenerator[Chunk, None]:
    """R7: the whole segment is hashed, and the last chunk of the range is withheld until the hash matches."""
    offset, withheld = 0, b""
    try:
        verifier = SegmentVerifier(segment_id, download.size)
        async for chunk in download.chunks:
            await node.environment.run_blocking(functools.partial(verifier.update, chunk))
            if selected := chunk[max(0, start - offset) : max(0, stop - offset)]:
                if withheld:
                    yield withheld
                withheld = bytes(selected)
            offset += len(chunk)
            node.fetcher.downloaded_bytes += len(chunk)
            if node.fetcher.rate_limiter:
                await node.fetcher.rate_limiter.consume(len(chunk))
        verifier.finish()
    except InvalidRequestError as error:
        node.start_task(call_each([link], ReportCorruption(segment_id)))
        raise UnavailableError(f"Hub {link.name} sent damaged bytes for segment {segment_id}.") from error
    node.catalog.check_not_pruned(segment_id)  # R8
    yield withheld
