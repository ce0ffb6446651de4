"""Connects a transfer planner to the event loop's clock."""

import asyncio
import math
from collections.abc import Callable

from replayhub.concurrency import get_time
from replayhub.errors import OverloadedError, ReplayHubError, UnreachableError
from replayhub.transfer.events import Event, Failure, Instruction
from replayhub.transfer.planner import Planner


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

    def submit_soon(self, event: Event) -> None:
        """Submit `event` together with the others of this iteration of the event loop, and before any later one."""
        if not self._pending_events:
            asyncio.get_running_loop().call_soon(self.submit_events)
        self._pending_events.append(event)

    def submit_events(self, *new_events: Event) -> None:
        events, self._pending_events = [*self._pending_events, *new_events], []
        for instruction in self.planner.handle_events(get_time(), events):
            self._execute_instruction(instruction)
        if self._timer:
            self._timer.cancel()
        if self.planner.transfers and self.planner.wake_time < math.inf:
            self._timer = asyncio.get_running_loop().call_at(self.planner.wake_time, self.submit_events)
