"""Connects a transfer planner to the event loop's clock."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any

from replayhub.concurrency import get_time
from replayhub.errors import OverloadedError, ReplayHubError, UnreachableError
from replayhub.transfer.events import Event, Failure, Instruction, RangeCompleted
from replayhub.transfer.planner import Planner

SLOW_TRANSFER_SECONDS = 5.0
SATURATION_SECONDS = 30.0  # On a slow link, no range may end for this long.

TaskStarter = Callable[[Coroutine[Any, Any, Any]], "asyncio.Task[Any]"]


def classify_error(error: ReplayHubError) -> Failure:
    if isinstance(error, OverloadedError):
        return Failure.BUSY
    return Failure.INTERRUPTED if isinstance(error, UnreachableError) else Failure.PERMANENT


class TransferDriver:
    """`execute_instruction` must not submit events itself: it starts a task, which does."""

    def __init__(self, node_name: str, execute_instruction: Callable[[Instruction], None]) -> None:
        self.planner = Planner(node_name)
        self._execute_instruction = execute_instruction
        self._timer: asyncio.TimerHandle | None = None
        self._pending_events: list[Event] = []
        self._saturation_end_time = -math.inf

    def is_saturated(self) -> bool:
        """Return whether a slow transfer has progressed recently. A stalled one does not occupy the link."""
        return get_time() < self._saturation_end_time

    def submit_soon(self, event: Event) -> None:
        """Submit `event` together with the others of this iteration of the event loop, and before any later one."""
        if not self._pending_events:
            asyncio.get_running_loop().call_soon(self.submit_events)
        self._pending_events.append(event)

    def submit_events(self, *new_events: Event) -> None:
        events, self._pending_events = [*self._pending_events, *new_events], []
        for event in events:
            attempt = self.planner.attempts.get(event.range_id) if isinstance(event, RangeCompleted) else None
            if attempt and get_time() - attempt.transfer.start_time > SLOW_TRANSFER_SECONDS:
                self._saturation_end_time = get_time() + SATURATION_SECONDS
        for instruction in self.planner.handle_events(get_time(), events):
            self._execute_instruction(instruction)
        if self._timer:
            self._timer.cancel()
        if self.planner.transfers and self.planner.wake_time < math.inf:
            self._timer = asyncio.get_running_loop().call_at(self.planner.wake_time, self.submit_events)
