"""Simulated time, and links that concurrent flows share in turns of one chunk.

It has no slow start, no handshakes and no CPU limit. Packet loss appears only as a rate limit for each connection.
"""

import heapq
import itertools
import math
from dataclasses import dataclass

MAX_CHUNK_SECONDS = 0.008
MIN_CHUNK_BYTES = 16 * 1024


class Clock:
    def __init__(self):
        self.now = 0.0
        self._timers = []
        self._sequence = itertools.count()

    def call_at(self, time, callback, *arguments):
        heapq.heappush(self._timers, (time, next(self._sequence), callback, arguments))

    def call_later(self, seconds, callback, *arguments):
        self.call_at(self.now + seconds, callback, *arguments)

    def run_until(self, end_time):
        while self._timers and self._timers[0][0] <= end_time:
            self.now, _, callback, arguments = heapq.heappop(self._timers)
            callback(*arguments)
        self.now = end_time


@dataclass
class Port:
    """One direction of a host's link."""

    rate: float
    free_time: float = 0.0
    byte_count: int = 0

    def transmit_chunk(self, now, byte_count):
        self.byte_count += byte_count
        self.free_time = max(now, self.free_time) + byte_count / self.rate
        return self.free_time


class Host:
    def __init__(self, name, region, rate):
        self.name, self.region = name, region
        self.egress, self.ingress = Port(rate), Port(rate)
        self.connection_rate = math.inf
        self.is_frozen = False  # It neither sends nor receives, and its connections stay open.
        self.is_killed = False
        self.exchanges = {}  # The requests that it takes part in, as an ordered set.

    def set_rate(self, rate):
        self.egress.rate = self.ingress.rate = rate

    def get_round_trip_seconds(self, other):
        return 0.01 if self.region == other.region else 0.06


def send_bytes(clock, exchange, sender, receiver, byte_count, on_end):
    """Transmit `byte_count` bytes, unless `exchange` closes first."""
    if exchange.is_closed:
        return
    if sender.is_frozen or receiver.is_frozen:
        clock.call_later(0.1, send_bytes, clock, exchange, sender, receiver, byte_count, on_end)
    elif not byte_count:
        on_end()
    else:
        now, connection_rate = clock.now, min(sender.connection_rate, receiver.connection_rate)
        rate = min(sender.egress.rate, receiver.ingress.rate, connection_rate)
        chunk_bytes = min(byte_count, max(MIN_CHUNK_BYTES, int(rate * MAX_CHUNK_SECONDS)))
        end_time = max(
            sender.egress.transmit_chunk(now, chunk_bytes),
            receiver.ingress.transmit_chunk(now, chunk_bytes),
            now + chunk_bytes / connection_rate,
        )
        clock.call_at(end_time, send_bytes, clock, exchange, sender, receiver, byte_count - chunk_bytes, on_end)
