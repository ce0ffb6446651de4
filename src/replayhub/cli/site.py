"""`replayhub site`."""

import logging
from pathlib import Path

import click


@click.group(name="site")
def command() -> None:
    """Run and manage sites."""


@command.command("serve")
@click.argument("config", type=click.Path(path_type=Path))
@click.option("--listen", metavar="HOST:PORT", help="Listen here instead of at the configured address.")
@click.option("--rebuild", is_flag=True, help="Accept a missing or empty data directory, and recover from the hubs.")
def serve_node(config: Path, listen: str | None, rebuild: bool) -> None:
    """Run one site in the foreground."""
    from replayhub.deployment.serve import serve_site

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    serve_site(config, listen=listen, rebuild=rebuild)
