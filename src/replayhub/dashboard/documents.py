"""Fetches the page's documents from the network. Each is separate, so that a slow one delays no other."""

import functools
import heapq
import time
from collections.abc import Mapping

import msgspec

from replayhub.catalog.vectors import Heads
from replayhub.client.fan_out import probe_each
from replayhub.client.health import collect_status
from replayhub.client.network import NetworkClient
from replayhub.client.usage import GROUP_KEYS, collect_usage, group_usage, merge_traffic
from replayhub.dashboard.overview import Fields, create_overview
from replayhub.dashboard.server import Document
from replayhub.transport.kit import Kit
from replayhub.transport.messages.access import AuditEvent, ListAuditEvents
from replayhub.transport.messages.usage import SAMPLE_SECONDS, GetTrafficHistory, TrafficSample

HISTORY_SECONDS = 1800
USAGE_SECONDS = 86_400
USAGE_TIMEOUT_SECONDS = 10.0
MAX_CHANGE_COUNT = 100
ROUTINE_ACTIONS = {"token renew", "site register", "set storage_cap"}


class _Source:
    """Keeps its client, which knows the hubs that were added after the kit was written."""

    def __init__(self, kit: Kit, timeout_seconds: float) -> None:
        self._kit = kit
        self._timeout_seconds = timeout_seconds
        self._client: NetworkClient | None = None

    def _connect_client(self) -> NetworkClient:
        if self._client:
            self._client.discover_members()
        else:
            self._client = NetworkClient(self._kit, self._timeout_seconds, self._timeout_seconds)
        return self._client


class _StatusSource(_Source):
    def fetch_overview(self, max_lag_seconds: float) -> Fields:
        return create_overview(collect_status(self._connect_client(), max_lag_seconds), max_lag_seconds)


class _TrafficSource(_Source):
    def fetch_traffic(self) -> Fields:
        client, request = self._connect_client(), GetTrafficHistory(HISTORY_SECONDS + SAMPLE_SECONDS)
        histories, errors = probe_each(client.urls, lambda name: client.probe_hub(name, request), self._timeout_seconds)
        return {
            "sample_seconds": SAMPLE_SECONDS,
            "samples": sum_samples(histories, time.time()),
            "unreachable_hubs": list(errors),
        }


class _UsageSource(_Source):
    def fetch_usage(self) -> Fields:
        report = collect_usage(self._connect_client(), GROUP_KEYS, time.time() - USAGE_SECONDS, self._timeout_seconds)
        groups: Fields = {key: group_usage(report.rows, [key]) for key in GROUP_KEYS}
        return groups | {"total": report.total, "unreachable_hubs": list(report.unreachable_hubs)}


class _ChangeSource(_Source):
    """Reads each page of the audit log once, except the last one, which may grow."""

    def __init__(self, kit: Kit, timeout_seconds: float) -> None:
        super().__init__(kit, timeout_seconds)
        self._heads: Heads = {}
        self._events: list[AuditEvent] = []  # The newest of those before `_heads`.

    def fetch_changes(self) -> Fields:
        hub = self._connect_client().select_ready_hub()
        while True:
            page = hub.call(ListAuditEvents(self._heads))
            events = [
                msgspec.structs.replace(event, segment_ids=event.segment_ids[:1])
                for event in page.events
                if event.action not in ROUTINE_ACTIONS
            ]
            events = heapq.nlargest(MAX_CHANGE_COUNT, [*self._events, *events], key=lambda event: event.time)
            if page.next_heads is None:
                return {"events": events}
            self._heads, self._events = page.next_heads, events


def sum_samples(histories: Mapping[str, Mapping[str, list[TrafficSample]]], now: float) -> list[list[int]]:
    """Return the fields of one sample for each complete interval of the last HISTORY_SECONDS."""
    end_time = int(now) - int(now) % SAMPLE_SECONDS
    sums = merge_traffic(histories, key_field_count=1)
    starts = range(end_time - HISTORY_SECONDS, end_time, SAMPLE_SECONDS)
    return [[start, *sums.get((start,), [0, 0, 0])] for start in starts]


def create_documents(kit: Kit, timeout_seconds: float, max_lag_seconds: float) -> dict[str, Document]:
    """Return the documents by path. Those that only an operator may see are null with an agent's kit."""
    fetch_overview = functools.partial(_StatusSource(kit, timeout_seconds).fetch_overview, max_lag_seconds)
    operator_documents = {
        "/traffic.json": Document(_TrafficSource(kit, timeout_seconds).fetch_traffic, SAMPLE_SECONDS),
        "/usage.json": Document(_UsageSource(kit, max(timeout_seconds, USAGE_TIMEOUT_SECONDS)).fetch_usage, 60.0),
        "/changes.json": Document(_ChangeSource(kit, timeout_seconds).fetch_changes, 30.0),
    }
    if kit.role != "operator":
        operator_documents = dict.fromkeys(operator_documents, Document(lambda: None, 0.0))
    return {"/status.json": Document(fetch_overview, 15.0)} | operator_documents
