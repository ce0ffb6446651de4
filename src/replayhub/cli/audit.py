"""`replayhub audit`."""

from pathlib import Path

import click
import msgspec

from replayhub.cli import options
from replayhub.cli.output import Progress, format_json, format_table, format_timestamp
from replayhub.client.network import NetworkClient
from replayhub.client.selectors import iterate_audit_events
from replayhub.units import format_count


@click.command("audit")
@options.admin_kit_option
@options.hub_option
@click.option("--since", type=options.TIME, help="Omit earlier events.")
@options.create_timeout_option("30s", "each page")
@options.json_option
def command(kit_path: Path, hub_name: str | None, since: float | None, timeout_seconds: float, as_json: bool) -> None:
    """List prunes, and changes of membership and access.

    The table is ordered by time. --json streams events in catalog order, with the IDs of pruned segments.
    """
    hub = NetworkClient.from_admin_kit(kit_path, timeout_seconds).select_ready_hub(hub_name)
    events = []
    with Progress() as progress:
        for event in iterate_audit_events(hub):
            if since is not None and event.time < since:
                continue
            if as_json:
                click.echo(format_json(event))
            else:
                events.append(msgspec.structs.replace(event, segment_ids=[]))
                progress.show_message(f"Read {format_count(len(events), 'event')}")
    if not as_json:
        events.sort(key=lambda event: event.time)
        rows = [(format_timestamp(item.time), item.actor, item.action, item.subject, item.reason) for item in events]
        click.echo(format_table(("TIME", "ACTOR", "ACTION", "SUBJECT", "REASON"), rows))
