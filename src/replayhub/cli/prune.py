"""`replayhub prune`."""

import itertools
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import TextIO

import click
import msgspec

from replayhub.cli import options
from replayhub.cli.output import Progress, print_result, require_confirmation
from replayhub.client.clocks import compute_prune_cutoff
from replayhub.client.confirmation import attempt_confirmation
from replayhub.client.health import describe_unanswered_hubs
from replayhub.client.network import NetworkClient
from replayhub.client.pruning import (
    PrunePlan,
    PrunePreview,
    SegmentIdSet,
    catch_up_catalog,
    check_abandoned_segments,
    has_abandoned_match,
    iterate_abandoned_names,
    wait_for_propagation,
)
from replayhub.client.selectors import check_names, iterate_hub_names
from replayhub.client.unlisted_uploads import find_refused_uploads, find_unlisted_uploads
from replayhub.errors import ConflictError, NotFoundError, UnavailableError
from replayhub.names import validate_segment_id
from replayhub.transport.messages.admin import Propagation, RecordPruneSelectors
from replayhub.transport.messages.status import SegmentFilter
from replayhub.units import format_count, format_size, parse_duration

_AGE = options.ParsedType("age", parse_duration)
_AGENT = options.create_name_type("agent")


@click.command("prune")
@click.argument("segment_ids", metavar="[ID]...", nargs=-1)
@options.admin_kit_option
@options.hub_option
@click.option("--ids-file", type=click.File(encoding="utf-8-sig", errors="replace"), help="More IDs, one per line.")
@options.tasks_option
@options.sites_option
@click.option("--agent", "agents", type=_AGENT, multiple=True, help="Select only this agent name. Repeatable.")
@click.option(
    "--since", type=options.TIME, help="Select only segments saved at or after this ISO 8601 time (default UTC)."
)
@click.option("--until", type=options.TIME, help="Select only segments saved before this time.")
@click.option("--older-than", "min_age_seconds", type=_AGE, help="Select only segments older than this, as in 30d.")
@click.option("--reason", type=options.REASON, help="Recorded permanently, and shown to agents. Required to prune.")
@click.option("--dry-run", is_flag=True, help="Show the preview and change nothing.")
@click.option("--expect-count", type=click.IntRange(min=0), help="Do not ask, but fail unless this many are selected.")
@options.yes_option
@options.create_timeout_option("60s", "each request")
@options.json_option
def command(
    *,
    segment_ids: tuple[str, ...],
    kit_path: Path,
    hub_name: str | None,
    ids_file: TextIO | None,
    tasks: tuple[str, ...],
    sites: tuple[str, ...],
    agents: tuple[str, ...],
    since: float | None,
    until: float | None,
    min_age_seconds: float | None,
    reason: str | None,
    dry_run: bool,
    expect_count: int | None,
    is_confirmed: bool,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Delete segments on every node that the prune reaches, and refuse their IDs permanently.

    Selects the segments that match every selector, shows a preview, and prunes exactly the previewed IDs. An ID that
    is given without other selectors need not be listed yet. With other selectors, exits with 1 after the prune if hubs
    that are absent may list further matches. Also exits with 1 if the prune is in effect, but no majority of the hubs
    has confirmed it. Backups, pulled files and agents' buffers keep their copies.
    """
    if reason is None and not dry_run:
        raise click.UsageError("Missing option '--reason'. Only --dry-run needs none.")
    cutoff_time = None if min_age_seconds is None else time.time() - min_age_seconds
    end_time = min((bound for bound in (until, cutoff_time) if bound is not None), default=None)
    if since is not None and end_time is not None and since >= end_time:
        raise click.UsageError("--since must be earlier than --until and --older-than.")
    segment_filter = SegmentFilter(list(tasks) or None, list(sites) or None, list(agents) or None, since, end_time)
    explicit_ids = SegmentIdSet(_read_ids(segment_ids, ids_file or ())) if segment_ids or ids_file else None
    if explicit_ids is None and segment_filter == SegmentFilter():
        raise click.UsageError("Give a selector: IDs, --task, --site, --agent, --since, --until or --older-than.")

    client, progress = NetworkClient.from_admin_kit(kit_path, timeout_seconds), Progress()
    client.check_site_names(sites)
    hub = client.select_ready_hub(hub_name, may_be_recovering=segment_filter == SegmentFilter() and not min_age_seconds)
    segment_filter = msgspec.structs.replace(segment_filter, until=compute_prune_cutoff(client, until, min_age_seconds))
    check_names(tasks, agents, itertools.chain(iterate_hub_names(hub), iterate_abandoned_names(client, tasks, agents)))
    plan, incompleteness, unlisted_uploads = PrunePlan(hub, progress.show_message), None, None
    uncertain_ids: list[str] = []
    with progress:
        if explicit_ids is not None and segment_filter == SegmentFilter():
            if dry_run and (status := client.fetch_status(hub.name)).unanswered_hubs and not status.may_list:
                raise UnavailableError(f"{describe_unanswered_hubs(status)} Without --dry-run, it prunes these IDs.")
            plan.select_ids(explicit_ids)
        else:
            if sites and not min_age_seconds:  # An unlisted upload has no age yet. A later run selects it.
                unlisted_uploads = find_unlisted_uploads(client, hub, sites, tasks, agents, segment_filter.until)
            elif not min_age_seconds:
                unlisted_uploads = find_refused_uploads(client, segment_filter)
            if unlisted_uploads and explicit_ids is not None:
                unlisted_uploads.segment_ids = {item for item in unlisted_uploads.segment_ids if item in explicit_ids}
            incompleteness = catch_up_catalog(hub)
            if incompleteness and not (status := client.fetch_status(hub.name)).may_list:
                names = ", ".join(status.unanswered_hubs) or "its peers"
                raise UnavailableError(
                    f"Nothing was pruned. The selected hub cannot list segments: it has yet to catch up with {names} "
                    "since its start. Start, reconnect or remove those hubs, or prune by ID."
                )
            plan.select_matches(segment_filter, explicit_ids)
            if since is not None or until is not None:  # A later run of --older-than alone selects them.
                uncertain_ids = plan.list_uncertain_ids(segment_filter, explicit_ids)
    count = plan.preview.count
    click.echo(format_preview(plan.preview, f"at {hub.name}"), err=as_json)
    if expect_count not in (None, count):
        raise ConflictError(f"--expect-count is {expect_count}, but the count is {count}. Nothing was pruned.")
    may_be_empty = dry_run or expect_count is not None or cutoff_time is not None  # --older-than is run periodically.
    if not (count or may_be_empty or incompleteness or uncertain_ids or has_abandoned_match(client, segment_filter)):
        raise NotFoundError("The selectors match no segment. If that is expected, pass --expect-count 0.")

    propagation, summary, problems = Propagation([], []), "Nothing was pruned.", []
    if count and reason and not dry_run:
        if not is_confirmed and expect_count is None:
            question = f"Prune {format_count(count, 'segment')}? This cannot be undone."
            require_confirmation(question, f"--expect-count {count} or --yes")
        with progress:
            plan.prune_segments(reason)
        problems = list(filter(None, [attempt_confirmation(hub)]))
        propagation = wait_for_propagation(client, hub.name)
        summary = f"Pruned {format_count(count, 'segment')}. {_format_propagation(propagation)}"
    if reason and not dry_run and segment_filter != SegmentFilter() and not incompleteness:
        hub.send_change(RecordPruneSelectors(segment_filter, reason))
    result = (
        {"hub": hub.name, "dry_run": dry_run} | msgspec.to_builtins(plan.preview) | msgspec.to_builtins(propagation)
    )
    print_result(result, summary, as_json=as_json)
    if incompleteness:
        problems.append(f"Further segments may match, because {incompleteness}, and run the command again.")
    if problems:
        raise UnavailableError(" ".join(problems))
    if uncertain_ids:
        raise ConflictError(
            "The clocks disagreed when these segments were saved, so they may be in the time range, but were not "
            f"selected. Check them, and prune them by ID: {' '.join(uncertain_ids)}"
        )
    if unlisted_uploads:
        unlisted_uploads.check_selected(plan)
    if segment_filter != SegmentFilter():
        check_abandoned_segments(client, segment_filter, is_periodic=bool(min_age_seconds))


def _read_ids(arguments: Iterable[str], lines: Iterable[str]) -> Iterator[str]:
    for text in itertools.chain(arguments, filter(None, map(str.strip, lines))):
        yield validate_segment_id(text.lower())


def _format_counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{name} ({count:,})" for name, count in sorted(counts.items()))


def format_preview(preview: PrunePreview, title_suffix: str) -> str:
    details = {
        "Tasks": _format_counts(preview.tasks),
        "Sites": _format_counts(preview.sites),
        "Not listed, and refused if they arrive": preview.unlisted_count,
        "Already pruned": preview.already_pruned_count,
    }
    title = f"Selected {format_count(preview.count, 'segment')} ({format_size(preview.bytes)}) {title_suffix}."
    return "\n".join([title, *(f"  {label}: {value}" for label, value in details.items() if value)])


def _format_propagation(propagation: Propagation) -> str:
    names = propagation.lagging_hubs + propagation.lagging_sites
    return f"Yet to apply it: {', '.join(names)}." if names else "Every hub and site has applied it."
