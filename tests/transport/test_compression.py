import asyncio
import contextlib
import random
from unittest.mock import Mock

import numpy as np
import pytest
import pyzstd

from replayhub.errors import InvalidRequestError, UnavailableError, UnreachableError
from replayhub.segment.encoding import encode_segment
from replayhub.transport import compression
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.messages.base import Upload
from tests.harness.coroutines import run_simulated

COMPRESSIBLE = bytes(range(256)) * 8000
INCOMPRESSIBLE = random.Random(0).randbytes(len(COMPRESSIBLE))
FRAME = pyzstd.compress(COMPRESSIBLE)


async def iterate_chunks(data, chunk_bytes=300_000):
    for offset in range(0, len(data), chunk_bytes):
        yield data[offset : offset + chunk_bytes]


async def join_chunks(chunks):
    return b"".join([chunk async for chunk in chunks])


def decode_frame(frame, size, chunk_bytes=300_000):
    headers = {"content-encoding": "zstd", compression.DECODED_LENGTH_HEADER: str(size)}
    return compression.decode_body(headers.get, iterate_chunks(frame, chunk_bytes))[1]


@pytest.mark.parametrize("is_link_slow", [False, True])
@pytest.mark.parametrize("data", [COMPRESSIBLE, INCOMPRESSIBLE], ids=["compressible", "incompressible"])
def test_only_compressible_data_on_a_slow_link_is_encoded(data, is_link_slow):
    async def transfer_data():
        headers, body = await compression.Encoder().encode_body(iterate_chunks(data), len(data), is_link_slow)
        size, chunks = compression.decode_body(dict(headers).get, body)
        return "content-encoding" in dict(headers), size, await join_chunks(chunks)

    assert asyncio.run(transfer_data()) == (is_link_slow and data is COMPRESSIBLE, len(data), data)


@pytest.mark.parametrize("chunk_bytes", [1, 7, len(FRAME)])
def test_decoding_is_independent_of_chunk_boundaries(chunk_bytes):
    assert asyncio.run(join_chunks(decode_frame(FRAME, len(COMPRESSIBLE), chunk_bytes))) == COMPRESSIBLE


@pytest.mark.parametrize("chunk_bytes", [1, 300_000])
@pytest.mark.parametrize(
    "frame", [b"", FRAME[:-20], FRAME * 2, b"not zstd"], ids=["empty", "truncated", "two-frames", "other-format"]
)
def test_invalid_frame_is_a_failed_transfer(frame, chunk_bytes):
    with pytest.raises(UnreachableError, match="not one zstd frame"):
        asyncio.run(join_chunks(decode_frame(frame, len(COMPRESSIBLE), chunk_bytes)))


def test_decoding_stops_at_the_declared_length():
    async def read_first_chunk():
        return await anext(decode_frame(FRAME, 1000))

    with pytest.raises(UnreachableError, match="longer"):
        asyncio.run(read_first_chunk())


def test_oversized_window_is_refused():
    compressor = pyzstd.ZstdCompressor({pyzstd.CParameter.windowLog: compression.MAX_WINDOW_LOG + 1})
    with pytest.raises(UnreachableError, match="memory"):
        asyncio.run(join_chunks(decode_frame(compressor.compress(b"x") + compressor.flush(), 1)))


@pytest.mark.parametrize(
    "headers",
    [{}, {"content-encoding": "gzip", "content-length": "1"}, {"content-encoding": "zstd", "content-length": "1"}],
)
def test_unusable_headers_are_refused(headers):
    with pytest.raises(ValueError, match=r"Length|Content-Encoding"):
        compression.decode_body(headers.get, iterate_chunks(b""))


def test_length_is_known_after_a_proxy_removes_content_length():
    headers, chunks = asyncio.run(compression.Encoder().encode_body(iterate_chunks(b"abc"), 3, is_link_slow=False))
    forwarded_headers = {name: value for name, value in headers if name != "content-length"}
    assert compression.decode_body(forwarded_headers.get, chunks) == (3, chunks)


def test_link_is_slow_until_a_fast_or_failed_transfer(monkeypatch):
    meter = compression.LinkMeter()

    def record_transfer(seconds, size=40_000_000):
        monkeypatch.setattr(compression, "get_time", iter([0, seconds, seconds]).__next__)
        with meter.measure_transfer() as transfer:
            transfer.decoded_length, transfer.wire_bytes, transfer.is_complete = size, size, True
        return meter.is_slow

    assert not record_transfer(10, size=1000)
    assert record_transfer(10)
    with pytest.raises(UnreachableError), meter.measure_transfer():
        raise UnreachableError("The proxy answered with HTTP status 411.")
    assert not meter.is_slow
    assert [record_transfer(seconds) for seconds in (10, 0.3, 10, 10, 10, 10)] == [True, *[False] * 4, True]


def test_compressed_transfers_keep_ids_and_stored_bytes(start_network, monkeypatch):
    network, transfers = start_network(2, 1), [compression.Transfer() for _ in range(4)]
    monkeypatch.setattr(compression, "SLOW_LINK_BYTES_PER_SECOND", float("inf"))
    monkeypatch.setattr(compression, "Transfer", iter(transfers).__next__)
    blocking = network.create_site_channel(network.sites[0], network.hubs[0])

    async def transfer_segments():
        channel = HttpsChannel(create_client(blocking.kit.ca_certificate), blocking.url, lambda: blocking.kit.token)
        for value in range(2):
            segment = encode_segment({"observation": np.full(5_000_000, value, np.uint8)}, "liver")
            data = b"".join(segment.buffers)
            assert (await channel.put_segment(Upload(segment.id, len(data)), iterate_chunks(data))).status == "saved"
            assert all(hub.get_segment_path(segment.id).read_bytes() == data for hub in network.hubs)
            async with channel.get_segment(segment.id) as download:
                assert (download.size, await join_chunks(download.chunks)) == (len(data), data)

    asyncio.run(transfer_segments())
    assert [transfer.wire_bytes < 50_000 for transfer in transfers] == [False, False, True, True]


@pytest.mark.parametrize("direction", ["upload", "download"])
@run_simulated
async def test_invalid_transfer_suspends_compression(direction):
    @contextlib.asynccontextmanager
    async def open_response():
        if direction == "upload":
            raise InvalidRequestError("Invalid upload.")
        yield Mock(status=200, get_header={"content-length": "1"}.get)

    async def is_transfer_compressed():
        """Fail as a transfer does whose Content-Encoding a proxy has removed."""
        builder.reset_mock()
        with pytest.raises((InvalidRequestError, UnavailableError), match="Invalid"):
            if direction == "upload":
                await channel.put_segment(Upload("0" * 64, len(COMPRESSIBLE), "agent"), iterate_chunks(COMPRESSIBLE))
            async with channel.get_segment("0" * 64):
                raise UnavailableError("Invalid bytes.") from InvalidRequestError()
        return "zstd" in str(builder.header.call_args_list + builder.headers.call_args_list)

    builder = Mock(build_streamed=open_response)
    for name in ("request", "bearer_auth", "header", "headers", "streamed_read_buffer_limit", "body_stream", "timeout"):
        getattr(builder, name).return_value = builder
    channel = HttpsChannel(builder, "https://hub", lambda: "token")
    with getattr(channel, f"_{direction}_meter").measure_transfer() as transfer:
        await asyncio.sleep(10)
        transfer.decoded_length, transfer.wire_bytes, transfer.is_complete = 5_000_000, 5_000_000, True
    assert [await is_transfer_compressed() for _ in range(2)] == [True, False]
    await asyncio.sleep(601)
    assert await is_transfer_compressed()
