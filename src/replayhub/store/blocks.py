"""Holds the latest bytes of a transfer in page-aligned blocks of memory, from which they are written and forwarded."""

import asyncio
import contextlib
import ctypes
import functools
import mmap
import weakref
from collections import deque
from collections.abc import Callable

from replayhub.concurrency import BlockingRunner, defer_cancellation
from replayhub.store.volume import Chunk, TemporaryFile

BLOCK_BYTES = 2 * 1024 * 1024  # One huge page.
SHARED_BLOCK_COUNT = 24
UNMAP_INTERVAL_SECONDS = 5.0

_free_mappings: deque[mmap.mmap] = deque(maxlen=SHARED_BLOCK_COUNT)


def allocate_block() -> memoryview:
    """Return BLOCK_BYTES with arbitrary content.

    A block is reused once no view of it remains, because faulting in new memory costs more than filling it.
    """
    try:
        mapping = _free_mappings.pop()
    except IndexError:
        mapping = mmap.mmap(-1, BLOCK_BYTES, mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # The kernel was built without huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE)
    owner = (ctypes.c_ubyte * BLOCK_BYTES).from_buffer(mapping)
    weakref.finalize(owner, _free_mappings.append, mapping).atexit = False
    return memoryview(owner).cast("B")


async def unmap_free_blocks() -> None:
    """Shrink the pool gradually, so that a process does not keep the memory of its largest burst."""
    while True:
        await asyncio.sleep(UNMAP_INTERVAL_SECONDS)
        with contextlib.suppress(IndexError):
            _free_mappings.popleft()


def slice_block(block: memoryview, offset: int, length: int) -> Chunk:
    """Copy a small part, because a view would keep the whole block in use for as long as its reader stalls."""
    view = block[offset : offset + length]
    return view if len(view) > BLOCK_BYTES // 4 else bytes(view)


def get_block_stop(offset: int) -> int:
    """Return the offset at which the block that contains `offset` ends."""
    return offset - offset % BLOCK_BYTES + BLOCK_BYTES


class BlockWriter:
    """Writes a file of `size` bytes, and keeps at most `get_allowance()` blocks. Other bytes are in the file."""

    def __init__(
        self, file: TemporaryFile, size: int, run_blocking: BlockingRunner, get_allowance: Callable[[], int]
    ) -> None:
        self._file = file
        self._size = size
        self._run_blocking = run_blocking
        self._get_allowance = get_allowance
        self._blocks: dict[int, memoryview] = {}  # By block index, as are the writes.
        self._writes: dict[int, asyncio.Future[None]] = {}

    @property
    def has_failed(self) -> bool:
        return any(write.done() and write.exception() for write in self._writes.values())

    def needs_commit(self, start: int) -> bool:
        """Return whether all reserved ranges must be committed before `reserve_range` is called for `start`."""
        return (
            start // BLOCK_BYTES not in self._blocks and len(self._blocks) - len(self._writes) >= self._get_allowance()
        )

    async def reserve_range(self, start: int, stop: int, first_part: memoryview) -> memoryview:
        """Return the memory for the next bytes, which lie within one block. Call `commit_range` once it is filled.

        If their `first_part` is from `allocate_block` and fills a block of the file, it is returned itself.
        """
        index, block_offset = divmod(start, BLOCK_BYTES)
        if index not in self._blocks:
            while self._writes and len(self._blocks) >= self._get_allowance():
                await asyncio.shield(self._writes[oldest_index := next(iter(self._blocks))])
                del self._blocks[oldest_index], self._writes[oldest_index]
            is_whole = len(first_part) == min(BLOCK_BYTES, self._size - index * BLOCK_BYTES)
            if is_whole and isinstance(first_part.obj, ctypes.c_ubyte * BLOCK_BYTES):
                self._blocks[index] = first_part
                return first_part
            block = allocate_block() if self._size >= BLOCK_BYTES else memoryview(bytearray(self._size))
            self._blocks[index] = block[: self._size - start]
        return self._blocks[index][block_offset:][: stop - start]

    def commit_range(self, start: int, stop: int) -> None:
        """Start the write of the block, if this range completes it."""
        if stop % BLOCK_BYTES == 0 or stop == self._size:
            index = start // BLOCK_BYTES
            write_block = functools.partial(self._file.write, index * BLOCK_BYTES, self._blocks[index])
            self._writes[index] = asyncio.ensure_future(self._run_blocking(write_block))

    def read_range(self, start: int, stop: int) -> Chunk | None:
        """Return committed bytes of one block, or None if they are only in the file."""
        index, block_offset = divmod(start, BLOCK_BYTES)
        return slice_block(self._blocks[index], block_offset, stop - start) if index in self._blocks else None

    async def wait_for_writes(self) -> None:
        """Wait for all writes, even if one fails or the caller is cancelled, so that none outlives the file."""
        await defer_cancellation(asyncio.gather(*self._writes.values(), return_exceptions=True))
        for write in self._writes.values():
            write.result()

    def release_blocks(self) -> None:
        self._blocks.clear()
