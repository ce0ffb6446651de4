"""The protocol of the variant `striped`, which sends one upload over several connections.

Block `i` of the segment travels in request `i % stream_count`. The receiver reads the requests' bodies in that order,
so it buffers nothing, and stores and forwards the segment as if it had arrived in one body.
"""

import asyncio
import itertools
import secrets
import urllib.parse
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from typing import Annotated

import msgspec

from replayhub.concurrency import Signal, gather_all
from replayhub.errors import InvalidRequestError, ReplayHubError, UnreachableError
from replayhub.store.volume import Chunk
from replayhub.transport.messages.base import Count, UploadResult

BLOCK_BYTES = 512 * 1024
MAX_STREAM_COUNT = 16
QUEUED_BLOCK_COUNT = 2
ARRIVAL_TIMEOUT_SECONDS = 10.0


class Stripe(msgspec.Struct, frozen=True):
    """The query parameters of one request of a striped upload."""

    transfer: Annotated[str, msgspec.Meta(max_length=32)]  # A nonce, so that two attempts never mix.
    segment_size: Count
    stream_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_STREAM_COUNT)]
    stream_index: Count

    def __post_init__(self) -> None:
        if self.stream_index >= self.stream_count:
            raise ValueError("stream_index must be less than stream_count")

    @property
    def body_size(self) -> int:
        row_count, remainder = divmod(self.segment_size, BLOCK_BYTES * self.stream_count)
        return row_count * BLOCK_BYTES + min(BLOCK_BYTES, max(0, remainder - self.stream_index * BLOCK_BYTES))

    def get_query(self) -> str:
        return urllib.parse.urlencode(msgspec.structs.asdict(self))


async def send_striped(
    chunks: AsyncIterator[Chunk],
    size: int,
    stream_count: int,
    send_stripe: Callable[[Stripe, AsyncIterator[Chunk]], Awaitable[UploadResult]],
) -> UploadResult:
    transfer = secrets.token_hex(8)
    queues = [asyncio.Queue[memoryview | None](QUEUED_BLOCK_COUNT) for _ in range(stream_count)]
    results: list[UploadResult] = []

    async def distribute_blocks() -> None:
        offset = 0
        async for chunk in chunks:
            view = memoryview(chunk)
            while part := view[: BLOCK_BYTES - offset % BLOCK_BYTES]:
                await queues[offset // BLOCK_BYTES % stream_count].put(part)
                view, offset = view[len(part) :], offset + len(part)
        for queue in queues:
            await queue.put(None)

    async def read_queue(index: int) -> AsyncIterator[Chunk]:
        while part := await queues[index].get():
            yield part

    async def send_queue(index: int) -> None:
        results.append(await send_stripe(Stripe(transfer, size, stream_count, index), read_queue(index)))

    await gather_all(distribute_blocks(), *map(send_queue, range(stream_count)))
    return results[0]


@dataclass
class _Transfer:
    bodies: dict[int, AsyncIterator[Chunk]] = field(default_factory=dict)
    is_started: bool = False
    outcome: UploadResult | ReplayHubError | None = None
    changed: Signal = field(default_factory=Signal)


class StripeAssembler:
    def __init__(self) -> None:
        self._incomplete: dict[Hashable, _Transfer] = {}

    async def receive_stripe(
        self,
        owner: Hashable,
        stripe: Stripe,
        body: AsyncIterator[Chunk],
        put_segment: Callable[[AsyncIterator[Chunk]], Awaitable[UploadResult]],
    ) -> UploadResult:
        """Join requests with the same `owner`. The last to arrive calls `put_segment`, and all share its outcome."""
        key = owner, stripe.transfer, stripe.segment_size, stripe.stream_count
        transfer = self._incomplete.setdefault(key, _Transfer())
        if transfer.bodies.setdefault(stripe.stream_index, body) is not body:
            raise InvalidRequestError(f"This transfer already has a request with stream_index {stripe.stream_index}.")
        try:
            if len(transfer.bodies) == stripe.stream_count:
                self._incomplete.pop(key).is_started = True
                transfer.outcome = await put_segment(_merge_bodies(transfer.bodies, stripe.segment_size))
            else:
                await transfer.changed.wait_until(lambda: transfer.outcome, ARRIVAL_TIMEOUT_SECONDS)
                await transfer.changed.wait_until(lambda: transfer.outcome or not transfer.is_started)
        except ReplayHubError as error:
            transfer.outcome = error
        finally:
            if self._incomplete.get(key) is transfer:
                del self._incomplete[key]
            transfer.outcome = transfer.outcome or UnreachableError("A request of the striped upload is missing.")
            transfer.changed.notify()
        if isinstance(transfer.outcome, ReplayHubError):
            raise transfer.outcome
        return transfer.outcome


async def _merge_bodies(bodies: dict[int, AsyncIterator[Chunk]], size: int) -> AsyncIterator[Chunk]:
    remainders = dict.fromkeys(bodies, memoryview(b""))
    for offset, index in zip(range(0, size, BLOCK_BYTES), itertools.cycle(sorted(bodies))):
        missing_bytes = min(BLOCK_BYTES, size - offset)
        while missing_bytes:
            while not remainders[index]:
                if (chunk := await anext(bodies[index], None)) is None:
                    raise UnreachableError(f"The body with stream_index {index} stopped before its end.")
                remainders[index] = memoryview(chunk)
            part, remainders[index] = remainders[index][:missing_bytes], remainders[index][missing_bytes:]
            missing_bytes -= len(part)
            yield part
