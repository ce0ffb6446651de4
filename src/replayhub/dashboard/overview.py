"""Selects what the page shows of a network's status. It names each field, so that no credential can be included."""

import itertools
from collections import Counter
from collections.abc import Iterator

from replayhub.client.health import NetworkStatus
from replayhub.transport.messages.status import HubStatus

MAX_REJECTION_COUNT = 100

Fields = dict[str, object]


def create_overview(status: NetworkStatus, max_lag_seconds: float) -> Fields:
    newest = max(status.hubs, key=lambda hub: hub.segment_count, default=None) or next(iter(status.sites), None)
    hubs = [_describe_hub(hub, status) for hub in status.hubs]
    hubs += [{"name": name, "state": "unreachable", "error": error} for name, error in status.unreachable_hubs.items()]
    return {
        "time": status.time,
        "max_lag_seconds": max_lag_seconds,
        "problems": status.problems,
        "segment_count": newest.segment_count if newest else 0,
        "decoded_bytes": newest.segment_bytes if newest else 0,
        "stored_bytes": newest.stored_bytes if newest else 0,
        "is_counting_copies": not status.hubs or any(hub.is_counting_copies for hub in status.hubs),
        "hubs": hubs,
        "sites": list(_describe_sites(status)),
        "relays": list(_describe_relays(status)),
        "relayed_bytes": sum(site.relay.received_bytes for site in status.sites),
        "downloaded_bytes": sum(site.downloaded_bytes for site in status.sites),
        "agents": list(_describe_agents(status)),
        "rejections": list(itertools.islice(_describe_rejections(status), MAX_REJECTION_COUNT)),
    }


def _describe_hub(hub: HubStatus, status: NetworkStatus) -> Fields:
    return {
        "name": hub.name,
        "state": hub.state,
        "replica_bytes": hub.replica_bytes,
        "capacity_bytes": min(filter(None, [hub.storage_cap, hub.replica_bytes + hub.free_bytes]), default=0),
        "sync_lag_count": max(peer.sync_lag.get(hub.name, 0) for peer in status.hubs),
        "single_copy_count": hub.under_replicated_count,
        "lost_count": hub.lost_count,
    }


def _describe_sites(status: NetworkStatus) -> Iterator[Fields]:
    for site in status.sites:
        yield {
            "name": site.name,
            "state": "silent" if site.name in status.silent_sites else site.state,
            "report_time": status.site_report_times[site.name],
            "download_lag_seconds": site.download_lag_seconds,
            "outbox_lag_seconds": site.outbox_lag_seconds,
            "backlog_bytes": site.download_backlog_bytes,
            "outbox_count": site.outbox_count,
            "link_bytes_per_second": site.download_bytes_per_second,
            "feed_bytes_per_second": site.feed_bytes_per_second,
            "is_link_too_slow": site.is_link_too_slow,
        }
    for name, report_time in status.site_report_times.items():
        if report_time is None:
            yield {"name": name, "state": "suspended" if name in status.suspended_sites else "unknown"}


def _describe_relays(status: NetworkStatus) -> Iterator[Fields]:
    links = [link for site in status.sites if site.name not in status.silent_sites for link in site.relay.links]
    link_counts, up_counts = Counter(link.name for link in links), Counter(link.name for link in links if link.is_up)
    for site in (site for site in status.sites if site.relay.is_enabled):
        is_blocked = link_counts[site.name] and not up_counts[site.name]
        state = "unused" if site.relay.address is None else "unreachable" if is_blocked else "ready"
        yield {
            "name": site.name,
            "state": "silent" if site.name in status.silent_sites else state,
            "address": site.relay.address,
            "sent_bytes": site.relay.sent_bytes,
            "site_count": link_counts[site.name],
            "reaching_site_count": up_counts[site.name],
        }


def _describe_agents(status: NetworkStatus) -> Iterator[Fields]:
    for site in status.sites:
        for agent in site.agents:
            yield {
                "name": f"{site.name}/{agent.name}",
                "lag_seconds": agent.lag_seconds,
                "backlog_count": agent.backlog_count,
                "last_pull_time": agent.last_pull_time,
            }


def _describe_rejections(status: NetworkStatus) -> Iterator[Fields]:
    for site in status.sites:
        for agent in site.agents:
            for segment_id, reason in reversed(agent.rejections.items()):
                yield {"name": f"{site.name}/{agent.name}", "segment_id": segment_id, "reason": reason}
