"""Whatever a peer or proxy answers, a client raises only expected errors, and a request that has timed out ends."""

import asyncio
import contextlib
import gzip
import math

import msgspec
import pytest

from replayhub.client.network import NetworkClient
from replayhub.errors import NotFoundError, ReplayHubError, UnreachableError
from replayhub.transport import responses
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.kit import Kit
from replayhub.transport.messages.base import MAX_RETRY_AFTER_SECONDS, ErrorResponse, Upload
from replayhub.transport.messages.status import GetStatus
from replayhub.transport.messages.sync import Ping
from tests.harness.coroutines import run_async
from tests.harness.mock_server import run_mock_server
from tests.harness.waiting import TIMEOUT_SECONDS

UPLOAD = Upload("0" * 64, 1)


def create_response(body, status=200, headers=b""):
    return b"HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %d\r\n%s\r\n%s" % (status, len(body), headers, body)


RESPONSES = {
    "repeated length": b"HTTP/1.1 502 X\r\nContent-Length: 1, 1\r\n\r\nx",
    "repeated length of a success": b"HTTP/1.1 200 X\r\nContent-Length: 1, 1\r\n\r\nx",
    "conflicting lengths": b"HTTP/1.1 200 X\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nx",
    "empty length": b"HTTP/1.1 200 X\r\nContent-Length: \r\n\r\n",
    "negative length": b"HTTP/1.1 200 X\r\nContent-Length: -1\r\n\r\n",
    "huge length": b"HTTP/1.1 200 X\r\nContent-Length: 9000000000000000000\r\n\r\n" + bytes(100_000),
    "huge length without a body": b"HTTP/1.1 304 X\r\nContent-Length: 9000000000000000000\r\n\r\n",
    "non-ASCII length": b"HTTP/1.1 200 X\r\nTransfer-Encoding: chunked\r\nContent-Length: \xb2\r\n\r\n0\r\n\r\n",
    "no length": b"HTTP/1.1 200 X\r\n\r\nx",
    "invalid chunk": b"HTTP/1.1 200 X\r\nTransfer-Encoding: chunked\r\n\r\nxyz\r\n",
    "negative chunk": b"HTTP/1.1 500 X\r\nTransfer-Encoding: chunked\r\n\r\n-5\r\nxxxxx\r\n0\r\n\r\n",
    "huge chunk": b"HTTP/1.1 500 X\r\nTransfer-Encoding: chunked\r\n\r\n" + b"f" * 30 + b"\r\nx",
    "non-ASCII encoding": create_response(b"x", headers=b"Content-Encoding: \xe9\r\n"),
    "invalid gzip": create_response(b"x", headers=b"Content-Encoding: gzip\r\n"),
    "gzip bomb": create_response(gzip.compress(bytes(10_000_000)), 500, b"Content-Encoding: gzip\r\n"),
    "huge header": create_response(b"", headers=b"X: " + b"x" * 1_000_000 + b"\r\n"),
    "many headers": create_response(b"", headers=b"X: x\r\n" * 1000),
    "invalid redirect": create_response(b"", 302, b"Location: http://[\r\n"),
    "invalid retry time": create_response(b"", 503, b"Retry-After: never\r\n"),
    "not HTTP": b"\x00\xff\r\n\r\n",
    "nothing": b"",
    "deep array": create_response(b"\x81\xa1x" + b"\x91" * 500_000),
    "deep error": create_response(b"\x81\xa1x" * 100_000, 500),
    "huge array": create_response(b"\x81\xa1x\xdd\xff\xff\xff\xff"),
    "invalid UTF-8": create_response(b"\x82\xa5error\xa1\xff\xa7message\xa1\xff", 500),
    "error that is no class": create_response(msgspec.msgpack.encode(ErrorResponse("__name__", "")), 500),
    **{f"status {status}": create_response(b"", status) for status in (0, 100, 101, 200, 204, 206, 407, 999, 1000)},
}


def list_operations(kit):
    """Return every operation of both clients, as coroutine functions."""
    channel = HttpsChannel(create_client(kit.ca_certificate), kit.get_site_url(), lambda: kit.token)
    blocking = BlockingChannel(kit, kit.get_site_url())

    async def download_segment(offset=0):
        async with channel.get_segment(UPLOAD.id, offset) as download:
            return download.size, [chunk async for chunk in download.chunks]

    def download_blocking():
        with blocking.get_segment(UPLOAD.id) as (size, chunks):
            return size, list(chunks)

    return [
        lambda: channel.call(Ping()),
        lambda: channel.put_range(UPLOAD, b"x", TIMEOUT_SECONDS),
        lambda: asyncio.to_thread(blocking.call, Ping()),
        lambda: asyncio.to_thread(blocking.put_segment, UPLOAD, [b"x"]),
        download_segment,
        lambda: download_segment(1),
        lambda: asyncio.to_thread(download_blocking),
    ]


@pytest.mark.parametrize("response", RESPONSES.values(), ids=RESPONSES)
@run_async
async def test_malformed_response_raises_an_expected_error(tmp_path, response):
    async def send_response(_reader, writer):
        await asyncio.sleep(0.01)  # The request's body would abort a TLS connection that is closing.
        writer.write(response)
        await writer.drain()

    async with run_mock_server(tmp_path, send_response) as kit:
        operations = list_operations(kit)
        for operation in operations[:4]:
            with pytest.raises(ReplayHubError):
                await operation()
        for download_segment in operations[4:]:
            with contextlib.suppress(ReplayHubError):  # Only its hash shows that a body is no segment.
                size, _ = await download_segment()
                assert 0 < size < len(response)


@pytest.mark.parametrize("status", [200, 500])
@run_async
async def test_endless_response_is_refused(tmp_path, monkeypatch, status):
    async def send_endlessly(_reader, writer):
        writer.write(b"HTTP/1.1 %d X\r\n\r\n" % status)
        while True:
            writer.write(bytes(100_000))
            await writer.drain()
            await asyncio.sleep(0)

    monkeypatch.setattr(responses, "MAX_RESPONSE_BYTES", 2_000_000)
    async with run_mock_server(tmp_path, send_endlessly) as kit:
        for operation in list_operations(kit):
            with pytest.raises(UnreachableError, match=r"and more than \d+ bytes|Content-Length"):
                await operation()


@pytest.mark.parametrize("seconds", [math.nan, math.inf, -1.0, 1e300])
def test_retry_delay_is_bounded(seconds):
    body = msgspec.msgpack.encode(ErrorResponse("OverloadedError", "", seconds))
    assert 0 <= responses.decode_error("https://hub", 429, body).retry_after_seconds <= MAX_RETRY_AFTER_SECONDS


@pytest.mark.parametrize(("kind", "max_open_count"), [("ping", 0), ("message", 0), ("upload", 0), ("download", 1)])
@run_async
async def test_connections_to_a_stalled_peer_do_not_accumulate(tmp_path, monkeypatch, kind, max_open_count):
    async def read_until_closed(reader, _writer):
        readers.append(reader)
        await reader.read()

    monkeypatch.setattr("replayhub.transport.client.INACTIVITY_TIMEOUT_SECONDS", 0.3)
    readers = []
    async with run_mock_server(tmp_path, read_until_closed) as kit, asyncio.timeout(TIMEOUT_SECONDS):
        channel = HttpsChannel(create_client(kit.ca_certificate), kit.get_site_url(), lambda: kit.token)
        _, _, _, _, download_segment, *_ = list_operations(kit)
        send_request = {
            "ping": lambda: channel.call(Ping(), 0.3),
            "message": lambda: channel.call(GetStatus(), 0.3),
            "upload": lambda: channel.put_range(UPLOAD, b"x", 0.3),
            "download": download_segment,
        }[kind]
        while len(readers) < 4:
            with contextlib.suppress(UnreachableError, TimeoutError):  # Every second request is cancelled.
                await asyncio.wait_for(send_request(), 0.1 if len(readers) % 2 else None)
        while sum(not reader.at_eof() for reader in readers) > max_open_count:
            await asyncio.sleep(0.05)


@run_async
async def test_first_request_to_a_stalled_peer_ends_at_its_timeout(tmp_path):
    async def read_until_closed(reader, _writer):
        readers.append(reader)
        await reader.read()

    readers = []
    async with run_mock_server(tmp_path, read_until_closed) as kit, asyncio.timeout(TIMEOUT_SECONDS):
        while not readers:  # On a busy host, the timeout can precede the connection.
            channel = HttpsChannel(create_client(kit.ca_certificate), kit.get_site_url(), lambda: kit.token)
            with pytest.raises(UnreachableError):
                await channel.call(GetStatus(), 1)
        while not all(reader.at_eof() for reader in readers):
            await asyncio.sleep(0.05)


@run_async
async def test_slow_message_arrives_after_a_timeout(tmp_path):
    async def send_slowly(reader, writer):
        if next(is_stalled, False):
            await reader.read()
        body = msgspec.msgpack.encode({"error": "NotFoundError", "message": "Complete.", "padding": bytes(1_000_000)})
        writer.write(create_response(body, 404)[: -len(body)])
        for offset in range(0, len(body), 70_000):
            writer.write(body[offset : offset + 70_000])
            await asyncio.sleep(0.1)

    is_stalled = iter([True])
    async with run_mock_server(tmp_path, send_slowly) as kit, asyncio.timeout(TIMEOUT_SECONDS):
        channel = HttpsChannel(create_client(kit.ca_certificate), kit.get_site_url(), lambda: kit.token)
        with pytest.raises(NotFoundError, match="Complete"):
            while True:
                with contextlib.suppress(UnreachableError):
                    await channel.call(GetStatus(), 1)


@pytest.mark.parametrize("world", [2], indirect=True)
def test_status_of_the_other_role_is_refused(world, monkeypatch):
    hub_status = world.call_node(world.hubs[0], GetStatus())
    monkeypatch.setattr(BlockingChannel, "call", lambda *_: hub_status)
    kit = Kit(version=1, role="agent", network_id="", token="t", ca_certificate="-", urls={"site": "https://site"})
    with pytest.raises(UnreachableError, match="sent a HubStatus; expected a SiteStatus"):
        NetworkClient(kit, 1)
