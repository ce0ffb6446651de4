"""Estimates each hub's load from this node's own downloads, so that a backlog moves to hubs with a faster link."""

import contextlib
import math
from collections import Counter
from collections.abc import Iterator, Sequence

from replayhub.concurrency import get_time
from replayhub.node.links import HubLink
from replayhub.node.progress import MIN_SAMPLE_BYTES, ProgressDeadline, ThroughputMonitor

BACKLOG_DOWNLOAD_COUNT = 2
SAMPLE_LIFETIME_SECONDS = 300.0  # A hub without a sample this recent is tried first, since it may be the fastest.


class SourceLoad:
    def __init__(self, throughput: ThroughputMonitor) -> None:
        self._throughput = throughput
        self._active_counts: Counter[str] = Counter()
        self._samples: dict[str, tuple[float, float]] = {}  # The end time and seconds per byte of the last download.

    @contextlib.contextmanager
    def track_download(self, link: HubLink, size: int) -> Iterator[ProgressDeadline]:
        """Yield the download's deadline. An abandoned download is a sample too, since it shows a slow or silent hub."""
        is_large = size >= MIN_SAMPLE_BYTES
        with self._throughput.track_transfer(link, size) as deadline:
            self._active_counts[link.name] += is_large
            try:
                yield deadline
            finally:
                if is_large:
                    self._active_counts[link.name] -= 1
                    seconds_per_byte = (get_time() - deadline.start_time) / max(1, deadline.transferred_bytes)
                    self._samples[link.name] = get_time(), seconds_per_byte

    def select_source(self, best: HubLink, alternatives: Sequence[HubLink]) -> HubLink:
        """Return `best`, unless it has a backlog and an alternative is expected to finish a download sooner."""
        if self._active_counts[best.name] < BACKLOG_DOWNLOAD_COUNT:
            return best
        return min([best, *alternatives], key=self._estimate_cost)

    def _estimate_cost(self, link: HubLink) -> tuple[float, int]:
        sample_time, seconds_per_byte = self._samples.get(link.name, (-math.inf, 0.0))
        if get_time() - sample_time > SAMPLE_LIFETIME_SECONDS:
            seconds_per_byte = 0.0
        active_count = self._active_counts[link.name]
        return seconds_per_byte * (active_count + 1), active_count
