"""Where the time of a publication or a pull went."""

import time
from collections.abc import Iterable

import msgspec


class Timings(msgspec.Struct, frozen=True):
    """Stages do not overlap, so they add up to the whole duration."""

    seconds: dict[str, float]  # By stage.
    nodes: dict[str, list[str]]  # For the stages that involved other nodes than the agent's site, their names.

    @property
    def total_seconds(self) -> float:
        return sum(self.seconds.values())

    def __str__(self) -> str:
        stages = [
            f"{stage} {seconds:.3f} s" + (f" ({', '.join(self.nodes[stage])})" if stage in self.nodes else "")
            for stage, seconds in self.seconds.items()
        ]
        return f"{self.total_seconds:.3f} s: {', '.join(stages)}"


class StageTimer:
    """Charges each moment between the first `start_stage` and `stop` to one stage."""

    def __init__(self, stages: Iterable[str]) -> None:
        self._seconds = dict.fromkeys(stages, 0.0)
        self._nodes: dict[str, list[str]] = {}
        self._stage: str | None = None
        self._start_time = 0.0
        self._is_stopped = False

    def start_stage(self, stage: str) -> None:
        now = time.perf_counter()
        if self._stage and not self._is_stopped:
            self._seconds[self._stage] += now - self._start_time
        self._stage, self._start_time = stage, now

    def stop(self) -> None:
        self.start_stage(self._stage or "")
        self._is_stopped = True

    def reassign_seconds(self, stage: str, seconds: float, node_names: Iterable[str] = ()) -> None:
        """Charge `seconds` of the running stage to `stage` instead, because a node has reported them."""
        seconds = min(seconds, time.perf_counter() - self._start_time)
        self._seconds[stage] += seconds
        self._start_time += seconds
        if names := sorted({*self._nodes.get(stage, ()), *node_names}):
            self._nodes = self._nodes | {stage: names}

    def get_timings(self) -> Timings:
        """The running stage counts only up to its latest start."""
        return Timings(dict(self._seconds), dict(self._nodes))
