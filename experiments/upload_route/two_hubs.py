"""Variant: a site sends both copies itself, to its nearest hub and to a home. See journal/upload-route.md.

The first hub then waits until the second confirms its copy. There is no failover: this measures the fault-free path.
"""

import asyncio
from unittest.mock import patch

import msgspec

from replayhub.concurrency import gather_all
from replayhub.hub.hub import Hub
from replayhub.hub.replication.upload import UploadReceiver
from replayhub.node.placement import Placement
from replayhub.site.outbox.uploader import Uploader
from replayhub.transport.messages.base import UploadResult

POLL_SECONDS = 0.005
CONFIRMATION_TIMEOUT_SECONDS = 120.0

put_segment = Hub.put_segment


def select_second_hub(node, segment_id, first_hub_name):
    ranking = Placement.from_settings(node.catalog.settings).rank_hubs(segment_id)
    return node.links.get_link(next(name for name in ranking if name != first_hub_name))


async def send_both_copies(uploader, upload, read_chunks):
    first_hub = uploader._list_hubs()[0]
    second_hub = select_second_hub(uploader._node, upload.id, first_hub.name)
    await gather_all(
        first_hub.channel.put_segment(upload, read_chunks(0, upload.size)),
        second_hub.channel.put_segment(msgspec.structs.replace(upload, is_replica=True), read_chunks(0, upload.size)),
    )


async def request_confirmation(receiver, _incoming, upload):
    """A hub's one-byte second copy stands for the request "answer once you hold this segment"."""

    async def generate_body():
        yield b"\0"

    second_hub = select_second_hub(receiver._node, upload.id, receiver._node.name)
    await second_hub.channel.put_segment(msgspec.structs.replace(upload, is_replica=True, size=1), generate_body())


async def put_or_confirm_segment(hub, principal, upload, chunks):
    if not upload.is_replica:
        return await put_segment(hub, principal, upload, chunks)
    if principal.role == "site":
        return await hub.uploads.store_second_copy(upload, chunks)
    await anext(chunks)
    async with asyncio.timeout(CONFIRMATION_TIMEOUT_SECONDS):
        while upload.id in hub.replicas._locks._released or not hub.replicas.list_held([upload.id]):
            await asyncio.sleep(POLL_SECONDS)
    return UploadResult("stored")


patch.object(Uploader, "_save_segment", send_both_copies).start()
patch.object(UploadReceiver, "_forward_segment", request_confirmation).start()
patch.object(Hub, "put_segment", put_or_confirm_segment).start()
