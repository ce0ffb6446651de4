"""Runs the transfer planner in a link model: python -m benchmarks.transfer_model {peak,steady,faults}"""

import argparse
import collections
import statistics

from benchmarks.transfer_model.ablations import ABLATIONS
from benchmarks.transfer_model.faults import list_scenarios
from benchmarks.transfer_model.peak import run_load


def format_percentiles(values):
    ordered = sorted(values)
    return f"{statistics.median(ordered):.2f} / {ordered[int(0.99 * len(ordered))]:.2f}"


def report_load(profile, seeds, relay_share):
    results = [run_load(seed, profile, relay_share) for seed in seeds]
    for name in ("turnarounds", "bound", "saves"):
        values = [value for result in results for value in result[name]]
        print(f"{name}, p50 / p99 of {len(values)} rounds: {format_percentiles(values)} s")
    counts = sum((result["counts"] for result in results), collections.Counter())
    print(f"repeated bytes at sites: {counts['received_bytes'] / counts['required_bytes'] - 1:.2%}")
    print(f"planner CPU for each range: {counts['planner_seconds'] / counts['ranges'] * 1e6:.0f} microseconds")
    print(", ".join(f"{name}: {counts[name]}" for name in ("ranges", "refusals", "cancellations", "failed_transfers")))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=["peak", "steady", "faults"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="Their rounds are pooled")
    parser.add_argument("--relay-share", type=float, default=0, help="Of each region's sites; 0.25 gives 12 relays")
    parser.add_argument("--without", choices=ABLATIONS, help="Disable one rule, to measure what it gains")
    arguments = parser.parse_args()
    if arguments.without:
        setattr(*ABLATIONS[arguments.without])
    if arguments.profile == "faults":
        for name, measure in list_scenarios().items():
            seconds, repeated_share = measure()
            print(f"{name:<60} {seconds:7.2f} s, {repeated_share:6.1%} repeated")
    else:
        report_load(arguments.profile, arguments.seeds, arguments.relay_share)


if __name__ == "__main__":
    main()
