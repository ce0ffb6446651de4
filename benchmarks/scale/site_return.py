"""A site returns to a backlog of `--segments`, such as the 72,000 of a day, while both sites go on with their rounds.

Its link is its `download_rate_limit`. One of its agents pulls the whole backlog, and the other the newest segments.
"""

import dataclasses
import os
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.scale import history
from benchmarks.scale.network import (
    Scale,
    ScaleNetwork,
    configure_nodes,
    create_network,
    create_site_channel,
    read_peak_megabytes,
    report_duration,
    report_figure,
    require,
    start_nodes,
)
from benchmarks.scale.save_probe import SaveProbe
from benchmarks.scale.upload_probe import save_segment
from replayhub import Agent
from replayhub.segment.encoding import encode_segment

BACKLOG_SEGMENT_BYTES = 16_000
FRESH_SEGMENT_BYTES = 1_000_000
LINK_BYTES_PER_SECOND = 10e6
CACHE_SIZE = "200 MB"  # As at full size, no cache holds the backlog.
UPLOAD_CONCURRENCY = 16
ROUND_SECONDS = 1.0


def _create_columns(size: int) -> dict[str, np.ndarray]:
    return {"payload": np.frombuffer(os.urandom(size), "u1")}


def _save_backlog(network: ScaleNetwork, segment_count: int) -> set[str]:
    channels = [create_site_channel(network.list_nodes("site")[0], hub) for hub in network.list_nodes("hub")]

    def save_number(number: int) -> str:
        segment = encode_segment(_create_columns(BACKLOG_SEGMENT_BYTES), history.get_task(number))
        return save_segment(channels[number % len(channels)], segment)

    with ThreadPoolExecutor(UPLOAD_CONCURRENCY) as pool:
        return set(pool.map(save_number, range(segment_count)))


def _create_probe(name: str, agent: Agent, saved_times: dict[str, float]) -> SaveProbe:
    def save_fresh_segment() -> str:
        (receipt := agent.publish(_create_columns(FRESH_SEGMENT_BYTES), history.TASKS[0])).wait()
        saved_times[receipt.segment_id] = time.monotonic()
        return receipt.segment_id

    return SaveProbe(name, save_fresh_segment, ROUND_SECONDS)


def _pull_newest(agent: Agent, is_done: Callable[[], bool]) -> dict[str, float]:
    """Return the time of each delivery."""
    delivery_times = {}
    while not is_done():
        segments = agent.pull(order="newest", max_seconds=ROUND_SECONDS, wait_seconds=ROUND_SECONDS)
        delivery_times |= {segment.id: time.monotonic() for segment in segments}
        agent.commit()
    return delivery_times


def _pull_backlog(agent: Agent, backlog_ids: set[str]) -> None:
    remaining_ids, delivered_ids = set(backlog_ids), set()
    while remaining_ids:
        previous_count = len(remaining_ids)
        for segment in agent.pull():
            require(segment.id not in delivered_ids, "one delivery of each segment")
            delivered_ids.add(segment.id)
            remaining_ids.discard(segment.id)
        agent.commit()
        require(len(remaining_ids) < previous_count, f"progress with the last {previous_count} segments")


def _report_ages(name: str, saved_times: dict[str, float], delivery_times: dict[str, float]) -> None:
    ages = [max(0.0, delivery_times.get(key, float("inf")) - saved_time) for key, saved_time in saved_times.items()]
    print(f"{name}, from a fresh save to its delivery: p50 {statistics.median(ages):.2f} s, max {max(ages):.2f} s")


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    with create_network(dataclasses.replace(scale, segment_count=0), site_count=2) as network:
        hubs, sites = network.list_nodes("hub"), network.list_nodes("site")
        configure_nodes([*hubs, *sites], cache_size=CACHE_SIZE)
        configure_nodes(sites[1:], download_rate_limit=f"{LINK_BYTES_PER_SECOND:.0f} B/s")
        start_nodes([*hubs, *sites])
        other_kit, returning_kit = (site.directory / "agent.toml" for site in sites)
        other_writer, other_reader = Agent("other-writer", other_kit), Agent("other-reader", other_kit)
        writer, newest_reader, oldest_reader = (Agent(name, returning_kit) for name in ("writer", "newest", "oldest"))
        other_times, returning_times = {}, {}
        other_probe = _create_probe("saves at the other site", other_writer, other_times)
        returning_probe = _create_probe("saves at the returning site", writer, returning_times)
        with other_probe.measure_phase("idle"), returning_probe.measure_phase("idle"):
            time.sleep(duration_seconds)
        sites[1].kill()
        with report_duration(f"saving {scale.segment_count:,} segments"):
            backlog_ids = _save_backlog(network, scale.segment_count)
        other_reader.skip_backlog()
        other_times.clear()
        returning_times.clear()

        stopped = threading.Event()
        with ThreadPoolExecutor() as pool:
            try:
                with other_probe.measure_phase("return"):
                    with report_duration("until the site is ready"):
                        start_nodes(sites[1:])
                    pulls = [
                        pool.submit(_pull_newest, agent, stopped.is_set) for agent in (newest_reader, other_reader)
                    ]
                    with returning_probe.measure_phase("return"), report_duration("the pull of the backlog"):
                        _pull_backlog(oldest_reader, backlog_ids)
                time.sleep(5 * ROUND_SECONDS)
            finally:
                stopped.set()
        report_figure("its bytes on the link", len(backlog_ids) * BACKLOG_SEGMENT_BYTES / LINK_BYTES_PER_SECOND, "s")
        _report_ages("the returning site", other_times, pulls[0].result())
        _report_ages("the other site", returning_times, pulls[1].result())
        report_figure("the returning site's peak memory", read_peak_megabytes(sites[1]), "MB")
