"""Model nodes: each executes the instructions of its own planner, and serves the requests of the others."""

import heapq
import itertools
import math
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from benchmarks.transfer_model.network import Clock, Host, send_bytes
from replayhub.transfer import events
from replayhub.transfer.blocks import create_mask
from replayhub.transfer.events import Direction, Failure, Peer, Priority
from replayhub.transfer.flow_control import REFUSAL_SECONDS
from replayhub.transfer.invariants import check_invariants
from replayhub.transfer.planner import Planner

PACING_FRACTION = 0.97
HASH_RATE = 4e9
SYNC_SECONDS = 0.05
HUB_FILL, RELAY_FILL, DOWNLOAD = range(3)  # The order in which a sender serves requests.


@dataclass(eq=False)
class Segment:
    id: str
    size: int
    publisher: "Node | None" = None
    saved_time: float = math.inf
    holders: list = field(default_factory=list)


@dataclass(eq=False)
class Exchange:
    client: "Node"
    server: "Node"
    request: events.SendRequest
    open_ids: set
    is_closed: bool = False
    is_sending: bool = False
    arrival_time: float = 0.0
    wait_seconds: float = 0.0

    @property
    def byte_count(self):
        return sum(part.stop - part.start for part in self.request.ranges)

    def close(self):
        self.is_closed = True
        self.client.exchanges.pop(self, None)
        self.server.exchanges.pop(self, None)

    def finish(self, failure=None):
        if not self.is_closed:
            self.close()
            self.client.world.counts["refusals"] += failure is Failure.BUSY
            seconds = self.client.get_round_trip_seconds(self.server) / 2
            self.client.clock.call_later(seconds, self.client.handle_response, self, failure)


def get_blocks(part):
    return create_mask(part.stop) ^ create_mask(part.start)


class World:
    def __init__(self, *, checks_invariants=False):
        self.clock, self.nodes, self.hubs, self.sites = Clock(), {}, [], []
        self.counts = Counter()
        self.checks_invariants = checks_invariants

    def add_node(self, name, region, rate, *, is_hub=False):
        node = self.nodes[name] = Node(self, name, region, rate, is_hub)
        (self.hubs if is_hub else self.sites).append(node)
        return node

    def announce_segment(self, segment):
        segment.saved_time = self.clock.now
        for node in self.nodes.values():
            seconds = node.get_round_trip_seconds(segment.holders[0]) / 2 + 0.005
            self.clock.call_later(seconds, node.start_download, segment)


class Node(Host):
    def __init__(self, world, name, region, rate, is_hub):
        super().__init__(name, region, rate)
        self.world, self.clock, self.is_hub = world, world.clock, is_hub
        self.planner = Planner(name)
        self.relays = []
        self.relay_weight = min(rate, 190e6)  # A faster relay would otherwise get most ranges of its region.
        self.is_lying = False
        self.blocks = defaultdict(int)  # By segment: the blocks that have arrived.
        self.damaged_blocks = defaultdict(int)
        self.completion_times = {}
        self.reported_peers = []
        self._waiters = defaultdict(list)
        self._second_copies = {}  # By segment: the commits that wait for it, or None once it is stored.
        self._ranges = {}  # The exchange of each range, until the planner has seen its end.
        self._turns, self._next_turns = Counter(), Counter()  # Start-time fair queueing among clients.
        self._pending_events = []
        self._wake_time = math.inf
        self._send_queue, self._send_time, self._sequence = [], 0.0, itertools.count()

    def kill(self):
        self.is_killed = self.is_frozen = True
        self.close_connections()

    def close_connections(self):
        for exchange in list(self.exchanges):
            exchange.finish(Failure.INTERRUPTED)

    def list_peers(self, nodes):
        return tuple(Peer(node.name, self.get_round_trip_seconds(node), node.relay_weight) for node in nodes)

    def rank_hubs(self, key):
        hubs = [hub for hub in self.world.hubs if hub is not self]
        offset = sum(key.encode())
        return sorted(hubs, key=lambda hub: (hub.region != self.region, (hub.region + offset) % len(self.world.hubs)))

    def start_download(self, segment):
        if (segment, Direction.DOWNLOAD) in self.planner.transfers or self in (segment.publisher, *segment.holders):
            return
        if segment not in self.completion_times:
            hubs = (
                sorted(segment.holders, key=self.rank_hubs(self.name).index)
                if self.is_hub
                else self.rank_hubs(self.name)
            )
            self._add_transfer(segment, Direction.DOWNLOAD, Priority.PREFETCH, hubs, self.list_peers(self.relays))

    def start_save(self, segment):
        segment.publisher, self.blocks[segment] = self, create_mask(segment.size)
        self._add_transfer(segment, Direction.UPLOAD, Priority.SAVE, self.rank_hubs(self.name))

    def _add_transfer(self, segment, direction, priority, hubs, relays=(), is_growing=False):
        peers = self.list_peers(hubs)
        event = events.AddTransfer(
            (segment, direction), segment.id, direction, segment.size, priority, peers, relays, is_growing=is_growing
        )
        self.submit_event(event)

    def submit_event(self, event):
        if not self._pending_events:
            self.clock.call_later(0, self._run_planner)
        self._pending_events.append(event)

    def _wake_planner(self, wake_time):
        if wake_time == self._wake_time:
            self._wake_time = math.inf
            self._run_planner()

    def _run_planner(self):
        if self.is_frozen:
            return
        pending_events, self._pending_events = self._pending_events, []
        start_time = time.thread_time()
        instructions = self.planner.handle_events(self.clock.now, pending_events)
        self.world.counts["planner_seconds"] += time.thread_time() - start_time
        if self.world.checks_invariants:
            check_invariants(self.planner)
        for instruction in instructions:
            self._execute_instruction(instruction)
        for event in pending_events:
            self._ranges.pop(getattr(event, "range_id", None), None)
        if self.planner.wake_time < self._wake_time:
            self._wake_time = self.planner.wake_time
            self.clock.call_at(self._wake_time, self._wake_planner, self._wake_time)

    def _execute_instruction(self, instruction):
        match instruction:
            case events.SendRequest(peer=peer, ranges=ranges):
                server = self.world.nodes[peer]
                exchange = Exchange(self, server, instruction, {part.id for part in ranges})
                self.exchanges[exchange] = server.exchanges[exchange] = None
                self._ranges.update((part.id, exchange) for part in ranges)
                self.world.counts.update(requests=1, ranges=len(ranges))
                self.clock.call_later(self.get_round_trip_seconds(server) / 2, server.handle_request, exchange)
            case events.CancelRange(range_id=range_id):
                exchange = self._ranges.pop(range_id)
                exchange.open_ids.remove(range_id)
                self.world.counts["cancellations"] += 1
                if not exchange.open_ids:
                    self.clock.call_later(self.get_round_trip_seconds(exchange.server) / 2, exchange.close)
            case events.WriteRange(key=(segment, _)):
                blocks, sender = get_blocks(instruction), self._ranges[instruction.range_id].server
                damaged = blocks if sender.is_lying else blocks & sender.damaged_blocks[segment]
                self.damaged_blocks[segment] = self.damaged_blocks[segment] & ~blocks | damaged
                self._store_blocks(segment, blocks)
            case events.VerifyFile(key=(segment, _) as key):
                event = events.FileVerified(key, not self.damaged_blocks[segment])
                self.clock.call_later(segment.size / HASH_RATE, self.submit_event, event)
            case events.ReportCorruption(peer=peer):
                self.reported_peers.append(peer)
            case events.EndTransfer(key=(segment, direction), version=version):
                self._end_transfer(segment, direction, version)

    def _end_transfer(self, segment, direction, version):
        if not version:
            self.world.counts["failed_transfers"] += 1
            if direction is Direction.DOWNLOAD:
                self.clock.call_later(0.5, self.start_download, segment)
            elif not self.is_hub:
                self.clock.call_later(0.5, self.start_save, segment)
        elif direction is Direction.DOWNLOAD:
            self.completion_times[segment] = self.clock.now
        elif self.is_hub:
            commits, self._second_copies[segment] = self._second_copies[segment], None
            if segment.saved_time == math.inf:
                segment.holders = [self, self.world.nodes[version.tag]]
                self.world.announce_segment(segment)
            for finish_commit in commits:
                finish_commit()
        else:
            self.completion_times[segment] = self.clock.now

    def handle_response(self, exchange, failure):
        for part in exchange.request.ranges:
            if part.id in exchange.open_ids:
                segment, _ = part.key
                version = events.Version(segment.id, segment.size)
                completion = events.RangeCompleted(part.id, version, exchange.wait_seconds)
                self.submit_event(events.RangeFailed(part.id, failure) if failure else completion)

    def _store_blocks(self, segment, blocks):
        self.blocks[segment] |= blocks
        for blocks, callback in self._waiters.pop(segment, ()):
            self._wait_for_blocks(segment, blocks, callback)

    def _wait_for_blocks(self, segment, blocks, callback):
        if blocks & ~self.blocks[segment]:
            self._waiters[segment].append((blocks, callback))
        else:
            callback()

    def handle_request(self, exchange):
        if self.is_killed:
            exchange.finish(Failure.INTERRUPTED)
        elif self.is_frozen:
            pass
        elif exchange.request.direction is Direction.UPLOAD:
            self._receive_upload(exchange)
        elif not self.is_hub and self.planner.queues[Direction.UPLOAD]:
            exchange.finish(Failure.BUSY)  # A relay's own save comes first.
        else:
            if not exchange.client.is_hub:
                self.clock.call_later(REFUSAL_SECONDS, self._refuse_unless_sending, exchange)
            part, start_time = exchange.request.ranges[-1], self.clock.now
            self._wait_for_blocks(part.key[0], get_blocks(part), lambda: self._queue_response(exchange, start_time))

    def _refuse_unless_sending(self, exchange):
        if not exchange.is_sending and not self.is_frozen:
            exchange.finish(Failure.BUSY)

    def _queue_response(self, exchange, start_time):
        exchange.arrival_time = start_time
        priority = HUB_FILL if exchange.client.is_hub else RELAY_FILL if exchange.request.is_relay_fill else DOWNLOAD
        if not self._send_queue:
            self.clock.call_at(max(self.clock.now, self._send_time), self._send_next_response)
        turn = max(self._turns[priority], self._next_turns[priority, exchange.client])
        self._next_turns[priority, exchange.client] = turn + exchange.byte_count
        heapq.heappush(self._send_queue, (priority, turn, next(self._sequence), exchange))

    def _send_next_response(self):
        """An ideal pacer: it knows the link's rate, and leaves room for this node's uploads."""
        priority, self._turns[priority], _, exchange = heapq.heappop(self._send_queue)
        if not exchange.is_closed:
            exchange.is_sending, exchange.wait_seconds = True, self.clock.now - exchange.arrival_time
            self._charge_pacer(exchange.byte_count)
            send_bytes(self.clock, exchange, self, exchange.client, exchange.byte_count, exchange.finish)
        if self._send_queue:
            self.clock.call_at(max(self.clock.now, self._send_time), self._send_next_response)

    def _charge_pacer(self, byte_count):
        self._send_time = max(self.clock.now, self._send_time) + byte_count / self.egress.rate / PACING_FRACTION

    def _receive_upload(self, exchange):
        [part] = exchange.request.ranges
        segment, client = part.key[0], exchange.client

        def finish_commit():
            self.clock.call_later(SYNC_SECONDS * client.is_hub, lambda: self.is_frozen or exchange.finish())

        def store_range():
            self._store_blocks(segment, get_blocks(part))
            if not client.is_hub:
                if segment not in self._second_copies:
                    self._second_copies[segment] = []
                    suspects = client.planner.list_suspects(Direction.UPLOAD)
                    hubs = sorted(self.rank_hubs(segment.id), key=lambda hub: hub.name in suspects)
                    self._add_transfer(segment, Direction.UPLOAD, Priority.SAVE, hubs, is_growing=True)
                self.submit_event(events.RangeReadable(part.key, part.start, part.stop))
            if part.stop - part.start not in (0, segment.size):
                exchange.finish()
            elif client.is_hub or self._second_copies[segment] is None:
                finish_commit()
            else:
                self._second_copies[segment].append(finish_commit)

        client._charge_pacer(part.stop - part.start)
        send_bytes(self.clock, exchange, client, self, part.stop - part.start, store_range)
