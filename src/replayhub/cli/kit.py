"""`replayhub kit`."""

from pathlib import Path

import click

from replayhub.cli import options
from replayhub.cli.output import print_result, require_confirmation
from replayhub.client.confirmation import UNCONFIRMED_REPORT_NOTE, confirm_agent_token, confirm_changes
from replayhub.deployment.config import NodeDirectory
from replayhub.errors import ConfigurationError
from replayhub.transport.kit import load_kit


@click.group(name="kit")
def command() -> None:
    """Manage the operator's and the agents' kits."""


@command.command("reissue")
@options.kit_option
@click.option("--address", type=options.ADDRESS, help="With a site's kit, also change where its agents connect.")
@options.reason_option
@options.yes_option
@options.create_timeout_option("30s", "a hub")
@options.json_option
def reissue_kit(
    *, kit_path: Path, address: str | None, reason: str, is_confirmed: bool, timeout_seconds: float, as_json: bool
) -> None:
    """Replace the token in a kit, and invalidate its copies.

    The kit is admin.toml, or the agent.toml in a site's directory. Safe to run again after an interruption.
    """
    from replayhub.deployment import reissue

    role, directory = load_kit(kit_path).role, NodeDirectory(kit_path.parent)
    if role == "agent" and not (kit_path == directory.agent_kit_path and directory.agent_token_hash_path.exists()):
        raise ConfigurationError(f"{kit_path} is a copy. Pass the agent.toml that is beside the site's site.toml.")
    if address and role != "agent":
        raise click.UsageError("--address needs a site's agent.toml. A hub's address cannot change.")
    if not is_confirmed:
        require_confirmation(f"Replace the token in {kit_path}? Every copy of this kit stops working.")
    hub = None
    result: dict[str, object] = {"kit": kit_path, "role": role}
    if role == "agent":
        reissue.reissue_agent_kit(directory, address)
        result["is_confirmed"] = confirm_agent_token(kit_path)
    else:
        hub = reissue.reissue_operator_kit(kit_path, reason, timeout_seconds)
    text = f"{kit_path} has a new token. Replace its copies and backups."
    if address:
        text += f"\nIf 'listen' in site.toml does not cover {address}, change it and restart the site."
    if result.get("is_confirmed") is False:
        text += f"\n{UNCONFIRMED_REPORT_NOTE}"
    print_result(result, text, as_json=as_json)
    if hub:
        confirm_changes(hub)
