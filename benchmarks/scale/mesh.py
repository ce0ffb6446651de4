"""The CPU time of all hubs together: idle, for saves of 10 kB at a steady rate, and for as many as possible."""

import itertools
import multiprocessing
import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np

from benchmarks.scale.network import (
    Scale,
    count_requests,
    create_network,
    create_site_channel,
    get_status,
    read_cpu_seconds,
    report_figure,
    start_nodes,
    wait_until,
)
from benchmarks.scale.upload_probe import save_segment
from replayhub.segment.encoding import encode_segment
from replayhub.transport.blocking import BlockingChannel

SITE_COUNT = 40  # They only have tokens.
SEGMENT_BYTES = 10_000
STEADY_SAVES_PER_SECOND = 4
THREAD_COUNT = 48
HUBS_PER_PROCESS = 6  # At saturation, each process of THREAD_COUNT clients loads this many hubs.
SETTLING_SECONDS = 10.0


def _save_segments(channels: list[BlockingChannel], duration_seconds: float, interval_seconds: float) -> list[float]:
    """Start a save every `interval_seconds` if a thread is free, at the hubs in turn. Return their durations."""
    numbers, start_time, durations = itertools.count(), time.monotonic(), []

    def run_saves(_thread_index: int) -> None:
        for number in numbers:
            due_time = max(time.monotonic(), start_time + number * interval_seconds)
            if due_time >= start_time + duration_seconds:
                return
            time.sleep(max(0.0, due_time - time.monotonic()))
            segment = encode_segment({"payload": np.frombuffer(os.urandom(SEGMENT_BYTES), "u1")}, "probe")
            save_segment(channels[number % len(channels)], segment)
            durations.append(time.monotonic() - due_time)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(run_saves, range(THREAD_COUNT)))
    return durations


def _saturate_hubs(channels: list[BlockingChannel], duration_seconds: float) -> list[float]:
    groups = [channels[start : start + HUBS_PER_PROCESS] for start in range(0, len(channels), HUBS_PER_PROCESS)]
    with ProcessPoolExecutor(len(groups), multiprocessing.get_context("fork")) as pool:
        futures = [pool.submit(_save_segments, group, duration_seconds, 0.0) for group in groups]
        return [duration for future in futures for duration in future.result()]


def run_scenario(scale: Scale, duration_seconds: float) -> None:
    with create_network(Scale(scale.hub_count, 0, 1, scale.cache_directory), SITE_COUNT) as network:
        hubs, sites = network.list_nodes("hub"), network.list_nodes("site")
        start_nodes(hubs)
        channels = [create_site_channel(sites[index % SITE_COUNT], hub) for index, hub in enumerate(hubs)]
        time.sleep(SETTLING_SECONDS)
        save_count = 0
        for name, interval_seconds in ("idle", None), ("steady", 1 / STEADY_SAVES_PER_SECOND), ("saturated", 0.0):
            initial_counts = sum(map(count_requests, hubs), Counter())
            initial_cpu_seconds, start_time, durations = sum(map(read_cpu_seconds, hubs)), time.monotonic(), []
            if interval_seconds is None:
                time.sleep(duration_seconds)
            elif not interval_seconds:
                durations = _saturate_hubs(channels, duration_seconds)
            else:
                durations = _save_segments(channels, duration_seconds, interval_seconds)
            cpu_seconds, seconds = sum(map(read_cpu_seconds, hubs)) - initial_cpu_seconds, time.monotonic() - start_time
            report_figure(f"{name}: CPU of a hub", 100 * cpu_seconds / seconds / len(hubs), "% of a core")
            if durations:
                report_figure(f"{name}: saves", len(durations) / seconds, "a second")
                report_figure(f"{name}: save p50", np.median(durations) * 1e3, "ms")
                report_figure(f"{name}: CPU of all hubs for a save", cpu_seconds / len(durations) * 1e3, "ms")
                counts = (sum(map(count_requests, hubs), Counter()) - initial_counts).most_common(7)
                print(
                    f"{name}: requests for a save:", *(f"{key} {count / len(durations):.2f}" for key, count in counts)
                )
            save_count += len(durations)
        wait_until(lambda: all(get_status(hub).segment_count == save_count for hub in hubs), "every save at every hub")
