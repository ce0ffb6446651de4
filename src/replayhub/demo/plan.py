"""The size and the fixed schedule of a demo."""

import math
import os
from typing import Literal

import msgspec

from replayhub.errors import InvalidRequestError
from replayhub.learning.tasks import TASKS, format_site_name

FAST_ROUNDS_PER_SLOW_ROUND = 4
MIN_SLOW_ROUND_COUNT = 2


FaultKind = Literal["kill", "prune", "restart", "partition", "heal"]
DEMO_FAULTS: dict[float, FaultKind] = {0.35: "kill", 0.5: "prune", 0.65: "restart"}


class Source(msgspec.Struct, frozen=True, order=True):
    """The volumes on which one segment is collected."""

    site_index: int
    task: str


class AgentPlan(msgspec.Struct, frozen=True):
    name: str
    site: str
    seed: int
    is_fast: bool
    round_end_times: list[float]  # Like all times in this package, in seconds since the agents started.
    round_sources: list[list[Source]]  # The agent is evaluated on every site that these name.
    batch_count: int = 600  # Gradient steps in each round.


class LearningOptions(msgspec.Struct, frozen=True):
    dataset_seed: int = 0
    replay_bytes: int = 8_000_000
    balance: tuple[str, ...] = ("task", "site")
    is_sharing: bool = True


class DemoPlan(msgspec.Struct, frozen=True):
    hub_count: int
    site_count: int
    duration_seconds: float
    round_seconds: float  # At a fast site.
    agents: list[AgentPlan]
    learning: LearningOptions = LearningOptions()
    faults: dict[float, FaultKind] = msgspec.field(default_factory=DEMO_FAULTS.copy)  # By fraction of the duration.
    storage_cap_bytes: int | None = None  # Of every hub.
    has_relay: bool = False  # The last site is one.


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0))


def _choose_round_seconds(site_count: int, agent_count: int) -> float:
    """Return a round length at which the demo needs about half of the usable cores."""
    cpu_seconds_per_segment = 0.3 + 0.015 * site_count + 0.002 * agent_count  # Training, downloads and deliveries.
    segments_per_round = agent_count * (1 + 1 / FAST_ROUNDS_PER_SLOW_ROUND) / 2
    return max(2, math.ceil(2 * cpu_seconds_per_segment * segments_per_round / count_usable_cores()))


def create_plan(
    hub_count: int,
    site_count: int,
    agent_count: int,
    duration_seconds: float | None = None,
    round_seconds: float | None = None,
    default_slow_round_count: int = 6,
) -> DemoPlan:
    """Spread the agents over the sites, of which every second one is fast, and stagger their rounds."""
    if round_seconds is None:
        round_seconds = _choose_round_seconds(site_count, agent_count)
    if round_seconds < 0.1:
        raise InvalidRequestError(f"--round-interval must be at least 0.1s, not {round_seconds:g}s.")
    slow_round_seconds = FAST_ROUNDS_PER_SLOW_ROUND * round_seconds
    if duration_seconds is None:
        duration_seconds = default_slow_round_count * slow_round_seconds
    if not MIN_SLOW_ROUND_COUNT * slow_round_seconds <= duration_seconds <= 3600:
        raise InvalidRequestError(
            f"--duration must be between {MIN_SLOW_ROUND_COUNT * slow_round_seconds:g}s ({MIN_SLOW_ROUND_COUNT} rounds "
            f"of a slow site) and 1h, not {duration_seconds:g}s. Change it, or --round-interval."
        )
    slow_round_count = round(duration_seconds / slow_round_seconds)
    duration_seconds = slow_round_count * slow_round_seconds
    agents = []
    for index in range(agent_count):
        index_in_site, site_index = divmod(index, site_count)
        is_fast = site_index % 2 == 0
        round_count = slow_round_count * (FAST_ROUNDS_PER_SLOW_ROUND if is_fast else 1)
        phase = (index + 1) / agent_count
        agents.append(
            AgentPlan(
                name=f"agent-{index + 1}",
                site=format_site_name(site_index),
                seed=index,
                is_fast=is_fast,
                round_end_times=[(number + phase) * duration_seconds / round_count for number in range(round_count)],
                round_sources=[[Source(site_index, TASKS[(site_index + index_in_site) % len(TASKS)])]] * round_count,
            )
        )
    return DemoPlan(hub_count, site_count, duration_seconds, round_seconds, agents)
