"""Flips one bit of one catalog for each seed: `python -m tests.simulation.flip_campaign --count 2000`."""

import argparse
import asyncio
import contextlib
import json
import logging
import multiprocessing
import sys
import traceback
import warnings
from collections import Counter

from replayhub.catalog.database import DatabaseDamagedError
from tests.harness.scripted_world import list_segment_ids, run_script
from tests.simulation.page_damage import flip_catalog_bit

STATES = ["stopped", "killed", "running"]


@contextlib.contextmanager
def suppress_damage():
    with contextlib.suppress(DatabaseDamagedError):
        yield


def retry_damaged_reads(world):
    """The checks read the nodes' databases directly. A read that finds damage stops the node, as a request would."""
    find_unfinished_work = world._find_unfinished_work

    def find_work_or_damage():
        try:
            yield from find_unfinished_work()
        except DatabaseDamagedError as error:
            yield str(error)

    world._find_unfinished_work = find_work_or_damage
    world.oracle._check_catalog = suppress_damage()(world.oracle._check_catalog)


def run_flip(seed):
    """Return the kind of node and the outcome. Raise an exception for a wrong answer, prune, stall or crash loop."""
    role, state = ["hub", "capped hub", "site"][seed % 3], STATES[seed // 3 % 3]

    async def run_scenario(world):
        pruned_id, *live_ids = await world.save_segments(6)
        await world.prune_segments(world.hubs[0], [pruned_id])
        await world.wait_until_settled()
        agent = world.agents[1]
        await agent.pull_segments()
        await agent.save_checkpoint()
        await asyncio.sleep(6)  # The hubs hold the site's report.

        machine = agent.site if role == "site" else world.generator.choice(world.hubs)
        generation = machine.node.disk.generation
        world.oracle.has_unrepaired_loss = True
        machine.disk_loss_count += 1
        retry_damaged_reads(world)
        description = flip_catalog_bit(world, machine, state)
        await world.start_machines()
        live_ids += await world.save_segments(3)
        await world.check_learning_is_complete(agent)
        machine.crash()  # A running node may have had the intact page in its cache.
        await world.start_machines()
        await asyncio.sleep(6)
        await world.wait_until_settled()

        assert world.oracle.pruned_ids == {pruned_id}, description
        assert agent.learned_ids == set(live_ids), description
        assert machine.disk_loss_count <= 2, description
        for other in world.machines.values():
            assert list_segment_ids(other) == set(live_ids), description
            assert other.node.catalog.get_totals().live_count == len(live_ids), description
        return "not rebuilt" if machine.node.disk.generation == generation else "recovered"

    return f"{role}: {run_script(run_scenario, seed, storage_cap=500_000 if role == 'capped hub' else None)}"


def run_seed(seed):
    try:
        return run_flip(seed)
    except Exception:
        print(f"seed {seed}: {traceback.format_exc()}", flush=True)
        return "failures"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=2000)
    parser.add_argument("--workers", type=int, help="default: one for each core")
    options = parser.parse_args()
    warnings.filterwarnings("ignore", "coroutine .* was never awaited")  # A crash cancels tasks before they start.
    logging.disable()
    with multiprocessing.get_context("fork").Pool(options.workers, maxtasksperchild=100) as pool:
        outcomes = Counter(pool.imap(run_seed, range(options.first_seed, options.first_seed + options.count)))
    print(json.dumps(outcomes, sort_keys=True))
    sys.exit(bool(outcomes["failures"]))


if __name__ == "__main__":
    main()
