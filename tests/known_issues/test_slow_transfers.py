"""A transfer that makes progress completes, and one that has stalled times out."""

import asyncio

import pytest

from replayhub.client.connection import NodeConnection
from replayhub.client.receipts import publish_segment
from replayhub.errors import UnreachableError
from replayhub.transport.blocking import BlockingChannel
from tests.harness import create_arrays
from tests.harness.coroutines import run_async
from tests.harness.mock_server import run_mock_server


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="CL17: an upload has a fixed timeout of 30 s")
@run_async
async def test_publication_to_a_paused_site_ends_at_its_timeout(tmp_path):
    async with run_mock_server(tmp_path, lambda *_streams: asyncio.Event().wait()) as kit:
        connection = NodeConnection(BlockingChannel(kit, kit.get_site_url()), timeout_seconds=1)
        publication = asyncio.to_thread(publish_segment, connection, "producer", create_arrays(), "liver")
        with pytest.raises(UnreachableError):
            await asyncio.wait_for(publication, 6)
