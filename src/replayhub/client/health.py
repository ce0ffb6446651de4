"""Combines the statuses of all nodes into one report, and names what needs attention."""

import time
from collections.abc import Iterator

import msgspec

from replayhub.client.network import NetworkClient, describe_state
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, HubStatus, ReportedSite, SiteStatus
from replayhub.units import format_duration, format_rate

MAX_QUEUED_SECONDS = 300.0
SLOW_LINK_REMEDY = "Raise its bandwidth or download_rate_limit, or narrow prefetch_tasks in site.toml."


class NetworkStatus(msgspec.Struct):
    time: float
    hubs: list[HubStatus]
    unreachable_hubs: dict[str, str]  # Error messages by hub name.
    sites: list[SiteStatus]
    site_report_times: dict[str, float | None]  # None for a site of which no reachable hub has a report.
    problems: list[str]


def collect_status(client: NetworkClient) -> NetworkStatus:
    hubs, errors = client.fetch_statuses()
    now = time.time()
    reports = [ReportedSite(client.site_status, now)] if client.site_status else []
    reports += sorted((report for hub in hubs.values() for report in hub.sites), key=lambda report: report.time)
    latest = {report.status.name: report for report in reports}
    site_names = sorted({*client.list_site_names(), *latest})
    problems = [f"{name} is unreachable. {error}" for name, error in errors.items()]
    problems += [problem for hub in hubs.values() for problem in _find_hub_problems(hub, set(hubs))]
    problems += [problem for name in sorted(latest) for problem in _find_site_problems(latest[name], now)]
    return NetworkStatus(
        time=now,
        hubs=[msgspec.structs.replace(hub, sites=[]) for hub in hubs.values()],
        unreachable_hubs={name: str(error) for name, error in errors.items()},
        sites=[latest[name].status for name in sorted(latest)],
        site_report_times={name: latest[name].time if name in latest else None for name in site_names},
        problems=problems,
    )


def describe_link(site: SiteStatus) -> str:
    rate = site.download_bytes_per_second
    measured = "has downloaded too little to measure its rate" if rate is None else f"downloads at {format_rate(rate)}"
    return f"It needs {format_rate(site.output_bytes_per_second)} for the network's output, and {measured}."


def _find_node_problems(node: HubStatus | SiteStatus) -> Iterator[str]:
    if node.state in {"starting", "recovering"}:
        yield describe_state(node)
    if node.damaged_row_count:
        yield f"{node.name} has damaged catalog rows: {node.damaged_row_count:,}."


def _find_hub_problems(hub: HubStatus, running_names: set[str]) -> Iterator[str]:
    yield from _find_node_problems(hub)
    if peer_names := [link.name for link in hub.links if not link.is_up and link.name in running_names]:
        yield f"{hub.name} cannot reach {', '.join(peer_names)}."
    if hub.under_replicated_count:
        yield f"{hub.name} has replicas without a confirmed second copy: {hub.under_replicated_count:,}."


def _find_site_problems(report: ReportedSite, now: float) -> Iterator[str]:
    site = report.status
    if now - report.time > MAX_REPORT_AGE_SECONDS:
        yield f"{site.name} last reported {format_duration(now - report.time)} ago."
        return
    yield from _find_node_problems(site)
    if site.held_count:
        yield f"{site.name} holds segments that match no schema: {site.held_count:,}. See 'replayhub outbox list'."
    if site.is_link_too_slow and site.prefetch_backlog_count:
        yield f"{site.name} cannot keep up. {describe_link(site)} {SLOW_LINK_REMEDY}"
    if site.oldest_queued_time and now - site.oldest_queued_time > MAX_QUEUED_SECONDS:
        yield f"{site.name} has a segment that is unsaved after {format_duration(now - site.oldest_queued_time)}."
