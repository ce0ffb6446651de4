"""A `SendScheduler` on a fluid model of a link, which its connections share equally, in simulated time."""

import asyncio
import contextlib
import math
from collections import Counter
from dataclasses import dataclass, field
from types import SimpleNamespace

from replayhub.concurrency import get_time, repeat_forever
from replayhub.errors import BusyError, UnreachableError
from replayhub.node.window_control import WindowController
from replayhub.store.chunks import READ_CHUNK_BYTES
from replayhub.transfer.flow_control import RANGE_BYTES
from replayhub.transport.send_scheduler import SendScheduler
from replayhub.transport.service import Principal, ReadRequest, SegmentSource

PAYLOAD = memoryview(bytes(READ_CHUNK_BYTES))
TICK_SECONDS = 0.004
SOCKET_BUFFER_BYTES = 4_000_000
CONNECTION_QUEUE_BYTES = 1_000_000  # What a connection keeps in the queue of a full link. The rest is in its socket.


@dataclass(eq=False)
class Connection:
    client: str
    max_rate: float
    round_trip_seconds: float
    unsent_bytes: float = 0
    acknowledged_bytes: float = 0
    changed: asyncio.Event = field(default_factory=asyncio.Event)

    def acknowledge_bytes(self, byte_count):
        self.acknowledged_bytes += byte_count
        self.changed.set()

    async def wait_for_acknowledgement(self, byte_count):
        while self.acknowledged_bytes < byte_count:
            self.changed.clear()
            await self.changed.wait()


async def read_chunks(start, stop):
    for offset in range(start, stop, len(PAYLOAD)):
        yield PAYLOAD[: stop - offset]


class ModelSender:
    def __init__(self, link_rate, rate_limit=math.inf):
        self.scheduler = SendScheduler(rate_limit, lambda: self.upload_bytes)
        self.link_rate = link_rate
        self.sent_bytes = Counter()
        self.backlog_seconds = []  # At each tick: how long the link needs for the bytes in the sockets.
        self.probe_count = 0
        self.probe_delays = []  # The queue of the link, as each probe found it.
        self.upload_bytes = 0
        self.extra_delay_seconds = 0.0  # Of every acknowledgement.
        self._queue_seconds = 0.0
        self._connections = {}
        self.tasks = [asyncio.create_task(self.scheduler.grant_turns()), asyncio.create_task(self._transmit_bytes())]

    async def _transmit_bytes(self):
        def get_demand(connection):
            return min(connection.unsent_bytes, connection.max_rate * TICK_SECONDS)

        while True:
            await asyncio.sleep(TICK_SECONDS)
            budget_bytes, queued_bytes = self.link_rate * TICK_SECONDS, 0
            connections = sorted((each for each in self._connections if each.unsent_bytes), key=get_demand)
            for index, connection in enumerate(connections):
                demand = get_demand(connection)
                byte_count = round(min(demand, budget_bytes / (len(connections) - index)))
                budget_bytes -= byte_count
                connection.unsent_bytes -= byte_count
                queued_bytes += min(CONNECTION_QUEUE_BYTES, connection.unsent_bytes) if byte_count < demand - 1 else 0
                self.sent_bytes[connection.client] += byte_count
                loop = asyncio.get_running_loop()
                loop.call_later(
                    connection.round_trip_seconds + self.extra_delay_seconds, connection.acknowledge_bytes, byte_count
                )
            self._queue_seconds = queued_bytes / self.link_rate
            self.backlog_seconds.append(sum(each.unsent_bytes for each in connections) / self.link_rate)

    async def send_response(self, connection, size=RANGE_BYTES, *, role="site", is_range=True, **options):
        count_bytes, range_time = lambda: connection.acknowledged_bytes, get_time() if is_range else None
        request = ReadRequest(
            as_stored=True, range_time=range_time, start_delivery_count=lambda: count_bytes, **options
        )
        principal, written_bytes = Principal(role, connection.client), 0
        source = self.scheduler.schedule_response(principal, request, SegmentSource(size, read_chunks))
        await source.prepare_range(0, size)
        self._connections[connection] = None
        try:
            async for chunk in source.read_chunks(0, size):
                connection.unsent_bytes += len(chunk)
                written_bytes += len(chunk)
                await connection.wait_for_acknowledgement(written_bytes - SOCKET_BUFFER_BYTES)
            await connection.wait_for_acknowledgement(size)
        finally:
            del self._connections[connection]

    def start_clients(self, clients, request_count=4, max_rate=math.inf, round_trip_seconds=0.01, **options):
        """Each client keeps `request_count` requests open. `max_rate` limits each of its connections."""

        async def request_forever(client):
            while True:
                with contextlib.suppress(BusyError):
                    await self.send_response(Connection(client, max_rate, round_trip_seconds), **options)

        self.tasks += [asyncio.create_task(request_forever(client)) for client in list(clients) * request_count]

    def start_second_copies(self, request_count, round_trip_seconds):
        """Keep `request_count` ranges on their way to a peer. They wait for no turn."""

        async def upload_forever():
            self._connections[connection := Connection("peer", math.inf, round_trip_seconds)] = None
            while True:
                connection.unsent_bytes += RANGE_BYTES
                await connection.wait_for_acknowledgement(connection.acknowledged_bytes + RANGE_BYTES)

        self.upload_bytes = request_count * RANGE_BYTES
        self.tasks += [asyncio.create_task(upload_forever()) for _ in range(request_count)]

    def start_controller(self, round_trip_seconds=0.01, **options):
        """Return the peers. One whose `actual_seconds` is None refuses connections."""

        def create_peer(name):
            async def call(_request, _timeout_seconds):
                self.probe_count += 1
                if peer.actual_seconds is None:
                    raise UnreachableError("Connection refused.")
                self.probe_delays.append(self._queue_seconds)
                await asyncio.sleep(peer.actual_seconds + self._queue_seconds)

            peer = SimpleNamespace(name=name, channel=SimpleNamespace(call=call))
            peer.round_trip_seconds = peer.actual_seconds = round_trip_seconds
            return peer

        peers = [create_peer("hub-2"), create_peer("hub-3")]
        controller = WindowController(self.scheduler, lambda: peers, **options)
        self.tasks.append(asyncio.create_task(repeat_forever(controller.adjust_window)))
        return peers

    async def measure_rate(self, seconds, warm_up_seconds=0):
        await asyncio.sleep(warm_up_seconds)
        self.sent_bytes.clear()
        self.backlog_seconds.clear()
        self.probe_delays.clear()
        await asyncio.sleep(seconds)
        return self.sent_bytes.total() / seconds
