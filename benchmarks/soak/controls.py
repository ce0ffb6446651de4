"""Measures the machine beside a soak run, to tell a slower host from a slower network. No verdict depends on it."""

import os
import time
import timeit
from pathlib import Path

import psutil

from benchmarks.soak.figures import Figure

FIXED_LOOP = Figure("control: fixed loop, CPU ms")
FSYNC = Figure("control: 4 kB fsync, ms")
STEAL = Figure("control: steal time, %")
BUSY = Figure("control: busy CPU, %")


class HostControls:
    def __init__(self, fsync_path: Path) -> None:
        self._fsync_path = fsync_path

    def measure_values(self) -> dict[Figure, float]:
        percentages = psutil.cpu_times_percent()  # Since the previous call.
        return {
            FIXED_LOOP: 1000 * timeit.timeit("sum(range(100_000))", timer=time.thread_time, number=1),
            FSYNC: 1000 * timeit.timeit(self._append_durably, number=1),
            STEAL: percentages.steal,
            BUSY: percentages.user + percentages.nice + percentages.system + percentages.irq + percentages.softirq,
        }

    def _append_durably(self) -> None:
        with self._fsync_path.open("ab", buffering=0) as file:
            file.write(bytes(4096))
            os.fsync(file.fileno())
