"""A new site and new agents join a network with a long history."""

import json
import time

import numpy as np

import replayhub
from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    create_network,
    create_site_channel,
    get_status,
    read_peak_megabytes,
    report_duration,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.upload_probe import save_segment
from replayhub.deployment.local_network import LocalNode
from replayhub.segment.encoding import encode_segment

NEW_SEGMENT_COUNT = 200


def measure_mirroring(site: LocalNode, segment_count: int) -> None:
    with report_duration("new site mirrors the catalog"):
        site.start()
        wait_until(lambda: get_status(site).segment_count == segment_count, "a complete mirror", 0.2)
    report_figure("site's peak resident memory", read_peak_megabytes(site), "MB")


def _report_percentiles(name: str, durations: list[float], percentiles: tuple[float, ...] = (50, 99)) -> None:
    for percentile in percentiles:
        report_figure(f"{name} p{percentile}", np.percentile(durations, percentile) * 1e3, "ms")


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    with create_network(scale, site_count=2) as network:
        hubs, (site, other_site) = network.list_nodes("hub"), network.list_nodes("site")
        start_nodes(hubs)
        measure_mirroring(site, scale.segment_count)
        kit_path, channel = site.directory / "agent.toml", create_site_channel(other_site, hubs[-1])
        with replayhub.Agent("learner", kit_path, start="now") as agent:
            save_times, delivery_times, pull_times = [], [], []
            for number in range(NEW_SEGMENT_COUNT):
                segment = encode_segment({"new": np.array([number])}, history.get_task(number))
                start_time = time.monotonic()
                save_segment(channel, segment)
                save_times.append(time.monotonic() - start_time)
                while not (pulled_ids := [pulled.id for pulled in agent.pull()]):
                    require(time.monotonic() - start_time < 60, "delivery within 60 s")
                    time.sleep(0.002)
                delivery_times.append(time.monotonic() - start_time)
                require(pulled_ids == [segment.id], "exactly the new segment")
            end_time = time.monotonic() + duration_seconds  # By default, this includes a page of the site's audit.
            while (start_time := time.monotonic()) < end_time:
                require(not list(agent.pull()), "an empty pull")
                pull_times.append(time.monotonic() - start_time)
            _report_percentiles("upload until saved", save_times)
            _report_percentiles("upload until pulled at another hub's site", delivery_times)
            _report_percentiles("empty pull", pull_times, (50, 99, 99.9))
            windows = np.array_split(pull_times, max(1, len(pull_times) // 1000))
            report_figure(
                "its highest p99 in 1,000 pulls", max(np.percentile(item, 99) for item in windows) * 1e3, "ms"
            )
            report_figure("state_dict", len(json.dumps(agent.state_dict())), "B")
