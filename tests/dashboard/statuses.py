"""The status of a network that is too large to run in a test."""

import time

from replayhub.client.health import NetworkStatus
from replayhub.transport.messages.status import AgentStatus, HubStatus, SiteStatus

COMMON_FIELDS = {
    "state": "ready",
    "waiting_for": [],
    "segment_count": 20_000_000,
    "segment_bytes": 8 * 10**14,
    "stored_bytes": 5 * 10**13,
    "damaged_row_count": 0,
    "cache_bytes": 0,
    "free_bytes": 10**13,
    "links": [],
    "output_bytes_per_second": 11e6,
}


def create_hub_status(name):
    counts = {"replica_count": 10**6, "under_replicated_count": 0, "repair_backlog_count": 0, "pending_record_count": 0}
    return HubStatus(
        name=name, replica_bytes=4 * 10**12, storage_cap=None, sync_lag={}, sites=[], **counts, **COMMON_FIELDS
    )


def create_site_status(name, now):
    counts = {"outbox_count": 0, "outbox_bytes": 0, "prefetch_backlog_count": 0, "downloaded_bytes": 0}
    agents = [AgentStatus(f"learner-{index}", index, 0, now - 20, {}, lag_seconds=index) for index in range(4)]
    return SiteStatus(
        name=name, oldest_queued_time=None, agents=agents, download_bytes_per_second=1e8, **counts, **COMMON_FIELDS
    )


def create_network_status(hub_count, site_count):
    now = time.time()
    hubs = [create_hub_status(f"hub-{index + 1}") for index in range(hub_count)]
    sites = [create_site_status(f"site-{index + 1}", now) for index in range(site_count)]
    return NetworkStatus(now, hubs, {}, sites, {site.name: now for site in sites}, [])
