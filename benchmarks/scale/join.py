"""A new site, and then a hub with an empty disk, copy a long history."""

import os
import random
import re
import shutil
import time
from pathlib import Path

from benchmarks.first_pull import measure_requests
from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    check_lookups,
    create_network,
    get_database_path,
    get_status,
    read_cpu_seconds,
    read_peak_megabytes,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.paused_checks import pause_replica_checks
from replayhub.deployment.local_network import LocalNode

SAMPLE_COUNT = 10_000


def _read_written_gigabytes(node: LocalNode) -> float:
    return int(re.findall(r"wchar: (\d+)", Path(f"/proc/{node.process.pid}/io").read_text())[0]) / 1e9


def _measure_copy(node: LocalNode, segment_count: int, *options: str) -> None:
    start_time = time.monotonic()
    node.start(*options)
    wait_until(lambda: get_status(node).state == "ready", f"a ready {node.role}", 0.2)
    report_figure(f"{node.role} is ready", time.monotonic() - start_time, "s")
    report_figure("its CPU time until then", read_cpu_seconds(node), "s")
    report_figure("its writes until then", _read_written_gigabytes(node), "GB")
    require(get_status(node).segment_count == segment_count, f"{segment_count} segments at {node.name}")
    log_path = node.directory / "node.log"
    wait_until(lambda: "buffered entries to the ID index" in log_path.read_text(), "a written ID index", 0.2)
    report_figure("its ID index is written", time.monotonic() - start_time, "s")
    report_figure("its writes until then", _read_written_gigabytes(node), "GB")
    report_figure("its catalog", get_database_path(node).stat().st_size / 1e9, "GB")
    report_figure("its peak resident memory", read_peak_megabytes(node), "MB")


@pause_replica_checks()
def run_scenario(scale: Scale, _duration_seconds: float) -> None:
    with create_network(scale) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        report_figure("a hub's catalog", get_database_path(hubs[0]).stat().st_size / 1e9, "GB")
        start_nodes(hubs)
        _measure_copy(site, scale.segment_count)
        measure_requests(site.directory / "agent.toml", "joined", scale.segment_count)
        site.stop()
        with report_duration("the site's restart"):
            start_nodes([site])
        measure_requests(site.directory / "agent.toml", "restarted", scale.segment_count)
        for node in (site, hubs[0]):
            node.stop()
            shutil.rmtree(get_database_path(node).parent)
        os.sync()
        _measure_copy(hubs[0], scale.segment_count, "--rebuild")
        numbers = random.sample(range(scale.segment_count), SAMPLE_COUNT)
        check_lookups(hubs[0], map(history.get_segment_id, numbers), [])
