"""Reuses zstd's contexts. Faulting in a new 40 MB window takes longer than decompressing the segment into it."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Iterator
from typing import Generic, TypeVar

import zstandard

T = TypeVar("T")

COMPRESSION_LEVEL = 1  # Levels 2 and 3 shrink replay data no further. See journal/compression.md.
WINDOW_LOG = 27  # 128 MiB, the most that the `zstd` tool accepts by default. A smaller segment needs only its size.
COMPRESSION_THREAD_COUNT = 2  # The long-range search is serial, and takes half of the time.
JOB_BYTES = 2 * 1024 * 1024
MAX_IDLE_CONTEXT_COUNT = 2
RELEASE_INTERVAL_SECONDS = 30.0
MAX_IDLE_SECONDS = 300.0  # Of the last context. It should outlast the gap between two publications of a site.


class ContextPool(Generic[T]):
    def __init__(self, create_context: Callable[[], T]) -> None:
        self._create_context = create_context
        self._idle_contexts: deque[T] = deque(maxlen=MAX_IDLE_CONTEXT_COUNT)
        self._last_use_time = 0.0

    @contextlib.contextmanager
    def acquire_context(self) -> Iterator[T]:
        """Yield a context for exclusive use. Each operation resets it, so an unfinished frame does no harm."""
        context = self._idle_contexts.pop() if self._idle_contexts else self._create_context()
        try:
            yield context
        finally:
            self._idle_contexts.append(context)
            self._last_use_time = time.monotonic()

    def release_oldest(self) -> None:
        is_in_use = time.monotonic() - self._last_use_time < MAX_IDLE_SECONDS
        if len(self._idle_contexts) > is_in_use:
            self._idle_contexts.popleft()


def create_compressor(thread_count: int = 0) -> zstandard.ZstdCompressor:
    """Long-range mode finds `observation` again in `next_observation`, tens of megabytes away."""
    parameters = zstandard.ZstdCompressionParameters.from_level(
        COMPRESSION_LEVEL, window_log=WINDOW_LOG, enable_ldm=True, threads=thread_count, job_size=JOB_BYTES
    )
    return zstandard.ZstdCompressor(compression_params=parameters)


COMPRESSORS = ContextPool(lambda: create_compressor(COMPRESSION_THREAD_COUNT))
DECOMPRESSORS = ContextPool(lambda: zstandard.ZstdDecompressor(max_window_size=1 << WINDOW_LOG))


async def release_idle_contexts() -> None:
    """Shrink the pools gradually, so that an idle process does not keep their windows."""
    while True:
        await asyncio.sleep(RELEASE_INTERVAL_SECONDS)
        COMPRESSORS.release_oldest()
        DECOMPRESSORS.release_oldest()
