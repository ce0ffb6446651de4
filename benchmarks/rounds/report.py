"""Pools the records of one or more runs, and prints the figures."""

import math
from collections import defaultdict
from collections.abc import Sequence

import click
import msgspec

from benchmarks.rounds.analysis import Run, Turnaround, compute_percentile
from benchmarks.rounds.records import RecordsFile
from replayhub.demo.charts import Chart

MIN_ROUND_COUNT = 1000
MAX_MESSAGE_COUNT = 5
PLOTTED_SERIES = {"turnaround": "all: turnaround", "plain TCP": "plain TCP transfer", "(b) handed": "all: (b) handed"}


def group_runs(files: Sequence[RecordsFile]) -> list[Run]:
    if len({msgspec.structs.replace(file.plan.workload, seed=0) for file in files}) > 1:
        raise click.ClickException("The records have different workloads. Pooled runs may differ only in --seed.")
    files_by_run: dict[str, dict[str, RecordsFile]] = defaultdict(dict)
    for file in files:
        if files_by_run[file.plan.run_id].setdefault(file.host, file) is not file:
            raise click.ClickException(
                f"Run {file.plan.run_id} has two records files of {file.host}. Use a new plan for each run."
            )
    if len({(file.plan.run_id, file.start_unix_time) for file in files}) > len(files_by_run):
        raise click.ClickException("The hosts of one run have different start times. Use a new plan for each run.")
    return [Run(list(files_by_host.values())) for files_by_host in files_by_run.values()]


def collect_series(runs: Sequence[Run], turnarounds: Sequence[Turnaround]) -> dict[str, list[float]]:
    series: dict[str, list[float]] = defaultdict(list)
    for group, speeds in (("all", (True, False)), ("fast", (True,)), ("slow", (False,))):
        rows = [row for row in turnarounds if row.is_fast in speeds]
        series[f"{group}: turnaround"] = [row.total_seconds for row in rows]
        series[f"{group}: (a) saved"] = [row.save_seconds for row in rows]
        series[f"{group}: (b) handed"] = [row.delivery_seconds for row in rows]
    for run in runs:
        for record in run.timed_records:
            end_time = run.timed_rounds[record.index].end_time
            series["pull and commit"].append(record.pulled_time - end_time)
            series["start delay"].append(record.start_time - end_time)
        series["saved to listed"] += run.compute_listing_lags()
        series["plain TCP transfer"] += [math.inf if value is None else value for value in run.records.probe_seconds]
    return series


def render_plot(files: Sequence[RecordsFile]) -> str:
    """Return an SVG of the percentiles. Values past `--timeout` are drawn at it."""
    runs, timeout_seconds = group_runs(files), files[0].plan.workload.timeout_seconds
    series = collect_series(runs, [row for run in runs for row in run.compute_turnarounds()])
    lines = {
        label: [(percent, min(timeout_seconds, compute_percentile(series[name], percent))) for percent in range(1, 101)]
        for label, name in PLOTTED_SERIES.items()
        if series[name]
    }
    chart = Chart("Seconds by percentile", 100, max(points[-1][1] for points in lines.values()), [(99, "p99")], "%")
    for label, points in lines.items():
        chart.add_line(label, points)
    return chart.render_svg()


def format_p99(turnarounds: Sequence[Turnaround]) -> str:
    milliseconds = 1000 * compute_percentile([row.total_seconds for row in turnarounds], 99)
    return f"{milliseconds:.1f} ms over {len(turnarounds)} rounds"


def print_messages(title: str, messages: Sequence[str]) -> None:
    if messages:
        click.echo("\n  ".join([f"{title}: {len(messages)}", *messages[:MAX_MESSAGE_COUNT]]))


def print_window(files: Sequence[RecordsFile], start_time: float, stop_time: float) -> None:
    """Print the figures of the rounds that end in one period, such as that of a fault."""
    rows = (row for run in group_runs(files) for row in run.compute_turnarounds())
    seconds = [row.total_seconds for row in rows if start_time <= row.end_time < stop_time]
    figures = (
        f", p50 {1000 * compute_percentile(seconds, 50):.1f} ms, max {1000 * max(seconds):.1f} ms" if seconds else ""
    )
    click.echo(f"{start_time:g} to {stop_time:g} s: {len(seconds)} rounds{figures}")


def print_report(files: Sequence[RecordsFile]) -> None:
    """Print the figures, with p99 round turnaround last. If a run is void, print none and exit with status 1."""
    runs = group_runs(files)
    print_messages("hosts without records", [host for run in runs for host in sorted(run.missing_hosts)])
    print_messages("failed calls", [error for run in runs for error in run.records.errors])
    if violations := [violation for run in runs for violation in run.find_violations()]:
        print_messages("violations", violations)
        click.echo("p99 round turnaround: VOID")
        raise SystemExit(1)

    turnarounds: list[Turnaround] = []
    for run in runs:
        rows = list(run.compute_turnarounds())
        click.echo(f"run {run.plan.run_id}, seed {run.plan.workload.seed}: p99 {format_p99(rows)}")
        turnarounds += rows
    click.echo(f"{'milliseconds':<20}{'count':>7}{'p50':>9}{'p99':>9}{'max':>9}")
    for name, values in collect_series(runs, turnarounds).items():
        if values:
            columns = "".join(f"{1000 * compute_percentile(values, percent):9.1f}" for percent in (50, 99, 100))
            click.echo(f"{name:<20}{len(values):7}{columns}")
    if ratios := [ratio for run in runs for ratio in run.compute_download_ratios()]:
        click.echo(f"WAN bytes per unique byte: mean {sum(ratios) / len(ratios):.3f}, worst site {max(ratios):.3f}")
    click.echo(f"verified deliveries: {sum(len(rows) for run in runs for rows in run.records.deliveries.values())}")
    click.echo(f"unfinished rounds: {sum(math.isinf(row.total_seconds) for row in turnarounds)}")
    suffix = f" (provisional: pool {MIN_ROUND_COUNT} rounds)" if len(turnarounds) < MIN_ROUND_COUNT else ""
    click.echo(f"p99 round turnaround: {format_p99(turnarounds)}{suffix}")
