"""F3: storage caps prune while one hub is down, one is paused and one site is down. Then all three return."""

import contextlib
import functools
import signal
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

import replayhub
from benchmarks.scale import history
from benchmarks.scale.id_comparison import compare_files, compare_listings
from benchmarks.scale.network import (
    Scale,
    check_lookups,
    configure_nodes,
    create_network,
    create_site_channel,
    get_status,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.payloads import start_with_payloads
from benchmarks.scale.save_probe import SaveProbe, save_new_segment
from replayhub.deployment.local_network import LocalNode
from replayhub.errors import SegmentPrunedError
from replayhub.hub.retention.capacity import EFFICIENT_PRUNE_SIZE, TOLERANCE_FRACTION, compute_limit
from replayhub.transport.messages.admin import LookUpSegments
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT, Upload

REPAIR_DELAY = "3s"
SAVED_FRACTION = 0.005  # Of the history's bytes, which the caps then prune.
PROBE_SEGMENT_BYTES = 1200  # With the header, at most.
SPARE_SEGMENT_COUNT = 10
PULLED_COUNT = 3000
REPEATED_UPLOAD_COUNT = 100


def set_caps(hubs: list[LocalNode], threshold_bytes: float) -> None:
    """Give the hubs equal caps, under which prunes start above `threshold_bytes` of live segments."""
    limit_bytes = threshold_bytes / (1 + TOLERANCE_FRACTION)
    configure_nodes(hubs, storage_cap=f"{round(limit_bytes / compute_limit({hub.name: 1 for hub in hubs}))} B")


def count_history_bytes(segment_count: int) -> int:
    return sum(len(history.get_content(number)) for number in range(segment_count))


def find_pruned_ids(hub: LocalNode, segment_ids: list[str]) -> set[str]:
    channel, starts = hub.create_channel(), range(0, len(segment_ids), MAX_BATCH_ID_COUNT)
    lookups = (channel.call(LookUpSegments(segment_ids[start : start + MAX_BATCH_ID_COUNT])) for start in starts)
    return {segment_id for lookup in lookups for segment_id in lookup.pruned_ids}


def _repeat_uploads(site: LocalNode, hub: LocalNode, numbers: list[int]) -> None:
    """Offer pruned segments to `hub` from the moment of its return, until it has refused each as pruned."""
    channel = create_site_channel(site, hub)

    def is_refused(number: int) -> bool:
        content = history.get_content(number)
        with contextlib.suppress(SegmentPrunedError):
            result = channel.put_segment(Upload(history.get_segment_id(number), len(content)), [content])
            require(result.status != "saved", f"{hub.name} does not save a pruned segment again")
        return True

    for number in numbers:
        wait_until(functools.partial(is_refused, number), f"{hub.name} refuses a pruned segment", 0.01)


def _pull_oldest(site: LocalNode, pruned_ids: set[str]) -> None:
    with replayhub.Agent("learner", site.directory / "agent.toml") as agent:
        segment_ids = []
        for segment in agent.pull(PULLED_COUNT):
            require(blake3(segment.data).hexdigest() == segment.id, "correct bytes")
            segment_ids.append(segment.id)
    require(len(set(segment_ids)) == PULLED_COUNT, f"{PULLED_COUNT} different segments at {site.name}")
    require(pruned_ids.isdisjoint(segment_ids), f"no delivery of a pruned segment at {site.name}")


def run_scenario(scale: Scale, _duration_seconds: float) -> None:
    history_bytes = count_history_bytes(scale.segment_count)
    threshold_bytes = history_bytes + SPARE_SEGMENT_COUNT * PROBE_SEGMENT_BYTES
    with create_network(scale, site_count=2) as network, ThreadPoolExecutor(8) as threads:
        hubs, sites = network.list_nodes("hub"), network.list_nodes("site")
        *running_hubs, paused_hub, killed_hub = hubs
        set_caps(hubs, threshold_bytes)
        configure_nodes(hubs, repair_delay=REPAIR_DELAY)
        configure_nodes(sites, preferred_hub=paused_hub.name)
        start_with_payloads(hubs, sites[0], scale.segment_count)
        start_nodes(sites)
        wait_until(lambda: all(get_status(hub).retention.limit_bytes for hub in hubs), "a limit", 0.5)
        wait_until(lambda: all(get_status(site).segment_count == scale.segment_count for site in sites), "mirrors", 0.5)

        channels = [create_site_channel(sites[0], hub) for hub in running_hubs]
        probe = SaveProbe(f"saves at {hubs[0].name}", functools.partial(save_new_segment, channels[0]))
        with report_duration("first prune, which waits for the usage indexes"):
            added_ids = [save_new_segment(channels[0]) for _ in range(2 * SPARE_SEGMENT_COUNT)]
            wait_until(lambda: all(get_status(hub).segment_bytes <= threshold_bytes for hub in hubs), "a prune", 0.2)
        killed_hub.kill()
        sites[1].kill()
        paused_hub.process.send_signal(signal.SIGSTOP)
        try:
            with probe.measure_phase("cap prunes and repair, with two hubs away"):
                count = int((threshold_bytes - (1 - SAVED_FRACTION) * history_bytes) / PROBE_SEGMENT_BYTES)
                added_ids += threads.map(save_new_segment, channels * (count // len(channels)))
            with report_duration("last save until the limit holds"):
                wait_until(
                    lambda: all(get_status(hub).segment_bytes <= threshold_bytes for hub in running_hubs), "prunes", 0.2
                )
            added_ids += probe.saved_ids
            history_ids = list(map(history.get_segment_id, range(scale.segment_count)))
            pruned_ids = find_pruned_ids(hubs[0], history_ids + added_ids)
            numbers = [number for number, item in enumerate(history_ids) if item in pruned_ids][-REPEATED_UPLOAD_COUNT:]
            report_figure("pruned segments", len(pruned_ids))
            require(len(numbers) == REPEATED_UPLOAD_COUNT, "prunes of the history")
        finally:
            paused_hub.process.send_signal(signal.SIGCONT)

        live_count = scale.segment_count + len(added_ids) - len(pruned_ids)
        with report_duration("return until every node has applied every prune"):
            killed_hub.start()
            sites[1].start()
            uploads = [threads.submit(_repeat_uploads, sites[0], hub, numbers) for hub in (paused_hub, killed_hub)]
            pulls = [threads.submit(_pull_oldest, sites[0], pruned_ids)]
            wait_until(lambda: all(get_status(node).segment_count == live_count for node in hubs + sites), "one count")
        pulls.append(threads.submit(_pull_oldest, sites[1], pruned_ids))
        for future in uploads + pulls:
            future.result()
        min_bytes = threshold_bytes - (EFFICIENT_PRUNE_SIZE + 1) * PROBE_SEGMENT_BYTES
        for hub in hubs:
            check_lookups(hub, set(added_ids) - pruned_ids, pruned_ids)
            require(min_bytes <= get_status(hub).segment_bytes <= threshold_bytes, "no prune beyond the excess")
            require((status := get_status(hub)).replica_bytes <= status.storage_cap, f"{hub.name} within its cap")
        live = compare_listings(hubs + sites, scale.segment_count, added_ids, pruned_ids)
        compare_files(hubs + sites, live, pruned_ids)
