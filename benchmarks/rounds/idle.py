"""`python -m benchmarks.rounds.idle`: the steps of one round, one at a time, on an idle network on this machine."""

import contextlib
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import click
import numpy as np

from benchmarks.rounds.payloads import create_random_bytes
from replayhub import Agent
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network
from replayhub.units import parse_duration, parse_size

PULL_COUNT = 5


@contextlib.contextmanager
def run_network(hub_count: int) -> Iterator[list[Path]]:
    """Yield the agent kits of two sites that prefer different hubs."""
    base_port, reservation = reserve_ports()
    with reservation, tempfile.TemporaryDirectory(prefix="idle-") as directory:
        provision_network(Path(directory), create_local_inventory(hub_count, 2, base_port))
        with LocalNetwork(Path(directory)) as network:
            network.start_nodes()
            yield sorted(Path(directory).glob("site-*/agent.toml"))


@click.command(context_settings={"show_default": True})
@click.option("--hubs", "hub_count", type=click.IntRange(min=2), default=3)
@click.option("--segment-size", "segment_bytes", type=parse_size, default="40MB")
@click.option("--count", "segment_count", type=click.IntRange(min=1), default=15)
@click.option("--interval", "interval_seconds", type=parse_duration, default="0.3s", help="Idle time before a round.")
def main(hub_count: int, segment_bytes: int, segment_count: int, interval_seconds: float) -> None:
    """Print the median milliseconds from `publish` to each state, and those of one pull of all the segments."""
    samples: dict[str, list[float]] = defaultdict(list)
    with run_network(hub_count) as kits, Agent("writer", kits[0]) as writer, Agent("reader", kits[1]) as reader:
        for index in range(segment_count):
            payload = np.frombuffer(create_random_bytes(segment_bytes), np.uint8)
            time.sleep(interval_seconds)
            start_time = time.perf_counter()
            receipt = writer.publish({"payload": payload}, "task")
            samples["queued"].append(time.perf_counter() - start_time)
            receipt.wait()
            samples["saved"].append(time.perf_counter() - start_time)
            while not (segments := list(reader.pull())):
                time.sleep(0.001)
            samples["readable"].append(time.perf_counter() - start_time)
            if not np.array_equal(segments[0].arrays["payload"], payload):
                raise click.ClickException(f"Segment {index} was delivered with another payload.")
        for index, name in enumerate(["immediate_pull"] + ["pull"] * PULL_COUNT):
            with Agent(f"late-reader-{index}", kits[1]) as late_reader:
                start_time = time.perf_counter()
                segments = list(late_reader.pull())
                samples[name].append(time.perf_counter() - start_time)
            if len(segments) != segment_count:
                raise click.ClickException(f"A pull yielded {len(segments)} of {segment_count} segments.")
            segments.clear()
    click.echo(" ".join(f"{name}={1000 * statistics.median(values):.1f}" for name, values in samples.items()))


if __name__ == "__main__":
    main()
