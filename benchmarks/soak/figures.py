"""Samples the figures of a soak run, and decides whether each is flat."""

import contextlib
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks.rounds.analysis import compute_percentile
from benchmarks.soak.load import Event
from benchmarks.transfers.table import format_number
from replayhub.cli.output import format_table
from replayhub.store.blocks import BLOCK_BYTES
from tests.harness.node import Node

WINDOW_COUNT = 12


class Figure(NamedTuple):
    """A figure is flat if its percentile in the last third of a run is at most `factor * middle third + margin`.

    One without a factor is only reported.
    """

    name: str
    factor: float | None = None
    margin: float = 0
    percentile: int = 50
    resets_on_restart: bool = False


MEMORY = Figure("private memory, MB", 1.05, 5, resets_on_restart=True)
MAPPINGS = Figure("memory mappings", 1.05, 10, resets_on_restart=True)
DESCRIPTORS = Figure("file descriptors", 1.1, 4, resets_on_restart=True)
THREADS = Figure("threads", 1, 3, resets_on_restart=True)
WAL_SIZE = Figure("WAL, MB", 1.1, 1)
TEMPORARY_FILES = Figure("temporary files", 1, 1)
DISK_USAGE = Figure("data directory, MB", 1.1, 40)
SMALL_SAVE = Figure("save under 2 MiB p50, ms", 1.25, 2)
LARGE_SAVE = Figure("save from 2 MiB p50, ms", 1.25, 5)
SAVE_TAIL = Figure("save p99, ms", 2, 50, percentile=99)
PULL = Figure("pull p50, ms", 1.25, 2)
PULL_TAIL = Figure("pull p99, ms", 2, 50, percentile=99)


def sum_megabytes(paths: Iterable[Path]) -> float:
    byte_count = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count / 1e6


class Samples:
    def __init__(self, start_time: float, duration_seconds: float) -> None:
        self._start_time = start_time
        self._duration_seconds = duration_seconds
        self._series: dict[tuple[Figure, str], list[tuple[float, float]]] = defaultdict(list)

    def add_values(self, process_name: str, sample_time: float, values: dict[Figure, float]) -> None:
        for figure, value in values.items():
            self._series[figure, process_name].append((sample_time - self._start_time, value))

    def sample_process(self, name: str, pid: int) -> None:
        process = psutil.Process(pid)
        memory = process.memory_info()
        values = {
            MEMORY: (memory.rss - memory.shared) / 1e6,
            MAPPINGS: Path(f"/proc/{pid}/maps").read_bytes().count(b"\n"),
            DESCRIPTORS: process.num_fds(),
            THREADS: process.num_threads(),
        }
        self.add_values(name, time.monotonic(), values)

    def sample_files(self, node: Node) -> None:
        values = {
            WAL_SIZE: sum_megabytes(node.data_path.glob("*-wal")),
            TEMPORARY_FILES: len(node.list_temporary_files()),
            DISK_USAGE: sum_megabytes(node.data_path.rglob("*")),
        }
        self.add_values(node.name, time.monotonic(), values)

    def add_latencies(self, agent_name: str, events: Iterable[Event]) -> None:
        for event in events:
            save_figure = SMALL_SAVE if event.size < BLOCK_BYTES else LARGE_SAVE
            figures = {"save": (save_figure, SAVE_TAIL), "pull": (PULL, PULL_TAIL)}.get(event.kind, ())
            self.add_values(agent_name, event.end_time, dict.fromkeys(figures, event.duration_seconds * 1000))

    def compute_windows(self, figure: Figure, process_name: str, window_count: int) -> list[float | None]:
        """Return the figure's percentile in each of `window_count` equal windows, or None where it has no sample."""
        windows = defaultdict(list)
        for elapsed_seconds, value in self._series[figure, process_name]:
            windows[int(elapsed_seconds * window_count / self._duration_seconds)].append(value)
        percentiles = {index: compute_percentile(values, figure.percentile) for index, values in windows.items()}
        return list(map(percentiles.get, range(window_count)))

    def create_report(self, restarted_names: Collection[str]) -> tuple[str, list[str]]:
        """Return the table of all figures by window, and the names of those that are not flat."""
        rows, failures = [], []
        for figure, name in sorted(self._series):
            _, middle, last = self.compute_windows(figure, name, 3)
            if figure.factor is None:
                verdict = "control"
            elif figure.resets_on_restart and name in restarted_names:
                verdict = "restarted"
            elif None not in (middle, last) and last <= figure.factor * middle + figure.margin:
                verdict = "flat"
            else:
                verdict = "NOT FLAT"
                failures.append(f"{name} {figure.name}")
            values = [*self.compute_windows(figure, name, WINDOW_COUNT), middle, last]
            cells = ["-" if value is None else format_number(value) for value in values]
            rows.append([figure.name, name, *cells, verdict])
        end_minutes = [
            f"{(index + 1) * self._duration_seconds / WINDOW_COUNT / 60:.3g}" for index in range(WINDOW_COUNT)
        ]
        return format_table(["until minute", "", *end_minutes, "middle", "last", "verdict"], rows), failures
