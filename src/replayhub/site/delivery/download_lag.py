"""Measures how far a site's prefetch is behind the catalog. Only for display (R3)."""

import itertools
import math
from collections.abc import Collection, Iterable
from typing import NamedTuple

from replayhub.site.delivery.prefetch_queue import Job
from replayhub.store.cache import SegmentCache

MAX_GROUP_SAMPLE_SIZE = 16


class DownloadBacklog(NamedTuple):
    lag_seconds: float  # The age of the oldest segment that is waiting for its prefetch, or is being prefetched.
    stored_bytes: int  # Of all those segments. An estimate if a group has more than MAX_GROUP_SAMPLE_SIZE.


def measure_backlog(groups: Iterable[Collection[Job]], cache: SegmentCache, now: float) -> DownloadBacklog:
    """Each of `groups` is in the order of its jobs' arrival. `now` is the network's time, like that of an add."""
    oldest_time, stored_bytes = now, 0.0
    for jobs in groups:
        # A pull may have downloaded a queued segment already, and the site's own segments are cached too.
        if first := next((job for job in jobs if job.add.id not in cache), None):
            sample = list(itertools.islice(jobs, 0, None, math.ceil(len(jobs) / MAX_GROUP_SAMPLE_SIZE)))
            missing = [job.add for job in sample if job.add.id not in cache]
            oldest_time = min(oldest_time, first.add.time, *(add.time for add in missing))
            stored_bytes += sum(add.stored_size for add in missing) * len(jobs) / len(sample)
    return DownloadBacklog(now - oldest_time, round(stored_bytes))
