"""Connects a transfer planner to the event loop's clock."""

import asyncio
import math
from collections.abc import Callable

from replayhub.concurrency import get_time
from replayhub.transfer.events import Event, Instruction
from replayhub.transfer.planner import Planner


class TransferDriver:
    """`execute_instruction` must not submit events itself: it starts a task, which does."""

    def __init__(self, node_name: str, execute_instruction: Callable[[Instruction], None]) -> None:
        self.planner = Planner(node_name)
        self._execute_instruction = execute_instruction
        self._timer: asyncio.TimerHandle | None = None

    def submit_events(self, *events: Event) -> None:
        for instruction in self.planner.handle_events(get_time(), events):
            self._execute_instruction(instruction)
        if self._timer:
            self._timer.cancel()
        if self.planner.transfers and self.planner.wake_time < math.inf:
            self._timer = asyncio.get_running_loop().call_at(self.planner.wake_time, self.submit_events)
