"""Single transfers in the link model, with faults. Each scenario returns seconds and the share of repeated bytes."""

import functools
import math

from benchmarks.transfer_model.nodes import Segment, World
from replayhub.transfer.blocks import create_mask
from replayhub.transfer.events import Direction

MEGABIT = 125_000
SIZE = 40_000_000
FAULTS = {
    "killed": lambda node: node.kill(),
    "frozen": lambda node: setattr(node, "is_frozen", True),
    "slow": lambda node: node.set_rate(8 * MEGABIT),
    "lying": lambda node: setattr(node, "is_lying", True),
}


def create_world(site_rate=1000 * MEGABIT, relay_count=0):
    world = World(checks_invariants=True)
    for region in range(4):
        world.add_node(f"hub-{region}", region, 425e6, is_hub=True)
    site = world.add_node("site", 0, site_rate)
    site.relays = [world.add_node(f"relay-{index}", 0, 1000 * MEGABIT) for index in range(relay_count)]
    return world, site


def start_transfer(world, site, direction, size):
    """Start a save, or a download of a segment that every other node has."""
    world.counts["segments"] += 1
    segment = Segment(f"segment-{world.counts['segments']}", size)
    if direction is Direction.UPLOAD:
        site.start_save(segment)
    else:
        for node in world.nodes.values():
            node.blocks[segment] = create_mask(size)
        site.start_download(segment)
    return segment


def time_transfers(world, site, direction, size=SIZE, count=1):
    """Return the time until the last of `count` concurrent transfers has ended, and the share of repeated bytes."""
    port = site.egress if direction is Direction.UPLOAD else site.ingress
    start_time, start_bytes = world.clock.now, port.byte_count
    segments = [start_transfer(world, site, direction, size) for _ in range(count)]
    while any(segment not in site.completion_times for segment in segments) and world.clock.now < start_time + 1000:
        world.clock.run_until(world.clock.now + 1)
    end_time = max(site.completion_times.get(segment, math.inf) for segment in segments)
    return end_time - start_time, (port.byte_count - start_bytes) / (size * count) - 1


def measure_fault(direction, target, fault, is_warm):
    """Return the most that the fault adds, over its start times before and during the transfer."""

    def run_once(offset_seconds):
        world, site = create_world(relay_count=3 * target.startswith("relay"))
        if is_warm:
            time_transfers(world, site, direction)
        world.clock.call_later(offset_seconds, FAULTS[fault], world.nodes[target])
        return time_transfers(world, site, direction)

    healthy_seconds, _ = run_once(math.inf)
    seconds, repeated_share = max(run_once(step * healthy_seconds / 10) for step in range(10))
    return seconds - healthy_seconds, repeated_share


def measure_slow_preferred_hub(megabits):
    """Return the slowest of ten saves of 10 MB after a start."""
    world, site = create_world()
    world.hubs[0].set_rate(megabits * MEGABIT)
    return max(time_transfers(world, site, Direction.UPLOAD, 10_000_000) for _ in range(10))


def measure_closing_tunnels(direction, megabits=10, size=SIZE):
    world, site = create_world(megabits * MEGABIT)
    for time in range(20, 1000, 20):
        world.clock.call_at(time, site.close_connections)
    return time_transfers(world, site, direction, size)


def measure_lossy_link(direction):
    """One connection needs 8 s for 40 MB."""
    world, site = create_world()
    for node in world.nodes.values():
        node.connection_rate = SIZE / 8
    return time_transfers(world, site, direction)


def measure_slow_link(direction, megabits, *, was_fast=False):
    world, site = create_world()
    if was_fast:
        time_transfers(world, site, direction)
    site.set_rate(megabits * MEGABIT)
    return time_transfers(world, site, direction)


def measure_rate_limit():
    world, site = create_world()
    site.planner.links[Direction.DOWNLOAD].rate_limit = 80 * MEGABIT
    return time_transfers(world, site, Direction.DOWNLOAD, count=5)


def measure_small_backlog(count=5000):
    world, site = create_world()
    site.region = len(world.hubs)
    return time_transfers(world, site, Direction.DOWNLOAD, size=10_000, count=count)


def list_scenarios():
    partial, scenarios = functools.partial, {}
    for direction, target in [
        (Direction.DOWNLOAD, "hub-0"),
        (Direction.DOWNLOAD, "relay-0"),
        (Direction.UPLOAD, "hub-0"),
    ]:
        for fault in FAULTS:
            for is_warm in (False, True) if (direction, fault) != (Direction.UPLOAD, "lying") else ():
                name = f"{direction.name.lower()}, {'warm' if is_warm else 'cold'}: {fault} {target} adds"
                scenarios[name] = partial(measure_fault, direction, target, fault, is_warm)
    for megabits in (8, 40):
        scenarios[f"upload of 10 MB, preferred hub at {megabits} Mbit/s"] = partial(
            measure_slow_preferred_hub, megabits
        )
    for direction in Direction:
        name = direction.name.lower()
        scenarios[f"{name} at 10 Mbit/s, tunnels closed every 20 s"] = partial(measure_closing_tunnels, direction)
        scenarios[f"{name} at 5 MB/s for each connection"] = partial(measure_lossy_link, direction)
        for megabits in (1, 10, 100, 1000):
            scenarios[f"{name} at {megabits} Mbit/s"] = partial(measure_slow_link, direction, megabits)
        scenarios[f"{name} after a fall from 1,000 to 10 Mbit/s"] = partial(
            measure_slow_link, direction, 10, was_fast=True
        )
    scenarios["download of 200 MB, limited to 80 Mbit/s"] = measure_rate_limit
    scenarios["download of 5,000 x 10 kB, 60 ms away"] = measure_small_backlog
    return scenarios
