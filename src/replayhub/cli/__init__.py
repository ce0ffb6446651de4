"""The `replayhub` command. Each command's module is imported only when it runs, which keeps start-up short."""

import importlib
from typing import Any, cast

import click

from replayhub.cli.output import escape_text
from replayhub.errors import ReplayHubError

_COMMAND_MODULES = {
    "agent": "agent",
    "audit": "audit",
    "demo": "demo",
    "experiment": "experiment",
    "doctor": "doctor",
    "hub": "hub",
    "init": "init",
    "kit": "kit",
    "list": "listing",
    "outbox": "outbox",
    "prune": "prune",
    "publish": "publish",
    "pull": "pull",
    "schema": "schema",
    "site": "site",
    "status": "status",
    "up": "up",
    "verify": "verify",
}


class _RootGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(_COMMAND_MODULES)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMAND_MODULES:
            return None
        return cast("click.Command", importlib.import_module(f"replayhub.cli.{_COMMAND_MODULES[cmd_name]}").command)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # Click exits silently, as `replayhub list | head` requires.
        except (ReplayHubError, OSError) as error:
            raise click.ClickException(escape_text(str(error))) from error


@click.group(name="replayhub", cls=_RootGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="replayhub")
def main() -> None:
    """Exchange experience between learning agents through replicated hubs."""
