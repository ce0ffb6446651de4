"""Turns a node's status into metrics. A hub adds those of the sites that report to it, which operators cannot reach."""

from collections.abc import Iterator
from typing import NamedTuple

from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, HubStatus, NodeStatus, SiteStatus

DESCRIPTIONS = {
    "ready": "1 unless the node is starting or recovering.",
    "segments": "Live segments in the node's catalog.",
    "segment_bytes": "Decoded size of the live segments in the node's catalog.",
    "stored_bytes": "Size of one stored copy of each live segment, which the storage caps limit.",
    "damaged_rows": "Catalog rows that await repair.",
    "cache_bytes": "Size of the cache.",
    "free_bytes": "Free space on the disk of the segments.",
    "catalog_free_bytes": "Free space on the disk of the catalog.",
    "output_bytes_per_second": "The network's mean output over a day; for a site, the part that it prefetches.",
    "credential_expiry_timestamp_seconds": "When the node's credentials expire unless they are renewed.",
    "link_up": "1 if the node's latest exchange with the hub succeeded.",
    "replicas": "Replicas that the hub holds.",
    "replica_bytes": "Size of the hub's replicas.",
    "storage_cap_bytes": "The hub's storage_cap.",
    "retention_limit_bytes": "Size of the live segments above which the storage caps prune. Absent without a limit.",
    "cap_unconsented_hubs": "Hubs whose lower cap or removal would prune, and lacks --allow-shrink.",
    "cap_pruned_segments_total": "Segments that the hub pruned under the storage caps.",
    "cap_pruned_bytes_total": "Size of the segments that the hub pruned under the storage caps.",
    "cap_pruned_unlearned_segments_total": "Segments that the hub pruned before every active agent had committed them.",
    "cap_pruned_unlearned_bytes_total": "Size of the unlearned segments that the hub pruned.",
    "single_copy_segments": "Replicas without a confirmed second copy on a reachable hub.",
    "lost_segments": "Segments that the hub should hold, and of which no hub has a copy.",
    "repair_backlog_segments": "Replicas whose placement the hub has yet to check.",
    "pending_records": "Records that no second hub has stored yet.",
    "sync_lag_records": "Records that the peer was last seen to lack.",
    "disk_full_seconds": "Time until replicas fill the disk. Absent without output, or if storage_cap prevents it.",
    "report_age_seconds": "Time since the hub received the site's latest report.",
    "outbox_segments": "Segments that are not saved yet.",
    "outbox_held_segments": "Unsaved segments that a schema holds back.",
    "outbox_lost_segments": "Unsaved segments whose file is damaged or missing.",
    "outbox_unreadable_segments": "Unsaved segments whose file the site cannot read.",
    "outbox_bytes": "Size of the unsaved segments.",
    "outbox_capacity_bytes": "The site's outbox_size.",
    "outbox_age_seconds": "Age of the oldest unsaved segment.",
    "download_lag_seconds": "Age of the oldest segment that the site has yet to download, plus any time of silence.",
    "download_backlog_bytes": "Stored size of the segments that the site has yet to download.",
    "prefetch_backlog_segments": "Segments that the site has queued for download.",
    "download_capacity_bytes_per_second": "The site's recent download rate while it was downloading.",
    "downloaded_bytes_total": "Bytes that the site received from hubs and relays.",
    "relay_received_bytes_total": "The part of downloaded_bytes_total that came from relays.",
    "relay_sent_bytes_total": "Bytes that the site sent to other sites as a relay.",
    "relay_link_up": "1 if the site's latest ping of the relay succeeded.",
    "agent_backlog_segments": "An upper bound on the agent's unlearned segments.",
    "agent_lag_seconds": "Age of the oldest segment that no pull of the agent has passed.",
    "agent_rejected_segments": "Segments that the agent has rejected.",
    "agent_last_pull_timestamp_seconds": "When the agent last pulled.",
    "admission_active": "Transfers that hold a slot of the pool.",
    "admission_refusals_total": "Transfers that the pool refused with 429.",
}


class Sample(NamedTuple):
    name: str  # A key of DESCRIPTIONS.
    value: float | None
    labels: dict[str, str]


def generate_samples(status: HubStatus | SiteStatus, now: float) -> Iterator[Sample]:
    labels = {"node": status.name, "role": "hub" if isinstance(status, HubStatus) else "site"}
    values = _get_hub_values(status) if isinstance(status, HubStatus) else _get_site_values(status)
    yield from (Sample(name, value, labels) for name, value in (_get_common_values(status) | values).items())
    yield from (Sample("link_up", link.is_up, labels | {"peer": link.name}) for link in status.links)
    if isinstance(status, HubStatus):
        yield from (Sample("sync_lag_records", lag, labels | {"peer": peer}) for peer, lag in status.sync_lag.items())
        for name, seconds in status.unreported_seconds.items():
            yield Sample("report_age_seconds", seconds, {"node": name, "role": "site"})
        for report in status.sites:
            site, site_labels = report.estimate_status(now), {"node": report.status.name, "role": "site"}
            yield Sample("report_age_seconds", now - report.time, site_labels)
            if now - report.time <= MAX_REPORT_AGE_SECONDS:  # An older one would contradict other hubs' reports.
                yield from generate_samples(site, now)
            else:
                yield Sample("download_lag_seconds", site.download_lag_seconds, site_labels)
    else:
        yield from (Sample("relay_link_up", link.is_up, labels | {"peer": link.name}) for link in status.relay.links)
        for agent in status.agents:
            agent_labels = labels | {"agent": agent.name}
            yield Sample("agent_backlog_segments", agent.backlog_count, agent_labels)
            yield Sample("agent_lag_seconds", agent.lag_seconds, agent_labels)
            yield Sample("agent_rejected_segments", agent.rejection_count, agent_labels)
            yield Sample("agent_last_pull_timestamp_seconds", agent.last_pull_time, agent_labels)


def _get_common_values(node: NodeStatus) -> dict[str, float | None]:
    return {
        "ready": not node.is_catching_up,
        "segments": node.segment_count,
        "segment_bytes": node.segment_bytes,
        "stored_bytes": node.stored_bytes,
        "damaged_rows": node.damaged_row_count,
        "cache_bytes": node.cache_bytes,
        "free_bytes": node.free_bytes,
        "catalog_free_bytes": node.catalog_free_bytes,
        "output_bytes_per_second": node.output_bytes_per_second,
        "credential_expiry_timestamp_seconds": node.credential_expiry_time,
    }


def _get_hub_values(hub: HubStatus) -> dict[str, float | None]:
    return {
        "replicas": hub.replica_count,
        "replica_bytes": hub.replica_bytes,
        "storage_cap_bytes": hub.storage_cap,
        "retention_limit_bytes": hub.retention.limit_bytes,
        "cap_unconsented_hubs": len(hub.retention.unconsented_hubs),
        "cap_pruned_segments_total": hub.retention.pruned_count,
        "cap_pruned_bytes_total": hub.retention.pruned_bytes,
        "cap_pruned_unlearned_segments_total": hub.retention.unlearned_count,
        "cap_pruned_unlearned_bytes_total": hub.retention.unlearned_bytes,
        "single_copy_segments": hub.under_replicated_count,
        "lost_segments": hub.lost_count,
        "repair_backlog_segments": hub.repair_backlog_count,
        "pending_records": hub.pending_record_count,
        "disk_full_seconds": hub.estimate_seconds_until_full(),
    }


def _get_site_values(site: SiteStatus) -> dict[str, float | None]:
    return {
        "outbox_segments": site.outbox_count,
        "outbox_held_segments": site.held_count,
        "outbox_lost_segments": site.outbox_faults.lost_count,
        "outbox_unreadable_segments": site.outbox_faults.unreadable_count,
        "outbox_bytes": site.outbox_bytes,
        "outbox_capacity_bytes": site.outbox_capacity_bytes,
        "outbox_age_seconds": site.outbox_lag_seconds,
        "download_lag_seconds": site.download_lag_seconds,
        "download_backlog_bytes": site.download_backlog_bytes,
        "prefetch_backlog_segments": site.prefetch_backlog_count,
        "download_capacity_bytes_per_second": site.download_bytes_per_second,
        "downloaded_bytes_total": site.downloaded_bytes,
        "relay_received_bytes_total": site.relay.received_bytes,
        "relay_sent_bytes_total": site.relay.sent_bytes if site.relay.is_enabled else None,
    }
