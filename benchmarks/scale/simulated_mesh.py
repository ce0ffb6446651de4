"""`python -m benchmarks.scale.simulated_mesh`: requests for each save, and its delay until every site lists it.

It runs in the simulator's virtual time, with round trips of 88 ms on average, so the host's load does not matter.
"""

import asyncio
import dataclasses
import itertools
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from unittest.mock import patch

import click
import numpy as np

from replayhub.concurrency import get_time
from replayhub.hub.hub import Hub, HubOptions
from replayhub.hub.replication.delegated_add import AddDelegation
from replayhub.node.environment import Environment
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.sync import Sync
from tests.harness.scripted_world import ScriptedWorld, run_script
from tests.simulation.machine import Machine

LATENCY_SECONDS = 0.04
PHASE_SECONDS = 10
SETTLING_SECONDS = 25  # The requests of the nodes' starts have ended by then.
FAULT_COUNT = 12
RECONNECTION_SECONDS = 4.37  # No multiple of a poll interval.


async def save_segment(world: ScriptedWorld, hub: Machine) -> str:
    upload = world.create_upload(len(world.oracle.payloads))
    await world.create_channel(hub, world.sites[0].name).put_segment(upload, world.read_chunks(upload))
    return upload.id


async def _time_listing(world: ScriptedWorld, segment_id: str) -> float:
    start_time = get_time()
    await world.wait_until(lambda: all(site.node.catalog.get_add(segment_id) for site in world.sites))
    return get_time() - start_time


async def measure_delay(world: ScriptedWorld, hub: Machine) -> float:
    """Save a segment at `hub`, and return the seconds from "saved" until every site lists it."""
    return await _time_listing(world, await save_segment(world, hub))


async def measure_delay_after_death(world: ScriptedWorld, origin: Machine, peer: Machine) -> float:
    """Like `measure_delay` in the worst case: the add reaches only `peer`, and then `origin` vanishes."""
    append_records = origin.node.catalog.append_records

    async def cut_links(*arguments: object) -> object:
        world.network.dropped_pairs |= {(origin.name, name) for name in world.machines if name != peer.name}
        return await append_records(*arguments)

    origin.node.catalog.append_records = cut_links
    with patch.object(AddDelegation, "send_request"):  # So `origin` creates the add.
        segment_id = await save_segment(world, origin)
    world.partition_machines([origin])
    seconds = await _time_listing(world, segment_id)
    del origin.node.catalog.append_records
    world.network.dropped_pairs.clear()
    return seconds


def _report_delays(name: str, delays: list[float]) -> None:
    print(f"{name}: delay p50 {np.median(delays) * 1e3:.0f} ms, maximum {max(delays) * 1e3:.0f} ms", flush=True)


async def _measure_phase(world: ScriptedWorld, name: str, hubs: list[Machine], rate: int, counts: Counter[str]) -> None:
    counts.clear()
    saves = []
    for index in range(PHASE_SECONDS * rate):
        saves.append(asyncio.create_task(measure_delay(world, hubs[index % len(hubs)])))
        await asyncio.sleep(1 / rate)
    await asyncio.sleep(0 if rate else PHASE_SECONDS)
    rates = ", ".join(f"{key} {count / PHASE_SECONDS:.0f}" for key, count in counts.most_common(6))
    print(f"{name}: {counts.total() / PHASE_SECONDS:.0f} requests a second ({rates})", flush=True)
    if saves:
        _report_delays(name, await asyncio.gather(*saves))


async def _measure_faults(world: ScriptedWorld) -> None:
    delays = []
    for origin, peer in itertools.islice(itertools.pairwise(itertools.cycle(world.hubs)), FAULT_COUNT):
        await asyncio.sleep(RECONNECTION_SECONDS)
        delays.append(await measure_delay_after_death(world, origin, peer))
    _report_delays("the origin vanishes", delays)
    await asyncio.sleep(RECONNECTION_SECONDS)


def _create_hub(environment: Environment, options: HubOptions) -> Hub:
    """The simulator's frequent scrubs would take most of the run time."""
    return Hub(environment, dataclasses.replace(options, scrub_interval_seconds=HubOptions.scrub_interval_seconds))


def run_mesh(script: Callable[[ScriptedWorld], Awaitable[None]], seed: int, hub_count: int, site_count: int) -> None:
    async def run_with_latency(world: ScriptedWorld) -> None:
        world.network.latency_seconds = LATENCY_SECONDS
        await script(world)

    with patch.multiple("tests.simulation.world", MAX_STEP_COUNT=10**9, Hub=_create_hub):
        run_script(run_with_latency, seed, hub_count=hub_count, site_count=site_count)


@click.command(context_settings={"show_default": True})
@click.option("--hubs", "hub_count", type=click.IntRange(3, 100), default=12)
@click.option("--sites", "site_count", type=click.IntRange(1, 200), default=8)
@click.option("--rate", type=click.IntRange(1, 100), default=4, help="Saves a second.")
@click.option("--seed", default=0)
def run_benchmark(hub_count: int, site_count: int, rate: int, seed: int) -> None:
    async def run_scenario(world: ScriptedWorld) -> None:
        counts: Counter[str] = Counter()

        def count_request(message: object) -> None:
            if isinstance(message, Request):
                is_site_sync = isinstance(message, Sync) and not message.sender
                counts["site Sync" if is_site_sync else type(message).__name__] += 1

        world.observe_messages(count_request)
        await asyncio.sleep(SETTLING_SECONDS)
        await _measure_phase(world, "idle", world.hubs, 0, counts)
        await _measure_phase(world, "saves", world.hubs, rate, counts)
        await _measure_faults(world)
        world.hubs[1].crash()
        await _measure_phase(world, "one hub has just died", world.hubs[2:], rate, counts)

    logging.disable()
    run_mesh(run_scenario, seed, hub_count, site_count)


if __name__ == "__main__":
    run_benchmark()
