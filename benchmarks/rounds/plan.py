"""Everything that the hosts of one run share. Times are seconds since the start of the load."""

from typing import Literal

import msgspec

from benchmarks.rounds.profiles import Workload

PROPAGATION_SECONDS = 5.0  # A round requires the segments saved at least this long before its end.
PLAN_FILE_NAME = "plan.json"
WARMUP_PHASE = "warmup"
HISTORY_TASK = "history"
BYTES_PER_MEGABIT = 125_000


class Node(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    host: str
    port: int
    region: str
    egress_rate: float  # In bytes a second.
    ingress_rate: float
    loss_percent: float = 0.0
    home_hub: str | None = None  # Of a site.
    relay_port: int | None = None


class Phase(msgspec.Struct, frozen=True):
    name: str
    start_time: float
    end_time: float
    rate_factor: float = 1.0


class Outage(msgspec.Struct, frozen=True):
    node: str
    start_time: float  # When the node's host kills it.
    end_time: float | None = None  # When the host starts it again.

    def contains(self, time: float) -> bool:
        return self.start_time <= time and (self.end_time is None or time < self.end_time)


class Round(msgspec.Struct, frozen=True):
    index: int
    end_time: float
    agent: str
    site: str
    phase: str
    segment_indexes: tuple[int, ...]


class Segment(msgspec.Struct, frozen=True):
    index: int
    round_index: int
    task: str
    size: int


class Plan(msgspec.Struct, kw_only=True):
    version: Literal[2] = 2
    run_id: str
    workload: Workload
    barrier_port: int
    hubs: list[Node]
    sites: list[Node]
    agent_sites: dict[str, str]
    phases: list[Phase]
    outages: list[Outage]
    rounds: list[Round]  # By end time.
    segments: list[Segment]  # In the order of their rounds.

    @property
    def nodes(self) -> list[Node]:
        return [*self.hubs, *self.sites]

    @property
    def hosts(self) -> set[str]:
        return {node.host for node in self.nodes}

    @property
    def load_seconds(self) -> float:
        return self.phases[-1].end_time

    @property
    def tasks(self) -> list[str]:
        """The tasks of the load, which exclude `HISTORY_TASK`."""
        return sorted({segment.task for segment in self.segments})

    def get_node(self, name: str | None) -> Node:
        return next(node for node in self.nodes if node.name == name)

    def list_nodes(self, host: str) -> list[Node]:
        return [node for node in self.nodes if node.host == host]

    def get_round(self, segment_index: int) -> Round:
        return self.rounds[self.segments[segment_index].round_index]

    def is_down(self, node: str | None, time: float) -> bool:
        return any(outage.node == node and outage.contains(time) for outage in self.outages)

    def get_link_rates(self, host: str) -> tuple[float, float]:
        """Return the egress and ingress rate of `host`, which has the sum of its nodes' links."""
        nodes = self.list_nodes(host)
        return sum(node.egress_rate for node in nodes), sum(node.ingress_rate for node in nodes)
