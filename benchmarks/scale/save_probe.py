"""Saves segments in a background thread, and reports their latency for each phase of a scenario."""

import contextlib
import os
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.scale.network import require
from benchmarks.scale.upload_probe import save_segment
from replayhub.errors import UnavailableError
from replayhub.segment.encoding import encode_segment
from replayhub.transport.blocking import BlockingChannel

TASK = "probe"
PAYLOAD_BYTES = 1000
MAX_SAVE_SECONDS = 30.0
RETRY_SECONDS = 0.1


def create_columns() -> dict[str, np.ndarray]:
    return {"payload": np.frombuffer(os.urandom(PAYLOAD_BYTES), "u1")}


def save_new_segment(channel: BlockingChannel) -> str:
    """Repeat a refused upload at the same hub, as a site that reaches no other would."""
    segment, end_time = encode_segment(create_columns(), TASK), time.monotonic() + MAX_SAVE_SECONDS
    while True:
        try:
            return save_segment(channel, segment)
        except UnavailableError as error:
            require(time.monotonic() < end_time, f"a save within {MAX_SAVE_SECONDS:g} s, but got: {error}")
            time.sleep(RETRY_SECONDS)


class SaveProbe:
    def __init__(self, name: str, save: Callable[[], str], pause_seconds: float = 0.05) -> None:
        self.saved_ids: list[str] = []
        self._name = name
        self._save = save
        self._pause_seconds = pause_seconds
        self._idle_seconds: float | None = None

    @contextlib.contextmanager
    def measure_phase(self, phase: str) -> Iterator[None]:
        """Save while the context is open. The median of the phase "idle" is the baseline of later phases."""
        stopped, start_time = threading.Event(), time.monotonic()
        with ThreadPoolExecutor(1) as thread:
            future = thread.submit(self._save_until, stopped)
            try:
                yield
            finally:
                stopped.set()
        median = statistics.median(durations := future.result())
        ratio = f" ({median / self._idle_seconds:.2f}x idle)" if self._idle_seconds else ""
        print(
            f"{self._name}, {phase} ({time.monotonic() - start_time:.0f} s, n={len(durations)}): "
            f"p50 {median * 1e3:.1f} ms{ratio}, max {max(durations) * 1e3:.0f} ms",
            flush=True,
        )
        require(max(durations) < MAX_SAVE_SECONDS, f"every save within {MAX_SAVE_SECONDS:g} s")
        if phase == "idle":
            self._idle_seconds = median

    def _save_until(self, stopped: threading.Event) -> list[float]:
        durations: list[float] = []
        while not (durations and stopped.wait(self._pause_seconds)):
            start_time = time.monotonic()
            self.saved_ids.append(self._save())
            durations.append(time.monotonic() - start_time)
        return durations
