"""A transfer that makes progress completes, and one that has stalled times out."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from replayhub.client.connection import NodeConnection
from replayhub.client.receipts import publish_segment
from replayhub.concurrency import get_time
from replayhub.errors import UnreachableError
from replayhub.node import progress
from replayhub.node.fetcher import TYPICAL_SEGMENT_BYTES
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.messages.base import Upload
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS
from tests.harness import create_arrays, get_sorted_ids, publish_saved
from tests.harness.coroutines import run_async, run_simulated
from tests.harness.mock_server import run_mock_server, write_headers
from tests.simulation.test_transfers import DATA, SEGMENT, SIZE, FakeSite, read_chunks


def create_https_channel(kit):
    return HttpsChannel(create_client(kit.ca_certificate), kit.get_site_url(), lambda: kit.token)


def create_mock_channel(**builder_methods):
    """Return a channel that opens no socket, so that it runs in simulated time."""
    builder = Mock(**builder_methods)
    for name in ("request", "bearer_auth", "header", "headers", "streamed_read_buffer_limit", "body_stream"):
        getattr(builder, name).return_value = builder
    return HttpsChannel(builder, "https://hub", lambda: "token")


def create_site_behind_buffering_proxy(megabits_per_second):
    """The proxy sends a response's headers only once it has received the whole body."""
    site = FakeSite(megabits_per_second)
    for hub in site.hubs:

        @contextlib.asynccontextmanager
        async def open_response(hub=hub):
            async with hub.get_segment(SEGMENT.id) as download:
                chunks = read_chunks(0, SIZE, b"".join([chunk async for chunk in download.chunks]))
            body_reader = Mock(read=lambda _size: anext(chunks, None))
            yield Mock(status=200, get_header={"content-length": str(SIZE)}.get, body_reader=body_reader)

        hub.channel = create_mock_channel(build_streamed=open_response)
    return site


@pytest.fixture(autouse=True)
def bypass_proxy(monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="CL3: every download times out before its headers")
@run_simulated
async def test_backlog_is_downloaded_through_a_buffering_proxy():
    async def retry_download():
        while True:
            with contextlib.suppress(UnreachableError):
                return await site.download_segment()

    site = create_site_behind_buffering_proxy(9.6)  # One segment takes 10 s.
    del site.hubs[1:]
    await asyncio.wait_for(asyncio.gather(*(retry_download() for _ in range(4))), 300)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CL4: each hub is abandoned before its first byte")
@run_simulated
async def test_segment_is_downloaded_once_through_a_buffering_proxy(monkeypatch):
    monkeypatch.setattr(progress, "BUFFERED_BYTES", progress.BUFFERED_BYTES * SIZE // TYPICAL_SEGMENT_BYTES)
    site = create_site_behind_buffering_proxy(48)  # One segment takes 2 s.
    for _ in range(3):
        await site.download_segment()
    assert site.get_transferred_bytes() == 3 * SIZE


@pytest.mark.xfail(strict=True, raises=UnreachableError, reason="K8: a 200 response to a Range request is an error")
@run_async
async def test_interrupted_download_completes_if_a_proxy_ignores_range(tmp_path):
    async def send_whole_segment(_reader, writer):
        write_headers(writer, SIZE)
        writer.write(DATA[: next(truncated_sizes, SIZE)])
        await writer.drain()

    site, truncated_sizes = FakeSite(1000), iter([SIZE // 2])
    del site.hubs[1:]
    async with run_mock_server(tmp_path, send_whole_segment) as kit:
        site.hubs[0].channel = create_https_channel(kit)
        await site.download_segment()


@pytest.mark.xfail(strict=True, raises=UnreachableError, reason="K33a: only 512 KiB count as a download's progress")
@run_async
async def test_very_slow_download_completes(tmp_path, monkeypatch):
    async def send_slowly(_reader, writer):
        write_headers(writer, 200_000)
        for _ in range(200):
            writer.write(bytes(1000))
            await asyncio.sleep(0.03)

    monkeypatch.setattr("replayhub.transport.client.INACTIVITY_TIMEOUT_SECONDS", 2)
    async with (
        run_mock_server(tmp_path, send_slowly) as kit,
        create_https_channel(kit).get_segment(SEGMENT.id) as download,
    ):
        assert b"".join([chunk async for chunk in download.chunks]) == bytes(200_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K33b: a link's first upload has a timeout of minutes")
@run_simulated
async def test_stalled_first_upload_times_out():
    async def read_body_and_stall():
        async for _ in body_stream.call_args.args[0]:
            pass
        await asyncio.Event().wait()

    body_stream = Mock()
    channel = create_mock_channel(body_stream=body_stream, build=lambda: Mock(send=read_body_and_stall))
    with pytest.raises(UnreachableError):
        await channel.put_segment(Upload(SEGMENT.id, SIZE), read_chunks(0, SIZE))
    assert get_time() <= 3 * INACTIVITY_TIMEOUT_SECONDS


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K10: only a complete segment counts as a pull's progress"
)
def test_pull_waits_while_a_download_makes_progress(start_network):
    network = start_network(2, 2, site_config={"prefetch_tasks": []}, use_proxy=True)
    segment_ids = publish_saved(network.open_agent("producer"), size_bytes=15_000_000)
    network.wait_until_listed(segment_ids)
    learner = network.open_agent("learner", "site-2")
    network.throttle_links(network.sites[1:], network.hubs, 500_000)
    assert get_sorted_ids(learner.pull(timeout=3)) == segment_ids


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="CL17: an upload has a fixed timeout of 30 s")
@run_async
async def test_publication_to_a_paused_site_ends_at_its_timeout(tmp_path):
    async with run_mock_server(tmp_path, lambda *_streams: asyncio.Event().wait()) as kit:
        connection = NodeConnection(BlockingChannel(kit, kit.get_site_url()), timeout_seconds=1)
        publication = asyncio.to_thread(publish_segment, connection, "producer", create_arrays(), "liver")
        with pytest.raises(UnreachableError):
            await asyncio.wait_for(publication, 6)
