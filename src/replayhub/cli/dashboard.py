"""`replayhub dashboard`."""

import contextlib
from pathlib import Path

import click

from replayhub.cli import options
from replayhub.cli.status import max_lag_option
from replayhub.dashboard.documents import create_documents
from replayhub.dashboard.server import DashboardServer
from replayhub.names import parse_address
from replayhub.transport.kit import load_kit


@click.command("dashboard")
@options.kit_option
@click.option(
    "--listen",
    type=options.ADDRESS,
    default="127.0.0.1:7380",
    show_default=True,
    help="Where to serve the page. It has no login, so everyone who reaches this address can read it.",
)
@max_lag_option
@options.create_timeout_option("3s", "each node")
def command(kit_path: Path, listen: str, max_lag_seconds: float, timeout_seconds: float) -> None:
    """Serve a live, read-only page of the network, until interrupted.

    An agent's kit shows the hubs and its own site, without throughput, usage and changes.
    """
    documents = create_documents(load_kit(kit_path), timeout_seconds, max_lag_seconds)
    with DashboardServer(*parse_address(listen), documents) as server, contextlib.suppress(KeyboardInterrupt):
        if not server.is_loopback:
            click.echo("Warning: other hosts can read the page, which has no login and no encryption.", err=True)
        click.echo(f"The dashboard is at http://{listen}/")
        server.serve_forever()
