"""A download that makes progress completes, also through a proxy, and one that has stalled times out."""

import asyncio
import contextlib
from functools import partial
from unittest.mock import Mock

import pytest

from replayhub.concurrency import get_time
from replayhub.errors import UnreachableError
from replayhub.transport.client import HttpsChannel, create_client
from tests.harness import get_sorted_ids, publish_saved
from tests.harness.coroutines import run_async, run_simulated
from tests.harness.mock_server import run_mock_server, write_headers
from tests.simulation.test_transfers import DATA, SEGMENT, SIZE, FakeSite, read_chunks


def create_https_channel(kit):
    return HttpsChannel(create_client(kit.ca_certificate), kit.get_site_url(), lambda: kit.token)


def create_mock_channel(**builder_methods):
    """Return a channel that opens no socket, so that it runs in simulated time."""
    builder = Mock(**builder_methods)
    for name in ("request", "bearer_auth", "header", "timeout", "streamed_read_buffer_limit"):
        getattr(builder, name).return_value = builder
    return HttpsChannel(builder, "https://hub", lambda: "token")


def create_response(chunks):
    body_reader = Mock(read=lambda _size: anext(chunks, None))
    return Mock(status=200, get_header={"content-length": str(SIZE)}.get, body_reader=body_reader)


def create_site_behind_buffering_proxy(megabits_per_second, *, has_ranges=True):
    """The proxy sends a response's headers only once it has received the whole body."""

    @contextlib.asynccontextmanager
    async def open_response(hub, start=0, stop=None):
        async with hub.get_segment(SEGMENT.id, start, stop) as download:
            body = b"".join([chunk async for chunk in download.chunks])
        response = create_response(read_chunks(0, len(body), body))
        if stop:
            content_range = f"bytes {start}-{start + len(body) - 1}/{SIZE}"
            response.status = 206
            response.get_header = {"content-length": str(len(body)), "content-range": content_range}.get
        yield response

    site = FakeSite(megabits_per_second)
    for hub in site.hubs:

        def build_response(hub=hub):
            first, last = hub.channel._client.header.call_args.args[1].removeprefix("bytes=").split("-")
            return open_response(hub, int(first), int(last) + 1)

        hub.channel = create_mock_channel(build_streamed=build_response if has_ranges else partial(open_response, hub))
    return site


@pytest.fixture(autouse=True)
def bypass_proxy(monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")


@run_simulated
async def test_backlog_is_downloaded_through_a_buffering_proxy():
    async def retry_download():
        while True:
            with contextlib.suppress(UnreachableError):
                return await site.download_segment()

    site = create_site_behind_buffering_proxy(9.6)  # One segment takes 10 s.
    del site.hubs[1:]
    await asyncio.wait_for(asyncio.gather(*(retry_download() for _ in range(4))), 300)


@run_simulated
async def test_segment_is_downloaded_once_through_a_buffering_proxy():
    site = create_site_behind_buffering_proxy(48)  # One segment takes 2 s.
    for _ in range(3):
        await site.download_segment()
    assert site.get_transferred_bytes() == 3 * SIZE


@run_simulated
async def test_backlog_after_single_downloads_is_downloaded_once_through_a_buffering_proxy():
    site = create_site_behind_buffering_proxy(48)
    for concurrency in (1, 7):
        await asyncio.gather(*(site.download_segment() for _ in range(concurrency)))
    assert site.get_transferred_bytes() == 8 * SIZE


@run_simulated
async def test_response_timeout_is_bounded_and_returns_to_its_default(monkeypatch):
    async def time_failure():
        start_time = get_time()
        with pytest.raises(UnreachableError):
            async with site.hubs[0].channel.get_segment(SEGMENT.id, 0, SIZE):
                pass
        return round(get_time() - start_time)

    site = create_site_behind_buffering_proxy(48)
    del site.hubs[1:]
    site.hubs[0].fault = "frozen"
    monkeypatch.setattr("replayhub.transport.client.MAX_RESPONSE_TIMEOUT_SECONDS", 200)
    monkeypatch.setattr("replayhub.transport.client.RESPONSE_DELAY_LIFETIME_SECONDS", 300)
    assert [await time_failure() for _ in range(4)] == [30, 120, 200, 200]
    await asyncio.sleep(301)
    assert await time_failure() == 30


@run_simulated
async def test_download_from_the_only_hub_fails_if_that_hub_is_frozen():
    site = create_site_behind_buffering_proxy(48)
    del site.hubs[1:]
    site.hubs[0].fault = "frozen"
    with pytest.raises(UnreachableError):
        await asyncio.wait_for(site.download_segment(), 900)


@pytest.mark.parametrize("is_buffering", [False, True])
@run_simulated
async def test_download_completes_if_every_suspension_discards_its_progress(is_buffering):
    @contextlib.asynccontextmanager
    async def ignore_range():
        async with site.hubs[0].get_segment(SEGMENT.id) as download:
            yield create_response(download.chunks)

    site = create_site_behind_buffering_proxy(9.6, has_ranges=False)
    if not is_buffering:
        site.hubs[0].channel = create_mock_channel(build_streamed=ignore_range)
    await asyncio.wait_for(site.download_segment(should_suspend=lambda: get_time() % 10 > 5), 120)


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


@pytest.mark.parametrize("method", ["pull", "sample_segments"])
def test_client_waits_while_the_download_of_its_site_makes_progress(start_network, monkeypatch, method):
    network = start_network(2, 2, site_config={"prefetch_tasks": []}, use_proxy=True)
    segment_ids = publish_saved(network.open_agent("producer"), size_bytes=15_000_000)
    network.wait_until_listed(segment_ids)
    learner = network.open_agent("learner", "site-2", timeout=15)
    network.throttle_links(network.sites[1:], network.hubs, 500_000)
    monkeypatch.setattr("replayhub.client.reader.INACTIVITY_TIMEOUT_SECONDS", 3)
    segments = learner.pull(timeout=3) if method == "pull" else learner.create_reader().sample_segments(1)
    assert get_sorted_ids(segments) == segment_ids
