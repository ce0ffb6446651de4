"""`replayhub list`."""

import functools
import sys
from pathlib import Path

import click

from replayhub.cli.options import create_timeout_option, hub_option, json_option, kit_option, sites_option, tasks_option
from replayhub.cli.output import format_json, format_timestamp
from replayhub.client.listing import prefetch_pages
from replayhub.client.network import NetworkClient
from replayhub.client.selectors import check_names, iterate_hub_names
from replayhub.errors import NotFoundError
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.status import ListSegments, SegmentEntry, SegmentFilter
from replayhub.units import format_size

_format_size = functools.lru_cache(4096)(format_size)  # The segments of one task tend to have one size.


@click.command("list")
@kit_option
@hub_option
@tasks_option
@sites_option
@create_timeout_option("30s", "each page")
@json_option
def command(
    *,
    kit_path: Path,
    hub_name: str | None,
    tasks: tuple[str, ...],
    sites: tuple[str, ...],
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Stream one hub's live catalog.

    Each line has a segment's ID, time, size, task and SITE/AGENT. Fails if the hub is not ready.
    """
    client = NetworkClient(load_kit(kit_path), timeout_seconds)
    client.check_site_names(sites)
    hub = client.select_ready_hub(hub_name)
    check_names(tasks, (), iterate_hub_names(hub))
    # An agent's kit knows the other sites only from their segments.
    unknown_sites = set(sites) - {client.site_status.name} if client.site_status else set()
    request = ListSegments(SegmentFilter(list(tasks) or None, list(sites) or None))
    format_entry = format_json if as_json else _format_entry
    for page in prefetch_pages(hub.call, request):
        sys.stdout.write("".join([f"{format_entry(entry)}\n" for entry in page.segments]))
        unknown_sites.difference_update(entry.site for entry in page.segments)
    sys.stdout.flush()
    if unknown_sites:
        raise NotFoundError(f"No segment matches --site {min(unknown_sites)}. Only admin.toml can check its spelling.")


def _format_entry(entry: SegmentEntry) -> str:
    timestamp = format_timestamp(entry.time)
    return f"{entry.id}  {timestamp}  {_format_size(entry.size):>8}  {entry.task}  {entry.site}/{entry.agent}"
