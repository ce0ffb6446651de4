"""A publication that makes progress completes, and one to a site that has stopped times out."""

import asyncio

import msgspec
import pytest

from replayhub.client.connection import NodeConnection
from replayhub.client.receipts import publish_segment
from replayhub.errors import UnreachableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.base import Upload, UploadResult, get_request_path
from replayhub.transport.messages.sync import Ping
from tests.harness import create_arrays, create_segment, upload_segment
from tests.harness.coroutines import run_async
from tests.harness.mock_server import run_mock_server, write_headers


@run_async
async def test_column_may_take_longer_than_the_inactivity_timeout(tmp_path, monkeypatch):
    async def receive_slowly(reader, writer):
        for _ in range(70):
            await reader.readexactly(500_000)
            await asyncio.sleep(0.1)
        await reader.readexactly(segment.size - 35_000_000)
        write_result(writer)

    monkeypatch.setattr("replayhub.transport.blocking.INACTIVITY_TIMEOUT_SECONDS", 6)
    segment = create_segment(60_000_000)
    async with run_mock_server(tmp_path, receive_slowly) as kit:
        assert await asyncio.to_thread(upload_segment, BlockingChannel(kit, kit.get_site_url()), segment) == "queued"


@run_async
async def test_publication_to_a_paused_site_ends_at_its_timeout(tmp_path):
    async with run_mock_server(tmp_path, lambda *_streams: asyncio.Event().wait()) as kit:
        connection = NodeConnection(BlockingChannel(kit, kit.get_site_url()), timeout_seconds=1)
        publication = asyncio.to_thread(publish_segment, connection, "producer", create_arrays(), "liver")
        with pytest.raises(UnreachableError):
            await asyncio.wait_for(publication, 6)


def write_result(writer):
    write_headers(writer, len(body := msgspec.msgpack.encode(UploadResult("queued"))))
    writer.write(body)


@run_async
async def test_slow_upload_outlasts_its_timeout_although_pings_fail(tmp_path, monkeypatch):
    async def receive_slowly(reader, writer):
        for _ in range(80):  # Slower than one write of the client in each timeout.
            await reader.readexactly(25_000)
            await asyncio.sleep(0.1)
        await reader.readexactly(segment.size - 2_000_000)
        write_result(writer)

    monkeypatch.setattr(BlockingChannel, "_ping_node", lambda _channel: False)
    segment = create_segment(20_000_000)
    async with run_mock_server(tmp_path, receive_slowly) as kit:
        channel, upload = BlockingChannel(kit, kit.get_site_url()), Upload(segment.id, segment.size)
        assert (await asyncio.to_thread(channel.put_segment, upload, segment.buffers, 3.5)).status == "queued"


@run_async
async def test_publication_outlasts_its_timeout_while_the_site_answers_pings(tmp_path):
    async def answer_request(reader, writer, request):
        await reader.readexactly(1)
        if get_request_path(Ping).encode() in request:
            ping_received.set()
            write_headers(writer, 1)
            writer.write(msgspec.msgpack.encode({}))
        else:
            await ping_received.wait()
            await asyncio.sleep(1)
            write_result(writer)

    ping_received = asyncio.Event()
    async with run_mock_server(tmp_path, answer_request, passes_request=True) as kit:
        connection = NodeConnection(BlockingChannel(kit, kit.get_site_url()), timeout_seconds=2)
        await asyncio.to_thread(publish_segment, connection, "producer", create_arrays(), "liver")
    assert ping_received.is_set()
