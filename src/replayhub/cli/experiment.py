"""`replayhub experiment`."""

import sys
from pathlib import Path

import click

from replayhub.cli.demo import create_output_option, prepare_run, round_interval_option, sites_option, write_report
from replayhub.cli.options import ParsedType, json_option
from replayhub.units import parse_rate

CONDITION_NAMES = ("sharing", "alone", "pooled", "unbalanced", "faults")
BOTTLENECKS = ("learner", "link")
POLICY_NAMES = ("all", "oldest", "newest", "skip", "now", "sample")


@click.group("experiment", invoke_without_command=True, context_settings={"show_default": True})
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
    if (context := click.get_current_context()).invoked_subcommand:
        if any(context.get_parameter_source(name) != click.core.ParameterSource.DEFAULT for name in context.params):
            raise click.UsageError(f"Put the options after '{context.invoked_subcommand}'.")
        return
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


@command.command("pace")
@create_output_option("replayhub-pace", "report.html, report.json")
@click.option(
    "--bottleneck",
    "bottlenecks",
    type=click.Choice(BOTTLENECKS),
    multiple=True,
    default=BOTTLENECKS,
    help="What is slower than the feed. Repeatable.",
)
@click.option(
    "--policy", "policy_names", type=click.Choice(POLICY_NAMES), multiple=True, default=POLICY_NAMES, help="Repeatable."
)
@click.option("--speed", type=click.FloatRange(0.1, 1), default=0.25, help="The bottleneck's fraction of the feed.")
@click.option(
    "--link-rate",
    "link_bytes_per_second",
    type=ParsedType("rate", parse_rate),
    default="50 Mbit/s",
    help="Of a slow link.",
)
@click.option("--rounds", "round_count", type=click.IntRange(1, 1000), default=20, help="Rounds of 2 s in each run.")
@click.option("--seeds", "seed_count", type=click.IntRange(1, 100), default=3, help="Runs with each bottleneck.")
@json_option
def compare_pull_policies(
    output_directory: Path,
    bottlenecks: tuple[str, ...],
    policy_names: tuple[str, ...],
    speed: float,
    link_bytes_per_second: float,
    round_count: int,
    seed_count: int,
    as_json: bool,
) -> None:
    """Compare pull policies for learners and links that are slower than the feed.

    Reports round time, data age and the error on old tasks. The default runs need 4 GB of temporary files.
    """
    from replayhub.demo.experiment.pace import PacePlan
    from replayhub.demo.experiment.pace_report import compare_policies, format_summary, render_page

    report = compare_policies(
        [PacePlan(name, speed, link_bytes_per_second, round_count) for name in BOTTLENECKS if name in bottlenecks],
        [name for name in POLICY_NAMES if name in policy_names],
        range(seed_count),
        prepare_run(output_directory),
        lambda message: click.echo(message, err=True),
    )
    write_report(output_directory, report, render_page(report), format_summary(report), as_json=as_json)
