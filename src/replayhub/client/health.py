"""Combines the statuses of all nodes into one report, and names what needs attention.

`status --check` fails on these problems:

- A hub does not answer within `--timeout` (3 s), or cannot reach a running peer.
- A hub has replicas without a confirmed second copy on a reachable hub, or is still counting copies after a start or a
  change of hubs.
- A hub cannot list a directory of replicas, its scrub or repair has failed for 10 s, or its disk has stalled for 30 s.
- A hub's replicas exceed its `storage_cap`, or the segments exceed caps that lack consent.
- A node is starting, is recovering, has damaged catalog rows, or has less than 500 MB of free disk space.
- A site's downloads or outbox are further behind than `--max-lag` (5 min).
- A site's last report is more than 5 minutes old, or a joined site has had no valid report for that long. One that has
  reported before fails at once, as after `site reissue`. Suspended sites are exempt.
- Saving has stopped: no two connected hubs accept segments, or a site has been unable to save one for 10 s.
- A site has lost an unsaved segment, cannot read one, or holds one that may be discarded.
- A node cannot create or delete segment files.
- A site cannot mirror its cursors, or a hub keeps a replica that it cannot list.
- The clock of a hub, a site or this host differs from the network's time by over a minute.
- A site's link cannot keep up with the network's output, or a schema holds segments in its outbox.
"""

import time
from collections.abc import Callable, Iterable, Iterator

import msgspec

from replayhub.catalog.settings import Credential, Settings, SiteRegistration
from replayhub.client.clocks import convert_report_times, find_clock_problems
from replayhub.client.connection import Deadline
from replayhub.client.fan_out import Outcomes
from replayhub.client.lag import describe_download_lag, describe_link, suggest_link_remedy
from replayhub.client.network import PROBE_TIMEOUT_SECONDS, NetworkClient, describe_state
from replayhub.client.saving_checks import Problem, find_outbox_problems, find_saving_problems
from replayhub.errors import UnavailableError
from replayhub.store.cache import MIN_FREE_BYTES
from replayhub.transport.kit import Kit
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, HubStatus, ReportedSite, SiteStatus
from replayhub.units import format_duration, format_size

DEFAULT_MAX_LAG_SECONDS = 300.0
FIRST_REPORT_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.5
LOSS_REMEDY = "Start any stopped site, restore the files or publish them again. To give them up, prune their IDs."
ABANDONMENT_REMEDY = (
    "Start any stopped hub, or run 'replayhub hub import' for the removed ones. Otherwise pull the segments at a site "
    "that caches them and publish the files again, or prune their IDs."
)


class NetworkStatus(msgspec.Struct):
    time: float
    hubs: list[HubStatus]
    unreachable_hubs: dict[str, str]  # Error messages by hub name.
    sites: list[SiteStatus]
    site_report_times: dict[str, float | None]  # None for a site of which no reachable hub has a report.
    problems: list[str]
    suspended_sites: list[str] = []
    clock_problems: list[Problem] = []
    silent_sites: dict[str, float] = {}  # By how many seconds each is overdue. Its download lag includes them.


def collect_status(client: NetworkClient, max_lag_seconds: float = DEFAULT_MAX_LAG_SECONDS) -> NetworkStatus:
    start_time = time.time()
    hubs, errors = outcomes = client.fetch_statuses()
    now = time.time()
    clock_problems = list(find_clock_problems(hubs.values(), start_time, now))
    for hub in hubs.values():
        convert_report_times(hub, start_time, now)
    reports = [ReportedSite(client.site_status, now)] if client.site_status else []
    reports += [report for hub in hubs.values() for report in hub.sites]
    get_state = client.settings.get_access_state
    latest = _merge_reports(report for report in reports if get_state(report.status.name) == "active")
    site_names = sorted({*client.settings.list_site_names(), *latest})
    problems = _list_replication_problems(outcomes)
    problems += [problem for hub in hubs.values() for problem in find_disk_problems(hub)]
    problems += [_describe_unlisted(hub) for hub in hubs.values() if hub.unlisted_count]
    problems += _find_cap_problems(hubs)
    problems += [
        problem for name in sorted(latest) for problem in _find_site_problems(latest[name], now, max_lag_seconds)
    ]
    problems += [
        f"{name} has sent no valid report, so it is down, starting or recovering. Have it run 'replayhub doctor'."
        for name in site_names
        if name not in latest and _is_report_due(name, client.settings, hubs.values(), now)
    ]
    problems += map(str, [*find_saving_problems(hubs.values()), *clock_problems])
    return NetworkStatus(
        time=now,
        hubs=[msgspec.structs.replace(hub, sites=[]) for hub in hubs.values()],
        unreachable_hubs={name: str(error) for name, error in errors.items()},
        sites=[latest[name].estimate_status(now) for name in sorted(latest)],
        site_report_times={name: latest[name].time if name in latest else None for name in site_names},
        problems=problems,
        clock_problems=clock_problems,
        suspended_sites=[name for name in site_names if get_state(name) == "suspended"],
        silent_sites={name: seconds for name in sorted(latest) if (seconds := latest[name].get_overdue_seconds(now))},
    )


def _merge_reports(reports: Iterable[ReportedSite]) -> dict[str, ReportedSite]:
    """Return each site's latest report, with the shortest silence that any hub has observed."""
    latest: dict[str, ReportedSite] = {}
    for report in sorted(reports, key=lambda report: report.time):
        silences = [item.silent_seconds for item in (report, latest.get(report.status.name)) if item]
        report.silent_seconds = min((seconds for seconds in silences if seconds is not None), default=None)
        latest[report.status.name] = report
    return latest


def wait_for_hubs(kit: Kit, timeout_seconds: float, show_progress: Callable[[str], None]) -> list[str]:
    """Wait until all hubs are ready, connected and fully replicated. Return the problems left at the timeout."""
    deadline = Deadline(timeout_seconds)
    while True:
        try:
            problems = _list_replication_problems(NetworkClient(kit, PROBE_TIMEOUT_SECONDS).fetch_statuses())
        except UnavailableError as error:
            problems = [str(error)]
        if not problems or not deadline.remaining_seconds:
            return problems
        show_progress(f"Waiting: {problems[0]}")
        time.sleep(POLL_INTERVAL_SECONDS)


def _list_replication_problems(outcomes: Outcomes[HubStatus]) -> list[str]:
    hubs, errors = outcomes
    problems = [f"{name} is unreachable. {error}" for name, error in errors.items()]
    return problems + [problem for hub in hubs.values() for problem in _find_hub_problems(hub, set(hubs))]


def describe_single_copies(hub: HubStatus) -> str:
    return f"{hub.name} has replicas without a confirmed second copy: {hub.under_replicated_count:,}."


def describe_unanswered_hubs(hub: HubStatus) -> str:
    actions = "finish a drain" if hub.may_list else "list segments or finish a drain"
    return (
        f"{hub.name} cannot {actions}: it has yet to catch up with {', '.join(hub.unanswered_hubs)} "
        "since its start. Start, reconnect or remove those hubs."
    )


def describe_incomplete_count(hub: HubStatus) -> str:
    return f"{hub.name} is still counting the copies of its segments."


def describe_storage_faults(hub: HubStatus) -> str:
    return f"{hub.name} cannot check or repair all replicas. {' '.join(hub.storage_faults)}"


def describe_losses(hub: HubStatus) -> str:
    return f"{hub.name} reports lost segments, of which no hub has a copy: {_format_ids(hub.lost_count, hub.lost_ids)}."


def describe_abandonment(site: SiteStatus) -> str:
    segments = _format_ids(site.abandoned_count, site.abandoned_ids)
    return f"{site.name} lists saved segments that no reachable hub lists: at least {segments}."


def _describe_unlisted(hub: HubStatus) -> str:
    named_ids = [segment_id for group in hub.unlisted_ids.values() for segment_id in group]
    return (
        f"{hub.name} has replicas that it cannot list, because their site is unknown or a schema refuses them: "
        f"{_format_ids(hub.unlisted_count, named_ids)}. "
        "Start any stopped site, change the schema, or prune their IDs."
    )


def _format_ids(total_count: int, named_ids: list[str]) -> str:
    return f"{total_count:,} ({' '.join(named_ids)}{' and more' if total_count > len(named_ids) else ''})"


def _find_node_problems(node: HubStatus | SiteStatus) -> Iterator[str]:
    if node.is_catching_up:
        yield describe_state(node)
    if node.damaged_row_count:
        yield f"{node.name} has damaged catalog rows: {node.damaged_row_count:,}."


def _find_cap_problems(hubs: dict[str, HubStatus]) -> Iterator[str]:
    if names := sorted({name for hub in hubs.values() for name in hub.retention.unconsented_hubs}):
        yield (
            f"The segments exceed the storage caps since the change to {', '.join(names)}, so hubs may fill up. "
            "Raise the caps, add a hub, or repeat the change with --allow-shrink."
        )
    for hub in hubs.values():
        if hub.storage_cap is not None and hub.replica_bytes > hub.storage_cap:
            yield (
                f"{hub.name} stores {format_size(hub.replica_bytes - hub.storage_cap)} more than its storage_cap of "
                f"{format_size(hub.storage_cap)}. If no prune or move ends that, raise the caps or add a hub."
            )


def find_disk_problems(node: HubStatus | SiteStatus) -> Iterator[str]:
    if node.free_bytes < MIN_FREE_BYTES:
        yield f"{node.name} has only {format_size(node.free_bytes)} of free disk space."
    elif node.catalog_free_bytes is not None and node.catalog_free_bytes < MIN_FREE_BYTES:
        yield f"{node.name} has only {format_size(node.catalog_free_bytes)} of free disk space for its catalog."


def _find_hub_problems(hub: HubStatus, running_names: set[str]) -> Iterator[str]:
    yield from _find_node_problems(hub)
    if peer_names := [link.name for link in hub.links if not link.is_up and link.name in running_names]:
        yield f"{hub.name} cannot reach {', '.join(peer_names)}."
    if hub.unanswered_hubs and not hub.is_catching_up:
        yield describe_unanswered_hubs(hub)
    if hub.under_replicated_count:
        yield describe_single_copies(hub)
    if hub.lost_count:
        yield f"{describe_losses(hub)} {LOSS_REMEDY}"
    if hub.storage_faults:
        yield describe_storage_faults(hub)
    if hub.is_counting_copies:
        yield describe_incomplete_count(hub)


def _is_report_due(site_name: str, settings: Settings, hubs: Iterable[HubStatus], now: float) -> bool:
    """A site reports when it registers. A report that has since been voided or lost may have named a fault."""
    registration, credential = settings.get(SiteRegistration, site_name), settings.get(Credential, site_name)
    if registration and credential and settings.get_access_state(site_name) == "active":
        is_reissued = credential.time > registration.time
        if is_reissued or now - registration.time > FIRST_REPORT_SECONDS:
            return True
    return any(hub.unreported_seconds.get(site_name, 0) > MAX_REPORT_AGE_SECONDS for hub in hubs)


def _find_site_problems(
    report: ReportedSite, now: float, max_lag_seconds: float = DEFAULT_MAX_LAG_SECONDS
) -> Iterator[str]:
    site = report.estimate_status(now)
    if now - report.time > MAX_REPORT_AGE_SECONDS:
        yield f"{site.name} last reported {format_duration(now - report.time)} ago."
        return
    yield from _find_node_problems(site)
    yield from find_disk_problems(site)
    yield from map(str, find_outbox_problems(site))
    if site.abandoned_count:
        yield f"{describe_abandonment(site)} {ABANDONMENT_REMEDY}"
    if site.storage_faults:
        yield f"{site.name} has a storage fault. {' '.join(site.storage_faults)}"
    if site.unread_hubs:
        yield f"{site.name} marks every delivery as redelivered, and waits for {', '.join(site.unread_hubs)}."
    if site.mirror_error:
        yield f"{site.name} cannot mirror its cursors. {site.mirror_error}"
    if site.held_count:
        yield f"{site.name} holds segments that match no schema: {site.held_count:,}. See 'replayhub outbox list'."
    if site.is_link_too_slow and site.prefetch_backlog_count:
        yield f"{site.name} cannot keep up. {describe_link(site)} {suggest_link_remedy(site)}"
    if site.download_lag_seconds > max_lag_seconds:
        yield describe_download_lag(site, report.get_overdue_seconds(now))
    if site.outbox_lag_seconds > max_lag_seconds:
        yield f"{site.name} has a segment that is unsaved after {format_duration(site.outbox_lag_seconds)}."
