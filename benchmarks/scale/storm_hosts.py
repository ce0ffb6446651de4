"""The restart storm on separate machines. Hosts do not communicate: each follows one schedule from `--start-time`."""

import shutil
import socket
import time
import urllib.parse
from pathlib import Path
from typing import NamedTuple

import click
import psutil

from benchmarks.rounds.probe import serve_probes
from benchmarks.rounds.records import RunClock
from benchmarks.scale import storm, storm_load
from benchmarks.scale.network import (
    ScaleNetwork,
    get_status,
    read_peak_megabytes,
    report_figure,
    require,
    start_nodes,
    wait_until,
)
from benchmarks.scale.storm_reference import EndlessStreamHandler
from benchmarks.scale.upload_probe import probe_idle_uploads, probe_uploads, report_slowdown
from replayhub.client.listing import iterate_segments
from replayhub.deployment.config import NodeDirectory
from replayhub.store.data_directory import initialize_data_directory
from replayhub.transport.messages.status import ListSegments

REFERENCE_PORT = 7399
REFERENCE_PHASE_SECONDS = len(storm.REFERENCE_STREAM_COUNTS) * (storm.REFERENCE_SECONDS + 1)


class Schedule(NamedTuple):
    """The start of each step, in seconds since `--start-time`."""

    upload_time: float
    idle_time: float
    reference_time: float
    clients_time: float
    sites_time: float
    end_time: float


def count_sent_bytes(host: str) -> int:
    """Return the counter of the local network interface that has the address of `host`."""
    address, counters = socket.gethostbyname(host), psutil.net_io_counters(pernic=True)
    names = [
        name for name, entries in psutil.net_if_addrs().items() if any(item.address == address for item in entries)
    ]
    require(names, f"a network interface with the address {address} of {host}")
    return counters[names[0]].bytes_sent


class StormHost:
    def __init__(
        self, load: storm.Storm, clock: RunClock, upload_seconds: float, pause_seconds: float, is_cold: bool
    ) -> None:
        self._load, self._clock, self._pause_seconds, self._is_cold = load, clock, pause_seconds, is_cold
        self._hub = load.network.list_nodes("hub")[0]
        idle_time, period_seconds = pause_seconds + upload_seconds, load.duration_seconds + pause_seconds
        clients_time = idle_time + period_seconds + REFERENCE_PHASE_SECONDS + pause_seconds
        storm_times = (clients_time + index * period_seconds for index in range(3))
        self._schedule = Schedule(pause_seconds, idle_time, idle_time + period_seconds, *storm_times)
        self._reference_address = urllib.parse.urlsplit(self._hub.create_channel().url).hostname, REFERENCE_PORT
        self._restart_times = {"clients": self._schedule.clients_time, "sites": self._schedule.sites_time}

    def run_hubs(self) -> None:
        start_nodes(self._load.network.list_nodes("hub")[self._load.host_index :: self._load.host_count])
        if self._hub.is_running:
            self._run_restarted_hub()
        self._clock.sleep_until(self._schedule.end_time)

    def _run_restarted_hub(self) -> None:
        with serve_probes(*self._reference_address, EndlessStreamHandler):
            self._clock.sleep_until(self._schedule.reference_time + REFERENCE_PHASE_SECONDS)
        for phase, restart_time in self._restart_times.items():
            if self._is_cold:
                self._wait_for_step(restart_time - self._pause_seconds / 2)
                for path in NodeDirectory(self._hub.directory).data_path.glob("cache/??/*"):
                    path.unlink(missing_ok=True)
            self._wait_for_step(restart_time)
            self._hub.kill()
            start_nodes([self._hub])
            initial_bytes = count_sent_bytes(self._reference_address[0])
            time.sleep(seconds := self._load.duration_seconds)
            sent_bytes = count_sent_bytes(self._reference_address[0]) - initial_bytes
            report_figure(f"{phase}, sent by the hub's interface", sent_bytes / seconds / 1e6, "MB/s")
            report_figure(f"{phase}, hub's peak resident memory", read_peak_megabytes(self._hub), "MB")

    def run_uploads(self) -> None:
        site, seconds = self._load.network.list_nodes("site")[-1], self._load.duration_seconds
        self._wait_for_step(self._schedule.upload_time)
        self._load.upload_missed_segments()
        self._wait_for_step(self._schedule.idle_time)
        idle = probe_idle_uploads(site, self._hub, seconds, storm.UPLOAD_PAUSE_SECONDS)
        for phase in self._restart_times:
            self._wait_for_restart(phase)
            with probe_uploads(site, self._hub, storm.UPLOAD_PAUSE_SECONDS) as loaded:
                time.sleep(seconds)
            click.echo(f"{phase}:")
            report_slowdown(idle, loaded)

    def run_downloads(self) -> None:
        load, seconds = self._load, self._load.duration_seconds
        load.prepare_sites()
        self._wait_for_step(self._schedule.upload_time)
        self._wait_for_step(self._schedule.reference_time)
        entries = iterate_segments(self._hub.create_channel().call, ListSegments())
        segment_ids = [entry.id for entry in entries if entry.task == storm_load.TASK]
        require(len(segment_ids) == load.missed_count, "a listing of every missed segment")
        for stream_count in storm.REFERENCE_STREAM_COUNTS:
            byte_counts = load.run_plain_streams(self._reference_address, stream_count)
            self._report_rates(f"{stream_count} plain TCP streams", byte_counts, storm.REFERENCE_SECONDS)
        for phase, run_load in (("clients", load.run_clients), ("sites", load.run_agents)):
            if phase == "sites":
                self._clock.sleep_until(self._schedule.sites_time - self._pause_seconds / 2)
                load.start_sites()
            self._wait_for_restart(phase)
            with load.hold_slow_readers(segment_ids):
                self._report_rates(phase, run_load(segment_ids, seconds), seconds)

    def _report_rates(self, phase: str, byte_counts: list[int], seconds: float) -> None:
        rates = (f"{byte_count / seconds / 1e6:.3f}" for byte_count in byte_counts)
        click.echo(f"{phase}, MB/s of each: {' '.join(rates)}")

    def _wait_for_step(self, step_time: float) -> None:
        require(self._clock.get_time() < step_time, f"to be ready at {step_time:g} s (raise --pause or --upload)")
        self._clock.sleep_until(step_time)

    def _wait_for_restart(self, phase: str) -> None:
        self._wait_for_step(self._restart_times[phase] + 0.5)  # The margin exceeds the clock skew between hosts.
        wait_until(lambda: get_status(self._hub).state == "ready", "a restarted hub")


ROLES = {"hubs": StormHost.run_hubs, "uploads": StormHost.run_uploads, "downloads": StormHost.run_downloads}


@click.command(context_settings={"show_default": True})
@click.argument("role", type=click.Choice(list(ROLES)))
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--data", "data_directory", type=click.Path(path_type=Path), required=True, help="A new directory.")
@click.option("--start-time", type=float, required=True, help="Unix time, the same on every host.")
@click.option("--host-index", default=0, help="This host's index among the hosts with its role.")
@click.option("--host-count", default=1, help="Hosts with this role. Exactly one runs the uploads.")
@click.option("--missed", "missed_count", default=300, help="Missed segments.")
@click.option("--segment-bytes", default=40_000_000, help="The size of each.")
@click.option("--upload", "upload_seconds", default=200.0, help="Seconds allowed for uploading them.")
@click.option("--duration", "duration_seconds", default=60.0, help="Seconds of each phase.")
@click.option("--pause", "pause_seconds", default=40.0, help="Seconds between phases.")
@click.option("--cold", "is_cold", is_flag=True, help="Empty the hub's cache before each restart, so that it relays.")
def run_host(
    role: str,
    directory: Path,
    data_directory: Path,
    start_time: float,
    upload_seconds: float,
    pause_seconds: float,
    is_cold: bool,
    **options: float,
) -> None:
    """Run one host's ROLE. DIRECTORY is a new network from `replayhub init`, with 171 sites on loopback ports."""
    shutil.copytree(directory, data_directory, ignore=shutil.ignore_patterns("data"))
    with storm.create_pool() as pool, ScaleNetwork(data_directory) as network:
        for node in network.nodes.values():  # A node would treat a copied data directory as a restored disk.
            initialize_data_directory(NodeDirectory(node.directory).data_path)
        load = storm.Storm(network, pool, **options)
        ROLES[role](StormHost(load, RunClock(start_time), upload_seconds, pause_seconds, is_cold))


if __name__ == "__main__":
    run_host()
