"""`replayhub demo`."""

import shutil
import signal
import sys
import tempfile
from pathlib import Path

import click

from replayhub.cli.options import ParsedType, json_option
from replayhub.cli.output import format_json, print_result
from replayhub.demo.html_report import render_page
from replayhub.demo.plan import DemoPlan, create_plan
from replayhub.demo.progress import ProgressDisplay
from replayhub.demo.report import Report, create_report, format_summary
from replayhub.demo.scenario import run_scenario
from replayhub.errors import ConfigurationError, ReplayHubError
from replayhub.units import parse_duration

_DURATION = ParsedType("duration", parse_duration)


@click.command("demo", context_settings={"show_default": True})
@click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, writable=True, path_type=Path),
    default="replayhub-demo",
    help="Where to write report.html, report.json and logs/, replacing those of an earlier run.",
)
@click.option("--hubs", "hub_count", type=click.IntRange(3, 32), default=6, help="Number of hubs.")
@click.option("--sites", "site_count", type=click.IntRange(2, 200), default=4, help="Number of sites.")
@click.option("--agents", "agent_count", type=click.IntRange(2, 1000), show_default="2 per site", help="Total agents.")
@click.option(
    "--duration",
    "duration_seconds",
    type=_DURATION,
    show_default="24 round intervals",
    help="How long agents learn, as in 90s.",
)
@click.option(
    "--round-interval",
    "round_seconds",
    type=_DURATION,
    show_default="2s, or longer to suit this machine",
    help="Length of a round at a fast site. Slow sites take four times as long.",
)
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
    plan = create_plan(hub_count, site_count, agent_count or 2 * site_count, duration_seconds, round_seconds)
    log_directory = output_directory / "logs"
    try:
        log_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise ConfigurationError(f"Cannot create {log_directory}: {error.strerror}. Change --output.") from error
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    report = _run_demo(plan, log_directory)
    (output_directory / "report.json").write_text(format_json(report) + "\n", encoding="utf-8")
    page_path = output_directory / "report.html"
    page_path.write_text(render_page(report), encoding="utf-8")
    print_result(report, f"\n{format_summary(report)} Report: {page_path}", as_json=as_json)
    sys.exit(0 if report.passed else 1)


def _run_demo(plan: DemoPlan, log_directory: Path) -> Report:
    # The directory is deleted afterwards: it holds only this run's synthetic data and credentials.
    with tempfile.TemporaryDirectory(prefix="replayhub-demo-") as directory_name, ProgressDisplay(plan) as display:
        network_directory = Path(directory_name)
        try:
            return create_report(plan, run_scenario(plan, network_directory, display))
        except ReplayHubError as error:
            raise ReplayHubError(f"{error} The logs are in {log_directory}.") from error
        finally:
            for log_path in network_directory.glob("*/node.log"):
                shutil.copyfile(log_path, log_directory / f"{log_path.parent.name}.log")
            for log_path in network_directory.glob("*.log"):
                shutil.copy(log_path, log_directory)
