"""`python -m benchmarks.scale.simulated_starts`: the requests and delays of a hub's start and of a confirmation.

It runs in the simulator's virtual time, as `simulated_mesh` does. Syncs and the sites' periodic reports are omitted.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable

import click

from benchmarks.scale.simulated_mesh import SETTLING_SECONDS, run_mesh
from replayhub.concurrency import get_time
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.quorum import ConfirmChanges
from tests.harness.scripted_world import ScriptedWorld

OMITTED_REQUESTS = {"Sync", "Ping", "StoreSiteReport"}


async def _measure_operation(name: str, operation: Awaitable[object], counts: Counter[str]) -> None:
    counts.clear()
    start_time = get_time()
    await operation
    seconds = get_time() - start_time
    await asyncio.sleep(SETTLING_SECONDS - seconds)
    details = ", ".join(f"{key} {count}" for key, count in counts.most_common())
    print(f"{name}: {seconds:.2f} s, {counts.total()} requests in {SETTLING_SECONDS} s ({details})", flush=True)


@click.command(context_settings={"show_default": True})
@click.option("--hubs", "hub_count", type=click.IntRange(4, 100), default=12)
@click.option("--sites", "site_count", type=click.IntRange(1, 200), default=8)
@click.option("--seed", default=0)
def run_benchmark(hub_count: int, site_count: int, seed: int) -> None:
    async def run_scenario(world: ScriptedWorld) -> None:
        counts: Counter[str] = Counter()
        hub, channel = world.hubs[0], world.create_channel(world.hubs[0])

        def count_request(message: object) -> None:
            if isinstance(message, Request) and type(message).__name__ not in OMITTED_REQUESTS:
                counts[type(message).__name__] += 1

        async def restart_hub() -> None:
            hub.crash()
            hub.start()
            await world.wait_until(lambda: hub.node and hub.node.may_list)

        world.observe_messages(count_request)
        await asyncio.sleep(SETTLING_SECONDS)
        await _measure_operation("restart", restart_hub(), counts)
        await _measure_operation("confirmation", channel.call(ConfirmChanges(), 30), counts)
        world.partition_machines([world.hubs[1]])
        await _measure_operation("confirmation as a hub falls silent", channel.call(ConfirmChanges(), 30), counts)
        await _measure_operation("restart beside that hub", restart_hub(), counts)

    logging.disable()
    run_mesh(run_scenario, seed, hub_count, site_count)


if __name__ == "__main__":
    run_benchmark()
