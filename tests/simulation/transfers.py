"""Carries the bodies of uploads and downloads in pieces, over links of limited rate and with backpressure."""

import functools
import math
from dataclasses import dataclass

from replayhub.concurrency import Signal
from replayhub.errors import UnreachableError

TRANSFER_TIMEOUT_SECONDS = 30.0
RETRANSMISSION_SECONDS = 0.5
_END, _RESET = object(), object()


@dataclass
class Link:
    """One direction of a machine's network interface. Its transfers share it, piece by piece."""

    bytes_per_second: float = math.inf
    slowdown_factor: float = 1.0
    idle_time: float = 0.0

    def reserve_time(self, start_time, byte_count):
        """Return the time at which `byte_count` bytes that are queued at `start_time` have passed."""
        self.idle_time = max(self.idle_time, start_time) + byte_count * self.slowdown_factor / self.bytes_per_second
        return self.idle_time


class Body:
    """The bytes that one connection carries from the machine `sender` to the machine `receiver`.

    As with TCP, pieces arrive in order, a partition delays them, and the sender waits while the window is full.
    """

    def __init__(self, world, sender, receiver, length):
        self._world = world
        self._network = network = world.network
        self._pair = sender, receiver
        self._generator = generator = world.get_generator("bodies", sender, receiver)
        self._length = length
        self._window_bytes = network.piece_bytes * generator.choice([1, 3, 100])
        self._reset_offset = generator.randint(0, length)
        if not network.inject_fault("transfer interrupted", generator):
            self._reset_offset = math.inf
        self._pieces = []  # All that were sent, because the receiver of a duplicated request reads them again.
        self._transmitted_count = self._arrived_count = self._sent_bytes = self._read_bytes = 0
        self._arrival_time = 0.0
        self._is_transmitting = self._is_closed = False
        self._changed = Signal()

    async def send_chunks(self, process, chunks):
        """Send until `chunks` end or the connection does. An exception or a cancellation resets the connection."""
        terminator = _RESET
        try:
            async for chunk in chunks:
                remainder = bytes(chunk)
                while remainder:
                    has_space = await self._changed.wait_until(self._can_send, TRANSFER_TIMEOUT_SECONDS)
                    process.check_alive()
                    if self._is_closed or not has_space or self._sent_bytes >= self._reset_offset:
                        return
                    piece_bytes = round(self._network.piece_bytes * self._generator.uniform(0.5, 1.5))
                    piece, remainder = remainder[:piece_bytes], remainder[piece_bytes:]
                    self._sent_bytes += len(piece)
                    self._send_piece(piece)
            terminator = _END
        finally:
            self._send_piece(terminator)

    def count_delivered_bytes(self):
        """Return what TCP would have acknowledged."""
        if self._is_closed:
            return math.inf
        return sum(len(piece) for piece in self._pieces[: self._arrived_count] if isinstance(piece, bytes))

    def _can_send(self):
        return self._is_closed or self._sent_bytes - self._read_bytes < self._window_bytes

    def _send_piece(self, piece):
        self._pieces.append(piece)
        if not self._is_transmitting:
            self._transmit_pieces()

    def _transmit_pieces(self):
        """Occupy the links with one piece at a time, so that a closed connection leaves no backlog on them."""
        now = end_time = self._world.loop.time()
        while end_time == now and self._transmitted_count < len(self._pieces):
            if self._is_closed:
                self._pieces[self._transmitted_count :] = [_RESET]
            piece = self._pieces[self._transmitted_count]
            self._transmitted_count += 1
            end_time = self._network.reserve_links(*self._pair, len(piece) if isinstance(piece, bytes) else 0)
            self._arrival_time = max(self._arrival_time, end_time + self._network.draw_latency(self._generator))
            deliver = functools.partial(self._deliver_pieces, self._transmitted_count, now)
            self._world.schedule(self._arrival_time - now, deliver)
        self._is_transmitting = end_time > now
        if self._is_transmitting:
            self._world.schedule(end_time - now, self._transmit_pieces)

    def _deliver_pieces(self, piece_count, send_time):
        now = self._world.loop.time()
        if self._pair not in self._network.dropped_pairs:
            self._arrived_count = max(self._arrived_count, piece_count)
            self._changed.notify()
        elif now < send_time + TRANSFER_TIMEOUT_SECONDS:
            self._world.schedule(RETRANSMISSION_SECONDS, lambda: self._deliver_pieces(piece_count, send_time))

    async def read_chunks(self):
        """Yield the pieces as they arrive. As in HTTP, a body that has reached its length is complete."""
        index = offset = 0
        while True:
            if index >= self._arrived_count and not await self._changed.wait_until(
                lambda index=index: index < self._arrived_count, TRANSFER_TIMEOUT_SECONDS
            ):
                raise UnreachableError("The simulated connection timed out.")
            piece = self._pieces[index]
            if piece is _END or (piece is _RESET and offset == self._length):
                return
            if piece is _RESET:
                raise UnreachableError("The simulated connection was reset.")
            index, offset = index + 1, offset + len(piece)
            self._read_bytes = max(self._read_bytes, offset)
            self._changed.notify()
            yield piece

    def close(self):
        """Tell the sender that the receiver has closed the connection."""

        def stop_sender():
            self._is_closed = True
            self._changed.notify()

        self._network.send_packet(*self._pair[::-1], stop_sender)
