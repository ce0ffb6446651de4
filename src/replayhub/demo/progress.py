"""Progress as a log of plain lines, below which a terminal also shows a live bar."""

import statistics
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, SpinnerColumn

from replayhub.demo.plan import DemoPlan
from replayhub.demo.records import Delivery, Evaluation, Exchange, History
from replayhub.learning.tasks import TASKS

MAX_LINE_INTERVAL_SECONDS = 10.0


class ProgressListener:
    """Receives the progress of a scenario. This base class ignores it."""

    def print_message(self, message: str) -> None: ...

    def print_event(self, time: float, description: str) -> None: ...

    def update_progress(self, time: float, history: History) -> None: ...


class ProgressDisplay(ProgressListener):
    def __init__(self, plan: DemoPlan) -> None:
        self._console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
        columns = (SpinnerColumn(), BarColumn(), MofNCompleteColumn(), "rounds")
        self._bar = Progress(*columns, console=self._console, transient=True, disable=not self._console.is_terminal)
        self._bar_task = self._bar.add_task("", total=sum(len(agent.round_end_times) for agent in plan.agents))
        self._line_interval_seconds = min(MAX_LINE_INTERVAL_SECONDS, plan.duration_seconds / 16)
        self._next_line_time = 0.0

    def __enter__(self) -> Self:
        self._bar.start()
        return self

    def __exit__(self, *_details: object) -> None:
        self._bar.stop()

    def print_message(self, message: str) -> None:
        self._console.print(message)

    def print_event(self, time: float, description: str) -> None:
        self._console.print(f"{time:4.0f} s  -- {description} --", style="bold yellow")

    def update_progress(self, time: float, history: History) -> None:
        round_count = len(history.get_records(Exchange))
        self._bar.update(self._bar_task, completed=round_count)
        if time < self._next_line_time:
            return
        if not self._next_line_time:
            self._console.print(f"\n{'':28}mean landmark error of all agents, in voxels", style="bold")
            self._console.print("  time  rounds  deliveries" + "".join(f"{task:>13}" for task in TASKS), style="bold")
        self._next_line_time += self._line_interval_seconds
        latest_errors = {record.agent: record.errors for record in history.get_records(Evaluation)}.values()
        cells = "".join(f"{statistics.fmean(errors[task] for errors in latest_errors):13.1f}" for task in TASKS)
        self._console.print(f"{time:4.0f} s{round_count:8,}{len(history.get_records(Delivery)):12,}{cells}")
