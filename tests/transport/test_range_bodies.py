"""How `BodyReader` batches the range of an upload. Granian's reader is a stub that the test feeds."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from replayhub.errors import UnreachableError
from replayhub.store.blocks import BLOCK_BYTES
from replayhub.transport import body_reader

CHUNK_BYTES = 100_000


def read_range(monkeypatch, data, start, file_size, *, chunk_seconds=0.0, sent_bytes=None):
    """Return the batches of a body whose chunks arrive `chunk_seconds` apart, and which breaks after `sent_bytes`."""
    clock = SimpleNamespace(time=0.0)
    monkeypatch.setattr(body_reader, "time", SimpleNamespace(monotonic=lambda: clock.time))
    offsets = iter(range(0, sent_bytes or len(data), CHUNK_BYTES))

    def finish_read(receive_chunk, report_error):
        clock.time += chunk_seconds
        if (offset := next(offsets, None)) is None:
            report_error()
        else:
            receive_chunk(data[offset : offset + CHUNK_BYTES], False)

    async def read_batches():
        def start_read(*callbacks):
            return asyncio.get_running_loop().call_soon(finish_read, *callbacks).cancel

        reader = SimpleNamespace(_inner=SimpleNamespace(read=start_read))
        body, batches = body_reader.BodyReader(SimpleNamespace(reader=lambda: reader), len(data)), []
        body.expect_range(start, file_size)
        while body.unread_bytes:
            batches.append(await body.read_batch(60))
        assert body.received_bytes == len(data)
        return batches

    return asyncio.run(read_batches())


@pytest.mark.parametrize(
    ("start", "length", "file_size", "uses_block"),
    [
        (BLOCK_BYTES, BLOCK_BYTES, 5 * BLOCK_BYTES, True),
        (BLOCK_BYTES, BLOCK_BYTES - 5, 2 * BLOCK_BYTES - 5, True),
        (BLOCK_BYTES, BLOCK_BYTES - 5, 5 * BLOCK_BYTES, False),
        (BLOCK_BYTES, 300_000, BLOCK_BYTES + 300_000, False),
        (4096, BLOCK_BYTES, 5 * BLOCK_BYTES, False),
    ],
)
def test_fast_range_is_one_batch(monkeypatch, start, length, file_size, uses_block):
    data = random.Random(0).randbytes(length)
    [chunks] = read_range(monkeypatch, data, start, file_size, chunk_seconds=0.005)
    assert b"".join(chunks) == data
    assert (len(chunks) == 1) == uses_block


def test_first_range_reports_its_first_chunk(monkeypatch):
    data = random.Random(1).randbytes(BLOCK_BYTES)
    assert read_range(monkeypatch, data, 0, len(data)) == [[b""], [data]]


def test_slow_range_reports_the_progress_of_each_chunk(monkeypatch):
    data = random.Random(2).randbytes(BLOCK_BYTES)
    batches = read_range(monkeypatch, data, BLOCK_BYTES, 2 * BLOCK_BYTES, chunk_seconds=1.0)
    assert batches == [[b""]] * (BLOCK_BYTES // CHUNK_BYTES) + [[data]]


def test_interrupted_range_returns_no_block(monkeypatch):
    with pytest.raises(UnreachableError, match="stopped before its end"):
        read_range(monkeypatch, bytes(BLOCK_BYTES), 0, BLOCK_BYTES, sent_bytes=5 * CHUNK_BYTES)
