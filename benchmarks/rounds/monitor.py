"""Samples the processes, the interface and the files of one host's nodes, from outside the nodes."""

import contextlib
import math
import threading
from pathlib import Path

import psutil

from benchmarks.rounds.plan import Plan
from benchmarks.rounds.records import RunClock, Sample
from benchmarks.rounds.system import Nodes

SAMPLE_INTERVAL_SECONDS = 0.5
SAMPLES_PER_SCAN = 8  # An arrival time is a file's change time, so the interval of the scans does not affect it.


def read_cpu_seconds(process_id: int) -> float:
    return sum(psutil.Process(process_id).cpu_times()[:2])


def read_process_counters(process_id: int) -> tuple[float, float, float, bool]:
    """Return `cpu_seconds`, `loop_seconds`, `runnable_seconds` and `is_on_disk` of a `Sample`."""
    thread_counters, is_on_disk = [(0, 0, 0)], False
    for directory in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(OSError):  # The thread has exited.
            thread_counters.append(tuple(map(int, (directory / "schedstat").read_bytes().split())))
            is_on_disk |= b") D " in (directory / "stat").read_bytes()
    running_nanoseconds, runnable_nanoseconds, _ = max(thread_counters)
    return read_cpu_seconds(process_id), running_nanoseconds / 1e9, runnable_nanoseconds / 1e9, is_on_disk


def read_sizes(paths: dict[str, Path]) -> dict[str, int]:
    sizes = {}
    for segment_id, path in paths.items():
        with contextlib.suppress(FileNotFoundError):
            sizes[segment_id] = path.stat().st_size
    return sizes


def read_change_times(paths: dict[str, Path], clock: RunClock) -> dict[str, float]:
    times = {}
    for segment_id, path in paths.items():
        with contextlib.suppress(FileNotFoundError):
            times[segment_id] = path.stat().st_ctime - clock.start_unix_time
    return times


class Monitor:
    def __init__(self, plan: Plan, host: str, nodes: Nodes, interface: str, agent_ids: dict[str, list[int]]) -> None:
        """`agent_ids` has the IDs of each site's agent processes."""
        self._hubs = [hub.name for hub in plan.hubs if hub.host == host]
        self._sites = [site.name for site in plan.sites if site.host == host]
        self._nodes = nodes
        self._interface = interface
        self._agent_ids = agent_ids

    def record_until_stopped(self, clock: RunClock, stop_event: threading.Event) -> None:
        """Sample at the same run times as every other host."""
        step = 0
        while not stop_event.wait(step * SAMPLE_INTERVAL_SECONDS - clock.get_time()):
            self._record_samples(clock)
            if step % SAMPLES_PER_SCAN == 0:
                self._record_arrivals(clock)
            step = max(step + 1, math.ceil(clock.get_time() / SAMPLE_INTERVAL_SECONDS))
        self._record_samples(clock)
        self._record_arrivals(clock)
        for site in self._sites:
            if counts := self._nodes.get_download_counts(site):
                self._nodes.records.download_counts[site] = counts
        for hub in self._hubs:
            if (paths := self._nodes.list_replica_files(hub)) is not None:
                self._nodes.records.replica_sizes[hub] = read_sizes(paths)
                self._nodes.records.replica_times[hub] = read_change_times(paths, clock)
                self._nodes.records.cache_bytes[hub] = sum(read_sizes(self._nodes.list_cache_files(hub) or {}).values())

    def _record_samples(self, clock: RunClock) -> None:
        time, interface = clock.get_time(), psutil.net_io_counters(pernic=True)[self._interface]
        for name in (*self._hubs, *self._sites):
            counters, agent_seconds = (0.0, 0.0, 0.0, False), 0.0
            with contextlib.suppress(OSError, psutil.NoSuchProcess):
                agent_seconds = sum(map(read_cpu_seconds, self._agent_ids.get(name, ())))
                if process_id := self._nodes.get_process_id(name):
                    counters = read_process_counters(process_id)
                    memory, peaks = psutil.Process(process_id).memory_info(), self._nodes.records.peak_memory_bytes
                    peaks[name] = max(peaks.get(name, 0), memory.rss - memory.shared)
            sample = Sample(time, interface.bytes_sent, interface.bytes_recv, *counters[:3], agent_seconds, counters[3])
            self._nodes.records.samples.setdefault(name, []).append(sample)

    def _record_arrivals(self, clock: RunClock) -> None:
        for site in self._sites:
            if (paths := self._nodes.list_cache_files(site)) is not None:
                arrival_times = self._nodes.records.arrival_times.setdefault(site, {})
                arrival_times |= read_change_times({key: paths[key] for key in paths.keys() - arrival_times}, clock)
