"""The median save at a hub with a long history and a cap, beside each kind of background work.

The hubs have no added delay between them, which would hide the effect.
"""

import functools
import itertools
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

from benchmarks.scale.lagging_hubs import count_history_bytes, set_caps
from benchmarks.scale.network import (
    Scale,
    configure_nodes,
    create_network,
    create_site_channel,
    get_status,
    read_cpu_seconds,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.payloads import start_with_payloads
from benchmarks.scale.save_probe import SaveProbe, save_new_segment
from benchmarks.scale.upload_probe import save_segment
from replayhub.deployment.local_network import LocalNode
from replayhub.segment.encoding import encode_segment

REPAIR_DELAY_SECONDS = 3
SPARE_FRACTION = 0.2  # For the probe's segments, so that no prune is due before its phase.
PRUNED_FRACTION = 0.05
SITE_COUNT = 20  # Each saves less than a site of the history, so that the caps prune the history.


@contextmanager
def _measure_phase(probe: SaveProbe, hub: LocalNode, phase: str) -> Iterator[None]:
    start_time, cpu_seconds = time.monotonic(), read_cpu_seconds(hub)
    with probe.measure_phase(phase):
        yield
    print(f"  CPU: {(read_cpu_seconds(hub) - cpu_seconds) / (time.monotonic() - start_time):.2f} cores", flush=True)


def _count_replicas(hubs: list[LocalNode]) -> int:
    return sum(get_status(hub).replica_count for hub in hubs)


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    history_bytes = count_history_bytes(scale.segment_count)
    with create_network(scale, SITE_COUNT) as network:
        hubs, (site, *filler_sites) = network.list_nodes("hub"), network.list_nodes("site")
        set_caps(hubs, threshold_bytes := (1 + SPARE_FRACTION) * history_bytes)
        configure_nodes(hubs, repair_delay=f"{REPAIR_DELAY_SECONDS}s")
        start_with_payloads(hubs, site, scale.segment_count)
        channel = create_site_channel(site, hubs[0])
        probe = SaveProbe("saves", functools.partial(save_new_segment, channel))
        measure_phase = functools.partial(_measure_phase, probe, hubs[0])

        def is_counting_copies() -> bool:
            return any(get_status(hub).is_counting_copies for hub in hubs)

        with measure_phase("start of all hubs: usage index, census and size check"):
            time.sleep(duration_seconds)
        with measure_phase("the rest of the census and size check"):
            wait_until(lambda: not is_counting_copies(), "a complete census", 1.0)
        with measure_phase("idle"):
            time.sleep(duration_seconds)

        filler_bytes = threshold_bytes - get_status(hubs[0]).segment_bytes + PRUNED_FRACTION * history_bytes
        for filler_site, hub in zip(filler_sites, itertools.cycle(hubs)):
            payload = np.frombuffer(os.urandom(int(filler_bytes / len(filler_sites))), "u1")
            save_segment(create_site_channel(filler_site, hub), encode_segment({"payload": payload}, "filler"))
        segment_count = get_status(hubs[0]).segment_count
        with measure_phase("cap prune"):
            wait_until(lambda: get_status(hubs[0]).segment_bytes <= threshold_bytes, "the limit", 0.2)
        report_figure("  pruned segments, about", segment_count - get_status(hubs[0]).segment_count)

        hubs[-1].kill()
        time.sleep(REPAIR_DELAY_SECONDS)
        replica_count = _count_replicas(hubs[:-1])
        with measure_phase("repair"):
            time.sleep(2 * duration_seconds)
        report_figure("  copied replicas", copy_count := _count_replicas(hubs[:-1]) - replica_count)
        require(copy_count > 0, "a repair")
        start_nodes(hubs[-1:])
        with measure_phase("eviction after the hub's return"):
            time.sleep(duration_seconds)
