"""`replayhub demo`."""

import signal
import sys
from collections.abc import Callable
from pathlib import Path

import click
import msgspec

from replayhub.cli.options import F, ParsedType, json_option
from replayhub.cli.output import format_json, print_result
from replayhub.errors import ConfigurationError
from replayhub.units import parse_duration

DURATION = ParsedType("duration", parse_duration)
OUTPUT_DIRECTORY = click.Path(file_okay=False, writable=True, path_type=Path)

sites_option = click.option("--sites", "site_count", type=click.IntRange(2, 200), default=4, help="Number of sites.")
round_interval_option = click.option(
    "--round-interval",
    "round_seconds",
    type=DURATION,
    show_default="2s, or longer to suit this machine",
    help="Length of a round at a fast site. Slow sites take four times as long.",
)


def create_output_option(default: str, file_names: str) -> Callable[[F], F]:
    description = f"Where to write {file_names} and logs/, replacing those of an earlier run."
    return click.option("--output", "output_directory", type=OUTPUT_DIRECTORY, default=default, help=description)


def prepare_run(output_directory: Path) -> Path:
    """Make SIGINT and SIGTERM stop the run cleanly. Create and return the directory for the logs."""
    log_directory = output_directory / "logs"
    try:
        log_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise ConfigurationError(f"Cannot create {log_directory}: {error.strerror}. Change --output.") from error
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # A script's background job starts with SIGINT ignored.
        signal.signal(signal_number, signal.default_int_handler)
    return log_directory


def write_report(output_directory: Path, report: object, page: str, summary: str, *, as_json: bool) -> None:
    (output_directory / "report.json").write_text(format_json(report) + "\n", encoding="utf-8")
    page_path = output_directory / "report.html"
    page_path.write_text(page, encoding="utf-8")
    print_result(report, f"\n{summary} Report: {page_path}", as_json=as_json)


@click.command("demo", context_settings={"show_default": True})
@create_output_option("replayhub-demo", "report.html, report.json")
@click.option("--hubs", "hub_count", type=click.IntRange(3, 32), default=6, help="Number of hubs.")
@sites_option
@click.option("--agents", "agent_count", type=click.IntRange(2, 1000), show_default="2 per site", help="Total agents.")
@click.option(
    "--duration",
    "duration_seconds",
    type=DURATION,
    show_default="24 round intervals",
    help="How long agents learn, as in 90s.",
)
@round_interval_option
@json_option
def command(
    output_directory: Path,
    hub_count: int,
    site_count: int,
    agent_count: int | None,
    duration_seconds: float | None,
    round_seconds: float | None,
    as_json: bool,
) -> None:
    """Run learning agents on a local network, and check the promises.

    Starts hubs, sites and agents on this machine, kills and restarts a hub midway, and writes a report.
    Exits with status 1 if a promise broke.
    """
    # Imported here, so that `replayhub --help` does not load NumPy.
    from replayhub.demo.html_report import render_page
    from replayhub.demo.plan import create_plan
    from replayhub.demo.progress import ProgressDisplay
    from replayhub.demo.report import create_report, format_summary
    from replayhub.demo.scenario import run_scenario

    plan = create_plan(hub_count, site_count, agent_count or 2 * site_count, duration_seconds, round_seconds)
    plan = msgspec.structs.replace(plan, has_relay=site_count > 2)  # It needs a publisher and a reader.
    log_directory = prepare_run(output_directory)
    with ProgressDisplay(plan) as display:
        report = create_report(plan, run_scenario(plan, log_directory, display))
    write_report(output_directory, report, render_page(report), format_summary(report), as_json=as_json)
    sys.exit(0 if report.passed else 1)
