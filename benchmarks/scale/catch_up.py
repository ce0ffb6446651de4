"""F2 to its end: a hub restarts, and 150 agents at 40 sites pull and verify every segment that they missed.

All sites prefer that hub. The segments are `crop_int16`, which shrinks about 15 times, and each site caches only a few.
That hub has an eighth of the cores, and the other hubs and the publishers a quarter, as if they had their own hosts.
"""

import contextlib
import dataclasses
import multiprocessing
import os
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
from blake3 import blake3

import replayhub
from benchmarks.rounds.payloads import create_columns, write_volume
from benchmarks.scale import history, save_probe
from benchmarks.scale.network import (
    WAIT_TIMEOUT_SECONDS,
    Scale,
    ScaleNetwork,
    configure_nodes,
    create_network,
    get_status,
    read_cpu_seconds,
    read_peak_megabytes,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.storm import AGENT_COUNT, SITE_COUNT, UPLOAD_PAUSE_SECONDS
from benchmarks.scale.storm_load import TASK
from benchmarks.scale.upload_probe import probe_idle_uploads, probe_uploads, report_slowdown
from replayhub.deployment.local_network import LocalNode

PAYLOAD = "crop_int16"
CACHED_SEGMENT_COUNT = 16
PULLED_TASKS = [TASK, *history.TASKS]


@contextlib.contextmanager
def _use_cores(cores: list[int]) -> Iterator[None]:
    """Threads and processes that start in the context inherit `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


def _publish_missed(kit_path: Path, directory: Path, index: int, size: int) -> str:
    with replayhub.Publisher("publisher", kit_path) as publisher:
        receipt = publisher.publish(create_columns(PAYLOAD, directory, index, size), TASK)
        receipt.wait(WAIT_TIMEOUT_SECONDS)
    return receipt.segment_id


def _open_agent(kit_path: Path, name: str) -> None:
    replayhub.Agent(name, kit_path).close()


def _pull_missed(kit_path: Path, name: str, segment_ids: list[str]) -> float:
    """Return the Unix time at which the agent had every missed segment."""
    remaining_ids, end_time = set(segment_ids), time.time() + WAIT_TIMEOUT_SECONDS
    with replayhub.Agent(name, kit_path) as agent:
        while remaining_ids:
            require(time.time() < end_time, f"{name} to catch up within {WAIT_TIMEOUT_SECONDS:g} s")
            for segment in agent.pull(len(remaining_ids), PULLED_TASKS, wait_seconds=1):
                require(segment.id in remaining_ids, "no repeated delivery")
                require(blake3(segment.data).hexdigest() == segment.id, "correct bytes")
                remaining_ids.remove(segment.id)
            agent.commit()
    return time.time()


def _report_load(hubs: list[LocalNode], sites: list[LocalNode], seconds: float, end_seconds: list[float]) -> None:
    for percentile in (50, 90, 100):
        report_figure(f"{percentile}% of the agents have caught up after", np.percentile(end_seconds, percentile), "s")
    report_figure("the sites downloaded", sum(get_status(site).downloaded_bytes for site in sites) / 1e9, "GB")
    report_figure("the sites' CPU time, with their start", sum(map(read_cpu_seconds, sites)), "s")
    report_figure("the restarted hub's CPU", read_cpu_seconds(hubs[0]) / seconds, "cores")
    report_figure("its peak resident memory", read_peak_megabytes(hubs[0]), "MB")


@dataclasses.dataclass
class CatchUp:
    network: ScaleNetwork
    pool: ProcessPoolExecutor
    hub_cores: list[int]  # Of the restarted hub.
    site_cores: list[int]

    def __post_init__(self) -> None:
        self._hubs, (*self._sites, self._probe_site) = map(self.network.list_nodes, ("hub", "site"))
        self._agents = [
            (self._sites[index % SITE_COUNT].directory / "agent.toml", f"agent-{index}") for index in range(AGENT_COUNT)
        ]

    def prepare_nodes(self, lost_count: int, segment_bytes: int) -> None:
        """Leave the agents' sites stopped."""
        cache_size = f"{CACHED_SEGMENT_COUNT * segment_bytes}B"
        configure_nodes(self.network.list_nodes("site"), preferred_hub=self._hubs[0].name, cache_size=cache_size)
        configure_nodes(self._sites, prefetch_tasks=PULLED_TASKS)
        with _use_cores(self.hub_cores):
            self._hubs[0].start()
        start_nodes([*self._hubs[1:], self._probe_site])
        self._hubs[0].wait_until_ready()
        wait_until(lambda: sum(get_status(hub).lost_count for hub in self._hubs) == 2 * lost_count, "the losses", 0.5)
        with _use_cores(self.site_cores):
            start_nodes(self._sites)
        list(self.pool.map(_open_agent, *zip(*self._agents, strict=True)))
        for site in self._sites:
            site.kill()

    def publish_missed(self, missed_count: int, segment_bytes: int) -> list[str]:
        write_volume(PAYLOAD, directory := self.network.directory)
        kit_path = self._probe_site.directory / "agent.toml"

        def publish_segment(index: int) -> str:
            return self.pool.submit(_publish_missed, kit_path, directory, index, segment_bytes).result()

        with ThreadPoolExecutor(min(8, len(self.site_cores))) as threads:
            return list(threads.map(publish_segment, range(missed_count)))

    def measure_restart(self, segment_ids: list[str], idle_seconds: float) -> None:
        hub, probe_site = self._hubs[0], self._probe_site
        with replayhub.Publisher("probe", probe_site.directory / "agent.toml") as publisher:

            def publish_segment() -> str:
                (receipt := publisher.publish(save_probe.create_columns(), save_probe.TASK)).wait(WAIT_TIMEOUT_SECONDS)
                return receipt.segment_id

            probe = save_probe.SaveProbe("saves through a site", publish_segment, UPLOAD_PAUSE_SECONDS)
            with probe.measure_phase("idle"):
                idle = probe_idle_uploads(probe_site, hub, idle_seconds, UPLOAD_PAUSE_SECONDS)
            with probe.measure_phase("restart and catch-up"):
                hub.kill()
                with _use_cores(self.site_cores):
                    start_nodes(self._sites)
                with _use_cores(self.hub_cores):
                    start_nodes([hub])
                start_time = time.time()
                futures = [self.pool.submit(_pull_missed, *agent, segment_ids) for agent in self._agents]
                with probe_uploads(probe_site, hub, UPLOAD_PAUSE_SECONDS) as loaded:
                    end_seconds = [future.result() - start_time for future in futures]
        report_figure("verified deliveries", len(futures) * len(segment_ids))
        _report_load(self._hubs, self._sites, time.time() - start_time, end_seconds)
        report_slowdown(idle, loaded)


def run_lost_scenario(scale: Scale, duration_seconds: float, missed_count: int, segment_bytes: int) -> None:
    """The history has no payloads, so each agent also waits for that many lost segments."""
    cores = sorted(os.sched_getaffinity(0))
    eighth = len(cores) // 8
    groups = cores[:eighth], cores[eighth : 3 * eighth], cores[3 * eighth :]
    hub_cores, other_cores, site_cores = (group or cores for group in groups)
    with ProcessPoolExecutor(AGENT_COUNT, multiprocessing.get_context("fork")) as pool:
        with _use_cores(site_cores):
            pool.submit(time.time).result()  # Forks every worker now, so that none inherits a node's pipe.
        with _use_cores(other_cores), create_network(scale, SITE_COUNT + 1) as network:
            catch_up = CatchUp(network, pool, hub_cores, site_cores)
            catch_up.prepare_nodes(scale.segment_count, segment_bytes)
            catch_up.measure_restart(catch_up.publish_missed(missed_count, segment_bytes), duration_seconds)


def run_scenario(scale: Scale, duration_seconds: float, missed_count: int, segment_bytes: int) -> None:
    run_lost_scenario(dataclasses.replace(scale, segment_count=0), duration_seconds, missed_count, segment_bytes)
