"""Pruning: upload latency while a quarter of the catalog is pruned, and the disk space of a collected segment."""

import dataclasses
import datetime
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    check_lookups,
    create_network,
    create_site_channel,
    execute_sql,
    get_status,
    report_duration,
    report_figure,
    start_nodes,
    wait_until,
)
from benchmarks.scale.paused_checks import pause_replica_checks
from benchmarks.scale.upload_probe import probe_idle_uploads, probe_uploads, report_slowdown, time_small_saves
from benchmarks.scale.wan import Wan, create_wan_inventory
from replayhub.catalog.records import MAX_IDS_PER_PRUNE
from replayhub.client.listing import iterate_segments
from replayhub.hub.retention.capacity import EFFICIENT_PRUNE_SIZE
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.status import ListSegments, SegmentFilter

RECORD_COUNT = 2000
WAN_PRUNED_COUNT = 100_000


def _get_time(number: int) -> float:
    """Return a time just before that of the history's segment `number`."""
    return history.FIRST_TIME + (number - 0.5) * history.SECONDS_PER_SEGMENT


def _format_time(number: int) -> str:
    return datetime.datetime.fromtimestamp(_get_time(number), datetime.UTC).isoformat()


def run_latency_scenario(scale: Scale, duration_seconds: float) -> None:
    pruned_count = scale.segment_count // 4
    until = _format_time(pruned_count)
    with create_network(scale) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        start_nodes(hubs)
        idle = probe_idle_uploads(site, hubs[0], duration_seconds)
        with probe_uploads(site, hubs[0]) as loaded, report_duration(f"prune of {pruned_count:,} segments"):
            options = f"--hub={hubs[0].name}", f"--until={until}", f"--expect-count={pruned_count}"
            network.run_command("prune", "--reason=benchmark", *options)
        report_slowdown(idle, loaded)
        live_count = scale.segment_count - pruned_count
        wait_until(lambda: all(get_status(hub).segment_count == live_count for hub in hubs), "the prune everywhere")
        samples = [
            random.choices(numbers, k=10_000)
            for numbers in (range(pruned_count, scale.segment_count), range(pruned_count))
        ]
        for hub in hubs:
            check_lookups(hub, *(map(history.get_segment_id, numbers) for numbers in samples))


@pause_replica_checks()
def run_wan_scenario(scale: Scale, duration_seconds: float) -> None:
    """List a few segments, and prune many, with 120 ms between the hubs."""
    pruned_count = min(WAN_PRUNED_COUNT, scale.segment_count // 2)
    with create_network(scale, inventory=create_wan_inventory(scale.hub_count)) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        Wan(hubs, round_trip_seconds=0.12)  # Large saves would measure the processes that forward its packets.
        channel, idle_end_time = create_site_channel(site, hubs[0]), time.monotonic() + duration_seconds
        idle = time_small_saves(channel, lambda: time.monotonic() > idle_end_time)
        middle_number = scale.segment_count // 2
        for name, segment_filter in {
            "a task without segments": SegmentFilter(tasks=["absent"]),
            "one task of one site": SegmentFilter([history.TASKS[-1]], ["hospital-07"]),
            "20 minutes": SegmentFilter(since=_get_time(middle_number), until=_get_time(middle_number + 1000)),
        }.items():
            with report_duration(f"listing of {name}"):
                entries = list(iterate_segments(hubs[0].create_channel().call, ListSegments(segment_filter)))
            report_figure("its segments", len(entries))
        with ThreadPoolExecutor(1) as pool, report_duration(f"prune of {pruned_count:,} segments"):
            options = f"--hub={hubs[0].name}", f"--until={_format_time(pruned_count)}", f"--expect-count={pruned_count}"
            prune = pool.submit(network.run_command, "prune", "--reason=benchmark", *options)
            loaded = time_small_saves(channel, prune.done)
        prune.result()
        for name, durations in ("idle", idle), ("during the prune", loaded):
            report_figure(f"save p50, {name}", np.median(durations) * 1e3, "ms")
            report_figure(f"slowest save, {name}", max(durations[1:]) * 1e3, "ms")
        live_count = scale.segment_count - pruned_count + len(idle) + len(loaded)
        wait_until(lambda: all(get_status(hub).segment_count == live_count for hub in hubs), "the prune everywhere")


def run_space_scenario(scale: Scale, _duration_seconds: float) -> None:
    """Prune whole catalogs in random order. Every database page that is still in use counts."""
    for record_size in (MAX_IDS_PER_PRUNE, 320, EFFICIENT_PRUNE_SIZE + 1, 65, 8, 1):
        segment_count = min(scale.segment_count // 4, max(4000, RECORD_COUNT * record_size))
        segment_ids = list(map(history.get_segment_id, random.sample(range(segment_count), segment_count)))
        with create_network(dataclasses.replace(scale, hub_count=2, segment_count=segment_count)) as network:
            hubs = network.list_nodes("hub")
            start_nodes(hubs)
            channel = hubs[0].create_channel()
            for start in range(0, segment_count, record_size):
                channel.call(PruneSegments(segment_ids[start : start + record_size], "storage cap"))
            check_lookups(hubs[1], [], segment_ids)
            hubs[1].stop()
            tables = "pragma_page_count, pragma_freelist_count, pragma_page_size"
            [(used_bytes,)] = execute_sql(hubs[1], f"SELECT (page_count - freelist_count) * page_size FROM {tables}")
        report_figure(f"disk per collected segment, {record_size} IDs per prune", used_bytes / segment_count, "B")
