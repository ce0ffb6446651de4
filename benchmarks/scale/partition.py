"""F1: hubs that were partitioned during 6,000 uploads and 6,000 prunes find each other's records."""

import functools
import itertools
import random
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec
import urllib3

from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    ScaleNetwork,
    check_lookups,
    create_network,
    create_site_channel,
    get_status,
    has_repair_backlog,
    query_running_hub,
    report_duration,
    report_figure,
    require,
    wait_until,
)
from benchmarks.scale.wan import Wan, create_wan_inventory
from replayhub.deployment.local_network import LocalNode
from replayhub.hub.retention.capacity import EFFICIENT_PRUNE_SIZE
from replayhub.transport.messages.admin import LookUpSegments, PruneSegments
from replayhub.transport.messages.base import Upload

CHANGE_COUNT = 6000
UPLOAD_CONCURRENCY = 16


class Changes(NamedTuple):
    """What one hub did, in order."""

    added_ids: list[str]
    pruned_ids: list[str]


def make_changes(site: LocalNode, hub: LocalNode, new_numbers: list[int], old_numbers: list[int]) -> Changes:
    channel = create_site_channel(site, hub)

    def upload_segment(number: int) -> str:
        content, segment_id = history.get_content(number), history.get_segment_id(number)
        require(channel.put_segment(Upload(segment_id, len(content)), [content]).status == "saved", "a saved upload")
        return segment_id

    with ThreadPoolExecutor(UPLOAD_CONCURRENCY) as pool:
        added_ids = [*pool.map(upload_segment, new_numbers[1:]), upload_segment(new_numbers[0])]
    pruned_ids = list(map(history.get_segment_id, old_numbers))
    for start in range(0, len(pruned_ids), EFFICIENT_PRUNE_SIZE):
        hub.create_channel().call(PruneSegments(pruned_ids[start : start + EFFICIENT_PRUNE_SIZE], "storage cap"))
    return Changes(added_ids, pruned_ids)


def wait_for_last_changes(all_changes: list[Changes], hub: LocalNode) -> None:
    """A stream arrives in order, so its last record stands for all. `check_lookups` confirms that afterwards."""
    added, pruned = ({ids[-1] for ids in column} for column in zip(*all_changes, strict=True))
    channel = hub.create_channel()

    def has_converged() -> bool:
        lookup = channel.call(LookUpSegments([*added, *pruned]))
        return {entry.id for entry in lookup.live} == added and set(lookup.pruned_ids) == pruned

    wait_until(has_converged, f"{hub.name} converges", 0.02)


def _run_split(
    network: ScaleNetwork, wan: Wan, side_count: int, outage_seconds: float, new: Iterator[int], old: Iterator[int]
) -> None:
    hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
    sides = hubs[:side_count], hubs[side_count:]
    label, end_time = f"split {side_count}/{len(sides[1])}", time.monotonic() + outage_seconds
    wan.partition_hubs(side_count)
    wait_until(lambda: all(count_peers(hub) == len(side) - 1 for side in sides for hub in side), "a detected split")
    writers = [hub for side in sides if len(side) > 1 for hub in side]  # A lone hub accepts no change.
    shares = [
        [list(itertools.islice(numbers, -(-CHANGE_COUNT // len(writers)))) for _ in writers] for numbers in (new, old)
    ]
    with ThreadPoolExecutor(len(hubs)) as pool:
        all_changes = list(pool.map(functools.partial(make_changes, site), writers, *shares))
        time.sleep(max(5.0, end_time - time.monotonic()) + random.random())
        initial_sync_count = _count_sync_requests(hubs[-1])
        initial_bytes = wan.get_delivered_bytes(len(hubs))
        with report_duration(f"{label}, heal to convergence"):
            wan.heal_partition()
            list(pool.map(functools.partial(wait_for_last_changes, all_changes), hubs))
    traffic_bytes = wan.get_delivered_bytes(len(hubs)) - initial_bytes
    sync_count = _count_sync_requests(hubs[-1]) - initial_sync_count
    vector = msgspec.msgpack.encode(dict(query_running_hub(hubs[-1], "SELECT id, effective_head FROM streams")))
    # An upper bound: both hubs of a pair ask, and each request and each response carries at most the full vector.
    report_figure(f"{label}, digests per pair at most", 4 * len(vector) * sync_count / (len(hubs) - 1) / 1e3, "kB")
    report_figure(f"{label}, all IP traffic of the last hub meanwhile", traffic_bytes / 1e3, "kB")
    for hub in hubs:
        check_lookups(hub, *(itertools.chain(*column) for column in zip(*all_changes, strict=True)))
    wait_until(lambda: not any(map(has_repair_backlog, hubs)), "replicas at their homes", 0.5)


def _count_sync_requests(hub: LocalNode) -> float:
    channel = hub.create_channel()
    pool = urllib3.PoolManager(ca_cert_data=channel.kit.ca_certificate)
    response = pool.request("GET", f"{channel.url}/metrics", headers={"authorization": f"Bearer {channel.kit.token}"})
    return sum(map(float, re.findall(r'requests_total\{.*route="sync".*\} (.+)', response.data.decode())))


def count_peers(hub: LocalNode) -> int:
    return sum(link.is_up for link in get_status(hub).links)


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    new_numbers = itertools.count(scale.segment_count)
    old_numbers = iter(random.sample(range(scale.segment_count), 3 * CHANGE_COUNT))
    with create_network(scale, inventory=create_wan_inventory(scale.hub_count)) as network:
        hubs = network.list_nodes("hub")
        wan = Wan(hubs, round_trip_seconds=0.06)
        for side_count in (len(hubs) // 2, len(hubs) - 1):
            wait_until(lambda: all(count_peers(hub) == len(hubs) - 1 for hub in hubs), "a connected network")
            _run_split(network, wan, side_count, duration_seconds, new_numbers, old_numbers)
        require({get_status(hub).segment_count for hub in hubs} == {scale.segment_count}, "as many adds as prunes")
