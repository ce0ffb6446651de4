"""`replayhub agent`."""

from pathlib import Path

import click
import msgspec

from replayhub.cli import options
from replayhub.cli.output import format_json, format_table, print_result, require_confirmation
from replayhub.cli.status import AGENT_HEADER, generate_agent_rows
from replayhub.client.confirmation import UNCONFIRMED_REPORT_NOTE
from replayhub.client.connection import NodeConnection
from replayhub.client.health import collect_status
from replayhub.client.network import NetworkClient
from replayhub.errors import NotFoundError
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.safety import RemoveAgent
from replayhub.units import format_count


@click.group(name="agent")
def command() -> None:
    """List and retire agents, and skip their backlogs."""


@command.command("list")
@options.kit_option
@options.create_timeout_option("3s", "each node")
@options.json_option
def list_agents(kit_path: Path, timeout_seconds: float, as_json: bool) -> None:
    """List the agents of the kit's site or, with the admin kit, of every site as of its last report."""
    status = collect_status(NetworkClient(load_kit(kit_path), timeout_seconds))
    if as_json:
        for site in status.sites:
            for agent in site.agents:
                click.echo(format_json({"site": site.name, **msgspec.structs.asdict(agent)}))
    else:
        rows = list(generate_agent_rows(status))
        click.echo(format_table(AGENT_HEADER.split(","), rows) if rows else "There are no agents.")


@command.command("skip")
@click.argument("name", type=options.create_name_type("agent"))
@click.option("--keep-newest", type=click.IntRange(min=0), default=0, help="Keep this many of each task and site.")
@options.tasks_option
@options.sites_option
@options.agent_kit_option
@options.yes_option
@options.create_timeout_option("60s", "the site node")
@options.json_option
def skip_backlog(
    name: str,
    keep_newest: int,
    tasks: tuple[str, ...],
    sites: tuple[str, ...],
    kit_path: Path,
    is_confirmed: bool,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Give up the agent's unlearned segments, and fence its process. Loading a checkpoint undoes it."""
    from replayhub.client.agent import Agent, has_cursor

    if not has_cursor(NodeConnection.from_agent_kit(kit_path, timeout_seconds), name):
        raise NotFoundError(f"The site has no agent {name}. See 'replayhub agent list'.")
    if not is_confirmed:
        require_confirmation(f"Skip the unlearned segments of agent {name}, and fence its process?")
    with Agent(name, kit_path, auto_commit=True, timeout=timeout_seconds) as agent:
        count = agent.skip_backlog(keep_newest, tasks=tasks or None, sites=sites or None)
    text = f"Agent {name} skipped {format_count(count, 'segment')}."
    print_result({"name": name, "skipped_count": count}, text, as_json=as_json)


@command.command("remove")
@click.argument("name", type=options.create_name_type("agent"))
@options.agent_kit_option
@options.yes_option
@options.create_timeout_option("15s", "the site node")
@options.json_option
def remove_agent(name: str, kit_path: Path, is_confirmed: bool, timeout_seconds: float, as_json: bool) -> None:
    """Forget the agent's commits and rejections, and fence its process. What it published stays."""
    connection = NodeConnection.from_agent_kit(kit_path, timeout_seconds)
    if not is_confirmed:
        require_confirmation(f"Remove agent {name} and its committed cursor? This cannot be undone.")
    is_stored = connection.call(RemoveAgent(name)).is_confirmed
    text = f"Removed agent {name}." + ("" if is_stored else f"\n{UNCONFIRMED_REPORT_NOTE}")
    print_result({"name": name, "state": "removed", "is_confirmed": is_stored}, text, as_json=as_json)
