"""A CONNECT proxy on loopback that cuts, stalls or throttles the connections from one node to another."""

import asyncio
import contextlib
import functools
import threading
from collections import defaultdict
from collections.abc import Coroutine
from dataclasses import dataclass, field
from typing import Any, TypeVar

from replayhub.concurrency import RateLimiter
from replayhub.names import parse_address
from replayhub.transport.proxy_url import PROXY_LOOPBACK

T = TypeVar("T")

CHUNK_BYTES = 64 * 1024
STALL_POLL_SECONDS = 0.02


@dataclass
class Link:
    """The connections that one node dials to another."""

    state: str = "open"  # "cut" resets connections. "stalled" keeps them open and forwards nothing.
    bytes_per_second: float | None = None  # For each connection and direction.
    shared_limiter: RateLimiter | None = None  # For all connections and both directions together.
    forwarded_bytes: int = 0
    transports: set[asyncio.WriteTransport] = field(default_factory=set)


class FaultProxy:
    """Each client node gets its own port, which identifies it. Only `node_names_by_address` can be dialled."""

    def __init__(self) -> None:
        self.node_names_by_address: dict[str, str] = {}
        self.links: dict[tuple[str, str], Link] = defaultdict(Link)  # By (client name, server name).
        self._servers: dict[str, asyncio.Server] = {}
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def get_url(self, client_name: str) -> str:
        if client_name not in self._servers:
            handler = functools.partial(self._handle_connection, client_name)
            self._servers[client_name] = self._run_coroutine(asyncio.start_server(handler, "127.0.0.1", 0))
        return f"http://127.0.0.1:{self._servers[client_name].sockets[0].getsockname()[1]}"

    def register_node(self, name: str, node_url: str) -> dict[str, str]:
        """Let other nodes dial `node_url`, and return the environment variables with which this node uses the proxy."""
        self.node_names_by_address[node_url.removeprefix("https://")] = name
        return {"HTTPS_PROXY": self.get_url(name), "NO_PROXY": PROXY_LOOPBACK}

    def configure_link(
        self, client_name: str, server_name: str, state: str = "open", bytes_per_second: float | None = None
    ) -> None:
        async def apply_configuration() -> None:
            link = self.links[client_name, server_name]
            link.state, link.bytes_per_second, link.shared_limiter = state, bytes_per_second, None
            if state == "cut":
                for transport in link.transports:
                    transport.abort()

        self._run_coroutine(apply_configuration())

    def limit_total_rate(self, client_name: str, server_name: str, bytes_per_second: float) -> None:
        self.links[client_name, server_name].shared_limiter = RateLimiter(bytes_per_second)

    def close(self) -> None:
        async def close_connections() -> None:
            for server in self._servers.values():
                server.close()
            while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)

        self._run_coroutine(close_connections())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _handle_connection(
        self, client_name: str, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.ExitStack() as stack:
            stack.callback(client_writer.close)
            address = (await client_reader.readuntil(b"\r\n\r\n")).split()[1].decode()
            link = self.links[client_name, self.node_names_by_address[address]]
            await _wait_until_open(link)
            server_reader, server_writer = await asyncio.open_connection(*parse_address(address))
            stack.callback(server_writer.close)
            for transport in (client_writer.transport, server_writer.transport):
                link.transports.add(transport)
                stack.callback(link.transports.discard, transport)
            client_writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                _forward_bytes(link, client_reader, server_writer), _forward_bytes(link, server_reader, client_writer)
            )


async def _wait_until_open(link: Link) -> None:
    while link.state == "stalled":
        await asyncio.sleep(STALL_POLL_SECONDS)
    if link.state == "cut":
        raise ConnectionResetError


async def _forward_bytes(link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while chunk := await reader.read(CHUNK_BYTES):
            if link.bytes_per_second:
                await asyncio.sleep(len(chunk) / link.bytes_per_second)
            if link.shared_limiter:
                await link.shared_limiter.consume(len(chunk))
            await _wait_until_open(link)
            link.forwarded_bytes += len(chunk)
            writer.write(chunk)
            await writer.drain()
        await _wait_until_open(link)  # A stalled link does not deliver the end of the stream either.
