"""Shares the link of a hub or relay among its responses, and keeps the queue in front of its uploads short (R18).

A response takes a *turn* for each range, or for each TURN_BYTES of a stream. Turns are granted while the bytes that
clients have not acknowledged fit in a window, so the link sets the pace, and the backlog waits here, where it can be
ordered and refused (journal/send-window.md).
"""

import asyncio
import contextlib
import math
from collections import Counter, deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple, NoReturn

from replayhub.concurrency import Signal, get_time
from replayhub.errors import BusyError
from replayhub.store.volume import Chunk
from replayhub.transfer.events import Priority
from replayhub.transfer.flow_control import BLOCK_BYTES, LONG_RANGE_BYTES, RANGE_BYTES, REFUSAL_SECONDS
from replayhub.transport.service import Principal, ReadRequest, SegmentSource
from replayhub.transport.upload_pause import UploadPause

# A client's share of a full link is proportional to its weight. So a false claim gains a bounded share.
WEIGHTS = {
    Priority.SAVE: 64,
    Priority.RESTORATION: 64,
    Priority.PULL: 16,
    Priority.LATE_PREFETCH: 4,
    Priority.PREFETCH: 1,
    Priority.MOVE: 0.5,
}
RELAY_FILL_WEIGHT = 32
TURN_BYTES = RANGE_BYTES
MIN_WINDOW_BYTES = RANGE_BYTES
SLOW_LINK_WINDOW_BYTES = 2 * BLOCK_BYTES  # The minimum instead while second copies are slow: 20 ms at 50 Mbit/s.
INITIAL_WINDOW_BYTES = 16 * RANGE_BYTES  # 80 ms at 3.4 Gbit/s.
MAX_WINDOW_BYTES = 128 * RANGE_BYTES
# A client fills at most this part of the window, so a slow one leaves room. Beyond it, it yields to every other.
MAX_CLIENT_FRACTION = 1 / 3
MAX_UPLOAD_FRACTION = 1 / 2  # Of the window. Uploads to a frozen hub then leave room.
STALL_SECONDS = 0.5  # A response counts with at most what it delivers in this time, because it uses no more link.
GRACE_SECONDS = 0.05  # Until then, its rate is unknown.
POLL_SECONDS = 0.008
MAX_UNPOLLED_COUNT = 64
MAX_BURST_SECONDS = 0.01
TURNS_PER_ITERATION = 4  # Few, which keeps the event loop's iterations short for every other request.


@contextlib.asynccontextmanager
async def refuse_when_late(request: ReadRequest) -> AsyncIterator[None]:
    """Raise BusyError if the body still waits REFUSAL_SECONDS after the arrival of a range. Other requests wait on."""
    if request.range_time is None:
        yield
        return
    try:
        async with asyncio.timeout_at(request.range_time + REFUSAL_SECONDS):
            yield
    except TimeoutError:
        raise BusyError(f"The range cannot start within {REFUSAL_SECONDS} s. Retry, or use another node.") from None


@dataclass(eq=False, slots=True)
class _Response:
    client: str
    weight: float
    count_delivered_bytes: Callable[[], float]
    granted_bytes: int = 0
    delivered_bytes: float = 0  # At the latest poll.
    progress_time: float = 0.0
    turn_time: float = 0.0
    turn_offset: float = 0  # `delivered_bytes` at `turn_time`.

    def estimate_charge(self, now: float) -> int:
        remaining_bytes, seconds = self.granted_bytes - self.delivered_bytes, max(GRACE_SECONDS, now - self.turn_time)
        usage = (self.delivered_bytes - self.turn_offset) * STALL_SECONDS + remaining_bytes * GRACE_SECONDS
        return round(min(remaining_bytes, usage / seconds))


class _Turn(NamedTuple):
    response: _Response
    byte_count: int
    granted: "asyncio.Future[None]"


@dataclass(eq=False, slots=True)
class _Flow:
    """The turns of one client at one weight, in self-clocked fair queueing."""

    start_tag: float
    turns: deque[_Turn] = field(default_factory=deque)

    def get_finish_tag(self) -> float:
        return self.start_tag + self.turns[0].byte_count / self.turns[0].response.weight


class SendScheduler:
    """Run `grant_turns` in the background. `rate_limit`, in bytes per second, applies in addition to the window.

    A `WindowController` adapts `window_bytes` to the link. The node's own uploads, such as second copies, wait for no
    turn, but the bytes that `count_upload_bytes` reports take their room in the window.
    """

    def __init__(self, rate_limit: float = math.inf, count_upload_bytes: Callable[[], int] = lambda: 0) -> None:
        self.window_bytes: float = INITIAL_WINDOW_BYTES
        self.delivered_bytes = 0.0
        self.blocked_count = 0  # How often a turn has had to wait for the window.
        self.upload_count = 0
        self._rate_limit = rate_limit
        self._count_upload_bytes = count_upload_bytes
        self._send_time = -math.inf  # The earliest time at which `rate_limit` allows a turn.
        self._flows: dict[tuple[str, float], _Flow] = {}
        self._refused_tags: dict[tuple[str, float], float] = {}  # The start tags of flows whose last turn was refused.
        self._virtual_time = 0.0
        self._charged: dict[_Response, None] = {}
        self._charged_bytes: Counter[str] = Counter()  # By client. Between polls, it is an upper bound.
        self._poll_time = -math.inf
        self._upload_pause = UploadPause()
        self._queued = Signal()
        self._granted = Signal()

    def schedule_response(self, principal: Principal, request: ReadRequest, source: SegmentSource) -> SegmentSource:
        """Return `source` with waits for its turns, and with a refusal for a range that cannot start in time."""
        response = _Response(principal.name, _get_weight(principal, request), request.start_delivery_count())

        async def prepare_range(start: int, stop: int) -> float:
            async with refuse_when_late(request):
                await source.prepare_range(start, stop)
                await self._wait_for_turn(response, stop - start if stop - start <= LONG_RANGE_BYTES else TURN_BYTES)
            return 0.0 if request.range_time is None else get_time() - request.range_time

        async def locate_range(start: int, stop: int) -> str | None:
            if response.granted_bytes < stop - start:
                await self._wait_for_turn(response, stop - start - response.granted_bytes)
            return await source.locate_range(start, stop)

        async def read_chunks(start: int, stop: int) -> AsyncGenerator[Chunk, None]:
            # The event loop copies each byte of a stream. A node's ranges cost it little, and so never pause.
            sent_bytes, is_stream = 0, not request.as_stored or stop - start > LONG_RANGE_BYTES
            async with contextlib.aclosing(source.read_chunks(start, stop)) as chunks:
                async for chunk in chunks:
                    sent_bytes += len(chunk)
                    while response.granted_bytes < sent_bytes:
                        await self._wait_for_turn(response, min(TURN_BYTES, stop - start - response.granted_bytes))
                    if is_stream:
                        if self.upload_count and self._flows:  # Under congestion, a long upload gets further pauses.
                            self._upload_pause.start_pause()
                        await self._upload_pause.wait_for_end()
                    yield chunk

        return source._replace(read_chunks=read_chunks, locate_range=locate_range, prepare_range=prepare_range)

    async def wait_for_message_turn(self, principal: Principal, request: ReadRequest, byte_count: int) -> None:
        """For a response that is already in memory."""
        response = _Response(principal.name, _get_weight(principal, request), request.start_delivery_count())
        await self._wait_for_turn(response, byte_count)

    @contextlib.contextmanager
    def prioritize_upload(self) -> Iterator[None]:
        """Streams pause for an upload to this node. A smaller window would not shorten it."""
        self.upload_count += 1
        self._upload_pause.start_pause()
        try:
            yield
        finally:
            self.upload_count -= 1
            if not self.upload_count:
                self._upload_pause.end_pause()

    def measure_backlog(self) -> float:
        """Return the bytes that count against the window, as of at most POLL_SECONDS / 2 ago."""
        if (now := get_time()) >= self._poll_time + POLL_SECONDS / 2:
            self._poll_time = now
            self._charged_bytes.clear()
            for response in list(self._charged):
                delivered_bytes = min(response.granted_bytes, count := response.count_delivered_bytes())
                if response.delivered_bytes < delivered_bytes and count < math.inf:  # Else the connection has closed.
                    self.delivered_bytes += delivered_bytes - response.delivered_bytes
                    response.delivered_bytes, response.progress_time = delivered_bytes, now
                if delivered_bytes < response.granted_bytes and now < response.progress_time + STALL_SECONDS:
                    self._charged_bytes[response.client] += response.estimate_charge(now)
                else:
                    del self._charged[response]
        return self._count_backlog()

    def get_upload_fraction(self) -> float:
        return min(MAX_UPLOAD_FRACTION, self._count_upload_bytes() / self.window_bytes)

    def _get_client_limit(self) -> float:
        return max(TURN_BYTES, MAX_CLIENT_FRACTION * self.window_bytes)

    def _count_backlog(self) -> float:
        limit_bytes = self._get_client_limit()
        upload_bytes = self.get_upload_fraction() * self.window_bytes
        return upload_bytes + sum(min(limit_bytes, byte_count) for byte_count in self._charged_bytes.values())

    async def wait_for_backlog(self, get_min_bytes: Callable[[], float]) -> None:
        await self._granted.wait_until(
            lambda: (
                self._charged_bytes.total() >= (min_bytes := get_min_bytes()) and self.measure_backlog() >= min_bytes
            )
        )

    async def grant_turns(self) -> NoReturn:
        while True:
            await self._queued.wait_until(lambda: self._flows)
            for _ in range(TURNS_PER_ITERATION):
                if (delay_seconds := self._get_delay_seconds()) or not self._flows:
                    break
                self._grant_next_turn()
            await asyncio.sleep(delay_seconds if self._flows else 0)

    def _get_delay_seconds(self) -> float:
        """Return 0 if a turn may start now, and otherwise the time until the next check."""
        if (seconds := self._send_time - get_time()) > 0:
            return max(seconds, POLL_SECONDS / 4)
        # A poll costs a system call for each response, so it waits until the upper bound could make a difference.
        poll_bytes = min(self._get_client_limit(), self.window_bytes * (1 - self.get_upload_fraction()))
        is_poll_due = self._charged_bytes.total() >= poll_bytes or len(self._charged) > MAX_UNPOLLED_COUNT
        if is_poll_due and self.measure_backlog() >= self.window_bytes:
            self.blocked_count += 1
            return POLL_SECONDS
        return 0.0

    async def _wait_for_turn(self, response: _Response, byte_count: int) -> None:
        if not self._flows and not self._get_delay_seconds():
            self._charge_turn(response, byte_count)
            return
        key = response.client, response.weight
        if key not in self._flows:
            # A refused flow keeps its position. Else a low weight, whose turn is rarely due in time, would starve.
            earliest_tag = self._virtual_time - byte_count / response.weight
            self._flows[key] = _Flow(max(earliest_tag, self._refused_tags.pop(key, self._virtual_time)))
        flow, turn = self._flows[key], _Turn(response, byte_count, asyncio.get_running_loop().create_future())
        flow.turns.append(turn)
        self._queued.notify()
        try:
            await turn.granted
        finally:
            if turn in flow.turns:
                flow.turns.remove(turn)
                if not flow.turns:
                    self._refused_tags[key] = self._flows.pop(key).start_tag

    def _grant_next_turn(self) -> None:
        def get_rank(key: tuple[str, float]) -> tuple[bool, float]:
            return self._charged_bytes[key[0]] >= limit_bytes, self._flows[key].get_finish_tag()

        limit_bytes = self._get_client_limit()
        flow = self._flows[key := min(self._flows, key=get_rank)]
        self._virtual_time = flow.start_tag = max(self._virtual_time, flow.get_finish_tag())
        turn = flow.turns.popleft()
        if not flow.turns:
            del self._flows[key]
        if not turn.granted.cancelled():
            turn.granted.set_result(None)
            self._charge_turn(turn.response, turn.byte_count)

    def _charge_turn(self, response: _Response, byte_count: int) -> None:
        response.granted_bytes += byte_count
        response.progress_time = response.turn_time = now = get_time()
        response.turn_offset = response.delivered_bytes
        self._charged[response] = None
        self._charged_bytes[response.client] += byte_count
        self._send_time = max(self._send_time, now - MAX_BURST_SECONDS) + byte_count / self._rate_limit
        self._granted.notify()


def _get_weight(principal: Principal, request: ReadRequest) -> float:
    if principal.role == "hub" and request.priority is not Priority.MOVE:  # Sites wait for the peer's cache fill.
        return WEIGHTS[Priority.RESTORATION]
    weight = max(WEIGHTS[request.priority], RELAY_FILL_WEIGHT * request.is_relay_fill)
    return weight if principal.role == "hub" else min(WEIGHTS[Priority.RESTORATION], weight * request.weight_factor)
