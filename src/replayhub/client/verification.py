"""Audits the catalogs and replicas of a running network.

A hub rebuilds a catalog with a damaged page, so that check runs first, on one hub at a time. Unless all hubs are ready
and in sync, it only reports the damage. If it fails, `verify` stops there. Records are checked against their checksums,
and compared in pages with another hub's. It fails if no other hub compares a hub's records, if a hub does not catch up
within 10 s, or if hubs differ on a record without a majority. Hubs repair such a tie once all of them answer.
"""

import itertools
import math
import time
from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec

from replayhub.client.connection import FIRST_RETRY_SECONDS, Deadline
from replayhub.client.fan_out import run_for_each
from replayhub.client.health import ABANDONMENT_REMEDY, describe_unanswered_hubs
from replayhub.client.listing import iterate_pages
from replayhub.client.network import HubConnection, NetworkClient, describe_state, is_serving
from replayhub.client.pruning import list_abandoned_ids
from replayhub.errors import ReplayHubError, UnavailableError
from replayhub.transport.messages.admin import AuditCatalog, CountCopies, ScrubCatalog, ScrubReplicas
from replayhub.transport.messages.status import HubStatus, SegmentFilter
from replayhub.units import format_count

MAX_EXAMPLE_COUNT = 20
CATCH_UP_TIMEOUT_SECONDS = 10.0

ShowProgress = Callable[[str], None]


class CheckTotals(msgspec.Struct):
    checked_count: int = 0
    fault_count: int = 0
    faulty_ids: list[str] = []  # At most MAX_EXAMPLE_COUNT.
    unconfirmed_count: int = 0


class HubAudit(msgspec.Struct):
    records: CheckTotals
    replicas: CheckTotals


class Verification(msgspec.Struct):
    hubs: dict[str, HubAudit]
    copies: CheckTotals
    problems: list[str]


def run_check(
    hub: HubConnection,
    request: AuditCatalog | ScrubCatalog | ScrubReplicas | CountCopies,
    noun: str,
    show_progress: ShowProgress,
) -> CheckTotals:
    """Follow all pages of `request`. `noun` names what it checks, in progress messages."""
    totals = CheckTotals()
    for page in iterate_pages(hub.call, request):
        totals.checked_count += page.checked_count
        totals.fault_count += page.fault_count
        totals.unconfirmed_count += page.unconfirmed_count
        totals.faulty_ids += page.faulty_ids[: MAX_EXAMPLE_COUNT - len(totals.faulty_ids)]
        show_progress(f"{hub.name}: checked {format_count(totals.checked_count, noun)}")
    return totals


def _scrub_catalogs(
    client: NetworkClient, hub_names: Iterable[str], show_progress: ShowProgress, *, is_report_only: bool
) -> Iterator[str]:
    """Scrub one hub at a time, and yield the problems."""
    request = ScrubCatalog(is_report_only=is_report_only)
    remedy = (
        "To rebuild it, verify again once all hubs are ready" if is_report_only else "Verify again after its recovery"
    )
    for name in hub_names:
        try:
            if run_check(client.connect_to_hub(name), request, "record", show_progress).fault_count:
                yield f"A page of the catalog of {name} is damaged. {remedy}."
        except ReplayHubError as error:  # A hub that detects damage restarts, possibly before it answers.
            yield f"The catalog scrub of {name} did not finish. {error}"


def verify_network(client: NetworkClient, show_progress: ShowProgress, *, skip_payloads: bool = False) -> Verification:
    def audit_hub(name: str) -> HubAudit:
        # Both checks run concurrently: the audit mostly waits for peers, and the scrub for the disk.
        requests: dict[str, AuditCatalog | ScrubReplicas] = {"record": AuditCatalog(), "replica": ScrubReplicas()}
        if skip_payloads:
            del requests["replica"]
        totals, errors = run_for_each(
            requests, lambda noun: run_check(client.connect_to_hub(name), requests[noun], noun, show_progress), math.inf
        )
        if errors:
            raise next(iter(errors.values()))
        return HubAudit(totals["record"], totals.get("replica", CheckTotals()))

    statuses, errors = client.fetch_statuses()
    serving = {name: status for name, status in statuses.items() if is_serving(status)}
    problems = [f"{name} is unreachable. {error}" for name, error in errors.items()]
    problems += [describe_state(status) for name, status in statuses.items() if name not in serving]
    problems += [describe_unanswered_hubs(status) for status in serving.values() if status.unanswered_hubs]
    if len(partitions := find_partitions(serving)) > 1:
        problems.append(f"The hubs are partitioned: {' | '.join(', '.join(names) for names in partitions)}.")
    problems += [f"{name} lags behind {source}." for source, name in _find_lagging_hubs(client, serving, show_progress)]

    # A rebuild needs every other hub, so a hub only reports its damage while there is another problem. After a failure
    # no audit runs: it could make another hub discard its catalog before that recovery ends.
    scrub_problems = _scrub_catalogs(client, serving, show_progress, is_report_only=bool(problems))
    if failures := list(itertools.islice(scrub_problems, None if problems else 1)):
        return Verification({}, CheckTotals(), [*problems, *failures, "No record or replica was checked."])

    audits, errors = run_for_each(serving, audit_hub, math.inf)  # Each page has its own timeout.
    problems += [f"The audit of {name} did not finish. {error}" for name, error in errors.items()]
    for name, audit in audits.items():
        for totals, noun in ((audit.records, "damaged record"), (audit.replicas, "damaged or missing replica")):
            if totals.fault_count:
                problems.append(
                    f"{name} found {format_count(totals.fault_count, noun)}. Verify again after its repair."
                )
        if unconfirmed_count := audit.records.unconfirmed_count:
            problems.append(
                f"{name} could not confirm {format_count(unconfirmed_count, 'record')}: "
                "the other hubs did not answer, or they differ without a majority."
            )

    copies = CheckTotals()
    try:  # After the scrubs, so that no damaged replica counts as a copy.
        copies = run_check(client.select_ready_hub(), CountCopies(), "segment", show_progress)
    except UnavailableError as error:
        problems.append(f"Copies were not counted. {error}")
    if copies.fault_count:
        problems.append(f"Fewer than two copies are reachable for {format_count(copies.fault_count, 'segment')}.")
    if abandoned_ids := list_abandoned_ids(client, SegmentFilter()):
        problems.append(
            f"Sites list at least {format_count(len(abandoned_ids), 'saved segment')} that the hubs do not, such as "
            f"{' '.join(abandoned_ids[:MAX_EXAMPLE_COUNT])}. {ABANDONMENT_REMEDY}"
        )
    return Verification(audits, copies, problems)


def find_partitions(statuses: Mapping[str, HubStatus]) -> list[list[str]]:
    """Group the hubs that can exchange records. A link syncs both ways, and hubs relay records."""
    groups = {name: {name} for name in statuses}
    for first, second in _list_connections(statuses):
        merged = groups[first] | groups[second]
        groups.update(dict.fromkeys(merged, merged))
    return [sorted(group) for name, group in sorted(groups.items()) if name == min(group)]


def _list_connections(statuses: Mapping[str, HubStatus]) -> list[tuple[str, str]]:
    return [
        (hub.name, link.name) for hub in statuses.values() for link in hub.links if link.is_up and link.name in statuses
    ]


def _find_lagging_hubs(
    client: NetworkClient, initial: Mapping[str, HubStatus], show_progress: ShowProgress
) -> list[tuple[str, str]]:
    """Return the pairs (source, hub) in which the hub does not receive the records that it lacked in `initial`."""
    current, deadline = dict(initial), Deadline(CATCH_UP_TIMEOUT_SECONDS)

    def is_lagging(source: str, name: str) -> bool:
        # During uploads the lag may never be zero, so it is enough to have received as many records as were missing.
        received_count = abs(current[name].segment_count - initial[name].segment_count)
        return current[source].sync_lag.get(name) != 0 and received_count < initial[source].sync_lag.get(name, 0)

    pairs = _list_connections(initial)
    while (pairs := [pair for pair in pairs if is_lagging(*pair)]) and deadline.remaining_seconds:
        show_progress(f"Waiting for {pairs[0][1]} to catch up")
        time.sleep(FIRST_RETRY_SECONDS)
        current |= run_for_each(initial, client.fetch_status, deadline.remaining_seconds).results
    return pairs


def count_unreadable_without(client: NetworkClient, name: str, show_progress: ShowProgress) -> CheckTotals:
    """Count the segments that have no reachable copy on a hub other than `name`."""
    try:  # In a partition, only the hub itself may list the segments that depend on it.
        hub = client.select_ready_hub(name)
    except UnavailableError:
        hub = client.select_ready_hub()
    return run_check(hub, CountCopies(required_count=1, excluded_hub=name), "segment", show_progress)
