"""`replayhub experiment`."""

import sys
from pathlib import Path

import click

from replayhub.cli.demo import create_output_option, prepare_run, round_interval_option, sites_option, write_report
from replayhub.cli.options import json_option

CONDITION_NAMES = ("sharing", "alone", "pooled", "unbalanced", "faults")


@click.command("experiment", context_settings={"show_default": True})
@create_output_option("replayhub-experiment", "report.html, report.json, learning-curves.svg")
@click.option(
    "--condition",
    "condition_names",
    type=click.Choice(CONDITION_NAMES),
    multiple=True,
    help="Repeatable.",
    show_default="all",
)
@click.option("--seeds", "seed_count", type=click.IntRange(1, 100), default=5, help="Runs of each condition.")
@click.option("--hubs", "hub_count", type=click.IntRange(4, 32), default=4, help="Number of hubs.")
@sites_option
@click.option("--agents", "agent_count", type=click.IntRange(2, 1000), show_default="1 per site", help="Total agents.")
@round_interval_option
@click.option(
    "--jobs", "job_count", type=click.IntRange(1, 32), show_default="to suit this machine", help="Concurrent runs."
)
@json_option
def command(
    output_directory: Path,
    condition_names: tuple[str, ...],
    seed_count: int,
    hub_count: int,
    site_count: int,
    agent_count: int | None,
    round_seconds: float | None,
    job_count: int | None,
    as_json: bool,
) -> None:
    """Measure what learners gain from sharing, on local networks.

    Compares sharing with sites alone, pooled data, unbalanced replay and sharing under faults, and writes a report.
    Exits with status 1 if a promise broke.
    """
    # Imported here, so that `replayhub --help` does not load NumPy.
    from replayhub.demo.experiment.conditions import SLOW_ROUND_COUNT
    from replayhub.demo.experiment.rendering import format_summary, render_comparison, render_page
    from replayhub.demo.experiment.runner import run_experiment
    from replayhub.demo.plan import count_usable_cores, create_plan

    plan = create_plan(hub_count, site_count, agent_count or site_count, None, round_seconds, SLOW_ROUND_COUNT)
    report = run_experiment(
        plan,
        [name for name in CONDITION_NAMES if name in (condition_names or CONDITION_NAMES)],
        range(seed_count),
        job_count or min(32, max(1, 2 * count_usable_cores() // len(plan.agents))),
        prepare_run(output_directory),
        lambda message: click.echo(message, err=True),
    )
    (output_directory / "learning-curves.svg").write_text(render_comparison(report) + "\n", encoding="utf-8")
    write_report(output_directory, report, render_page(report), format_summary(report), as_json=as_json)
    sys.exit(0 if report.passed else 1)
