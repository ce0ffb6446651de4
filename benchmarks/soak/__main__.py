"""The command line of the soak test."""

import contextlib
import io
import sys
import tempfile
from pathlib import Path

import click

from benchmarks.soak.scenario import HUB_CONFIG, HUB_COUNT, RESTARTED_NAMES, SITE_CONFIG, SITE_COUNT, SoakRun
from replayhub.units import parse_duration
from tests.harness import Network


@click.command(context_settings={"show_default": True})
@click.option("--duration", "duration_seconds", type=parse_duration, default="1h", metavar="DURATION")
@click.option("--rate", type=click.FloatRange(0, min_open=True), default=10, help="Segments saved per second.")
@click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    default="build/soak-logs",
    help="The directory for the nodes' logs and the agents' events.",
)
def run_soak(duration_seconds: float, rate: float, output_directory: Path) -> None:
    """Run a network under load, prunes and restarts. Exit with status 1 if a figure grows or a delivery is wrong."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.redirect_stdout(io.StringIO()))  # Network prints the end of each log on exit.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="replayhub-soak-")))
        network = Network(directory, HUB_COUNT, SITE_COUNT, hub_config=HUB_CONFIG, site_config=SITE_CONFIG)
        for node in network.nodes.values():
            node.log_path = output_directory / f"{node.name}.log"
            node.log_path.write_bytes(b"")
        stack.enter_context(network).start_nodes()
        run = SoakRun(network, duration_seconds, rate, output_directory)
        try:
            click.echo(run.run_load(), sys.__stdout__)
        finally:
            table, failures = run.samples.create_report(RESTARTED_NAMES)
            click.echo(table, sys.__stdout__)
    if failures:
        raise click.ClickException(f"Not flat: {'; '.join(failures)}.")
    click.echo("Every figure is flat.")


if __name__ == "__main__":
    run_soak()
