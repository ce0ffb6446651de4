"""`replayhub site`."""

import shlex
import sys
from pathlib import Path

import click

from replayhub.catalog.settings import AccessState, Credential, SiteAccess
from replayhub.cli import options
from replayhub.cli.options import ADDRESS, REQUEST_TIMEOUT_SECONDS
from replayhub.cli.output import format_json, format_table, format_timestamp, print_result, require_confirmation
from replayhub.cli.process_exit import skip_finalization
from replayhub.cli.serve import create_serve_command
from replayhub.client.confirmation import attempt_confirmation, confirm_changes
from replayhub.client.network import NetworkClient
from replayhub.client.ordered_changes import send_ordered_change
from replayhub.deployment.inventory import SiteEntry, derive_listen_address
from replayhub.transport.messages.access import MAX_INVITATION_SECONDS, InviteSite, SetSiteAccess

DEFAULT_SITE_ADDRESS = "127.0.0.1:7399"

_name_argument = click.argument("name", type=options.create_name_type("site"))
_keep_cursors_option = click.option(
    "--keep-cursors",
    "should_keep_cursors",
    is_flag=True,
    help="Keep the commits and rejections that the site has mirrored. Use it only if its token has not leaked.",
)
_no_relay_option = click.option(
    "--no-relay",
    "should_remove_relay",
    is_flag=True,
    help="Withdraw the site's relay address, which is otherwise kept.",
)


def _create_invite_command(command_name: str, description: str) -> click.Command:
    is_reissue = command_name == "reissue"

    @click.command(command_name, help=description)
    @_name_argument
    @options.admin_kit_option
    @options.hub_option
    @click.option(
        "--expires-in", "lifetime_seconds", type=options.TIMEOUT, default="7d", show_default=True, help="At most 30d."
    )
    @click.option("--relay-address", type=ADDRESS, help="Allow the site to be a relay, which other sites reach there.")
    @options.reason_option
    @options.json_option
    def print_join_code(
        *,
        name: str,
        kit_path: Path,
        hub_name: str | None,
        lifetime_seconds: float,
        relay_address: str | None,
        reason: str,
        as_json: bool,
        is_confirmed: bool = True,
        should_keep_cursors: bool = False,
        should_remove_relay: bool = False,
    ) -> None:
        from replayhub.deployment.joining import encode_join_code, invite_site

        if lifetime_seconds > MAX_INVITATION_SECONDS:
            raise click.BadParameter("Expected at most 30d.", param_hint="--expires-in")
        if relay_address and should_remove_relay:
            raise click.UsageError("--relay-address and --no-relay exclude each other.")
        client = NetworkClient.from_admin_kit(kit_path, REQUEST_TIMEOUT_SECONDS)
        if not is_confirmed:
            require_confirmation(f"Invalidate every token of {name}? It is disconnected until it uses the new code.")
        request = InviteSite(name, "", lifetime_seconds, is_reissue, reason, should_keep_cursors=should_keep_cursors)
        request.relay_address, request.should_remove_relay = relay_address, should_remove_relay
        hub = client.select_ready_hub(hub_name)
        code, expiry_time = invite_site(client, kit_path, request, hub.name)
        text = encode_join_code(code)
        print_result({"name": name, "code": text, "expiry_time": expiry_time}, text, as_json=as_json)
        click.echo(
            f"This code is secret. It works once, at {code.hub_url}, until {format_timestamp(expiry_time)}.\n"
            f"At {name}, save it as code.txt, and run: replayhub site join - --address HOST:PORT < code.txt",
            err=True,
        )
        if relay_address:
            listen = derive_listen_address(relay_address)
            click.echo(f'The site relays only if its site.toml has: relay_listen = "{listen}"', err=True)
        if is_reissue:
            confirm_changes(hub)
        elif message := attempt_confirmation(hub):  # An addition withdraws nothing, so it succeeds either way.
            click.echo(message, err=True)

    return (
        options.yes_option(_keep_cursors_option(_no_relay_option(print_join_code))) if is_reissue else print_join_code
    )


def _create_access_command(command_name: str, state: AccessState, description: str) -> click.Command:
    @click.command(command_name, help=description)
    @_name_argument
    @options.admin_kit_option
    @options.hub_option
    @options.reason_option
    @options.json_option
    def set_access(
        *, name: str, kit_path: Path, hub_name: str | None, reason: str, as_json: bool, is_confirmed: bool = True
    ) -> None:
        client = NetworkClient.from_admin_kit(kit_path, REQUEST_TIMEOUT_SECONDS)
        if not is_confirmed:
            require_confirmation(f"Revoke {name}? It can never rejoin under this name.")
        hub, request = client.select_ready_hub(hub_name, may_be_recovering=True), SetSiteAccess(name, state, reason)
        if state == "revoked":  # It overrides any version.
            hub.send_change(request)
        else:
            send_ordered_change(client, kit_path, hub, request, (SiteAccess, name))
        text = f"{name} is {state}. A hub that is down or cut off applies this when it next syncs."
        print_result({"name": name, "state": state}, text, as_json=as_json)
        confirm_changes(hub)

    return options.yes_option(set_access) if state == "revoked" else set_access


@click.group(
    name="site",
    commands=[
        create_serve_command("site"),
        _create_invite_command("add", "Print a single-use code with which a new site joins."),
        _create_invite_command("reissue", "Invalidate a site's tokens, and print a new join code."),
        _create_access_command("suspend", "suspended", "Refuse a site's requests until it is resumed."),
        _create_access_command("resume", "active", "End a site's suspension."),
        _create_access_command("revoke", "revoked", "Refuse a site's requests permanently. Its segments stay listed."),
    ],
)
def command() -> None:
    """Run and manage sites."""


@command.command("join")
@click.argument("code_text", metavar="CODE")
@click.option("--directory", type=options.DIRECTORY, help="The site's directory. The default is ./NAME.")
@click.option("--address", type=ADDRESS, help=f"Where agents connect. The default is {DEFAULT_SITE_ADDRESS}.")
@click.option("--listen", type=ADDRESS, help="Where the site listens, if that differs from --address.")
@click.option("--proxy-url", envvar="REPLAYHUB_PROXY_URL", show_envvar=True, help="The proxy for reaching hubs.")
@click.option("--ca-bundle", type=options.FILE, help="The PEM certificates of a proxy that terminates TLS.")
@options.json_option
@skip_finalization()
def join_network(
    *,
    code_text: str,
    directory: Path | None,
    address: str | None,
    listen: str | None,
    proxy_url: str | None,
    ca_bundle: Path | None,
    as_json: bool,
) -> None:
    """Build a site's directory from a join code.

    With - as CODE, reads it from standard input. In the site's existing directory, replaces only the token and the
    list of hubs.
    """
    from replayhub.deployment import joining

    code = joining.decode_join_code(sys.stdin.read(2 * joining.MAX_CODE_LENGTH) if code_text == "-" else code_text)
    site = SiteEntry(name=code.site_name, address=address or DEFAULT_SITE_ADDRESS, listen=listen)
    directory = directory or Path(code.site_name)
    joining.join_network(code, directory, site, proxy_url, ca_bundle)
    for warning in joining.list_unapplied_options(directory, address, listen, proxy_url, ca_bundle):
        click.echo(f"Warning: {warning}", err=True)
    config_path, kit_path = directory / "site.toml", directory / "agent.toml"
    print_result(
        {"name": site.name, "config": config_path, "kit": kit_path},
        f"{site.name} has joined. Agents connect with {kit_path}.\n"
        f"Unless the site is running, start it with: replayhub site serve {shlex.quote(str(config_path))}",
        as_json=as_json,
    )


@command.command("list")
@options.admin_kit_option
@options.json_option
def list_sites(kit_path: Path, as_json: bool) -> None:
    """List sites as invited, active, suspended or revoked, with their relay addresses."""
    settings = NetworkClient.from_admin_kit(kit_path, REQUEST_TIMEOUT_SECONDS).settings
    rows = []
    for name, credential in sorted(settings.get_all(Credential).items()):
        if credential.role == "site":
            state = settings.get_access_state(name)
            state_name = "invited" if state == "active" and not credential.token_hashes else state
            rows.append({"name": name, "state": state_name, "relay_address": credential.relay_address})
    if as_json:
        for row in rows:
            click.echo(format_json({key: value for key, value in row.items() if value}))
    else:
        titles = ("SITE", "STATE", "RELAY")[: 2 + any(row["relay_address"] for row in rows)]
        click.echo(format_table(titles, [[value or "" for value in row.values()][: len(titles)] for row in rows]))
