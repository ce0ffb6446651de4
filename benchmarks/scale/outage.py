"""Hubs return intact while the others are copying their replicas: after a crash, and after a 5/1 and a 3/3 partition.

The segments are too large for the batches of small ones, so each takes one transfer, as one of 40 MB does.
"""

import dataclasses
import os
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import urllib3

from benchmarks.scale.network import (
    Scale,
    ScaleNetwork,
    create_network,
    create_site_channel,
    get_status,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.upload_probe import save_segment
from benchmarks.scale.wan import Wan, create_wan_inventory
from replayhub.deployment.local_network import LocalNode
from replayhub.node.placement import Placement
from replayhub.segment.encoding import encode_segment
from replayhub.store.small_segments import MAX_SMALL_SEGMENT_BYTES

SEGMENT_COUNT = 12_000
UPLOAD_CONCURRENCY = 16
COPIED_FRACTION = 0.1  # Of the segments that lack a copy, when the outage ends.


def _save_segments(network: ScaleNetwork) -> None:
    hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
    channels = {hub.name: create_site_channel(site, hub) for hub in hubs}
    placement = Placement(dict.fromkeys(channels, 1))

    def save_at_home(_number: int) -> None:
        segment = encode_segment({"payload": np.frombuffer(os.urandom(MAX_SMALL_SEGMENT_BYTES), "u1")}, "history")
        save_segment(channels[placement.select_homes(segment.id)[0]], segment)

    with ThreadPoolExecutor(UPLOAD_CONCURRENCY) as pool:
        list(pool.map(save_at_home, range(SEGMENT_COUNT)))
    _wait_until_settled(hubs)


def _wait_until_settled(hubs: list[LocalNode]) -> None:
    def is_settled() -> bool:
        statuses = list(map(get_status, hubs))
        is_idle = not any(status.repair_backlog_count or status.under_replicated_count for status in statuses)
        return is_idle and sum(status.replica_count for status in statuses) == 2 * SEGMENT_COUNT

    wait_until(is_settled, "exactly two replicas of every segment", 0.5)


def _count_transfers(hubs: list[LocalNode]) -> float:
    def read_count(hub: LocalNode) -> float:
        channel = hub.create_channel()
        pool = urllib3.PoolManager(ca_cert_data=channel.kit.ca_certificate)
        metrics = pool.request(
            "GET", f"{channel.url}/metrics", headers={"authorization": f"Bearer {channel.kit.token}"}
        )
        return sum(map(float, re.findall(r'requests_total\{.*route="download".*\} (.+)', metrics.data.decode())))

    return sum(map(read_count, hubs))


def _list_replica_ids(hubs: list[LocalNode]) -> list[set[str]]:
    return [{path.name for path in hub.directory.glob("data/segments/??/*")} for hub in hubs]


def _is_connected(hub: LocalNode) -> bool:
    status = get_status(hub)
    return status.state == "ready" and all(link.is_up for link in status.links)


def _measure_outage(
    label: str, hubs: list[LocalNode], absent_count: int, start: Callable[[], None], end: Callable[[], None]
) -> None:
    """The first `absent_count` hubs are the ones that return."""
    original_ids, others = _list_replica_ids(hubs), hubs[absent_count:]
    replica_count = sum(map(len, original_ids[:absent_count]))
    exposed_count = len(set().union(*original_ids[:absent_count]) & set().union(*original_ids[absent_count:]))
    target_count = _count_transfers(others) + COPIED_FRACTION * exposed_count
    start()
    with report_duration(f"{label}, until {COPIED_FRACTION:.0%} of {exposed_count:,} segments are copied"):
        wait_until(lambda: _count_transfers(others) >= target_count, "a repair", 0.2)
    end()
    end_count = _count_transfers(hubs)
    wait_until(lambda: all(map(_is_connected, hubs)), "a connected network")
    return_count = _count_transfers(hubs)
    report_figure(f"{label}, copies until all links are up", return_count - end_count)
    with report_duration(f"{label}, from then until no surplus copy remains"):
        _wait_until_settled(hubs)
    copy_count = _count_transfers(hubs) - return_count
    report_figure(f"{label}, copies meanwhile", 100 * copy_count / replica_count, f"% of {replica_count:,} replicas")
    require(_list_replica_ids(hubs) == original_ids, "every replica at its home")


def _shorten_repair_delay(hubs: list[LocalNode]) -> None:
    for hub in hubs:
        hub.config_path.write_text('repair_delay = "5s"\n' + hub.config_path.read_text())


def run_crash_scenario(scale: Scale, _duration_seconds: float) -> None:
    with create_network(dataclasses.replace(scale, segment_count=0)) as network:
        hubs = network.list_nodes("hub")
        _shorten_repair_delay(hubs)
        start_nodes(hubs)
        _save_segments(network)
        _measure_outage("crash", hubs, 1, hubs[0].kill, lambda: start_nodes(hubs[:1]))


def run_partition_scenario(scale: Scale, _duration_seconds: float) -> None:
    inventory = create_wan_inventory(scale.hub_count)
    with create_network(dataclasses.replace(scale, segment_count=0), inventory=inventory) as network:
        hubs = network.list_nodes("hub")
        _shorten_repair_delay(hubs)
        wan = Wan(hubs, round_trip_seconds=0.02)
        _save_segments(network)
        for count in (1, len(hubs) // 2):
            label = f"split {len(hubs) - count}/{count}"
            _measure_outage(label, hubs, count, lambda count=count: wan.partition_hubs(count), wan.heal_partition)
