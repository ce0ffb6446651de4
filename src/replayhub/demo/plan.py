"""The size and the fixed schedule of a demo."""

import math
import os

import msgspec

from replayhub.errors import InvalidRequestError
from replayhub.learning.tasks import SITE_OFFSETS, TASKS

FAST_ROUNDS_PER_SLOW_ROUND = 4
MIN_SLOW_ROUND_COUNT = 2
DEFAULT_SLOW_ROUND_COUNT = 6


class AgentPlan(msgspec.Struct, frozen=True):
    name: str
    site: str
    site_offset: int
    task: str  # The only task on which it collects experience.
    seed: int
    is_fast: bool
    round_end_times: list[float]  # Like all times in this package, in seconds since the agents started.


class DemoPlan(msgspec.Struct, frozen=True):
    hub_count: int
    site_count: int
    duration_seconds: float
    round_seconds: float  # At a fast site.
    agents: list[AgentPlan]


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
) -> DemoPlan:
    """Spread the agents over the sites, of which every second one is fast, and stagger their rounds."""
    if round_seconds is None:
        round_seconds = _choose_round_seconds(site_count, agent_count)
    if round_seconds < 0.1:
        raise InvalidRequestError(f"--round-interval must be at least 0.1s, not {round_seconds:g}s.")
    slow_round_seconds = FAST_ROUNDS_PER_SLOW_ROUND * round_seconds
    if duration_seconds is None:
        duration_seconds = DEFAULT_SLOW_ROUND_COUNT * slow_round_seconds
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
                site=f"site-{site_index + 1}",
                site_offset=SITE_OFFSETS[site_index % len(SITE_OFFSETS)],
                task=TASKS[(site_index + index_in_site) % len(TASKS)],
                seed=index,
                is_fast=is_fast,
                round_end_times=[(number + phase) * duration_seconds / round_count for number in range(round_count)],
            )
        )
    return DemoPlan(hub_count, site_count, duration_seconds, round_seconds, agents)
