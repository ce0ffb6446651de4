"""Runs many seeds: `python -m tests.simulation --first-seed 0 --count 1000`."""

import argparse
import asyncio
import functools
import json
import logging
import multiprocessing
import sys
import traceback
import warnings
from collections import Counter

from tests.simulation.loop import current_process
from tests.simulation.minority import run_minority_simulation
from tests.simulation.oracle import ViolationError
from tests.simulation.world import run_simulation


def run_seed(seed, simulate=run_simulation, **parameters):
    try:
        return seed, simulate(seed, **parameters), None
    except ViolationError as error:
        return seed, Counter(), str(error)
    except Exception:
        return seed, Counter(), traceback.format_exc()


def add_simulation_context(record):
    process = current_process.get()
    record.msg = f"{asyncio.get_running_loop().time():8.3f} {process.name if process else '':8} {record.msg}"
    return process is None or process.is_alive


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1)
    parser.add_argument("--workers", type=int, help="default: one for each core")
    parser.add_argument("--relays", action="store_true", help="use three sites, all of them relays")
    parser.add_argument("--minority-down", action="store_true", help="keep two of six hubs down during the faults")
    parser.add_argument("--stop-at-failure", action="store_true")
    parser.add_argument("--verbose", action="store_true", help="print the faults and the nodes' logs")
    options = parser.parse_args()
    warnings.filterwarnings("ignore", "coroutine .* was never awaited")  # A crash cancels tasks before they start.
    logging.basicConfig(level=logging.INFO if options.verbose else logging.CRITICAL, format="%(message)s")
    logging.root.handlers[0].addFilter(add_simulation_context)
    totals = Counter()
    parameters = {"site_count": 3, "relay_count": 3, "block_bytes": 256} if options.relays else {}
    parameters |= {"simulate": run_minority_simulation} if options.minority_down else {}
    seeds = range(options.first_seed, options.first_seed + options.count)
    with multiprocessing.get_context("fork").Pool(options.workers, maxtasksperchild=100) as pool:
        for seed, counts, failure in pool.imap(functools.partial(run_seed, **parameters), seeds):
            totals += counts + Counter({"seeds": 1, "failures": bool(failure)})
            if failure:
                print(f"seed {seed}: {failure}", flush=True)
                if options.stop_at_failure:
                    break
    print(json.dumps(totals, sort_keys=True))
    sys.exit(bool(totals["failures"]))


if __name__ == "__main__":
    main()
