"""Opens a segment for a client: as it is stored or decoded, from a local file or, if the cache is full, from a hub."""

import contextlib
import functools
from collections.abc import AsyncGenerator, AsyncIterator, Iterator

from replayhub.errors import AuthenticationError, InvalidRequestError, NotFoundError, StorageFullError, UnavailableError
from replayhub.node.base import Node
from replayhub.node.links import HubLink, call_each
from replayhub.segment.stored_file import PREAMBLE_FIELD_BYTES, Preamble, StoredFileVerifier, decode_preamble
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.chunks import read_range
from replayhub.store.decompression import decompress_chunks
from replayhub.store.files import SegmentFiles
from replayhub.store.volume import Chunk, DiskError
from replayhub.transport.messages.replication import ReportCorruption
from replayhub.transport.service import DECODED_READ, Download, ReadRequest, SegmentSource


@contextlib.asynccontextmanager
async def open_segment_source(
    node: Node,
    client: str,
    segment_id: str,
    *,
    may_fetch: bool,
    may_follow: bool = False,
    may_spool: bool = False,
    request: ReadRequest = DECODED_READ,
) -> AsyncIterator[SegmentSource]:
    """Like `Node.open_segment_file`, but stream the segment if the cache cannot store its download.

    With `may_spool`, a local file is decoded to a temporary one if slower readers hold the slots of `decoding_pool`.
    """
    as_stored = request.as_stored
    async with contextlib.AsyncExitStack() as stack:
        try:
            opening = node.open_segment_file(segment_id, may_fetch=may_fetch, may_follow=may_follow)
            source = await stack.enter_async_context(opening)
        except (StorageFullError, DiskError) as error:  # Only a download into the cache raises the first.
            is_local = not may_fetch or segment_id in node.cache or node.durable_files.has_servable_file(segment_id)
            if is_local and isinstance(error, DiskError):
                raise  # A read of a local file failed, and not a download into the cache.
            if request.range_time is not None:
                yield await stack.enter_async_context(forward_ranges(node, segment_id))
                return
            source, preamble = await stack.enter_async_context(_pass_through(node, segment_id))
            may_spool = False
        else:
            if source.etag and as_stored:  # The file is still arriving, and its preamble may come last.
                yield source
                return
            prefix = await read_range(source.read_chunks, 0, min(source.size, PREAMBLE_FIELD_BYTES))
            preamble = decode_preamble(prefix)
            stack.enter_context(_translate_local_damage(segment_id))
        if preamble and not as_stored:
            source, spooled = _decode_source(node, segment_id, source, preamble.segment_size), None
            if may_spool and node.decoding_pool.is_full(client):
                spooled = await _spool_source(node.cache.files, segment_id, source, stack)
            if not spooled:
                await stack.enter_async_context(node.decoding_pool.admit(client))
            source = spooled or source
        yield source._replace(etag=preamble.checksum if preamble and as_stored else segment_id)


@contextlib.contextmanager
def _translate_local_damage(segment_id: str) -> Iterator[None]:
    try:
        yield
    except _DamagedFileError as error:  # `Node.verify_on_disk_error` then quarantines the file.
        raise DiskError(f"The stored file of segment {segment_id} is damaged. {error}") from error


class _DamagedFileError(Exception):
    """The bytes of a source failed verification while a client read them."""


def _decode_source(node: Node, segment_id: str, stored: SegmentSource, segment_size: int) -> SegmentSource:
    async def read_decoded() -> AsyncGenerator[Chunk, None]:
        async with (
            contextlib.aclosing(stored.read_chunks(0, stored.size)) as chunks,
            contextlib.aclosing(decompress_chunks(chunks, segment_size, node.environment.run_blocking)) as decoded,
        ):
            async for chunk in decoded:
                yield chunk

    def read_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
        return _read_verified_range(node, SegmentVerifier, segment_id, segment_size, read_decoded(), start, stop)

    return SegmentSource(segment_size, read_chunks)


async def _spool_source(
    files: SegmentFiles, segment_id: str, decoded: SegmentSource, stack: contextlib.AsyncExitStack
) -> SegmentSource | None:
    """Copy `decoded` to a deleted file, whose reader then holds no zstd window. Return None if the disk cannot."""
    with contextlib.suppress(StorageFullError, DiskError):
        async with (
            files.decompression_slots,
            files.create_incoming(segment_id, decoded.size) as incoming,
            contextlib.aclosing(decoded.read_chunks(0, decoded.size)) as chunks,
        ):
            await incoming.receive(chunks)
            return SegmentSource(decoded.size, stack.enter_context(incoming.open_follower()))
    return None


@contextlib.asynccontextmanager
async def _pass_through(node: Node, segment_id: str) -> AsyncIterator[tuple[SegmentSource, Preamble | None]]:
    """Stream a hub's stored file without writing it. The source can be read once."""
    async with contextlib.AsyncExitStack() as stack:
        link, download = await _start_download(segment_id, stack, node.list_sources(segment_id))
        prefix = b""
        while len(prefix) < PREAMBLE_FIELD_BYTES and (chunk := await anext(download.chunks, None)) is not None:
            prefix += chunk

        def read_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
            chunks = _count_downloaded_bytes(node, download.chunks, prefix)
            return _read_verified_range(node, StoredFileVerifier, segment_id, download.size, chunks, start, stop)

        with _report_remote_damage(node, link, segment_id):
            yield SegmentSource(download.size, read_chunks), decode_preamble(prefix)


@contextlib.asynccontextmanager
async def forward_ranges(node: Node, segment_id: str) -> AsyncIterator[SegmentSource]:
    """Like `_pass_through`, but download only the requested range. R7: its receiver verifies the whole file.

    The last range still verifies all bytes here, because a receiver cannot report the hub that holds a damaged file.
    """
    async with contextlib.AsyncExitStack() as stack:
        link, first = await _start_download(segment_id, stack, node.list_sources(segment_id), stop=1)
        while not first.is_range_ignored and await anext(first.chunks, None) is not None:
            pass  # The connection is reused only after the response's end.

    async def read_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
        is_verified = stop == first.size or first.is_range_ignored
        async with contextlib.AsyncExitStack() as stack:
            bounds = (0, None) if is_verified else (start, stop)
            _, download = await _start_download(segment_id, stack, [link], *bounds)
            if (download.etag, download.size) != (first.etag, first.size) or download.is_range_ignored:
                raise UnavailableError(f"Hub {link.name} now sends other bytes for segment {segment_id}. Retry.")
            chunks = _count_downloaded_bytes(node, download.chunks)
            if is_verified:
                stack.enter_context(_report_remote_damage(node, link, segment_id))
                chunks = _read_verified_range(node, StoredFileVerifier, segment_id, first.size, chunks, start, stop)
            async for chunk in await stack.enter_async_context(contextlib.aclosing(chunks)):
                yield chunk

    node.catalog.check_not_pruned(segment_id)  # R8
    yield SegmentSource(first.size, read_chunks, first.etag.removeprefix("W/").strip('"'))


async def _count_downloaded_bytes(
    node: Node, chunks: AsyncIterator[Chunk], prefix: bytes = b""
) -> AsyncGenerator[Chunk, None]:
    chunk: Chunk | None = prefix or await anext(chunks, None)
    while chunk is not None:
        await node.downloader.record_downloaded_bytes(len(chunk))
        yield chunk
        chunk = await anext(chunks, None)


@contextlib.contextmanager
def _report_remote_damage(node: Node, link: HubLink, segment_id: str) -> Iterator[None]:
    try:
        yield
    except _DamagedFileError as error:
        node.start_task(call_each([link], ReportCorruption(segment_id)))
        raise UnavailableError(f"Hub {link.name} sent damaged bytes for segment {segment_id}.") from error


async def _start_download(
    segment_id: str, stack: contextlib.AsyncExitStack, links: list[HubLink], start: int = 0, stop: int | None = None
) -> tuple[HubLink, Download]:
    for link in links:
        # An AuthenticationError is not about the client's token.
        with contextlib.suppress(NotFoundError, UnavailableError, AuthenticationError):
            return link, await stack.enter_async_context(link.channel.get_segment(segment_id, start, stop))
    raise UnavailableError(f"No reachable hub can send segment {segment_id}.")


async def _read_verified_range(
    node: Node,
    verifier_type: type[SegmentVerifier],
    segment_id: str,
    size: int,
    chunks: AsyncGenerator[Chunk, None],
    start: int,
    stop: int,
) -> AsyncGenerator[Chunk, None]:
    """R7: all `size` bytes are hashed, and the last chunk of the range is withheld until the hash matches."""
    offset, withheld = 0, b""
    try:
        verifier = verifier_type(segment_id, size)
        async with contextlib.aclosing(chunks):
            async for chunk in chunks:
                await node.environment.run_blocking(functools.partial(verifier.update, chunk))
                if selected := chunk[max(0, start - offset) : max(0, stop - offset)]:
                    if withheld:
                        yield withheld
                    withheld = bytes(selected)
                offset += len(chunk)
        verifier.finish()
    except InvalidRequestError as error:
        raise _DamagedFileError(str(error)) from error
    node.catalog.check_not_pruned(segment_id)  # R8
    yield withheld
