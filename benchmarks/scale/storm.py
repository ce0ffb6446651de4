"""F2: a hub restarts, and 150 agents ask it for 300 missed segments each while uploads continue."""

import contextlib
import multiprocessing
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import tomli_w

import replayhub
from benchmarks.rounds.probe import LOOPBACK_HOST, serve_probes
from benchmarks.scale import storm_load
from benchmarks.scale.network import (
    Scale,
    ScaleNetwork,
    create_network,
    create_site_channel,
    get_status,
    has_repair_backlog,
    read_peak_megabytes,
    report_figure,
    start_nodes,
    wait_until,
)
from benchmarks.scale.storm_reference import EndlessStreamHandler, receive_stream
from benchmarks.scale.upload_probe import probe_idle_uploads, probe_uploads, report_slowdown, save_segment
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.admin import PruneSegments

AGENT_COUNT = 150
SITE_COUNT = 40
SLOW_CLIENT_COUNT = 20
REFERENCE_STREAM_COUNTS = (16, 40, 150)  # The best counts: few streams may not fill a link, and many cause loss.
REFERENCE_SECONDS = 8.0
CREDENTIAL_COUNT = AGENT_COUNT + SLOW_CLIENT_COUNT + 1
UPLOAD_PAUSE_SECONDS = 0.5  # With the probe's two sizes, about the upload rate of the whole network at this one hub.


@dataclass
class Storm:
    network: ScaleNetwork
    pool: ProcessPoolExecutor
    duration_seconds: float
    missed_count: int
    segment_bytes: int
    host_index: int = 0
    host_count: int = 1  # Sites and clients are assigned to hosts in rotation.

    def __post_init__(self) -> None:
        self._hubs, self._sites = self.network.list_nodes("hub"), self.network.list_nodes("site")
        self._hub = self._hubs[0]
        self._channels = [create_site_channel(site, self._hub) for site in self._sites]
        self._host_slice = slice(self.host_index, None, self.host_count)
        self._site_nodes = self._sites[:SITE_COUNT][self._host_slice]
        self._agents = [
            (site.directory / "agent.toml", f"agent-{index}")
            for index in range(AGENT_COUNT)
            if (site := self._sites[index % SITE_COUNT]) in self._site_nodes
        ]

    def run_phases(self) -> None:
        self.prepare_sites()
        segment_ids = self.upload_missed_segments()
        idle = probe_idle_uploads(self._sites[-1], self._hub, self.duration_seconds, UPLOAD_PAUSE_SECONDS)
        with serve_probes(LOOPBACK_HOST, 0, EndlessStreamHandler) as port:
            for stream_count in REFERENCE_STREAM_COUNTS:
                byte_count = sum(self.run_plain_streams((LOOPBACK_HOST, port), stream_count))
                report_figure(f"{stream_count} plain TCP streams", byte_count / REFERENCE_SECONDS / 1e6, "MB/s")
        for name, run_load in (("clients", self.run_clients), ("sites", self.run_agents)):
            if name == "sites":
                self.start_sites()
            self._hub.kill()
            start_nodes([self._hub])
            with (
                self.hold_slow_readers(segment_ids),
                probe_uploads(self._sites[-1], self._hub, UPLOAD_PAUSE_SECONDS) as loaded,
            ):
                rates = np.array(run_load(segment_ids, self.duration_seconds)) / self.duration_seconds
            report_figure(f"{len(rates)} {name}", rates.sum() / 1e6, "MB/s")
            report_figure("Jain fairness", rates.mean() ** 2 / (rates**2).mean() * 100, "%")
            report_slowdown(idle, loaded)
            report_figure("hub's peak resident memory", read_peak_megabytes(self._hub), "MB")
        self._hub.create_channel().call(PruneSegments(segment_ids, "end of the benchmark"))

    def prepare_sites(self) -> None:
        """Leave the sites stopped, with agents that have learned everything so far."""
        for site in self._site_nodes:
            overrides = {"preferred_hub": self._hub.name, "prefetch_tasks": [storm_load.TASK]}
            overrides["cache_size"] = f"{12 * self.segment_bytes}B"
            site.config_path.write_text(tomli_w.dumps(tomllib.loads(site.config_path.read_text()) | overrides))
        self.start_sites()
        for kit_path, name in self._agents:
            replayhub.Agent(name, kit_path, start="now").close()
        for site in self._site_nodes:
            site.kill()

    def start_sites(self) -> None:
        start_nodes(self._site_nodes)
        wait_until(lambda: get_status(self._hub).state == "ready", "a ready hub")  # Its host may start last.
        count = get_status(self._hub).segment_count
        wait_until(lambda: all(get_status(site).segment_count == count for site in self._site_nodes), "mirrors", 0.2)

    def upload_missed_segments(self) -> list[str]:
        with ThreadPoolExecutor(4) as threads:
            segment_ids = list(threads.map(self._upload_missed, range(self.missed_count)))
        wait_until(lambda: not any(map(has_repair_backlog, self._hubs)), "settled replicas")
        return segment_ids

    def _upload_missed(self, _index: int) -> str:
        payload = np.random.default_rng().integers(256, size=self.segment_bytes, dtype="u1")
        return save_segment(self._channels[-1], encode_segment({"payload": payload}, storm_load.TASK))

    @contextlib.contextmanager
    def hold_slow_readers(self, segment_ids: list[str]) -> Iterator[None]:
        end_time, channels = time.time() + self.duration_seconds + 2, self._channels[AGENT_COUNT:-1][self._host_slice]
        futures = [self.pool.submit(storm_load.read_slowly, channel, segment_ids, end_time) for channel in channels]
        time.sleep(0.5)  # They connect first.
        yield
        for future in futures:
            future.result()

    def run_plain_streams(self, address: tuple[str, int], stream_count: int) -> list[int]:
        end_time, indices = time.time() + REFERENCE_SECONDS, range(stream_count)[self._host_slice]
        futures = [self.pool.submit(receive_stream, address, end_time) for _ in indices]
        time.sleep(REFERENCE_SECONDS)  # A host without a stream keeps to the schedule too.
        return [future.result() for future in futures]

    def run_clients(self, segment_ids: list[str], seconds: float) -> list[int]:
        end_time, channels = time.time() + seconds, self._channels[:AGENT_COUNT][self._host_slice]
        futures = [self.pool.submit(storm_load.download_directly, item, segment_ids, end_time) for item in channels]
        return [future.result() for future in futures]

    def run_agents(self, segment_ids: list[str], seconds: float) -> list[int]:
        initial, end_time = self._count_downloaded_bytes(), time.time() + seconds
        futures = [
            self.pool.submit(storm_load.pull_through_site, *item, segment_ids, end_time) for item in self._agents
        ]
        time.sleep(seconds)
        byte_counts = self._count_downloaded_bytes() - initial
        for future in futures:
            future.result()
        return list(byte_counts)

    def _count_downloaded_bytes(self) -> np.ndarray:
        with ThreadPoolExecutor(SITE_COUNT) as threads:
            return np.array([status.downloaded_bytes for status in threads.map(get_status, self._site_nodes)])


def create_pool() -> ProcessPoolExecutor:
    pool = ProcessPoolExecutor(CREDENTIAL_COUNT, multiprocessing.get_context("fork"))
    pool.submit(time.time).result()  # Forks every worker now, so that none inherits a node's pipe.
    return pool


def run_scenario(scale: Scale, duration_seconds: float, missed_count: int, segment_bytes: int) -> None:
    with create_pool() as pool, create_network(scale, CREDENTIAL_COUNT) as network:
        start_nodes(network.list_nodes("hub"))
        Storm(network, pool, duration_seconds, missed_count, segment_bytes).run_phases()
