"""`replayhub outbox`."""

import itertools
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import click

from replayhub.cli import options
from replayhub.cli.output import Progress, format_json, format_table, print_result, require_confirmation
from replayhub.client.connection import Deadline, NodeConnection
from replayhub.client.listing import iterate_pages
from replayhub.client.selectors import UsedNames, check_names, iterate_site_names
from replayhub.errors import NotFoundError, ReplayHubError, UnavailableError, UnreachableError
from replayhub.names import validate_segment_id
from replayhub.transport.messages.safety import (
    AcknowledgeLosses,
    DiscardOutbox,
    DiscardResult,
    ListOutbox,
    QueuedSegment,
)
from replayhub.transport.messages.status import ListSegments
from replayhub.units import format_age, format_count, format_size

DISCARD_BATCH_SIZE = 64
INTERRUPTION_NOTICE = "Selected these IDs. If this command is interrupted, repeat it with them instead of selectors:"
UNCONFIRMED_NOTICE = (
    "The site did not confirm these, which may be deleted and still need a prune. "
    "Run 'replayhub outbox discard ID...' for them:"
)

_timeout_option = options.create_timeout_option("15s", "the site node")


def _iterate_outbox(connection: NodeConnection, *, includes_discarded: bool = False) -> Iterator[QueuedSegment]:
    request = ListOutbox(includes_discarded=includes_discarded)
    return (entry for page in iterate_pages(connection.call, request) for entry in page.segments)


def _format_entries(entries: list[QueuedSegment]) -> str:
    """Give each distinct reason once, under the table: most entries share one."""
    reason_numbers: dict[str, int] = {}
    rows = [
        (
            entry.id,
            entry.task or ("lost" if entry.is_lost else "unreadable"),
            ",".join(entry.agents),
            format_size(entry.size),
            format_age(entry.time, time.time()),
            "possibly" if entry.needs_prune else "no",
            "yes" if entry.hold_reason or entry.is_blocked else "no",
            f"[{reason_numbers.setdefault(entry.delay_reason, len(reason_numbers) + 1)}]",
        )
        for entry in sorted(entries, key=lambda entry: entry.time)
    ]
    table = format_table(["ID", "TASK", "AGENT", "SIZE", "QUEUED", "SENT", "HELD", "REASON"], rows)
    reasons = [(f"[{number}]", reason) for reason, number in reason_numbers.items()]
    return f"{table}\n\n{format_table(['REASON', 'DESCRIPTION'], reasons)}"


@click.group(name="outbox")
def command() -> None:
    """Inspect and recall a site's unsaved segments."""


@command.command("list")
@options.agent_kit_option
@_timeout_option
@options.json_option
def list_entries(kit_path: Path, timeout_seconds: float, as_json: bool) -> None:
    """List the segments that are not saved yet."""
    entries = _iterate_outbox(NodeConnection.from_agent_kit(kit_path, timeout_seconds))
    if as_json:
        for entry in entries:
            click.echo(format_json(entry))
    else:
        click.echo(_format_entries(queued) if (queued := list(entries)) else "The outbox is empty.")


@command.command("acknowledge")
@click.argument("segment_ids", metavar="[ID]...", nargs=-1, type=options.ParsedType("id", validate_segment_id))
@options.agent_kit_option
@options.yes_option
@_timeout_option
@options.json_option
def acknowledge_losses(
    segment_ids: tuple[str, ...], kit_path: Path, is_confirmed: bool, timeout_seconds: float, as_json: bool
) -> None:
    """Stop reporting lost segments, by default all of them. Queued segments are not affected."""
    connection = NodeConnection.from_agent_kit(kit_path, timeout_seconds)
    lost_ids = {entry.id for entry in _iterate_outbox(connection) if entry.is_lost}
    if other_ids := sorted(set(segment_ids) - lost_ids):
        raise NotFoundError(f"The site does not list {', '.join(other_ids)} as lost. See 'replayhub outbox list'.")
    selected_ids = sorted(set(segment_ids) or lost_ids)
    if selected_ids and not is_confirmed:
        require_confirmation(f"Accept the loss of {format_count(len(selected_ids), 'segment')}?")
    acknowledged_ids = []
    for batch in _split_batches(selected_ids):
        acknowledged_ids += connection.call(AcknowledgeLosses(batch))
    text = f"Acknowledged the loss of {format_count(len(acknowledged_ids), 'segment')}."
    print_result(acknowledged_ids, text, as_json=as_json)


@command.command("discard")
@click.argument("segment_ids", metavar="[ID]...", nargs=-1, type=options.ParsedType("id", validate_segment_id))
@options.agent_kit_option
@options.tasks_option
@click.option("--agent", "agent_name", type=options.create_name_type("agent"), help="Select only this agent's.")
@click.option("--since", type=options.TIME, help="Select only segments queued at or after this time (default UTC).")
@click.option("--until", type=options.TIME, help="Select only segments queued before this ISO 8601 time.")
@click.option("--held", "only_held", is_flag=True, help="Select only what a schema holds back.")
@click.option("--all", "selects_all", is_flag=True, help="Select the whole outbox.")
@options.yes_option
@_timeout_option
@options.json_option
def discard_entries(
    *,
    segment_ids: tuple[str, ...],
    kit_path: Path,
    tasks: tuple[str, ...],
    agent_name: str | None,
    since: float | None,
    until: float | None,
    only_held: bool,
    selects_all: bool,
    is_confirmed: bool,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Delete unsaved segments. Exits with 1 if one needs a prune: it may have reached a hub, or still could."""
    if bool(segment_ids) == bool(tasks or agent_name or only_held or selects_all or (since, until) != (None, None)):
        raise click.UsageError(
            "Give either IDs, or at least one of --task, --agent, --since, --until, --held and --all."
        )
    options.check_time_range(since, until)
    connection = NodeConnection.from_agent_kit(kit_path, timeout_seconds)
    agent_names = [agent_name] if agent_name else []
    entries = [] if segment_ids else list(_iterate_outbox(connection, includes_discarded=True))
    queued_names = (UsedNames([entry.task], entry.agents) for entry in entries)
    used_names = itertools.chain(queued_names, iterate_site_names(connection))
    # A recovering site lists its segments only once it also uploads, so the selection must precede `check_names`.
    defers_check = bool(tasks or agent_names) and not _can_list_segments(connection)
    if not defers_check:
        check_names(tasks, agent_names, used_names)

    def compare_selectors(entry: QueuedSegment) -> set[bool | None]:
        """Return whether each selector matches `entry`, or None where the site lacks the value."""
        is_in_range = (since is None or entry.time >= since) and (until is None or entry.time < until)
        return {
            not agent_name or agent_name in entry.agents or (None if entry.is_unrecorded else False),
            (since, until) == (None, None) or (None if entry.is_unrecorded else is_in_range),
            not tasks or (None if entry.task is None else entry.task in tasks),
            not only_held or (None if entry.task is None else bool(entry.hold_reason)),
        }

    matches = [entry for entry in entries if compare_selectors(entry) == {True}]
    candidates = [entry for entry in entries if False not in compare_selectors(entry)]
    selected_ids = sorted(set(segment_ids)) or [entry.id for entry in matches if not entry.is_discarded]
    uncertain_ids = [entry.id for entry in candidates if None in compare_selectors(entry) and not entry.is_discarded]
    if selected_ids and not is_confirmed:
        require_confirmation(f"Discard {format_count(len(selected_ids), 'segment')}? This cannot be undone.")
    if selected_ids and not segment_ids:  # Before any deletion, because a signal or a lost response hides the result.
        click.echo("\n".join([INTERRUPTION_NOTICE, *selected_ids]), err=True)
    result = DiscardResult([], [entry.id for entry in candidates if entry.is_discarded])
    requests = [DiscardOutbox([], batch) for batch in _split_batches(uncertain_ids)]
    _send_requests(
        connection, requests + list(map(DiscardOutbox, _split_batches(selected_ids))), result, as_json=as_json
    )
    if uncertain_ids:
        is_held = set(uncertain_ids) <= set(result.held_ids)
        state = "holds them until they are published again" if is_held else "may upload them, or has done so"
        raise ReplayHubError(
            "These segments may match the selectors, and were not discarded, because their files or records are "
            f"unreadable or missing. The site {state}. Discard them by ID: {' '.join(uncertain_ids)}"
        )
    if defers_check:
        check_names(tasks, agent_names, used_names)
    if result.needs_prune_ids:
        raise SystemExit(1)


def _split_batches(segment_ids: list[str]) -> list[list[str]]:
    return [segment_ids[start : start + DISCARD_BATCH_SIZE] for start in range(0, len(segment_ids), DISCARD_BATCH_SIZE)]


def _send_requests(
    connection: NodeConnection, requests: list[DiscardOutbox], result: DiscardResult, *, as_json: bool
) -> None:
    """Add the responses to `result`, and print it, also after a failure."""
    selected_count = sum(len(request.ids) for request in requests)
    try:
        with Progress() as progress:
            while requests:
                deadline = Deadline(connection.timeout_seconds)
                batch = connection.retry(partial(_send_next_request, connection, requests, deadline), deadline)
                result.discarded_ids += batch.discarded_ids
                result.needs_prune_ids += batch.needs_prune_ids
                result.held_ids += batch.held_ids
                progress.show_message(f"Discarded {len(result.discarded_ids):,} of {selected_count:,}")
    finally:  # The IDs that need a prune are no longer listed, so a later failure must not hide them.
        print_result(result, _describe_result(result), as_json=as_json)
        if unconfirmed_ids := [segment_id for request in requests for segment_id in request.ids]:
            click.echo("\n".join([UNCONFIRMED_NOTICE, *unconfirmed_ids]), err=True)


def _can_list_segments(connection: NodeConnection) -> bool:
    try:
        connection.call_once(ListSegments(), Deadline(connection.timeout_seconds))
    except UnavailableError:
        return False
    return True


def _send_next_request(connection: NodeConnection, requests: list[DiscardOutbox], deadline: Deadline) -> DiscardResult:
    """Remove the first request that the site accepts. A recovering site gets them all, and holds what it refuses."""
    refusals = []
    for request in requests:
        try:
            result = connection.call_once(request, deadline)
        except UnreachableError:
            raise
        except UnavailableError as error:
            refusals.append(error)
        else:
            requests.remove(request)
            return result
    raise refusals[0]


def _describe_result(result: DiscardResult) -> str:
    lines = [f"Discarded {format_count(len(result.discarded_ids), 'segment')}."]
    if result.needs_prune_ids:
        lines += [
            "These may have reached a hub, or could from a restored backup, since no majority stores the discard.",
            "To recall them, an operator must run 'replayhub prune ID...':",
        ]
    return "\n".join(lines + result.needs_prune_ids)
