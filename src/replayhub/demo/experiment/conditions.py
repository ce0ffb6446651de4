"""The plans that the experiment compares. For one seed they share volumes, replay budget and gradient steps."""

import itertools
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from replayhub.demo.plan import FAST_ROUNDS_PER_SLOW_ROUND, DemoPlan, FaultKind, LearningOptions, Source
from replayhub.learning.tasks import TASKS

SLOW_ROUND_COUNT = 8
FAST_BATCH_COUNT = 200
REPLAY_BYTES = 2_000_000
EARLY_TASKS, LATE_TASKS = TASKS[:2], TASKS[2:]
CAP_BYTES_PER_SEGMENT = 34_000  # For all hubs together. Two compressed copies of a segment need about 86 kB.
FAULTS: dict[float, FaultKind] = {
    0.1: "kill",
    0.2: "prune",
    0.3: "restart",
    0.4: "partition",
    0.65: "heal",
    0.8: "kill",
    0.9: "restart",
}


def create_sharing_plan(base_plan: DemoPlan, seed: int) -> DemoPlan:
    """Let every agent explore an early task, and from the midpoint a late one."""
    agents = []
    for index, agent in enumerate(base_plan.agents):
        index_in_site, site_index = divmod(index, base_plan.site_count)
        tasks = [pair[(site_index + index_in_site) % 2] for pair in (EARLY_TASKS, LATE_TASKS)]
        agents.append(
            replace(
                agent,
                seed=seed * len(base_plan.agents) + index,
                round_sources=[[Source(site_index, task)] for task in tasks for _ in agent.round_end_times[::2]],
                batch_count=FAST_BATCH_COUNT * (1 if agent.is_fast else FAST_ROUNDS_PER_SLOW_ROUND),
            )
        )
    return replace(base_plan, agents=agents, learning=LearningOptions(seed, REPLAY_BYTES), faults={})


def list_segment_sources(plan: DemoPlan) -> list[Source]:
    return [source for agent in plan.agents for sources in agent.round_sources for source in sources]


def _pool_data(plan: DemoPlan) -> DemoPlan:
    """One learner collects as many segments as all agents together, evenly from all their sources."""
    agent, sources = plan.agents[0], list_segment_sources(plan)
    round_sources: list[list[Source]] = [[] for _ in agent.round_end_times]
    for index, source in zip(range(len(sources)), itertools.cycle(sorted(set(sources)))):
        round_sources[index * len(round_sources) // len(sources)].append(source)
    return replace(plan, agents=[replace(agent, round_sources=round_sources)])


def _add_faults(plan: DemoPlan) -> DemoPlan:
    cap_bytes = CAP_BYTES_PER_SEGMENT * len(list_segment_sources(plan)) // plan.hub_count
    return replace(plan, faults=FAULTS, storage_cap_bytes=cap_bytes)


class Condition(NamedTuple):
    description: str
    adapt_plan: Callable[[DemoPlan], DemoPlan]  # Applied to the sharing plan.


CONDITIONS = {
    "sharing": Condition("Every learner replays all sites' experience, balanced by task and site.", lambda plan: plan),
    "alone": Condition(
        "Every learner replays only its own site's experience.",
        lambda plan: replace(plan, learning=replace(plan.learning, is_sharing=False)),
    ),
    "pooled": Condition("One learner has the tasks and training volumes of all sites from the start.", _pool_data),
    "unbalanced": Condition(
        "Sharing with first-in, first-out replay, in which fast sites and new tasks dominate.",
        lambda plan: replace(plan, learning=replace(plan.learning, balance=())),
    ),
    "faults": Condition("Sharing with two hub restarts, a partition, and storage caps that prune.", _add_faults),
}
