"""Times uploads at one hub from a separate process, so that the scenario's own work does not delay them."""

import contextlib
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection

import numpy as np

from benchmarks.scale.network import create_site_channel, require
from replayhub.deployment.local_network import LocalNode
from replayhub.segment.encoding import EncodedSegment, encode_segment
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.base import Upload

UPLOAD_SIZES = {"40 MB": 40_000_000, "100 kB": 100_000}
PAUSE_SECONDS = 0.03

Latencies = dict[str, list[float]]
"""Seconds until "saved", for each key of UPLOAD_SIZES."""


def save_segment(channel: BlockingChannel, segment: EncodedSegment) -> str:
    result = channel.put_segment(Upload(segment.id, segment.size), segment.buffers)
    require(result.status == "saved", f"the upload is saved, not {result.status}")
    return segment.id


def time_small_saves(channel: BlockingChannel, is_done: Callable[[], bool]) -> list[float]:
    """Save segments of 1 kB one at a time, and return their durations."""
    durations = []
    while not is_done():
        segment = encode_segment({"payload": np.frombuffer(os.urandom(1000), "u1")}, "probe")
        start_time = time.monotonic()
        save_segment(channel, segment)
        durations.append(time.monotonic() - start_time)
    return durations


def _upload_until_stopped(
    site: BlockingChannel, operator: BlockingChannel, pause_seconds: float, connection: Connection
) -> None:
    payloads = {
        name: np.random.default_rng().integers(256, size=size, dtype="u1") for name, size in UPLOAD_SIZES.items()
    }
    latencies: Latencies = {name: [] for name in payloads}
    connection.send("started")
    while True:
        segment_ids = []
        for name, payload in payloads.items():
            payload[:16] = np.frombuffer(os.urandom(16), "u1")
            segment = encode_segment({"payload": payload}, "probe")
            time.sleep(pause_seconds)
            start_time = time.monotonic()
            segment_ids.append(save_segment(site, segment))
            latencies[name].append(time.monotonic() - start_time)
        operator.call(PruneSegments(segment_ids, "bound the disk usage of the probe"))
        if connection.poll():
            connection.send(latencies)
            return


@contextlib.contextmanager
def probe_uploads(site: LocalNode, hub: LocalNode, pause_seconds: float = PAUSE_SECONDS) -> Iterator[Latencies]:
    """Upload and prune segments, one at a time. The result is filled on exit. A failed upload voids the run."""
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    arguments = create_site_channel(site, hub), hub.create_channel(), pause_seconds, child_connection
    process = context.Process(target=_upload_until_stopped, args=arguments, daemon=True)
    process.start()
    child_connection.close()
    connection.recv()
    latencies: Latencies = {}
    try:
        yield latencies
        require(process.is_alive(), "every upload of the probe succeeds")
        connection.send("stop")
        latencies |= connection.recv()
    finally:
        process.kill()
        process.join()


def probe_idle_uploads(
    site: LocalNode, hub: LocalNode, duration_seconds: float, pause_seconds: float = PAUSE_SECONDS
) -> Latencies:
    with probe_uploads(site, hub, pause_seconds) as latencies:
        time.sleep(duration_seconds)
    return latencies


def report_slowdown(idle: Latencies, loaded: Latencies) -> None:
    """The first upload of each phase opens connections, and is left out."""
    for name in UPLOAD_SIZES:
        phases = idle[name][1:], loaded[name][1:]
        require(all(phases), "at least two uploads in each phase (raise --duration)")
        before, during = (np.percentile(samples, [50, 99], method="inverted_cdf") * 1e3 for samples in phases)
        print(
            f"{name} upload p50/p99: idle {before[0]:.1f}/{before[1]:.1f} ms (n={len(phases[0])}), "
            f"loaded {during[0]:.1f}/{during[1]:.1f} ms (n={len(phases[1])}), p99 x{during[1] / before[1]:.2f}",
            flush=True,
        )
