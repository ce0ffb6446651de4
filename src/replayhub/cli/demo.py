"""`replayhub demo`."""

import shutil
import signal
import sys
import tempfile
from pathlib import Path

import click
import msgspec

from replayhub.demo.html_report import render_page
from replayhub.demo.plan import DemoPlan, create_plan
from replayhub.demo.progress import ProgressDisplay
from replayhub.demo.report import Report, create_report, format_summary
from replayhub.demo.scenario import run_scenario
from replayhub.errors import ConfigurationError, ReplayHubError
from replayhub.units import parse_duration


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
@click.option("--duration", metavar="TIME", show_default="24 round intervals", help="How long agents learn, as in 90s.")
@click.option(
    "--round-interval",
    metavar="TIME",
    show_default="2s, or longer with over 4 agents per core",
    help="Length of a round at a fast site. Slow sites take four times as long.",
)
@click.option("--json", "as_json", is_flag=True, help="Print the report as JSON.")
def command(
    output_directory: Path,
    hub_count: int,
    site_count: int,
    agent_count: int | None,
    duration: str | None,
    round_interval: str | None,
    as_json: bool,
) -> None:
    """Run learning agents on a local network, and check the promises.

    Starts hubs, sites and agents on this machine, kills and restarts a hub midway, and writes a report.
    Exits with status 1 if a promise broke.
    """
    plan = create_plan(
        hub_count,
        site_count,
        agent_count or 2 * site_count,
        None if duration is None else parse_duration(duration),
        None if round_interval is None else parse_duration(round_interval),
    )
    log_directory = output_directory / "logs"
    try:
        log_directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise ConfigurationError(f"Cannot create {log_directory}: {error.strerror}. Change --output.") from error
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    report = _run_demo(plan, log_directory)
    report_json = msgspec.json.format(msgspec.json.encode(report))
    (output_directory / "report.json").write_bytes(report_json + b"\n")
    page_path = output_directory / "report.html"
    page_path.write_text(render_page(report), encoding="utf-8")
    click.echo(report_json if as_json else f"\n{format_summary(report)} Report: {page_path}")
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
