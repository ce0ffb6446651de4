"""The timeout of a publication applies to a part of a column, not to all of it."""

import asyncio

import msgspec

from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.base import UploadResult
from tests.harness import create_segment, upload_segment
from tests.harness.coroutines import run_async
from tests.harness.mock_server import run_mock_server, write_headers


@run_async
async def test_column_may_take_longer_than_the_inactivity_timeout(tmp_path, monkeypatch):
    async def receive_slowly(reader, writer):
        for _ in range(70):
            await reader.readexactly(500_000)
            await asyncio.sleep(0.1)
        await reader.readexactly(segment.size - 35_000_000)
        write_headers(writer, len(body := msgspec.msgpack.encode(UploadResult("queued"))))
        writer.write(body)

    monkeypatch.setattr("replayhub.transport.blocking.INACTIVITY_TIMEOUT_SECONDS", 6)
    segment = create_segment(60_000_000)
    async with run_mock_server(tmp_path, receive_slowly) as kit:
        assert await asyncio.to_thread(upload_segment, BlockingChannel(kit, kit.get_site_url()), segment) == "queued"
