"""`replayhub hub`."""

import click

from replayhub.cli.serve import create_serve_command


@click.group(name="hub", commands=[create_serve_command("hub")])
def command() -> None:
    """Run and manage hubs."""
