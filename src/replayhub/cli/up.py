"""`replayhub up`."""

import contextlib
import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

import click

from replayhub.cli.options import DIRECTORY
from replayhub.cli.output import escape_text
from replayhub.errors import ReplayHubError
from replayhub.units import format_count

if TYPE_CHECKING:
    from replayhub.deployment.local_network import LocalNetwork

POLL_INTERVAL_SECONDS = 0.25
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


@click.command("up")
@click.argument("directory", type=DIRECTORY)
def command(directory: Path) -> None:
    """Run every node in DIRECTORY, each as its own process.

    Prints "ready" once all of them are, and stops them on SIGINT or SIGTERM.
    """
    from replayhub.deployment.local_network import LocalNetwork

    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, _handle_stop_signal)
    with contextlib.suppress(KeyboardInterrupt), LocalNetwork(directory) as network:
        click.echo(f"Starting {format_count(len(network.nodes), 'node')}. Logs: {directory}/*/node.log", err=True)
        network.start_nodes()
        click.echo("ready")
        _monitor_nodes(network)


def _handle_stop_signal(*_details: object) -> NoReturn:
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)  # A second signal must not interrupt the bounded shutdown.
    raise KeyboardInterrupt


def _monitor_nodes(network: "LocalNetwork") -> NoReturn:
    """Report each node that exits. The others keep running, as they would on separate hosts."""
    running_nodes = dict(network.nodes)
    while running_nodes:
        time.sleep(POLL_INTERVAL_SECONDS)
        for name, node in list(running_nodes.items()):
            try:
                node.check_running()
            except ReplayHubError as error:
                click.echo(escape_text(str(error)), err=True)
                del running_nodes[name]
    raise ReplayHubError("All nodes have stopped.")
