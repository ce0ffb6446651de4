"""Variant: a site downloads one half of a segment from each of its homes at once. See journal/download-route.md."""

import asyncio
import contextlib
from unittest.mock import patch

from replayhub.concurrency import cancel_tasks
from replayhub.node.placement import Placement
from replayhub.site.site import Site
from replayhub.transport.client import DOWNLOAD_CHUNK_BYTES, INACTIVITY_TIMEOUT_SECONDS
from replayhub.transport.messages.base import SEGMENTS_PATH

initialize_site = Site.__init__


async def read_range(site, hub_name, segment_id, start, stop):
    channel = site.links.get_link(hub_name).channel
    builder = channel._build_request("GET", SEGMENTS_PATH + segment_id).header("range", f"bytes={start}-{stop - 1}")
    builder = builder.streamed_read_buffer_limit(DOWNLOAD_CHUNK_BYTES)
    async with channel._open_response(builder, INACTIVITY_TIMEOUT_SECONDS) as response:
        async for chunk in channel._read_chunks(response, DOWNLOAD_CHUNK_BYTES, INACTIVITY_TIMEOUT_SECONDS):
            site.fetcher.downloaded_bytes += len(chunk)
            yield chunk


async def read_halves(site, segment_id, size):
    first_home, second_home = Placement.from_settings(site.catalog.settings).select_homes(segment_id)

    async def buffer_second_half():  # The first home has the segment sooner, so it can start in the middle.
        return [chunk async for chunk in read_range(site, first_home, segment_id, size // 2, size)]

    second_half = asyncio.create_task(buffer_second_half())
    try:
        async for chunk in read_range(site, second_home, segment_id, 0, size // 2):
            yield chunk
        for chunk in await second_half:
            yield chunk
    finally:
        await cancel_tasks([second_half])


def initialize_with_ranges(site, *arguments):
    async def download_halves(partial, size):
        await site.cache.reclaim_space(size)
        async with (
            site.cache.files.create_incoming(partial.id, size) as incoming,
            contextlib.aclosing(read_halves(site, partial.id, size)) as chunks,
        ):
            await incoming.receive(chunks)
            await site.cache.insert(incoming)

    initialize_site(site, *arguments)
    site.fetcher._try_sources = download_halves


patch.object(Site, "__init__", initialize_with_ranges).start()
