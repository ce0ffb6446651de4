"""`python -m benchmarks.peers` runs the round benchmark alternately on replayhub and on its peers."""

import math
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

import click

from benchmarks.peers import node_failure, systems
from benchmarks.rounds.analysis import Run, compute_percentile
from benchmarks.rounds.records import read_records
from benchmarks.rounds.replayhub_system import ReplayHubSystem
from benchmarks.transfers.table import Figures, compare_alternately, runs_option

SYSTEMS = {
    "replayhub": ReplayHubSystem,
    "replayhub-kill": node_failure.FailingReplayHub,
    "seaweedfs-download": systems.SeaweedDownloads,
    "seaweedfs-mirror": systems.SeaweedMirrors,
    "seaweedfs-mirror-kill": node_failure.FailingSeaweedMirrors,
    "garage-download": systems.GarageDownloads,
    "garage-mirror": systems.GarageMirrors,
    "garage-mirror-kill": node_failure.FailingGarageMirrors,
}
WORKLOAD = "--hubs 3 --sites 4 --agents 16 --warmup 3s --duration 20s --timeout 20s --observed-sites 0"


def measure_rounds(system: type, options: list[str]) -> Figures:
    with tempfile.TemporaryDirectory() as output_directory:
        command = [sys.executable, "-m", "benchmarks.rounds", "local", *WORKLOAD.split(), *options]
        command += ["--system", f"{system.__module__}:{system.__name__}", "--output", output_directory]
        subprocess.run(command, stdout=sys.stderr, check=False)
        files = read_records(Path(output_directory))
    if not files:
        raise click.ClickException(f"The run of {system.__name__} failed and wrote no records.")
    if any((run := Run(files)).find_violations()):
        return {"p50 ms": math.inf, "p99 ms": math.inf}
    milliseconds = [1000 * row.total_seconds for row in run.compute_turnarounds()]
    percentiles = {f"p{percent} ms": compute_percentile(milliseconds, percent) for percent in (50, 99)}
    return percentiles | {"rounds": len(milliseconds)}


@click.command(context_settings={"ignore_unknown_options": True})
@click.option("--system", "names", type=click.Choice(SYSTEMS), multiple=True, default=list(SYSTEMS))
@click.option("--segments-per-hour", "rates", type=int, multiple=True, default=[3000], show_default=True)
@runs_option
@click.argument("round_options", nargs=-1, type=click.UNPROCESSED)
def main(names: tuple[str, ...], rates: tuple[int, ...], run_count: int, round_options: tuple[str, ...]) -> None:
    """Compare round turnaround. ROUND_OPTIONS go to `benchmarks.rounds local`. A void run counts as infinite."""
    measurements = {
        f"{name} {rate}/h": partial(measure_rounds, SYSTEMS[name], [f"--segments-per-hour={rate}", *round_options])
        for rate in rates
        for name in names
    }
    compare_alternately(measurements, run_count)


if __name__ == "__main__":
    main()
