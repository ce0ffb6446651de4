"""Derives from heartbeats the events that only the injector records in a local run. Needs synchronized clocks."""

import bisect
import itertools
from collections import Counter, defaultdict

import msgspec

from tests.faults.history import ID_PREFIX_LENGTH, Event

MARGIN_SECONDS = 0.3  # Covers the heartbeat interval and the clock skew.
MIN_ISOLATION_SECONDS = 1.0


class Heartbeat(msgspec.Struct):
    node: str
    time: float
    sequence: int  # 0 after each start.
    install_time: float  # Changes when the machine is replaced.
    peers: frozenset[str]  # Those whose datagrams arrived since the previous heartbeat.
    ids: frozenset[str]

    def __post_init__(self):
        self.ids = frozenset(segment_id[:ID_PREFIX_LENGTH] for segment_id in self.ids)


def derive_events(history, heartbeats_by_hub):
    """`heartbeats_by_hub` maps each hub's name to its heartbeats, oldest first."""
    for name, heartbeats in heartbeats_by_hub.items():
        yield from find_data_losses(heartbeats)
        yield from find_isolations(heartbeats, heartbeats_by_hub.keys() - {name})
    yield from count_replicas(history, heartbeats_by_hub)


def find_data_losses(heartbeats):
    for previous, current in itertools.pairwise(heartbeats):
        if previous.install_time != current.install_time:
            yield Event("data_loss", previous.time, previous.time, previous.node, ids=previous.ids)


def find_isolations(heartbeats, peer_names):
    for is_isolated, group in itertools.groupby(heartbeats, lambda heartbeat: heartbeat.peers.isdisjoint(peer_names)):
        times = [heartbeat.time for heartbeat in group]
        if is_isolated and times[-1] - times[0] >= MIN_ISOLATION_SECONDS:
            yield Event("isolation", times[0] + MARGIN_SECONDS, times[-1] - MARGIN_SECONDS, heartbeats[0].node)


def list_replicas_near(heartbeats, scan_time):
    """For a hub that is down at `scan_time`, return the files that it has when it returns."""
    first_index, last_index = (
        bisect.bisect_left(heartbeats, scan_time + offset, key=lambda heartbeat: heartbeat.time)
        for offset in (-MARGIN_SECONDS, MARGIN_SECONDS)
    )
    return frozenset().union(*(heartbeat.ids for heartbeat in heartbeats[first_index : last_index + 1]))


def count_replicas(history, heartbeats_by_hub):
    """Count the files of every saved segment at each "saved" answer and each listing."""
    saved_ids, request_times = set(), history.get_first_times("prune_request")
    for event in history.select_events("saved", "listing"):
        scan_time, ids_by_count = event.end_time, defaultdict(set)
        if event.kind == "saved":
            saved_ids |= event.ids
        saved_ids -= {item for item in saved_ids & request_times.keys() if request_times[item] < scan_time}
        replicas = (list_replicas_near(heartbeats, scan_time) for heartbeats in heartbeats_by_hub.values())
        counts = Counter(itertools.chain.from_iterable(replicas))
        for segment_id in saved_ids:
            ids_by_count[counts[segment_id]].add(segment_id)
        for count in ids_by_count.keys() & {0, 1}:
            yield Event("replica_scan", scan_time, scan_time, ids=frozenset(ids_by_count[count]), count=count)
