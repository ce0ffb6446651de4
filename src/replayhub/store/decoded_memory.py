"""Keeps a site's newest segments decoded in sealed files, and passes their descriptors to agents on its host.

Every segment here is also in the cache, from which an agent can decode it. So any of them may be dropped at any time.
See journal/decoding-agents.md.
"""

import array
import asyncio
import contextlib
import io
import logging
import os
import resource
import secrets
import socket
from collections.abc import Callable, Iterable
from typing import NamedTuple

from replayhub.concurrency import BlockingRunner, get_time
from replayhub.store.host_memory import read_memory_limits
from replayhub.store.sealed_files import create_sealed_file, map_sealed_file

logger = logging.getLogger(__name__)

MIN_SEGMENT_BYTES = 4 * 10**6  # An agent decodes a smaller one in about a millisecond.
RESERVED_MEMORY_FRACTION = 0.25  # Of the host or control group. It stays available to learners and the page cache.
SPARE_MEMORY_FRACTION = 0.5  # Of what is available beyond that reserve.
MAX_DESCRIPTOR_FRACTION = 1 / 16  # Of RLIMIT_NOFILE.
MAX_AGE_SECONDS = 600.0
REQUEST_TIMEOUT_SECONDS = 0.1  # An agent then decodes the segment itself.
TOKEN_BYTES = 16


class MemoryHandle(NamedTuple):
    address: str  # Of a datagram socket in the abstract namespace. Any process on the host can send to it.
    token: str  # Only a client that the site has authorized to read the segment learns it.
    inode: int  # With `changed_ns`, it reveals a file from a process that has taken over `address`.
    changed_ns: int


class _Entry(NamedTuple):
    file: io.FileIO
    size: int
    handle: MemoryHandle
    expiry_time: float


class DecodedMemory:
    def __init__(self) -> None:
        self._max_bytes = 0.0
        self._used_bytes = 0
        self._reserved_bytes = 0  # Of the files that are being created.
        self._entries: dict[str, _Entry] = {}  # By ID, oldest first.
        self._files: dict[bytes, io.FileIO] = {}  # By token.
        self._address = f"replayhub-{secrets.token_hex(8)}"

    def list_ids(self) -> list[str]:
        return list(self._entries)

    def get_handle(self, segment_id: str) -> MemoryHandle | None:
        return self._entries[segment_id].handle if segment_id in self._entries else None

    def map_segment(self, segment_id: str) -> memoryview | None:
        with contextlib.suppress(KeyError, OSError):
            return map_sealed_file(self._entries[segment_id].file, self._entries[segment_id].size)
        return None

    async def create_file(
        self, size: int, fill_buffer: Callable[[memoryview], object], run_blocking: BlockingRunner
    ) -> io.FileIO | None:
        """Return a file for `insert`, or None if there is no memory or descriptor for it."""
        if not self.reclaim_memory(size):
            return None
        self._reserved_bytes += size
        try:
            return await run_blocking(lambda: create_sealed_file(size, fill_buffer))
        except OSError:
            return None
        finally:
            self._reserved_bytes -= size

    def insert(self, segment_id: str, file: io.FileIO) -> None:
        """Take over `file`, whose bytes have the ID."""
        self.discard([segment_id])
        status = os.fstat(file.fileno())
        handle = MemoryHandle(self._address, secrets.token_hex(TOKEN_BYTES), status.st_ino, status.st_ctime_ns)
        self._entries[segment_id] = _Entry(file, status.st_size, handle, get_time() + MAX_AGE_SECONDS)
        self._files[handle.token.encode()] = file
        self._used_bytes += status.st_size

    def discard(self, segment_ids: Iterable[str]) -> None:
        """An agent's mapping stays valid, and the kernel frees the memory after the last one."""
        for segment_id in segment_ids:
            if entry := self._entries.pop(segment_id, None):
                self._files.pop(entry.handle.token.encode()).close()
                self._used_bytes -= entry.size

    def reclaim_memory(self, size: int) -> bool:
        """Drop the expired segments, and the oldest ones until `size` more bytes fit. Return whether they do."""
        free_bytes = self._measure_capacity() - self._reserved_bytes
        max_count = MAX_DESCRIPTOR_FRACTION * resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        if does_fit := size <= free_bytes:
            free_bytes -= size
        while segment_id := next(iter(self._entries), None):
            is_expired = self._entries[segment_id].expiry_time <= get_time()
            if not is_expired and self._used_bytes <= free_bytes and len(self._entries) < max_count:
                break
            self.discard([segment_id])
        return does_fit

    def _measure_capacity(self) -> float:
        """The kernel cannot reclaim these files, so the capacity shrinks as other programs take memory."""
        try:
            spare_bytes = min(
                limit.available_bytes + self._used_bytes - RESERVED_MEMORY_FRACTION * limit.total_bytes
                for limit in read_memory_limits()
            )
        except OSError:
            return 0
        return min(self._max_bytes, SPARE_MEMORY_FRACTION * spare_bytes)

    async def serve_requests(self, max_bytes: float) -> None:
        """Answer each token with its file's descriptor, if there is one. Drop all segments when cancelled."""
        loop = asyncio.get_running_loop()
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as server:
            try:
                server.bind(f"\0{self._address}")
            except OSError as error:
                logger.warning("Cannot bind a Unix socket: %s. Each agent decodes its own segments.", error.strerror)
                return
            loop.add_reader(server.fileno(), self._answer_request, server)
            self._max_bytes = max_bytes
            try:
                await loop.create_future()
            finally:
                self._max_bytes = 0
                loop.remove_reader(server.fileno())
                self.discard(self.list_ids())

    def _answer_request(self, server: socket.socket) -> None:
        with contextlib.suppress(OSError):  # The agent may have stopped waiting.
            token, sender = server.recvfrom(2 * TOKEN_BYTES)
            descriptors = array.array("i", [self._files[token].fileno()] if token in self._files else [])
            server.sendmsg([b"\0"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, descriptors)], 0, sender)


def request_segment(handle: MemoryHandle, size: int) -> memoryview | None:
    """Map a segment from the site's memory. Return None if that has dropped it, or is on another host.

    R7: the site hashed these pages and then sealed them, so they cannot have changed.
    """
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as client:
        client.settimeout(REQUEST_TIMEOUT_SECONDS)
        client.bind("")  # Linux chooses an address.
        client.connect(f"\0{handle.address}")
        client.send(handle.token.encode())
        for _, _, data in client.recvmsg(1, socket.CMSG_LEN(4), socket.MSG_CMSG_CLOEXEC)[1]:
            for descriptor in array.array("i", data):
                with io.FileIO(descriptor) as file:
                    status = os.fstat(descriptor)
                    if (status.st_ino, status.st_ctime_ns, status.st_size) == (handle.inode, handle.changed_ns, size):
                        return map_sealed_file(file, size)
    return None
