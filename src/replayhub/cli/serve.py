"""`replayhub hub serve` and `replayhub site serve`."""

from pathlib import Path
from typing import Any, Literal

import click

from replayhub.cli.options import FILE, allow_shrink_option
from replayhub.cli.process_exit import skip_finalization


def create_serve_command(role: Literal["hub", "site"]) -> click.Command:
    @click.command("serve", help=f"Run one {role} in the foreground. CONFIG is its {role}.toml.")
    @click.argument("config", type=FILE)
    @click.option("--listen", metavar="HOST:PORT", help="Listen here instead of at the configured address.")
    @click.option("--rebuild", is_flag=True, help="Accept a missing or empty data directory, and recover from hubs.")
    @skip_finalization()
    def serve_node(config: Path, **options: Any) -> None:
        from replayhub.deployment.serve import serve_hub, serve_site
        from replayhub.monitoring.logs import configure_logging

        configure_logging()
        (serve_hub if role == "hub" else serve_site)(config, **options)

    return allow_shrink_option(serve_node) if role == "hub" else serve_node
