"""Passes the body of a publication through a Unix socket, if the agent runs on its site's host.

TLS and HTTP framing cost over ten times the CPU of this copy (journal/save-latency.md). The request itself stays HTTPS,
so the site authenticates, admits and verifies it like any other. Its header has a secret. The agent listens on an
abstract name that is derived from the secret, and sends the body only to a peer that knows it. So the site connects to
no other socket, and no other process of the host can read the body. The name includes the site's port, so a proxy
between them is not bypassed.
"""

import _thread
import asyncio
import contextlib
import hmac
import itertools
import secrets
import socket
import struct
from collections import deque
from collections.abc import AsyncGenerator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

from replayhub.errors import NotFoundError, UnreachableError
from replayhub.segment.header import MAX_HEADER_BYTES
from replayhub.store.blocks import BLOCK_BYTES, allocate_block
from replayhub.store.volume import Chunk
from replayhub.transport.service import INACTIVITY_TIMEOUT_SECONDS

LOCAL_BODY_HEADER = "replayhub-local-body"
MIN_LOCAL_BODY_BYTES = 512 * 1024  # A smaller body does not repay the socket and its threads.
READ_AHEAD_BLOCK_COUNT = 3
HANDSHAKE_TIMEOUT_SECONDS = 1.0


def _derive_proof(secret: str) -> bytes:
    return blake3(secret.encode(errors="replace"), derive_key_context="replayhub local body proof").digest()


def _derive_address(secret: str, port: int) -> str:
    return f"\0replayhub body {port} {blake3(_derive_proof(secret)).hexdigest(16)}"


def _get_marker_address(port: int) -> str:
    return f"\0replayhub marker {port}"


def create_marker(port: int) -> socket.socket:
    """Return a socket that tells agents that a node of their host uses `port`. It is only a hint, and is never read."""
    marker = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    with contextlib.suppress(OSError):  # Another node has this port on another address.
        marker.bind(_get_marker_address(port))
    return marker


def has_marker(port: int) -> bool:
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
        probe.connect(_get_marker_address(port))
        return True
    return False


def _shut_down(connection: socket.socket) -> None:
    """Unlike `close`, this wakes a thread that is blocked on `connection`."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def _set_receive_timeout(connection: socket.socket) -> None:
    """With Python's own timeout, MSG_WAITALL would have no effect, and `shutdown` would end no `accept`."""
    connection.setblocking(True)
    timeout = struct.pack("ll", *divmod(round(INACTIVITY_TIMEOUT_SECONDS * 1e6), 10**6))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)


class LocalBodySender:
    def __init__(self, chunks: Sequence[Chunk], site_port: int) -> None:
        self.secret = secrets.token_hex(16)
        self.sent_bytes = 0
        self._chunks = chunks
        self._address = _derive_address(self.secret, site_port)
        self._connection: socket.socket | None = None
        self._is_stopped = False
        self._accept_failure: str | None = None

    @contextlib.contextmanager
    def serve_body(self) -> Iterator[None]:
        """Offer the body until the context exits. Raise NotFoundError if this process cannot."""
        with contextlib.ExitStack() as stack:
            try:
                listener = stack.enter_context(socket.socket(socket.AF_UNIX))
                _set_receive_timeout(listener)  # It ends the thread if an interrupt skips `_stop_sending`.
                listener.bind(self._address)
                listener.listen()
                stack.callback(self._stop_sending, listener)
                # `threading.Thread.start` can turn a KeyboardInterrupt into a RuntimeError, or leak the body.
                _thread.start_new_thread(self._send_body, (listener,))
            except (OSError, RuntimeError) as error:
                raise NotFoundError(f"Cannot offer the body on a Unix socket: {error}.") from error
            try:
                yield
            except UnreachableError:
                if self._accept_failure:
                    raise NotFoundError(f"Cannot accept the site's connection: {self._accept_failure}.") from None
                raise

    def _stop_sending(self, listener: socket.socket) -> None:
        self._is_stopped = True
        for connection in filter(None, (listener, self._connection)):
            _shut_down(connection)

    def _send_body(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError), self._accept_site(listener) as connection:  # The site reports any failure.
            self._connection = connection
            connection.settimeout(None)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BLOCK_BYTES)
            for view in (memoryview(chunk) for chunk in self._chunks):
                for offset in range(0, len(view), BLOCK_BYTES):
                    if self._is_stopped:
                        return
                    connection.sendall(part := view[offset : offset + BLOCK_BYTES], socket.MSG_NOSIGNAL)
                    self.sent_bytes += len(part)

    def _accept_site(self, listener: socket.socket) -> socket.socket:
        proof = _derive_proof(self.secret)
        while True:
            try:
                connection, _ = listener.accept()
            except OSError as error:
                if not self._is_stopped:  # The listener may have taken the last descriptor.
                    self._accept_failure = str(error)
                    listener.close()  # The site would otherwise wait for the body until its timeout.
                raise
            connection.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
            with contextlib.suppress(OSError):
                if hmac.compare_digest(connection.recv(len(proof)), proof):
                    return connection
            connection.close()


@contextlib.contextmanager
def connect_to_sender(secret: str, own_port: int) -> Iterator[socket.socket]:
    """Raise NotFoundError if the sender is not on this host. It then repeats the request with an HTTP body."""
    with contextlib.ExitStack() as stack:
        try:
            connection = stack.enter_context(socket.socket(socket.AF_UNIX))
            connection.setblocking(False)
            connection.connect(_derive_address(secret, own_port))
            connection.send(_derive_proof(secret), socket.MSG_NOSIGNAL)
        except OSError as error:
            raise NotFoundError(f"Cannot connect to the socket of {LOCAL_BODY_HEADER}: {error.strerror}.") from error
        _set_receive_timeout(connection)
        yield connection


async def read_local_body(connection: socket.socket, size: int) -> AsyncGenerator[Chunk, None]:
    """Yield `size` bytes. The reads have their own thread, so a stalled agent delays no disk operation."""

    def read_block(length: int) -> memoryview:
        block = allocate_block()[:length]
        with contextlib.suppress(OSError):
            if connection.recv_into(block, length, socket.MSG_WAITALL) == length:
                return block
        _shut_down(connection)  # The reads that are queued then fail at once.
        return block[:0]

    loop, reads = asyncio.get_running_loop(), deque[asyncio.Future[memoryview]]()
    # The header comes first, so that the egress record is synced while the rest arrives.
    offsets = itertools.chain([0, min(size, MAX_HEADER_BYTES)], range(BLOCK_BYTES, size, BLOCK_BYTES), [size])
    lengths = (stop - start for start, stop in itertools.pairwise(offsets) if start < stop)
    with ThreadPoolExecutor(1, "local-body") as executor:
        try:
            while True:
                for length in itertools.islice(lengths, READ_AHEAD_BLOCK_COUNT - len(reads)):
                    reads.append(loop.run_in_executor(executor, read_block, length))
                if not reads:
                    return
                if not (block := await reads.popleft()):
                    raise UnreachableError("The request body stopped before its end.")
                yield block
        finally:
            _shut_down(connection)  # So the executor's exit waits for no read.
