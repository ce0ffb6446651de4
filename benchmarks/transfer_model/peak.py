"""The peak load in the link model, beside the turnaround of a fluid model with the same links.

6 hubs, 40 sites and 150 agents at 3,000 segments an hour, with uneven regions, links and sizes. Two bursts of 30 s run
at three times that rate, and the busiest hub is killed in the second.
"""

import bisect
import collections
import itertools
import math
import random

from benchmarks.transfer_model.nodes import Segment, World

SITE_COUNTS = (11, 9, 8, 5, 4, 3)
LINKS_MBIT_S = [500] * 6 + [1000] * 27 + [2500] * 7
SIZES = [6_000_000] * 2 + [32_000_000] * 4 + [40_000_000] * 9 + [48_000_000] * 4 + [100_000_000]
SEGMENTS_PER_SECOND = 3000 / 3600
PEAK_PHASES = [(0, 40, 1), (40, 70, 3), (70, 100, 1), (100, 130, 3), (130, 150, 1)]  # Start, end and load factor.
STEADY_PHASES = [(0, 150, 1)]
HUB_RATE = 425e6
KILL_SECONDS, END_SECONDS = 110, 300
PROPAGATION_SECONDS = 5  # A round waits for the segments that were saved at least this long before its end.
FLUID_STEP_SECONDS = 0.05
FLUID_SAVE_SECONDS = 0.15


def create_load(seed, phases, relay_share):
    """Return the world, and the rounds as their time, site and segments."""
    generator, world = random.Random(seed), World()
    links = iter(generator.sample(LINKS_MBIT_S, len(LINKS_MBIT_S)))
    for region, site_count in enumerate(SITE_COUNTS):
        world.add_node(f"hub-{region}", region, HUB_RATE, is_hub=True)
        sites = [world.add_node(f"site-{region}-{index}", region, next(links) * 125_000) for index in range(site_count)]
        relays = sorted(sites, key=lambda site: -site.egress.rate)[: math.ceil(site_count * relay_share)]
        for site in sites:
            site.relays = relays
    agent_sites = sorted([*range(40)] * 3 + generator.sample(range(40), 30))
    fast_sites = set(generator.sample(range(40), 13))
    weights = [4 if site in fast_sites else 1 for site in agent_sites]
    rounds, round_times, numbers = [], collections.defaultdict(list), itertools.count()
    for start, end, factor in phases:
        remaining_count = round((end - start) * factor * SEGMENTS_PER_SECOND)
        while remaining_count > 0:
            time = generator.uniform(start, end)
            [agent] = generator.choices(range(len(agent_sites)), weights)
            if all(abs(time - other) >= 60 for other in round_times[agent]):
                round_times[agent].append(time)
                count = min(remaining_count, 2 if generator.random() < 0.15 else 1)
                segments = [Segment(f"{seed}/{next(numbers)}", generator.choice(SIZES)) for _ in range(count)]
                remaining_count -= count
                rounds.append((time, world.sites[agent_sites[agent]], segments))
    return world, sorted(rounds, key=lambda entry: entry[0])


def compute_fluid_turnarounds(world, rounds, kill_time):
    """Serve each site oldest first, at its link's rate or its fair share of the hubs. Relays remove the hubs' limit."""
    uplink_times, saves, save_seconds = collections.Counter(), [], []
    for time, site, segments in rounds:
        for segment in segments:
            uplink_times[site] = max(time, uplink_times[site]) + segment.size / site.egress.rate
            saves.append((uplink_times[site] + FLUID_SAVE_SECONDS, segment.size, site))
        save_seconds.append(saves[-1][0] - time)
    saves.sort(key=lambda save: save[0])
    saved_times, sites = [save[0] for save in saves], world.sites
    totals = {
        site: [0, *itertools.accumulate(size * (owner is not site) for _, size, owner in saves)] for site in sites
    }
    progress = {site: [0] for site in sites}
    hub_rate = math.inf if sites[0].relays else HUB_RATE
    for step in range(int(END_SECONDS / FLUID_STEP_SECONDS)):
        now = step * FLUID_STEP_SECONDS
        hub_count, index = len(world.hubs) - (now >= kill_time), bisect.bisect(saved_times, now)
        budget = hub_count * hub_rate * FLUID_STEP_SECONDS * len(sites) / (len(sites) + hub_count - 1)
        demands = {
            site: min(site.ingress.rate * FLUID_STEP_SECONDS, totals[site][index] - progress[site][-1])
            for site in sites
        }
        for position, site in enumerate(sorted(sites, key=demands.get)):
            share = min(demands[site], budget / (len(sites) - position))
            budget -= share
            progress[site].append(progress[site][-1] + share)
    turnarounds = []
    for (time, site, _), seconds in zip(rounds, save_seconds, strict=True):
        required_bytes = totals[site][bisect.bisect(saved_times, time - PROPAGATION_SECONDS)]
        turnarounds.append(
            max(seconds, bisect.bisect_left(progress[site], required_bytes - 1) * FLUID_STEP_SECONDS - time)
        )
    return turnarounds


def run_load(seed, profile, relay_share):
    world, rounds = create_load(seed, PEAK_PHASES if profile == "peak" else STEADY_PHASES, relay_share)
    kill_time = KILL_SECONDS if profile == "peak" else math.inf
    all_segments = [segment for *_, segments in rounds for segment in segments]
    for time, site, segments in rounds:
        for segment in segments:
            world.clock.call_at(time, site.start_save, segment)
    world.clock.call_at(kill_time, world.hubs[0].kill)
    world.clock.run_until(END_SECONDS)
    saves, turnarounds = [], []
    for time, site, segments in rounds:
        due = [segment for segment in all_segments if segment.saved_time <= time - PROPAGATION_SECONDS]
        saves.append(max(site.completion_times.get(segment, math.inf) for segment in segments) - time)
        turnarounds.append(max(site.completion_times.get(segment, math.inf) for segment in segments + due) - time)
    required_bytes = sum(segment.size for segment in all_segments) * (len(world.sites) - 1)
    received_bytes = sum(site.ingress.byte_count for site in world.sites)
    return {
        "turnarounds": turnarounds,
        "saves": saves,
        "bound": compute_fluid_turnarounds(world, rounds, kill_time),
        "counts": world.counts + collections.Counter(required_bytes=required_bytes, received_bytes=received_bytes),
    }
