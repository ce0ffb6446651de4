"""Estimates how fast the network produces segments, and how fast this node can download them.

R3: the estimates are displayed, and order downloads. No answer depends on them.
"""

import contextlib
import itertools
import math
from collections import deque
from collections.abc import AsyncIterator, Callable

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.database import Transaction
from replayhub.catalog.records import Add
from replayhub.concurrency import get_time

HOUR_SECONDS = 3600
OUTPUT_WINDOW_HOURS = 24
MIN_OUTPUT_WINDOW_SECONDS = 60.0
MIN_SAMPLE_SECONDS = 2.0
MIN_SAMPLE_BYTES = 8_000_000
SAMPLE_SECONDS = 60.0
SAMPLE_COUNT = 5
PEAK_SAMPLE_SECONDS = 1.0
PEAK_SAMPLE_COUNT = 600

_SCHEMA = """
CREATE TABLE IF NOT EXISTS hourly_output (hour INTEGER PRIMARY KEY, first_time REAL NOT NULL, size INTEGER NOT NULL);
"""
_UPSERT = """
INSERT INTO hourly_output VALUES (?1, ?2, ?3)
ON CONFLICT DO UPDATE SET first_time = min(first_time, ?2), size = size + ?3
"""


class OutputMeter:
    """Sums segments by the time of their add, so that catching up after an outage does not look like a burst."""

    def __init__(
        self, catalog: Catalog, get_wall_time: Callable[[], float], is_counted: Callable[[Add], bool] = bool
    ) -> None:
        catalog.database.create_tables(_SCHEMA)
        catalog.add_listeners.append(self._count_adds)
        self._database = catalog.database
        self._get_wall_time = get_wall_time
        self._is_counted = is_counted

    def _count_adds(self, transaction: Transaction, adds: list[Add]) -> None:
        # The first add dates the network. The others matter only within the window, which most of a history precedes.
        start_time = self._get_wall_time() - (OUTPUT_WINDOW_HOURS + 1) * HOUR_SECONDS
        first_adds = list(itertools.islice(filter(self._is_counted, adds), 1))
        recent_adds = [add for add in adds if add.time >= start_time and add not in first_adds]
        by_hour: dict[int, list[Add]] = {}
        for add in [*first_adds, *filter(self._is_counted, recent_adds)]:
            by_hour.setdefault(int(add.time // HOUR_SECONDS), []).append(add)
        for hour, group in by_hour.items():
            transaction.execute(_UPSERT, hour, group[0].time, sum(add.stored_size for add in group))

    def get_bytes_per_second(self) -> float:
        """Return the mean over the last day, or over the network's life if that is shorter."""
        now = self._get_wall_time()
        first_hour = int(now // HOUR_SECONDS) - OUTPUT_WINDOW_HOURS
        oldest = self._database.query("SELECT first_time FROM hourly_output ORDER BY hour LIMIT 1")
        start_time = max(first_hour * HOUR_SECONDS, oldest[0][0] if oldest else now)
        ((size,),) = self._database.query("SELECT total(size) FROM hourly_output WHERE hour >= ?", first_hour)
        return float(size / max(MIN_OUTPUT_WINDOW_SECONDS, now - start_time))


class DownloadMeter:
    """Divides recent bytes by the time during which at least one download was receiving."""

    def __init__(self) -> None:
        # A lower bound on the link's rate, once there is a sample. Unlike the mean, it stays while the hubs are busy.
        self.peak_bytes_per_second = math.inf
        self._active_count = 0
        self._last_time = 0.0
        self._samples = deque([(0.0, 0)], maxlen=SAMPLE_COUNT)  # Seconds and bytes.
        self._peak_sample = 0.0, 0
        self._peak_rates: deque[float] = deque(maxlen=PEAK_SAMPLE_COUNT)

    @contextlib.asynccontextmanager
    async def measure_transfer(self) -> AsyncIterator[None]:
        if not self._active_count:
            self._last_time = get_time()
        self._active_count += 1
        try:
            yield
        finally:
            self._active_count -= 1

    def record_bytes(self, byte_count: int) -> None:
        if self._samples[-1][0] >= SAMPLE_SECONDS:
            self._samples.append((0.0, 0))
        (seconds, size), now = self._samples[-1], get_time()
        self._samples[-1] = seconds + now - self._last_time, size + byte_count
        self._record_peak_sample(now - self._last_time, byte_count)
        self._last_time = now

    def _record_peak_sample(self, seconds: float, byte_count: int) -> None:
        self._peak_sample = seconds, byte_count = self._peak_sample[0] + seconds, self._peak_sample[1] + byte_count
        if seconds >= PEAK_SAMPLE_SECONDS:
            self._peak_rates.append(byte_count / seconds)
            self._peak_sample, self.peak_bytes_per_second = (0.0, 0), max(self._peak_rates)

    def get_bytes_per_second(self) -> float | None:
        seconds, size = sum(sample[0] for sample in self._samples), sum(sample[1] for sample in self._samples)
        return size / seconds if seconds >= MIN_SAMPLE_SECONDS or (seconds and size >= MIN_SAMPLE_BYTES) else None
