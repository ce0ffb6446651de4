"""`python -m benchmarks.pulls`: the pulls of one site's agents, while segments arrive at a fixed rate.

The site and its agents run on the first `--site-cores` of this process's cores. Two hubs and a publishing site run on
the others, or on the same ones if there are no others.
"""

import concurrent.futures
import contextlib
import ctypes
import multiprocessing
import os
import random
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import click
import psutil

from benchmarks.rounds.payloads import (
    INDEX_COLUMN,
    Columns,
    compute_digest,
    create_columns,
    get_segment_index,
    write_volume,
)
from benchmarks.rounds.profiles import PAYLOAD_NAMES, PROFILES
from benchmarks.rounds.replayhub_system import list_segment_files
from benchmarks.scale.network import require, wait_until
from replayhub import Agent, Publisher
from replayhub.deployment.inventory import HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNetwork, reserve_ports
from replayhub.deployment.provision import provision_network

PUBLISHER_COUNT = 3
TASK_RUN_LENGTH = 20  # A pull alternates among tasks, so it mixes old and new segments, as it does with many sites.
TASKS, SAVED_TASK = [f"task-{index}" for index in range(12)], "saved"
PR_CAPBSET_DROP, CAP_IPC_LOCK = 24, 14


@contextlib.contextmanager
def use_cores(cores: list[int]) -> Iterator[None]:
    """Child processes that start within the block inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    yield
    os.sched_setaffinity(0, previous_cores)


def publish_segments(directory: Path, payload: str, sizes: list[int], indexes: range, rate: float) -> dict[int, str]:
    """Return the digests by index. A publisher's segments of one size differ only in INDEX_COLUMN."""
    columns_by_size = {size: create_columns(payload, directory, 0, size) for size in set(sizes)}
    digests, start_time = {}, time.monotonic()
    with Publisher("publisher", directory / "network/source/agent.toml", timeout=600) as publisher:
        for index in indexes:
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
            columns = columns_by_size[random.Random(index).choice(sizes)]
            columns[INDEX_COLUMN][:] = index
            digests[index] = compute_digest(columns)
            publisher.publish(columns, TASKS[index // TASK_RUN_LENGTH % len(TASKS)]).wait(600)
    return digests


def time_save(agent: Agent, columns: Columns) -> dict[str, float]:
    start_time = time.monotonic()
    receipt = agent.publish(columns, SAVED_TASK)
    queued_time = time.monotonic()
    receipt.wait(600)
    return {"queued, s": queued_time - start_time, "saved, s": time.monotonic() - start_time}


def time_pull(kit_path: Path, name: str, saved_columns: Columns | None) -> tuple[dict[int, str], dict[str, float]]:
    """Return the digests by index, and the figures of one pull with its commit, and of a save at the same time."""
    time.sleep(0.5)
    with Agent(name, kit_path, timeout=600) as agent, concurrent.futures.ThreadPoolExecutor() as executor:
        save = executor.submit(time_save, agent, saved_columns) if saved_columns else None
        digests, digest_seconds, process = {}, 0.0, psutil.Process()
        start_time, start_cpu, start_bytes = time.monotonic(), time.process_time(), process.io_counters().read_bytes
        for segment in (segments := agent.pull(tasks=TASKS)):
            digest_start = time.monotonic()
            digests[get_segment_index(segment.arrays)] = compute_digest(segment.arrays)
            digest_seconds += time.monotonic() - digest_start
        agent.commit()
        return digests, {
            "pull, s": time.monotonic() - start_time,
            "  of which compute_digest, s": digest_seconds,
            "  of which the stage read, s": segments.timings.seconds["read"],
            "  of which the stage site, s": segments.timings.seconds["site"],
            "agent CPU for a segment, ms": 1000 * (time.process_time() - start_cpu) / len(digests),
            "agent disk reads for a segment, MB": (process.io_counters().read_bytes - start_bytes) / 1e6 / len(digests),
        } | (save.result() if save else {})


def limit_page_cache(cache_path: Path, max_bytes: float) -> None:
    """Evict all but the newest `max_bytes` of the site's files from the page cache, as a host of that size would."""
    for path in sorted(list_segment_files(cache_path).values(), key=lambda path: -path.stat().st_mtime):
        if (max_bytes := max_bytes - path.stat().st_size) < 0:
            with path.open("rb") as file:
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def run_network(directory: Path, site_cores: list[int], memory_cache_size: str | None) -> Iterator[LocalNetwork]:
    port, reservation = reserve_ports()
    hubs = [HubEntry(name=f"hub-{index}", address=f"127.0.0.1:{port + index}") for index in (0, 1)]
    sites = [SiteEntry(name=name, address=f"127.0.0.1:{port + index}") for index, name in ((2, "source"), (3, "site"))]
    provision_network(directory, Inventory(hubs, sites))
    source_config = directory / "source/site.toml"
    source_config.write_text(f'cache_size = "200 MB"\nprefetch_tasks = []\n{source_config.read_text()}')
    if memory_cache_size:
        site_config = directory / "site/site.toml"
        site_config.write_text(f'memory_cache_size = "{memory_cache_size}"\n{site_config.read_text()}')
    with reservation, LocalNetwork(directory) as network:
        with use_cores(site_cores):
            network.nodes["site"].start()
        network.start_nodes()
        yield network


@click.command()
@click.option("--payload", type=click.Choice(PAYLOAD_NAMES), default="crop_int16")
@click.option("--segments", "segment_count", default=250, help="How many arrive before the pulls.")
@click.option("--size", default=40_000_000, help="Bytes of each segment.")
@click.option("--peak-sizes", is_flag=True, help="Draw the sizes of the profile `peak`, 6 to 100 MB, instead.")
@click.option("--rate", default=4.2, help="Segments a second.")
@click.option("--site-cores", "site_core_count", default=3)
@click.option("--agents", "agent_count", default=4)
@click.option("--page-cache", "page_cache_bytes", default=8e9, help="Bytes of the site's files that stay in memory.")
@click.option("--memory-cache-size", help="For site.toml. An idle host of 12 GiB has about 4 GB.")
@click.option("--simultaneous", is_flag=True, help="All agents pull at once, and not one after another.")
@click.option("--save", is_flag=True, help="Each agent saves a segment of --size during its pull, as in a round.")
@click.option("--unprivileged", is_flag=True, help="As root, subject the agents to RLIMIT_MEMLOCK like other users.")
def main(
    payload: str,
    segment_count: int,
    size: int,
    peak_sizes: bool,
    rate: float,
    site_core_count: int,
    agent_count: int,
    page_cache_bytes: float,
    memory_cache_size: str | None,
    simultaneous: bool,
    save: bool,
    unprivileged: bool,
) -> None:
    cores = sorted(os.sched_getaffinity(0))
    site_cores, context = cores[:site_core_count], multiprocessing.get_context("spawn")
    os.sched_setaffinity(0, cores[site_core_count:] or cores)
    if unprivileged:
        require(ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_IPC_LOCK, 0, 0, 0) == 0, "the loss of CAP_IPC_LOCK")
    with (
        tempfile.TemporaryDirectory() as name,
        run_network(Path(name, "network"), site_cores, memory_cache_size) as network,
    ):
        directory, site = Path(name), network.nodes["site"]
        kit_path, cache_path = site.directory / "agent.toml", site.directory / "data/cache"
        write_volume(payload, directory)
        for index in range(agent_count):
            with Agent(f"agent-{index}", kit_path) as agent:
                require(not list(agent.pull()), "an empty first pull")
        assert site.process
        process, expected_digests = psutil.Process(site.process.pid), {}
        start_cpu, start_bytes = sum(process.cpu_times()[:2]), process.io_counters().write_bytes
        with concurrent.futures.ProcessPoolExecutor(PUBLISHER_COUNT, context) as executor:
            shares = [range(first, segment_count, PUBLISHER_COUNT) for first in range(PUBLISHER_COUNT)]
            sizes = list(PROFILES["peak"].segment_sizes) if peak_sizes else [size]
            for future in [executor.submit(publish_segments, directory, payload, sizes, item, rate) for item in shares]:
                expected_digests |= future.result()
        wait_until(lambda: len(list_segment_files(cache_path)) == segment_count, "all segments at the site", 0.5)
        figures = defaultdict(list)
        figures["site CPU for a segment, ms"].append(1000 * (sum(process.cpu_times()[:2]) - start_cpu) / segment_count)
        written_bytes = process.io_counters().write_bytes - start_bytes
        figures["site disk writes for a segment, MB"].append(written_bytes / 1e6 / segment_count)
        group_size = agent_count if simultaneous else 1
        for first in range(0, agent_count, group_size):
            limit_page_cache(cache_path, page_cache_bytes)
            with use_cores(site_cores), concurrent.futures.ProcessPoolExecutor(group_size, context) as executor:
                names = [f"agent-{index}" for index in range(first, first + group_size)]
                payloads = {name: create_columns(payload, directory, -1, size) if save else None for name in names}
                for future in [executor.submit(time_pull, kit_path, *item) for item in payloads.items()]:
                    digests, pull_figures = future.result()
                    require(digests == expected_digests, "every segment with its published digest")
                    for label, value in pull_figures.items():
                        figures[label].append(value)
    for label, values in figures.items():
        print(f"{label}: median {statistics.median(values):.3f}, max {max(values):.3f}")


if __name__ == "__main__":
    main()
