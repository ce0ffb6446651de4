"""Pruning: upload latency while a quarter of the catalog is pruned, and the disk space of a collected segment."""

import dataclasses
import datetime
import random

from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    check_lookups,
    create_network,
    execute_sql,
    get_status,
    report_duration,
    report_figure,
    start_nodes,
    wait_until,
)
from benchmarks.scale.upload_probe import probe_idle_uploads, probe_uploads, report_slowdown
from replayhub.catalog.records import MAX_IDS_PER_PRUNE
from replayhub.hub.retention.capacity import EFFICIENT_PRUNE_SIZE
from replayhub.transport.messages.admin import PruneSegments

RECORD_COUNT = 2000


def run_latency_scenario(scale: Scale, duration_seconds: float) -> None:
    pruned_count = scale.segment_count // 4
    cutoff = history.FIRST_TIME + (pruned_count - 0.5) * history.SECONDS_PER_SEGMENT
    until = datetime.datetime.fromtimestamp(cutoff, datetime.UTC).isoformat()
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
