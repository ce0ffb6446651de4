"""Searches the design for violations, or prints the counterexample of a variant: `python -m tests.quorum_model`."""

import argparse
import sys

from tests.quorum_model.counterexamples import ALL_VARIANTS, find_counterexample
from tests.quorum_model.exhaustive import search_core
from tests.quorum_model.voters import search_voters
from tests.quorum_model.votes import search_votes
from tests.quorum_model.world import search_system


def search_design(seed_count):
    """Yield the description and the failure, or None, of each search."""
    for hub_count, restart_count in (3, 4), (4, 2), (5, 2), (6, 1):
        state_count, failure = search_core(hub_count, restart_count)
        yield f"Q1, {hub_count} hubs, {restart_count} restarts, {state_count:,} states", failure
    for hub_count, restart_count in (3, 3), (4, 1):
        state_count, failure = search_votes(hub_count, restart_count)
        yield f"Q9, {hub_count} hubs, {restart_count} restarts, {state_count:,} states", failure
    for hub_count in 2, 3, 4, 5, 6, 24:
        count = seed_count if hub_count <= 6 else max(1, seed_count // 20)
        yield f"Q1 to Q7 and Q10, {hub_count} hubs, {count:,} seeds", search_system([hub_count], count)[1]
    installed_count, failure = search_voters(30 * seed_count)
    yield f"Q8, {30 * seed_count:,} seeds, {installed_count:,} voter changes", failure


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", nargs="?", choices=ALL_VARIANTS)
    parser.add_argument("--seed-count", type=int, default=2000)
    options = parser.parse_args()
    if options.variant:
        message, trace = find_counterexample(options.variant) or sys.exit("No violation was found.")
        print(*trace, message, sep="\n")
        return
    for description, failure in search_design(options.seed_count):
        print(f"{description}: {failure or 'no violation'}", flush=True)
        if failure:
            sys.exit(1)


if __name__ == "__main__":
    main()
