"""A hub with a long history: its restart after a crash, its memory and its idle CPU."""

import random
import time

from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    check_lookups,
    create_network,
    get_status,
    read_cpu_seconds,
    read_peak_megabytes,
    report_duration,
    report_figure,
    require,
    start_nodes,
)
from replayhub.deployment.local_network import LocalNode
from replayhub.node.audit import FIRST_PASS_DELAY_SECONDS


def measure_restart(hub: LocalNode, segment_count: int, idle_seconds: float) -> None:
    hub.kill()
    with report_duration("restart after SIGKILL until ready"):
        start_nodes([hub])
    require(get_status(hub).segment_count == segment_count, f"{segment_count} listed segments")
    check_lookups(hub, map(history.get_segment_id, random.choices(range(segment_count), k=20_000)), [])
    time.sleep(FIRST_PASS_DELAY_SECONDS)  # The background audit counts towards idle CPU.
    initial_cpu_seconds = read_cpu_seconds(hub)
    report_figure("CPU time before the idle phase", initial_cpu_seconds, "s")
    time.sleep(idle_seconds)
    report_figure("idle CPU", (read_cpu_seconds(hub) - initial_cpu_seconds) / idle_seconds * 100, "% of a core")
    report_figure("peak resident memory", read_peak_megabytes(hub), "MB")


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    with create_network(scale) as network:
        hubs = network.list_nodes("hub")
        start_nodes(hubs)
        measure_restart(hubs[0], scale.segment_count, duration_seconds)
