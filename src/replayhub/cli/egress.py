"""`replayhub egress`."""

import functools
import math
import sys
from pathlib import Path

import click

from replayhub.cli import options
from replayhub.cli.output import escape_text, format_json, format_timestamp
from replayhub.client.connection import NodeConnection
from replayhub.client.listing import iterate_pages
from replayhub.transport.messages.safety import EgressRecord, ListEgress
from replayhub.units import format_count, format_size

_format_size = functools.lru_cache(format_size)  # Most records repeat the size and the columns of an earlier one.
_escape_text = functools.lru_cache(escape_text)


def _format_record(record: EgressRecord) -> str:
    columns = _escape_text(" ".join(f"{name}:{layout}" for name, layout in record.columns.items()))
    return (
        f"{record.id}  {format_timestamp(record.time)}  {_format_size(record.size):>8}  {record.task}  "
        f"{record.agent}  {record.hub}  {columns}"
    )


@click.group(name="egress")
def command() -> None:
    """Show what has left a site."""


@command.command("list")
@options.agent_kit_option
@click.option("--since", type=options.TIME, help="Select only uploads at or after this ISO 8601 time (default UTC).")
@click.option("--until", type=options.TIME, help="Select only uploads before this time.")
@options.create_timeout_option("15s", "each page")
@options.json_option
def list_records(
    kit_path: Path, since: float | None, until: float | None, timeout_seconds: float, as_json: bool
) -> None:
    """List every upload that this site has started, oldest first, even if its segment was pruned or discarded.

    Each line has a segment's ID, the time, its size, task and agent, the hub, and the columns.
    """
    options.check_time_range(since, until)
    start_time, end_time = -math.inf if since is None else since, math.inf if until is None else until
    format_record, unreadable_count = format_json if as_json else _format_record, 0
    for page in iterate_pages(NodeConnection.from_agent_kit(kit_path, timeout_seconds).call, ListEgress()):
        sys.stdout.writelines(f"{format_record(item)}\n" for item in page.records if start_time <= item.time < end_time)
        unreadable_count += page.unreadable_count
    sys.stdout.flush()
    if unreadable_count:
        click.echo(
            f"Skipped {format_count(unreadable_count, 'unreadable line')} of the site's egress.jsonl. "
            "A crash or a full disk can leave one, for an upload that then did not start.",
            err=True,
        )
