"""`python -m benchmarks.slow_learner`: the round time and data age of a learner that is slower than the feed."""

import itertools
import random
import statistics
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import click
import numpy as np

from replayhub import Agent, Publisher
from replayhub.deployment.inventory import create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network
from replayhub.units import parse_size

TASK_WEIGHTS = {"liver": 2, "spleen": 1}
SITE_WEIGHTS = {"site-2": 2, "site-3": 1, "site-4": 1}
PULL_SECONDS = 1.5
TRAINING_SECONDS = 0.5
FEED_SEGMENTS_PER_SECOND = 16.0


def publish_feed(publisher: Publisher, task: str, rate: float, size: int, seed: int, stop: threading.Event) -> None:
    """Publish at intervals of 0.5 to 1.5 times the mean."""
    generator, next_time = np.random.default_rng(seed), time.monotonic()
    while not stop.wait((next_time := next_time + generator.uniform(0.5, 1.5) / rate) - time.monotonic()):
        publisher.publish({"payload": np.frombuffer(generator.bytes(size), np.uint8)}, task)


def run_rounds(agent: Agent, policy: str, round_count: int, speed: float) -> None:
    round_seconds = PULL_SECONDS + TRAINING_SECONDS
    segment_seconds = PULL_SECONDS / (speed * FEED_SEGMENTS_PER_SECOND * round_seconds)
    options: dict[str, Any] = (
        {} if policy == "all" else {"max_seconds": PULL_SECONDS, "order": policy.removesuffix("-skip")}
    )
    ages: dict[tuple[str, str], list[float]] = defaultdict(list)
    learned_ids, durations, group_counts, start_time = set(), [], [], time.time()
    skipped_count = 0
    for _ in range(round_count):
        round_start_time, groups = time.monotonic(), set()
        for index, segment in enumerate(agent.pull(**options), 1):
            if segment.id in learned_ids or segment.redelivered:
                raise click.ClickException(f"Segment {segment.id} was delivered twice.")
            learned_ids.add(segment.id)
            groups.add(group := (segment.task, segment.site))
            ages[group].append(time.time() - segment.time)
            time.sleep(max(0, round_start_time + index * segment_seconds - time.monotonic()))
        if policy.endswith("-skip"):
            skipped_count += agent.skip_backlog(keep_newest=1)
        time.sleep(TRAINING_SECONDS)
        agent.commit()
        durations.append(time.monotonic() - round_start_time)
        group_counts.append(len(groups))
    backlog, elapsed_seconds, median_seconds = (
        agent.get_backlog(),
        time.time() - start_time,
        statistics.median(durations),
    )
    total_count = len(learned_ids) + skipped_count + backlog.count
    print(f"learned {len(learned_ids)} of {total_count} segments in {elapsed_seconds:.0f} s")
    print(f"round: median {median_seconds:.2f} s, from {min(durations):.2f} to {max(durations):.2f}")
    print(f"groups in a round: at least {min(group_counts)} of {len(TASK_WEIGHTS) * len(SITE_WEIGHTS)}")
    for (task, site), values in sorted(ages.items()):
        median_age, max_age = statistics.median(values) / median_seconds, max(values) / median_seconds
        print(f"{task} at {site}: {len(values)} segments, age in rounds: median {median_age:.2f}, max {max_age:.2f}")


@click.command(context_settings={"show_default": True})
@click.option(
    "--policy",
    type=click.Choice(["newest", "newest-skip", "oldest", "all"]),
    default="newest",
    help='"all" is `pull()`.',
)
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=50)
@click.option("--speed", type=float, default=0.5, help="The learner's rate, as a fraction of the feed's.")
@click.option("--segment-size", "segment_bytes", type=parse_size, default="400kB")
@click.option("--download-rate-limit", help='Of the learner\'s site, such as "20 Mbit/s".')
@click.option("--seed", type=int, default=0)
def main(
    policy: str, round_count: int, speed: float, segment_bytes: int, download_rate_limit: str | None, seed: int
) -> None:
    """Run 3 hubs and 4 sites on this machine. Three sites publish two tasks at uneven rates, and one learns."""
    (base_port, reservation), stop, generator = reserve_ports(), threading.Event(), random.Random(seed)
    with reservation, tempfile.TemporaryDirectory(prefix="slow-learner-") as directory:
        provision_network(Path(directory), create_local_inventory(3, 1 + len(SITE_WEIGHTS), base_port))
        if download_rate_limit:
            path = Path(directory, "site-1", "site.toml")
            path.write_text(f'download_rate_limit = "{download_rate_limit}"\n{path.read_text()}')
        groups = list(itertools.product(TASK_WEIGHTS, SITE_WEIGHTS))
        with LocalNetwork(Path(directory)) as network, ThreadPoolExecutor(len(groups)) as executor:
            network.start_nodes()
            agent, feeds = Agent("learner", Path(directory, "site-1", "agent.toml")), []
            total_weight = sum(TASK_WEIGHTS.values()) * sum(SITE_WEIGHTS.values())
            try:
                for task, site in groups:
                    publisher = Publisher("actor", Path(directory, site, "agent.toml"))
                    rate = FEED_SEGMENTS_PER_SECOND * TASK_WEIGHTS[task] * SITE_WEIGHTS[site] / total_weight
                    arguments = publisher, task, rate, segment_bytes, generator.getrandbits(63), stop
                    feeds.append(executor.submit(publish_feed, *arguments))
                time.sleep(PULL_SECONDS + TRAINING_SECONDS)
                run_rounds(agent, policy, round_count, speed)
            finally:
                stop.set()
            for feed in feeds:
                feed.result()


if __name__ == "__main__":
    main()
