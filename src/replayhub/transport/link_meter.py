"""Measures a link, so that the HTTP client can choose its timeouts and read sizes."""

import collections
import contextlib
from collections.abc import AsyncIterator, Iterator

from replayhub.concurrency import get_time
from replayhub.errors import UnreachableError
from replayhub.store.volume import Chunk

MIN_MEASURED_BYTES = 1_000_000  # The duration of a smaller transfer is mostly latency.
MEASURED_TRANSFER_COUNT = 4
CLOCK_RESOLUTION_SECONDS = 0.001


class Transfer:
    def __init__(self) -> None:
        self.transferred_bytes = 0

    async def count_chunks(self, chunks: AsyncIterator[Chunk]) -> AsyncIterator[Chunk]:
        async for chunk in chunks:
            self.transferred_bytes += len(chunk)
            yield chunk


class LinkMeter:
    """The throughput of the latest transfers in one direction of one link."""

    def __init__(self) -> None:
        self._rates: collections.deque[float] = collections.deque(maxlen=MEASURED_TRANSFER_COUNT)

    @property
    def min_bytes_per_second(self) -> float:
        return min(self._rates, default=0.0)

    @contextlib.contextmanager
    def measure_transfer(self) -> Iterator[Transfer]:
        transfer, start_time = Transfer(), get_time()
        try:
            yield transfer
        except UnreachableError:
            self._rates.clear()  # The link may have slowed down, so the retry gets the longest timeout.
            raise
        if transfer.transferred_bytes >= MIN_MEASURED_BYTES:
            self._rates.append(transfer.transferred_bytes / max(CLOCK_RESOLUTION_SECONDS, get_time() - start_time))
