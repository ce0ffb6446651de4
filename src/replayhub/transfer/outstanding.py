"""Starts and ends a node's outstanding ranges, keeps the windows' byte counts, and collects the instructions."""

import itertools
import math

from replayhub.transfer.blocks import get_offsets, split_runs
from replayhub.transfer.events import (
    CancelRange,
    Direction,
    Instruction,
    Range,
    SendRequest,
    Version,
    WriteRange,
)
from replayhub.transfer.flow_control import (
    Link,
    Route,
)
from replayhub.transfer.state import Attempt, Request, Transfer

MAX_BATCH_LENGTH = 256  # Bounds the work that one request asks of a hub.


class OutstandingRanges:
    def __init__(self, links: dict[Direction, Link], queues: dict[Direction, list[Transfer]]) -> None:
        self.links = links
        self.queues = queues
        self.attempts: dict[int, Attempt] = {}
        self.ids = itertools.count()
        self.now = -math.inf
        self.wake_time = math.inf
        self.instructions: list[Instruction] = []
        self.batches: dict[tuple[Route, int], tuple[Request, SendRequest]] = {}  # By route and priority.
        self.changed: dict[Transfer, None] = {}  # The transfers whose plan is outdated.
        self._started: list[Attempt] = []  # In this step.

    def begin_step(self, now: float) -> None:
        self.now, self.wake_time = now, math.inf

    def end_step(self) -> list[Instruction]:
        for attempt in self._started:  # The ranges of one step share the link, whatever their order.
            attempt.link_bytes = max(attempt.link_bytes, self.links[attempt.transfer.direction].outstanding_bytes)
        self._started.clear()
        instructions, self.instructions = self.instructions, []
        self.batches.clear()
        return instructions

    def start_attempt(
        self, transfer: Transfer, route: Route, blocks: int, *, is_probe: bool = False, rival: Attempt | None = None
    ) -> None:
        link, now, size = self.links[transfer.direction], self.now, transfer.leader.version.size
        start, stop = get_offsets(blocks, size) if blocks else (size, size)
        if rival and rival.transfer is transfer and rival.blocks == blocks:
            start, stop = rival.stop - rival.byte_count, rival.stop
        if not (batch := self.find_batch(transfer, route)):
            is_relay_fill = bool(blocks & transfer.own_blocks)
            batch = Request(), SendRequest(route.peer, transfer.direction, transfer.priority, [], is_relay_fill)
            route.request_count += 1
            self.instructions.append(batch[1])
            if transfer.is_small:
                self.batches[route, transfer.priority] = batch
        request, instruction = batch
        request.range_count += 1
        request.byte_count += stop - start
        route.outstanding_bytes += stop - start
        link.record_request(now, stop - start)
        if transfer.is_large:
            link.overtaking_bytes = 0
        is_commit = transfer.is_upload and stop - start in (0, size)
        timeout_seconds = transfer.get_timeout_seconds(link, route, stop - start, rival, now) + route.wait_seconds
        attempt = Attempt(
            id=next(self.ids),
            transfer=transfer,
            route=route,
            request=request,
            blocks=blocks,
            stop=stop,
            byte_count=stop - start,
            start_time=now,
            deadline=now + route.round_trip_seconds + timeout_seconds,
            is_probe=is_probe,
            is_commit=is_commit,
            rival=rival,
            route_bytes=route.outstanding_bytes,
            link_bytes=link.outstanding_bytes,
            request_count=route.request_count,
        )
        self.attempts[attempt.id] = transfer.attempts[attempt.id] = attempt
        self._started.append(attempt)
        instruction.ranges.append(Range(attempt.id, transfer.key, start, stop))
        self.wake_at(attempt.deadline)
        if not is_probe:
            transfer.unassigned &= ~blocks

    def remove_attempt(self, attempt: Attempt) -> None:
        del self.attempts[attempt.id], attempt.transfer.attempts[attempt.id]
        self.links[attempt.transfer.direction].outstanding_bytes -= attempt.byte_count
        attempt.route.outstanding_bytes -= attempt.byte_count
        attempt.request.range_count -= 1
        attempt.route.request_count -= not attempt.request.range_count
        self.changed[attempt.transfer] = None

    def cancel_attempt(self, attempt: Attempt) -> None:
        self.remove_attempt(attempt)
        self.instructions.append(CancelRange(attempt.id))

    def interrupt_attempt(self, attempt: Attempt) -> None:
        self.accept_received_blocks(attempt)
        self.cancel_attempt(attempt)

    def accept_received_blocks(self, attempt: Attempt) -> None:
        if attempt.received_version:
            self.accept_blocks(attempt, attempt.received_version, attempt.received_blocks)

    def accept_blocks(self, attempt: Attempt, version: Version, blocks: int) -> bool:
        """Return whether any of `blocks` was needed."""
        transfer, route = attempt.transfer, attempt.route
        assembly = transfer.record_version(route, version)
        blocks &= assembly.missing
        if not blocks or not transfer.can_serve(route, assembly):
            return False
        assembly.missing ^= blocks
        assembly.sent_blocks[route] = assembly.sent_blocks.get(route, 0) | blocks
        transfer.failure_counts.clear()
        if not transfer.is_upload:
            for run in split_runs(blocks):
                self.instructions.append(WriteRange(attempt.id, transfer.key, version, *get_offsets(run, version.size)))
        return True

    def find_batch(self, transfer: Transfer, route: Route) -> tuple[Request, SendRequest] | None:
        batch = self.batches.get((route, transfer.priority)) if transfer.is_small else None
        if batch and batch[0].range_count < MAX_BATCH_LENGTH and route.outstanding_bytes < route.window_bytes:
            return batch if batch[0].byte_count < self.links[transfer.direction].get_range_bytes() else None
        return None

    def set_suspicion(self, route: Route, direction: Direction, is_suspect: bool) -> None:
        if route.is_suspect != is_suspect:
            if is_suspect:
                route.mark_suspect(self.now)
            else:
                route.clear_suspicion()
            self.changed.update(dict.fromkeys(self.queues[direction]))

    def wake_at(self, time: float) -> None:
        if self.now < time < self.wake_time:
            self.wake_time = time
