"""`replayhub list`."""

import functools
import itertools
import sys
from collections.abc import Iterator
from pathlib import Path

import click
from msgspec.structs import replace

from replayhub.cli.options import (
    TIME,
    F,
    check_time_range,
    create_name_type,
    create_timeout_option,
    hub_option,
    json_option,
    kit_option,
    sites_option,
    tasks_option,
)
from replayhub.cli.output import format_json, format_timestamp
from replayhub.client.listing import prefetch_pages
from replayhub.client.network import HubConnection, NetworkClient
from replayhub.client.pruning import SegmentIdSet, iterate_abandoned_names
from replayhub.client.selectors import check_names, iterate_hub_names, iterate_site_names
from replayhub.errors import NotFoundError
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.status import ListSegments, SegmentEntry, SegmentFilter
from replayhub.units import format_size

_format_size = functools.lru_cache(4096)(format_size)  # The segments of one task tend to have one size.


def selector_options(function: F) -> F:
    options = [
        tasks_option,
        sites_option,
        click.option(
            "--agent",
            "agents",
            type=create_name_type("agent"),
            multiple=True,
            help="Select only this agent name. Repeatable.",
        ),
        click.option(
            "--since", type=TIME, help="Select only segments saved at or after this ISO 8601 time (default UTC)."
        ),
        click.option("--until", type=TIME, help="Select only segments saved before this time."),
    ]
    for option in reversed(options):
        function = option(function)
    return function


@click.command("list")
@kit_option
@hub_option
@selector_options
@create_timeout_option("30s", "each page")
@json_option
def command(
    *,
    kit_path: Path,
    hub_name: str | None,
    tasks: tuple[str, ...],
    sites: tuple[str, ...],
    agents: tuple[str, ...],
    since: float | None,
    until: float | None,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Stream one hub's live catalog.

    Each line has a segment's ID, time, size, task and SITE/AGENT. Fails if the hub may lack a confirmed prune.
    """
    format_entry = format_json if as_json else _format_entry
    for entries in iterate_selected_pages(kit_path, hub_name, tasks, sites, agents, since, until, timeout_seconds):
        sys.stdout.write("".join([f"{format_entry(entry)}\n" for entry in entries]))
        sys.stdout.flush()


def iterate_selected_pages(
    kit_path: Path,
    hub_name: str | None,
    tasks: tuple[str, ...],
    sites: tuple[str, ...],
    agents: tuple[str, ...],
    since: float | None,
    until: float | None,
    timeout_seconds: float,
) -> Iterator[list[SegmentEntry]]:
    """Yield what `selector_options` select. Raise NotFoundError for a name that is probably misspelled."""
    check_time_range(since, until)
    client = NetworkClient(load_kit(kit_path), timeout_seconds)
    client.check_site_names(sites)
    hub = client.select_ready_hub(hub_name, may_be_recovering=True)
    # Sites may list segments whose adds only removed hubs stored.
    abandoned_names = (
        iterate_site_names(hub.connection) if client.site_status else iterate_abandoned_names(client, tasks, agents)
    )
    check_names(tasks, agents, itertools.chain(iterate_hub_names(hub), abandoned_names))
    # An agent's kit knows the other sites only from their segments.
    unknown_sites = set(sites) - {client.site_status.name} if client.site_status else set()
    segment_filter = SegmentFilter(list(tasks) or None, list(sites) or None, list(agents) or None, since, until)
    for entries in _iterate_possible_matches(hub, segment_filter):
        yield entries
        unknown_sites.difference_update(entry.site for entry in entries)
    if unknown_sites:
        raise NotFoundError(f"No segment matches --site {min(unknown_sites)}. Only admin.toml can check its spelling.")


def _iterate_possible_matches(hub: HubConnection, segment_filter: SegmentFilter) -> Iterator[list[SegmentEntry]]:
    """Yield the matches in pages, and then the segments for which it is uncertain whether their time matches."""
    if segment_filter.since is None and segment_filter.until is None:
        yield from _iterate_entries(hub, ListSegments(segment_filter))
        return
    seen_ids = SegmentIdSet()  # A segment with two adds can be in both listings.
    for item in (segment_filter, replace(segment_filter, is_time_uncertain=True)):
        for entries in _iterate_entries(hub, ListSegments(item, may_omit_uncertain=True)):
            yield [entry for entry in entries if seen_ids.add_id(entry.id)]


def _iterate_entries(hub: HubConnection, request: ListSegments) -> Iterator[list[SegmentEntry]]:
    absent_names: set[str] = set()
    for page in prefetch_pages(hub.call, request):
        absent_names.update(page.absent_hubs)
        yield page.segments
    if absent_names and not request.filter.is_time_uncertain:
        click.echo(f"{hub.name} omits any segments that only {', '.join(sorted(absent_names))} know.", err=True)


def _format_entry(entry: SegmentEntry) -> str:
    timestamp = format_timestamp(entry.time)
    return f"{entry.id}  {timestamp}  {_format_size(entry.size):>8}  {entry.task}  {entry.site}/{entry.agent}"
