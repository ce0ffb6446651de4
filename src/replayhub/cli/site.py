"""`replayhub site`."""

import click

from replayhub.cli.serve import create_serve_command


@click.group(name="site", commands=[create_serve_command("site")])
def command() -> None:
    """Run and manage sites."""
