"""Times uploads and downloads over a rate-limited link with zstd off, as shipped, and forced for every link.

unshare --map-root-user --net python -m experiments.wire_compression --megabits 100
"""

import math
import subprocess
import time
from collections.abc import AsyncIterator, Callable
from functools import partial

import click
import numpy as np
import uvloop
from blake3 import blake3

from benchmarks.peers.http_client import CHUNK_BYTES, HttpClient
from benchmarks.peers.hubs import Hubs
from benchmarks.peers.store import run_store
from benchmarks.scale.network import require
from benchmarks.transfers.load import create_object
from benchmarks.transfers.table import Figures, compare_alternately, runs_option
from replayhub.learning.episodes import collect_episodes
from replayhub.learning.q_learner import QLearner
from replayhub.learning.tasks import TASKS, LandmarkVolumes
from replayhub.segment.encoding import encode_segment
from replayhub.transport import compression
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.messages.base import SEGMENTS_PATH, Upload
from replayhub.units import parse_size

BYTES_PER_EPISODE = 6250
SLOW_LINK_THRESHOLDS = {"off": 0, "shipped": compression.SLOW_LINK_BYTES_PER_SECOND, "forced": math.inf}


def create_learner_object(size: int) -> tuple[str, bytes]:
    generator = np.random.default_rng()
    volumes, policy = LandmarkVolumes(TASKS[0], 0, generator), QLearner(generator).select_actions
    segment = encode_segment(collect_episodes(volumes, policy, generator, size // BYTES_PER_EPISODE), TASKS[0])
    return segment.id, b"".join(segment.buffers)


def limit_port_rate(port: int, megabits: int) -> None:
    commands = ["qdisc add dev lo root handle 1: htb"]
    for class_id, direction in (("1:1", "sport"), ("1:2", "dport")):
        commands.append(
            f"class add dev lo classid {class_id} htb rate {megabits}mbit burst 128k cburst 128k quantum 65536"
        )
        commands.append(f"filter add dev lo protocol ip u32 match ip {direction} {port} 0xffff flowid {class_id}")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


async def transfer_object(channel: HttpsChannel, segment_id: str, data: bytes) -> Figures:
    async def iterate_chunks() -> AsyncIterator[bytes]:
        for offset in range(0, len(data), CHUNK_BYTES):
            yield data[offset : offset + CHUNK_BYTES]

    start_time, hasher = time.monotonic(), blake3()
    await channel.put_segment(Upload(segment_id, len(data)), iterate_chunks())
    saved_time = time.monotonic()
    async with channel.get_segment(segment_id) as download:
        async for chunk in download.chunks:
            hasher.update(chunk)
    require(hasher.hexdigest() == segment_id, "the uploaded bytes")
    return {"upload ms": 1000 * (saved_time - start_time), "download ms": 1000 * (time.monotonic() - saved_time)}


def measure_transfers(client: HttpClient, create_data: Callable[[], tuple[str, bytes]], threshold: float) -> Figures:
    async def measure_after_warmup() -> Figures:
        url = client.base_url.removesuffix(SEGMENTS_PATH)
        channel = HttpsChannel(create_client(client.ca_certificate), url, lambda: client.tokens[0])
        await transfer_object(channel, *create_object(compression.MIN_MEASURED_BYTES))  # Measures the link.
        segment = create_data()
        start_cpu_seconds = time.process_time()
        figures = await transfer_object(channel, *segment)
        return figures | {"client CPU ms": 1000 * (time.process_time() - start_cpu_seconds)}

    compression.SLOW_LINK_BYTES_PER_SECOND = threshold
    return uvloop.run(measure_after_warmup())


@click.command(help=__doc__)
@click.option("--megabits", type=click.IntRange(min=1), required=True, help="The link's rate in Mbit/s.")
@click.option("--size", type=parse_size, default="40MB", show_default=True)
@runs_option
def main(megabits: int, size: int, run_count: int) -> None:
    if subprocess.check_output(["ip", "link", "show", "up"]):
        raise click.UsageError("This limits the loopback device. Run it under 'unshare --map-root-user --net'.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with run_store(Hubs) as (store, client):
        limit_port_rate(store.base_port, megabits)
        measurements = {
            f"{data_name}, {mode}": partial(measure_transfers, client, partial(create_data, size), threshold)
            for data_name, create_data in (("learner", create_learner_object), ("random", create_object))
            for mode, threshold in SLOW_LINK_THRESHOLDS.items()
            if mode != "forced" or megabits * 1e6 / 8 > SLOW_LINK_THRESHOLDS["shipped"]
        }
        compare_alternately(measurements, run_count)


if __name__ == "__main__":
    main()
