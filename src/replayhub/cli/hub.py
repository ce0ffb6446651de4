"""`replayhub hub`. Each command imports the operator's client itself, so that `hub serve` starts without it."""

import contextlib
import shlex
from pathlib import Path

import click
import msgspec

from replayhub.cli import options
from replayhub.cli.options import ADDRESS, REQUEST_TIMEOUT_SECONDS
from replayhub.cli.output import Progress, format_problems, print_result, require_confirmation
from replayhub.cli.serve import create_serve_command
from replayhub.config_files import Size
from replayhub.deployment.inventory import HubEntry
from replayhub.errors import InvalidRequestError, UnavailableError
from replayhub.transport.messages.admin import RemoveHub
from replayhub.units import format_count, parse_size


def _parse_capacity(text: str) -> Size:
    if capacity := Size(parse_size(text)):
        return capacity
    raise InvalidRequestError(f"Expected more than zero, got {text!r}.")


_name_argument = click.argument("name", type=options.create_name_type("hub"))


@click.group(name="hub", commands=[create_serve_command("hub")])
def command() -> None:
    """Run and manage hubs."""


@command.command("add")
@_name_argument
@options.admin_kit_option
@click.option("--address", type=ADDRESS, help="Where others reach the hub. On 127.0.0.1, defaults to the next port.")
@click.option("--listen", type=ADDRESS, help="Where the hub listens, if that differs from --address.")
@click.option("--capacity", type=options.ParsedType("size", _parse_capacity), help="Its placement weight, as in 27TB.")
@options.reason_option
@options.allow_shrink_option
@options.json_option
def add_hub(
    *,
    name: str,
    kit_path: Path,
    address: str | None,
    listen: str | None,
    capacity: Size | None,
    reason: str,
    allow_shrink: bool,
    as_json: bool,
) -> None:
    """Add a hub to the running network.

    Writes the hub's directory beside the kit, where ca.key must be. Safe to run again.
    """
    from replayhub.client.network import NetworkClient
    from replayhub.deployment import membership

    client = NetworkClient.from_admin_kit(kit_path, REQUEST_TIMEOUT_SECONDS)
    address = address or membership.select_local_address(client, kit_path.parent, name)
    hub = HubEntry(name=name, address=address, listen=listen, capacity=capacity)
    is_new = membership.add_hub(client, kit_path, hub, reason, allow_shrink=allow_shrink)
    config_path = kit_path.parent / name / "hub.toml"
    print_result(
        {"name": name, "url": hub.url, "config": config_path, "is_new": is_new},
        f"{name} is {'now' if is_new else 'already'} a member, at {hub.url}.\n"
        f"Run it on that host with: replayhub hub serve {shlex.quote(str(config_path))}",
        as_json=as_json,
    )
    membership.confirm_member(client, name)


@command.command("remove")
@_name_argument
@options.admin_kit_option
@click.option("--dead", "is_dead", is_flag=True, help="The hub is lost: remove it at once, without draining.")
@click.option(
    "--assume-no-rollback", is_flag=True, help="With --dead, state that no other hub was rolled back to a snapshot."
)
@click.option("--abandon-last-copies", is_flag=True, help="With --dead, proceed even if it may hold a last copy.")
@options.reason_option
@options.allow_shrink_option
@options.yes_option
@options.create_timeout_option("5min", "the drain to make progress")
@options.json_option
def remove_hub(
    *,
    name: str,
    kit_path: Path,
    is_dead: bool,
    assume_no_rollback: bool,
    abandon_last_copies: bool,
    reason: str,
    allow_shrink: bool,
    is_confirmed: bool,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Move a hub's replicas to the others, and remove it.

    The drain continues if this command is interrupted. Run it again to resume waiting.
    """
    from replayhub.client.network import NetworkClient
    from replayhub.deployment import membership

    if abandon_last_copies and not is_dead:
        raise click.UsageError("--abandon-last-copies needs --dead. A drain abandons nothing.")
    if assume_no_rollback and not is_dead:
        raise click.UsageError("--assume-no-rollback needs --dead. A hub that drains hands over its records.")
    client = NetworkClient.from_admin_kit(kit_path, REQUEST_TIMEOUT_SECONDS)
    request = RemoveHub(name, is_dead, reason, allow_shrink, abandon_last_copies, assume_no_rollback)
    is_member = not membership.is_removed(client, name)
    if is_member:
        membership.check_removal(client, request)
        if not is_confirmed:
            action = f"Remove {name} and abandon its replicas" if is_dead else f"Drain and remove {name}"
            require_confirmation(f"{action}? It can never rejoin under this name.")
    if is_member or allow_shrink:  # The removal may have been made without --allow-shrink.
        with Progress() as progress:
            membership.remove_hub(client, request, timeout_seconds, progress.show_message)
    membership.update_admin_kit(client, kit_path)
    next_step = "'replayhub verify' shows when two copies are restored." if is_dead else "Its process can be stopped."
    print_result({"name": name, "state": "removed"}, f"{name} is removed. {next_step}", as_json=as_json)
    try:
        membership.confirm_member(client, name)
    except UnavailableError as error:
        if not abandon_last_copies:
            raise
        click.echo(str(error), err=True)  # A lost majority returns only with the removal of further hubs.


@command.command("cancel-drain")
@_name_argument
@options.admin_kit_option
@options.reason_option
@options.json_option
def cancel_drain(name: str, kit_path: Path, reason: str, as_json: bool) -> None:
    """Make a leaving hub a full member again."""
    from replayhub.client.network import NetworkClient
    from replayhub.deployment import membership

    client = NetworkClient.from_admin_kit(kit_path, REQUEST_TIMEOUT_SECONDS)
    membership.cancel_drain(client, name, reason)
    print_result({"name": name, "state": "active"}, f"{name} is an active member.", as_json=as_json)
    membership.confirm_member(client, name)


@command.command("import")
@click.argument("directory", type=options.DIRECTORY)
@options.admin_kit_option
@click.option(
    "--allow-site",
    "allowed_sites",
    type=options.create_name_type("site"),
    multiple=True,
    help="Import this site's unlisted segments although they may have been recalled. Repeatable.",
)
@options.yes_option
@options.create_timeout_option("60s", "each request")
@options.json_option
def import_segments(
    *,
    directory: Path,
    kit_path: Path,
    allowed_sites: tuple[str, ...],
    is_confirmed: bool,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Bring back segments from a removed hub's directory.

    Applies the prunes that only DIRECTORY has, after a preview, and uploads the saved segments that no running hub
    holds. Changes nothing in DIRECTORY, and is safe to run again. Exits with 1 if a segment or prune remains.
    """
    from replayhub.cli.prune import format_preview
    from replayhub.client.network import NetworkClient
    from replayhub.client.pruning import PrunePreview
    from replayhub.deployment import disk_import
    from replayhub.deployment.config import NodeDirectory

    def confirm_prunes(preview: PrunePreview) -> bool:
        click.echo(format_preview(preview, f"that only {click.format_filename(directory)} has pruned"), err=True)
        with contextlib.suppress(click.Abort):  # The end of standard input counts as no.
            return is_confirmed or click.confirm("Prune them in the network? This cannot be undone.", err=True)
        return False

    client = NetworkClient.from_admin_kit(kit_path, timeout_seconds)
    with Progress() as progress:
        result = disk_import.import_segments(
            client, NodeDirectory(directory), progress.show_message, allowed_sites, confirm_prunes
        )
    summary = (
        f"Imported {format_count(result.imported_count, 'segment')}. Skipped {result.present_count:,} that a hub "
        f"holds, {result.pruned_count:,} pruned and {result.unsaved_count:,} that no catalog lists."
    )
    if result.applied_prune_count:
        summary += f" Pruned {format_count(result.applied_prune_count, 'segment')}."
    failures = [f"Cannot import {segment_id}: {error}" for segment_id, error in result.errors.items()]
    print_result(result, "\n".join([summary, *failures]), as_json=as_json)
    if result.confirmation_error:
        raise UnavailableError(result.confirmation_error)
    if failures:
        raise SystemExit(1)


@command.command("refresh")
@click.argument("directory", type=options.DIRECTORY)
@options.admin_kit_option
@options.json_option
def refresh_directory(directory: Path, kit_path: Path, as_json: bool) -> None:
    """Prepare an old copy of a stopped hub's directory.

    Writes the present members into DIRECTORY, creates its data directory if that is missing, and makes the hub recover
    at its next start. Deletes no segment.
    """
    from replayhub.client.network import NetworkClient
    from replayhub.deployment import membership
    from replayhub.deployment.config import NodeDirectory

    client = NetworkClient.from_admin_kit(kit_path, REQUEST_TIMEOUT_SECONDS)
    name = membership.refresh_hub_directory(client, NodeDirectory(directory))
    text = f"{directory} lists the present members. Start {name} from it, at {client.urls[name]}."
    print_result({"name": name, "url": client.urls[name]}, text, as_json=as_json)


@command.command("wait")
@options.admin_kit_option
@options.create_timeout_option("10min", "the hubs")
@options.json_option
def wait_for_hubs(kit_path: Path, timeout_seconds: float, as_json: bool) -> None:
    """Wait until all hubs are ready and fully replicated.

    Exits with 1 at the timeout. Unlike 'status --check', ignores the problems of sites.
    """
    from replayhub.client import health
    from replayhub.client.network import load_admin_kit

    with Progress() as progress:
        problems = health.wait_for_hubs(load_admin_kit(kit_path), timeout_seconds, progress.show_message)
    text = format_problems(problems) if problems else "Every hub is ready, and no replica lacks a second copy."
    print_result({"problems": problems}, text, as_json=as_json)
    if problems:
        raise SystemExit(1)


@command.command("check-stop")
@_name_argument
@options.admin_kit_option
@options.create_timeout_option("60s", "each page of the check")
@options.json_option
def check_stop(name: str, kit_path: Path, timeout_seconds: float, as_json: bool) -> None:
    """Say whether a hub can be stopped now.

    Exits with 1 if a segment would have no reachable copy.
    """
    from replayhub.client.network import NetworkClient
    from replayhub.client.verification import count_unreadable_without

    client = NetworkClient.from_admin_kit(kit_path, timeout_seconds)
    with Progress() as progress:
        totals = count_unreadable_without(client, name, progress.show_message)
    text = f"{name} can be stopped: every segment has a copy on another running hub ({totals.checked_count:,} checked)."
    if totals.fault_count:
        title = f"Do not stop {name}: {format_count(totals.fault_count, 'segment')} would be unreadable, including:"
        text = "\n".join([title, *totals.faulty_ids])
    print_result({"name": name, "is_safe": not totals.fault_count} | msgspec.to_builtins(totals), text, as_json=as_json)
    if totals.fault_count:
        raise SystemExit(1)
