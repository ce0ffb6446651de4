"""`python -m benchmarks.scale SCENARIO`. docs/capacity.md lists the scenarios and their figures."""

import tempfile
from pathlib import Path

import click

from benchmarks.scale import (
    agent,
    background_work,
    cap_lag,
    catch_up,
    damage,
    growth,
    join,
    lagging_hubs,
    long_partition,
    mesh,
    outage,
    partition,
    payloads,
    prune,
    restart,
    site_return,
    storm,
    verify,
)
from benchmarks.scale.network import Scale, VerificationError

SCENARIOS = {
    "partition": partition.run_scenario,
    "long-partition-even": long_partition.run_even_scenario,
    "long-partition-isolated": long_partition.run_isolated_scenario,
    "catch-up": catch_up.run_scenario,
    "catch-up-lost": catch_up.run_lost_scenario,
    "lagging-hubs": lagging_hubs.run_scenario,
    "background-work": background_work.run_scenario,
    "damage": damage.run_scenario,
    "return-after-crash": outage.run_crash_scenario,
    "return-after-partition": outage.run_partition_scenario,
    "site-return": site_return.run_scenario,
    "storm": storm.run_scenario,
    "restart": restart.run_scenario,
    "join": join.run_scenario,
    "mesh": mesh.run_scenario,
    "growth": growth.run_scenario,
    "agent": agent.run_scenario,
    "payloads": payloads.run_scenario,
    "verify": verify.run_scenario,
    "rebuild": payloads.run_rebuild_scenario,
    "rebuild-large": payloads.run_large_rebuild_scenario,
    "prune-latency": prune.run_latency_scenario,
    "prune-wan": prune.run_wan_scenario,
    "cap-lag": cap_lag.run_scenario,
    "cap-restart": cap_lag.run_restart_scenario,
    "cap-start": cap_lag.run_start_scenario,
    "prune-space": prune.run_space_scenario,
}
STORM_OPTIONS = ("missed_count", "segment_bytes")
SCENARIO_OPTIONS = {
    "storm": STORM_OPTIONS,
    "catch-up": STORM_OPTIONS,
    "catch-up-lost": STORM_OPTIONS,
    "growth": ("site_count",),
}


@click.command(context_settings={"show_default": True})
@click.argument("scenario", type=click.Choice(list(SCENARIOS)))
@click.option("--hubs", "hub_count", type=click.IntRange(3, 100), default=6)
@click.option("--segments", "segment_count", type=click.IntRange(min=20_000), default=2_000_000)
@click.option(
    "--streams", "stream_count", type=click.IntRange(1, 10_000), default=24, help="Hub starts in the history."
)
@click.option(
    "--duration", "duration_seconds", type=click.FloatRange(min=1), default=30.0, help="Seconds of each phase."
)
@click.option(
    "--cache",
    "cache_directory",
    type=click.Path(file_okay=False, path_type=Path),
    default=Path(tempfile.gettempdir(), "replayhub-scale-cache"),
    help="Keeps generated catalogs between runs.",
)
@click.option("--missed", "missed_count", type=click.IntRange(1, 4096), default=300, help="Of storm and catch-up.")
@click.option("--segment-bytes", type=click.IntRange(min=1000), default=40_000_000, help="Of each missed one.")
@click.option("--sites", "site_count", type=click.IntRange(2, 230), default=200, help="growth: the number of sites.")
def run_benchmark(scenario: str, duration_seconds: float, **options: object) -> None:
    """Run one scenario under TMPDIR. A wrong answer ends it with exit status 1."""
    own_options = {name: options.pop(name) for name in set().union(*SCENARIO_OPTIONS.values())}
    try:
        SCENARIOS[scenario](
            Scale(**options), duration_seconds, *map(own_options.get, SCENARIO_OPTIONS.get(scenario, ()))
        )
    except VerificationError as error:
        raise click.ClickException(str(error)) from error


if __name__ == "__main__":
    run_benchmark()
