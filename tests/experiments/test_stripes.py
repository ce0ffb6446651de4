import asyncio
import random

import pytest

from experiments.upload_route import stripes
from experiments.upload_route.stripes import BLOCK_BYTES, Stripe, StripeAssembler, send_striped
from replayhub.errors import InvalidRequestError, StorageFullError, UnreachableError
from replayhub.transport.messages.base import UploadResult
from tests.harness.stored_files import iterate_chunks, join_chunks


async def transfer_data(data, stream_count, put_segment, size=None):
    assembler = StripeAssembler()

    async def send_stripe(stripe, body):
        content = await join_chunks(body)
        assert size or len(content) == stripe.body_size
        return await assembler.receive_stripe("site-1", stripe, iterate_chunks(content, 700_001), put_segment)

    return await send_striped(iterate_chunks(data), size or len(data), stream_count, send_stripe)


@pytest.mark.parametrize("stream_count", [1, 3, 8])
@pytest.mark.parametrize("size", [1, BLOCK_BYTES, 3 * BLOCK_BYTES - 1, 8 * BLOCK_BYTES, 9 * BLOCK_BYTES + 1])
def test_receiver_gets_the_bytes_in_order(size, stream_count):
    data, received = random.Random(size).randbytes(size), []

    async def put_segment(chunks):
        received.append(await join_chunks(chunks))
        return UploadResult("stored")

    assert asyncio.run(transfer_data(data, stream_count, put_segment)).status == "stored"
    assert received == [data]


def test_truncated_body_fails_the_upload():
    with pytest.raises(UnreachableError, match="stream_index 1 stopped"):
        asyncio.run(transfer_data(bytes(BLOCK_BYTES), 2, join_chunks, size=BLOCK_BYTES + 1))


@pytest.mark.parametrize(
    ("owner", "transfer", "stream_index", "expected"),
    [
        ("site-1", "a", 1, [StorageFullError, StorageFullError]),
        ("site-2", "a", 1, [UnreachableError, UnreachableError]),
        ("site-1", "b", 1, [UnreachableError, UnreachableError]),
        ("site-1", "a", 0, [UnreachableError, InvalidRequestError]),
    ],
)
def test_only_requests_of_one_transfer_share_an_outcome(monkeypatch, owner, transfer, stream_index, expected):
    monkeypatch.setattr(stripes, "ARRIVAL_TIMEOUT_SECONDS", 0.01)

    async def refuse_after_arrival_timeout(_chunks):
        await asyncio.sleep(0.05)
        raise StorageFullError("The disk is full.")

    async def send_requests():
        assembler = StripeAssembler()
        requests = [
            assembler.receive_stripe(name, stripe, iterate_chunks(b"x"), refuse_after_arrival_timeout)
            for name, stripe in [("site-1", Stripe("a", 1, 2, 0)), (owner, Stripe(transfer, 1, 2, stream_index))]
        ]
        return await asyncio.gather(*requests, return_exceptions=True)

    assert list(map(type, asyncio.run(send_requests()))) == expected
