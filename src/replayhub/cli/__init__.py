"""The `replayhub` command. Each command's module is imported only when it runs, which keeps start-up short."""

import importlib
from typing import Any, cast

import click

from replayhub.cli.output import escape_text
from replayhub.errors import ReplayHubError

_COMMAND_NAMES = (
    "agent audit dashboard demo deploy-files doctor egress experiment export hub init kit list "
    "outbox prune publish pull schema site status up usage verify"
)


class _RootGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return _COMMAND_NAMES.split()

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.list_commands(ctx):
            return None
        module_name = "listing" if cmd_name == "list" else cmd_name  # A submodule `list` would shadow the builtin here.
        return cast("click.Command", importlib.import_module(f"replayhub.cli.{module_name.replace('-', '_')}").command)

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
