"""Runs measurements alternately, and prints each figure's median and range as a Markdown table."""

import statistics
from collections.abc import Callable, Mapping, Sequence

import click

Figures = dict[str, float]

runs_option = click.option("--runs", "run_count", type=click.IntRange(min=1), default=3, show_default=True)


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_values(values: Sequence[float]) -> str:
    if len(values) < 2:
        return "".join(map(format_number, values))
    return f"{format_number(statistics.median(values))} ({format_number(min(values))}-{format_number(max(values))})"


def print_table(rows: Mapping[str, Sequence[Figures]]) -> None:
    columns = list(dict.fromkeys(column for runs in rows.values() for run in runs for column in run))
    click.echo(f"| | {' | '.join(columns)} |\n{'|---' * (len(columns) + 1)}|")
    for name, runs in rows.items():
        cells = [format_values([run[column] for run in runs if column in run]) for column in columns]
        click.echo(f"| {name} | {' | '.join(cells)} |")


def compare_alternately(measurements: Mapping[str, Callable[[], Figures]], run_count: int) -> None:
    rows: dict[str, list[Figures]] = {name: [] for name in measurements}
    for run_number in range(1, run_count + 1):
        for name, measure_figures in measurements.items():
            click.echo(f"Run {run_number}: {name}", err=True)
            rows[name].append(measure_figures())
    print_table(rows)
