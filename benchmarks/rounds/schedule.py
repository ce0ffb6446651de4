"""The workload, and the fixed schedule that its seed determines."""

import itertools
import random
from typing import Literal

import msgspec

FAST_RATE_FACTOR = 4
JITTER_PERIOD_FRACTION = 0.2


class Workload(msgspec.Struct, frozen=True, kw_only=True):
    system: str
    hub_count: int
    site_count: int
    agent_count: int
    task_count: int
    fast_site_fraction: float
    segment_bytes: int
    rounds_per_hour: float
    warmup_seconds: float
    duration_seconds: float
    timeout_seconds: float
    probe_bytes: int
    probe_interval_seconds: float
    observed_site_count: int
    seed: int
    hub_cache_bytes: int | None = None
    site_cache_bytes: int | None = None

    @property
    def load_seconds(self) -> float:
        return self.warmup_seconds + self.duration_seconds

    @property
    def total_seconds(self) -> float:
        return self.load_seconds + self.timeout_seconds


class Node(msgspec.Struct, frozen=True):
    name: str
    host: str
    port: int


class Round(msgspec.Struct, frozen=True):
    index: int  # Also identifies the one segment that the round publishes.
    end_time: float  # Like every time in a plan or a record, in seconds since the start of the run.
    agent: str
    site: str
    is_fast: bool
    task: str


class Plan(msgspec.Struct, kw_only=True):
    version: Literal[1] = 1
    run_id: str
    workload: Workload
    hubs: list[Node]
    sites: list[Node]
    probe_port: int
    rounds: list[Round]

    @property
    def hosts(self) -> set[str]:
        return {node.host for node in (*self.hubs, *self.sites)}

    def get_nearest_hub(self, site: Node) -> Node:
        return self.hubs[self.sites.index(site) % len(self.hubs)]


def assign_nodes(role: str, node_count: int, hosts: list[str], first_port: int) -> list[Node]:
    return [Node(f"{role}-{index + 1}", hosts[index % len(hosts)], first_port + index) for index in range(node_count)]


def draw_zipf(generator: random.Random, value_count: int) -> int:
    return generator.choices(range(value_count), [1 / (rank + 1) for rank in range(value_count)])[0]


def create_rounds(workload: Workload) -> list[Round]:
    """Return all rounds by end time. Each site has one agent; further agents, and tasks, follow Zipf's law."""
    generator, site_count = random.Random(workload.seed), workload.site_count
    agent_sites = list(range(site_count))
    agent_sites += [draw_zipf(generator, site_count) for _ in range(workload.agent_count - site_count)]
    fast_sites = set(generator.sample(range(site_count), round(site_count * workload.fast_site_fraction)))
    weights = [FAST_RATE_FACTOR if site in fast_sites else 1 for site in agent_sites]
    slow_period = 3600 * sum(weights) / workload.rounds_per_hour
    rows = []
    for agent, (site, weight) in enumerate(zip(agent_sites, weights, strict=True)):
        period, phase = slow_period / weight, generator.random()
        for number in itertools.count():
            # Without jitter, the same agents would coincide in every period.
            end_time = period * (number + phase + generator.uniform(0, JITTER_PERIOD_FRACTION))
            if end_time >= workload.load_seconds:
                break
            task = f"task-{draw_zipf(generator, workload.task_count) + 1}"
            rows.append((end_time, f"agent-{agent + 1}", f"site-{site + 1}", site in fast_sites, task))
    return [Round(index, *row) for index, row in enumerate(sorted(rows))]
