"""Draws the topology, the phases, the outages and the rounds of a run from its seed."""

import itertools
import math
import random
import secrets
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import click
import msgspec

from benchmarks.rounds.plan import BYTES_PER_MEGABIT, WARMUP_PHASE, Node, Outage, Phase, Plan, Round, Segment
from benchmarks.rounds.profiles import Workload

FAST_RATE_FACTOR = 4
JITTER_PERIOD_FRACTION = 0.2
TWO_SEGMENT_PROBABILITY = 0.15
MIN_GAP_PERIOD_FRACTION = 1 / 3  # Of the mean period of an agent: 60 s at full size.
RESTART_SECONDS = 3.0  # From a site's restart to the next round of its agents.


class RoundDraw(NamedTuple):
    end_time: float
    agent: str
    segment_count: int
    is_large: bool = False


def draw_zipf(generator: random.Random, value_count: int) -> int:
    return generator.choices(range(value_count), [1 / (rank + 1) for rank in range(value_count)])[0]


def draw_region_indexes(workload: Workload, generator: random.Random) -> list[int]:
    """Return each site's region, in ascending order. Every region has a site, and the first has the most."""
    count, skew = workload.region_count, workload.region_skew
    weights = [1 + (skew - 1) * index / max(1, count - 1) for index in range(count)]
    weights = sorted((weight * generator.uniform(0.8, 1.2) if skew > 1 else 1 for weight in weights), reverse=True)
    site_counts = [1] * count
    for _ in range(workload.site_count - count):
        site_counts[max(range(count), key=lambda index: weights[index] / (site_counts[index] + 0.5))] += 1
    return [index for index, site_count in enumerate(site_counts) for _ in range(site_count)]


def draw_nodes(
    workload: Workload, hub_hosts: Sequence[str], site_hosts: Sequence[str], first_port: int
) -> tuple[list[Node], list[Node]]:
    seed = workload.seed if workload.topology_seed is None else workload.topology_seed
    generator, unit = random.Random(f"topology/{seed}"), BYTES_PER_MEGABIT * workload.scale
    hubs = [
        Node(
            name=f"hub-{index + 1}",
            host=hub_hosts[index % len(hub_hosts)],
            port=first_port + index,
            region=f"region-{index % workload.region_count + 1}",
            egress_rate=workload.hub_egress_megabits * unit,
            ingress_rate=workload.hub_ingress_megabits * unit,
        )
        for index in range(workload.hub_count)
    ]
    # A systematic sample keeps the proportions of the link rates at any site count.
    offset, step = generator.random(), len(workload.site_megabits) / workload.site_count
    megabits = [workload.site_megabits[int((index + offset) * step)] for index in range(workload.site_count)]
    generator.shuffle(megabits)
    sites = []
    for index, region_index in enumerate(draw_region_indexes(workload, generator)):
        region_hubs = hubs[region_index :: workload.region_count]
        site = Node(
            name=f"site-{index + 1}",
            host=site_hosts[index % len(site_hosts)],
            port=first_port + len(hubs) + index,
            region=region_hubs[0].region,
            egress_rate=megabits[index] * unit,
            ingress_rate=megabits[index] * unit,
            loss_percent=round(generator.uniform(*workload.loss_percents), 3),
            home_hub=region_hubs[index % len(region_hubs)].name,
        )
        sites.append(site)
    return hubs, assign_relay_ports(sites, workload.relay_count, first_port + len(hubs) + len(sites))


def assign_relay_ports(sites: list[Node], relay_count: int, first_port: int) -> list[Node]:
    """Each home hub gets one relay, largest first, and then more in proportion to its sites. Its fastest ones relay."""
    groups = defaultdict(list)
    for site in sorted(sites, key=lambda site: -site.egress_rate):
        groups[site.home_hub].append(site)
    ranking = sorted(
        (rank / len(group), -len(group), site.name) for group in groups.values() for rank, site in enumerate(group)
    )
    ports = {name: first_port + index for index, (*_, name) in enumerate(ranking[:relay_count])}
    return [msgspec.structs.replace(site, relay_port=ports.get(site.name)) for site in sites]


def draw_phases(workload: Workload, generator: random.Random) -> list[Phase]:
    if workload.has_bursts:
        first, second = (generator.uniform(-1, 1) / 30 + start for start in (4 / 15, 10 / 15))
        starts = {"steady": 0, "burst": first, "after_burst": first + generator.uniform(0.18, 0.22)}
        starts |= {"hub_loss": second, "after_loss": second + generator.uniform(0.18, 0.22)}
    elif workload.has_hub_loss:
        starts = {"steady": 0, "hub_loss": 0.4, "after_loss": 0.7}
    elif workload.returning_site_fraction:
        starts = {"steady": 0, "return": workload.return_fraction}
    else:
        starts = {"steady": 0}
    times = [workload.get_load_time(fraction) for fraction in (*starts.values(), 1)]
    burst_names = {"burst", "hub_loss"} if workload.has_bursts else set()
    factors = {"hub_loss": workload.hub_loss_rate_factor}
    phases = [
        Phase(name, start_time, end_time, generator.uniform(2.8, 3.2) if name in burst_names else factors.get(name, 1))
        for name, (start_time, end_time) in zip(starts, itertools.pairwise(times), strict=True)
    ]
    return [Phase(WARMUP_PHASE, 0, times[0]), *phases] if times[0] else phases


def draw_outages(
    workload: Workload, hubs: list[Node], sites: list[Node], phases: list[Phase], generator: random.Random
) -> list[Outage]:
    outages = [Outage(hub.name, 0) for hub in generator.sample(hubs, workload.down_hub_count)]
    for phase in phases:
        if phase.name == "hub_loss":
            down_names = {outage.node for outage in outages}
            ((busiest_hub, _),) = Counter(
                site.home_hub for site in sites if site.home_hub not in down_names
            ).most_common(1)
            outages.append(Outage(busiest_hub, phase.start_time + (phase.end_time - phase.start_time) / 3))
        elif phase.name == "return":
            returning_sites = generator.sample(sites, math.ceil(len(sites) * workload.returning_site_fraction))
            outages += [Outage(site.name, 0, phase.start_time) for site in returning_sites]
    return outages


def draw_periodic_rounds(
    workload: Workload, weights: dict[str, float], load_seconds: float, generator: random.Random
) -> Iterator[RoundDraw]:
    slow_period = 3600 * sum(weights.values()) / workload.segments_per_hour
    for agent, weight in weights.items():
        offset = generator.random()
        for number in itertools.count(-1):  # Jitter moves some rounds of the previous period into the load.
            # Without jitter, the same agents would coincide in every period.
            end_time = slow_period / weight * (number + offset + generator.uniform(0, JITTER_PERIOD_FRACTION))
            if end_time >= load_seconds:
                break
            if end_time >= 0:
                yield RoundDraw(end_time, agent, 1)


def draw_random_rounds(
    workload: Workload, weights: dict[str, float], phases: list[Phase], generator: random.Random
) -> Iterator[RoundDraw]:
    """Draw uniform end times in each phase. An agent's rounds keep a minimum gap, unless no agent has one free."""
    min_gap_seconds = MIN_GAP_PERIOD_FRACTION * len(weights) * 3600 / workload.segments_per_hour
    end_times: dict[str, list[float]] = defaultdict(list)
    for phase in phases:
        hours = (phase.end_time - phase.start_time) / 3600
        remaining_count = round(hours * phase.rate_factor * workload.segments_per_hour)
        while remaining_count:
            end_time = generator.uniform(phase.start_time, phase.end_time)
            agents = [name for name in weights if all(abs(end_time - t) >= min_gap_seconds for t in end_times[name])]
            agents = agents or list(weights)
            (agent,) = generator.choices(agents, [weights[name] for name in agents])
            end_times[agent].append(end_time)
            segment_count = min(remaining_count, 1 + (generator.random() < TWO_SEGMENT_PROBABILITY))
            remaining_count -= segment_count
            yield RoundDraw(end_time, agent, segment_count)


def concentrate_weights(weights: dict[str, float], agents: set[str], share: float) -> dict[str, float]:
    """Scale the weights so that those of `agents` add up to `share`, and the others to the remainder of 1."""
    selected_total = sum(weights[agent] for agent in agents)
    other_total = sum(weights.values()) - selected_total
    return {
        agent: weight * (share / selected_total if agent in agents else (1 - share) / other_total)
        for agent, weight in weights.items()
    }


def draw_extra_rounds(workload: Workload, agent_sites: dict[str, str], weights: dict[str, float]) -> list[RoundDraw]:
    """Draw the synchronized rounds, and the large segments. Those are at the sites that publish most, one at each."""
    agents = sorted(weights, key=weights.__getitem__, reverse=True)
    publishers = itertools.cycle({agent_sites[agent]: agent for agent in agents}.values())
    draws = [
        RoundDraw(workload.get_load_time(fraction), next(publishers), 1, is_large=True)
        for fraction in workload.large_segment_fractions
    ]
    if workload.synchronized_fraction is not None:
        draws += [RoundDraw(workload.get_load_time(workload.synchronized_fraction), agent, 1) for agent in agents]
    return draws


def postpone_rounds(draws: list[RoundDraw], agent_sites: dict[str, str], outages: list[Outage]) -> list[RoundDraw]:
    """Replace an agent's rounds during its site's outage with one round after the restart."""
    restart_times = {outage.node: outage.end_time + RESTART_SECONDS for outage in outages if outage.end_time}
    kept = [draw for draw in draws if draw.end_time >= restart_times.get(agent_sites[draw.agent], 0)]
    return kept + [
        RoundDraw(restart_times[site], agent, 1) for agent, site in agent_sites.items() if site in restart_times
    ]


def validate_workload(workload: Workload) -> None:
    if workload.agent_count < workload.site_count:
        raise click.UsageError(f"--agents must be at least --sites ({workload.site_count}).")
    if workload.relay_count > workload.site_count:
        raise click.UsageError(f"--relays must be at most --sites ({workload.site_count}).")
    if workload.hub_count < (
        min_hub_count := 2 + workload.down_hub_count + workload.has_bursts + workload.has_hub_loss
    ):
        raise click.UsageError(f"--hubs must be at least {min_hub_count} for the profile {workload.profile}.")
    if min(workload.timeout_seconds, workload.duration_seconds) <= 0:
        raise click.UsageError("--timeout and --duration must be positive.")


def create_plan(workload: Workload, hub_hosts: Sequence[str], site_hosts: Sequence[str], base_port: int) -> Plan:
    validate_workload(workload)
    generator = random.Random(f"load/{workload.seed}")
    hubs, sites = draw_nodes(workload, hub_hosts, site_hosts, base_port + 1)
    phases = draw_phases(workload, generator)
    outages = draw_outages(workload, hubs, sites, phases, generator)

    agents_per_site, extra_count = divmod(workload.agent_count, len(sites))
    homes = sorted(sites * agents_per_site + generator.sample(sites, extra_count), key=sites.index)
    agent_sites = {f"agent-{index + 1}": site.name for index, site in enumerate(homes)}
    fast_sites = {site.name for site in generator.sample(sites, round(len(sites) * workload.fast_site_fraction))}
    weights: dict[str, float] = {
        agent: FAST_RATE_FACTOR if site in fast_sites else 1 for agent, site in agent_sites.items()
    }
    if workload.first_region_share:
        agents = {agent for agent, site in zip(agent_sites, homes, strict=True) if site.region == hubs[0].region}
        weights = concentrate_weights(weights, agents, workload.first_region_share)
    if any(phase.rate_factor != 1 for phase in phases):
        draws = list(draw_random_rounds(workload, weights, phases, generator))
    else:
        draws = list(draw_periodic_rounds(workload, weights, phases[-1].end_time, generator))
    draws = sorted(postpone_rounds(draws + draw_extra_rounds(workload, agent_sites, weights), agent_sites, outages))

    rounds: list[Round] = []
    segments: list[Segment] = []
    for index, (end_time, agent, segment_count, is_large) in enumerate(draws):
        phase = next(phase for phase in reversed(phases) if phase.start_time <= end_time)
        segment_indexes = tuple(range(len(segments), len(segments) + segment_count))
        rounds.append(Round(index, end_time, agent, agent_sites[agent], phase.name, segment_indexes))
        for segment_index in segment_indexes:
            task, size = draw_zipf(generator, workload.task_count), generator.choice(workload.segment_sizes)
            size = workload.large_segment_bytes if is_large else size
            segments.append(Segment(segment_index, index, f"task-{task + 1}", round(size * workload.scale)))
    if all(entry.phase == WARMUP_PHASE for entry in rounds):
        raise click.UsageError("The schedule has no timed round. Increase --duration or --segments-per-hour.")
    return Plan(
        run_id=secrets.token_hex(4),
        workload=workload,
        barrier_port=base_port,
        hubs=hubs,
        sites=sites,
        agent_sites=agent_sites,
        phases=phases,
        outages=outages,
        rounds=rounds,
        segments=segments,
    )
