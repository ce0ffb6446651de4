"""F1: a partition of `--duration`, far longer than `repair_delay`, while every segment has its two files."""

import contextlib
import functools
import itertools
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from benchmarks.scale.id_comparison import compare_files, compare_listings, iterate_files
from benchmarks.scale.network import (
    Scale,
    check_lookups,
    configure_nodes,
    create_network,
    create_site_channel,
    get_status,
    read_peak_megabytes,
    report_figure,
    require,
    wait_until,
)
from benchmarks.scale.partition import CHANGE_COUNT, Changes, count_peers, make_changes, wait_for_last_changes
from benchmarks.scale.payloads import start_with_payloads
from benchmarks.scale.save_probe import SaveProbe, save_new_segment
from benchmarks.scale.wan import Wan, create_wan_inventory
from replayhub.deployment.local_network import LocalNode

REPAIR_DELAY = "3s"
HEALED_SECONDS = 8.0
MAX_CONVERGENCE_SECONDS = 60.0
ID_BYTES = 32
MIN_LISTING_COUNT = 1_000_000  # A listing of fewer segments is not much larger than the differences.


def _change_both_sides(site: LocalNode, writers: list[LocalNode], segment_count: int) -> list[Changes]:
    numbers = range(segment_count, segment_count + CHANGE_COUNT), random.sample(range(segment_count), CHANGE_COUNT)
    shares = [[list(column[index :: len(writers)]) for index in range(len(writers))] for column in numbers]
    with ThreadPoolExecutor(len(writers)) as pool:
        return list(pool.map(functools.partial(make_changes, site), writers, *shares))


def _heal_partition(wan: Wan, hubs: list[LocalNode], all_changes: list[Changes], segment_count: int) -> None:
    initial_bytes, start_time = wan.get_delivered_bytes(len(hubs)), time.monotonic()
    wan.heal_partition()
    with ThreadPoolExecutor(len(hubs)) as pool:
        list(pool.map(functools.partial(wait_for_last_changes, all_changes), hubs))
    seconds, traffic_bytes = time.monotonic() - start_time, wan.get_delivered_bytes(len(hubs)) - initial_bytes
    report_figure("heal to convergence", seconds, "s")
    report_figure("all IP traffic of the last hub meanwhile, repair included", traffic_bytes / 1e6, "MB")
    require(seconds < MAX_CONVERGENCE_SECONDS, f"convergence within {MAX_CONVERGENCE_SECONDS:g} s")
    require(traffic_bytes < ID_BYTES * max(segment_count, MIN_LISTING_COUNT), "less traffic than one listing of IDs")


def _count_replicas(hubs: list[LocalNode]) -> int:
    return sum(get_status(hub).replica_count for hub in hubs)


def _count_surplus_copies(hubs: list[LocalNode], start_time: float, new_ids: set[str]) -> int:
    """Count the copies of old segments since the Unix time `start_time`. An eviction moves the file to the cache."""
    files = (entry for hub in hubs for entry in iterate_files(hub.directory, "cache"))
    return sum(entry.name not in new_ids and entry.stat().st_mtime > start_time for entry in files)


@contextlib.contextmanager
def _measure_phase(probes: list[SaveProbe], phase: str) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for probe in probes:
            stack.enter_context(probe.measure_phase(phase))
        yield


def _run_partition(scale: Scale, duration_seconds: float, first_side_count: int) -> None:
    with create_network(scale, inventory=create_wan_inventory(scale.hub_count)) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        configure_nodes(hubs, repair_delay=REPAIR_DELAY)
        wan = Wan(hubs, round_trip_seconds=0.06)
        start_with_payloads(hubs, site, scale.segment_count, wan.start_hubs)
        sides = hubs[:first_side_count], hubs[first_side_count:]
        saving_sides = [side for side in sides if len(side) > 1]  # A lone hub accepts no change.
        probes = [
            SaveProbe(f"saves at {hub.name}", functools.partial(save_new_segment, create_site_channel(site, hub)))
            for hub, *_ in saving_sides
        ]
        with _measure_phase(probes, "partition"):
            end_time = time.monotonic() + duration_seconds
            wan.partition_hubs(first_side_count)
            wait_until(lambda: all(count_peers(hub) == len(side) - 1 for side in sides for hub in side), "a split")
            all_changes = _change_both_sides(site, [*itertools.chain(*saving_sides)], scale.segment_count)
            time.sleep(max(0.0, end_time - time.monotonic()))
        added_ids, pruned_ids = ([*itertools.chain(*column)] for column in zip(*all_changes, strict=True))
        report_figure("replicas beyond two for each segment, about", _count_replicas(hubs) - 2 * scale.segment_count)
        heal_time = time.time()
        with _measure_phase(probes, "heal"):
            _heal_partition(wan, hubs, all_changes, scale.segment_count)
            for hub in hubs:
                check_lookups(hub, added_ids, pruned_ids)
            time.sleep(HEALED_SECONDS)
        added_ids += [segment_id for probe in probes for segment_id in probe.saved_ids]
        compare_files(hubs, compare_listings(hubs, scale.segment_count, added_ids, set(pruned_ids)), set(pruned_ids))
        copy_count = _count_surplus_copies(hubs, heal_time, set(added_ids))
        report_figure("copies after the heal", 100 * copy_count / _count_replicas(sides[1]), "% of the second side's")
        report_figure("hubs' peak resident memory", max(map(read_peak_megabytes, hubs)), "MB")


def run_even_scenario(scale: Scale, duration_seconds: float) -> None:
    _run_partition(scale, duration_seconds, scale.hub_count // 2)


def run_isolated_scenario(scale: Scale, duration_seconds: float) -> None:
    _run_partition(scale, duration_seconds, scale.hub_count - 1)
