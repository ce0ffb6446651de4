"""Variant: a site starts a download at a home if downloads queue at its best hub. See journal/download-route.md."""

import contextlib
import math
from collections import Counter
from unittest.mock import patch

from replayhub.concurrency import get_time
from replayhub.node.placement import Placement
from replayhub.node.progress import MIN_SAMPLE_BYTES, ThroughputMonitor
from replayhub.site.site import Site

SAMPLE_LIFETIME_SECONDS = 10.0  # After this, a hub that was slow is tried again.
DIVERSION_FACTOR = 2.5  # How much faster another hub must be, since its bytes cross a longer link.

active_counts = Counter()  # By monitor and link.
latest_samples = {}  # The time, and the seconds per byte.
track_transfer = ThroughputMonitor.track_transfer
list_sources = Site.list_sources


@contextlib.contextmanager
def track_transfer_by_link(monitor, link, size):
    active_counts[monitor, link] += 1
    try:
        with track_transfer(monitor, link, size) as deadline:
            yield deadline
    finally:
        active_counts[monitor, link] -= 1
    if deadline.transferred_bytes >= MIN_SAMPLE_BYTES:
        latest_samples[monitor, link] = get_time(), monitor.get_samples()[-1]


def list_least_loaded_first(site, segment_id):
    hubs = list_sources(site, segment_id)
    homes = Placement.from_settings(site.catalog.settings).select_homes(segment_id)

    def estimate_cost(link):
        sample_time, sample = latest_samples.get((site.throughput, link), (-math.inf, 0.0))
        if get_time() - sample_time > SAMPLE_LIFETIME_SECONDS:
            sample = min(site.throughput.get_samples(), default=0.0)
        return sample * (active_counts[site.throughput, link] + 1) * (1 if link is hubs[0] else DIVERSION_FACTOR)

    candidates = hubs[:1] + [link for link in hubs if link.name in homes and not link.is_demoted]
    first = min(candidates, key=estimate_cost, default=None)
    return sorted(hubs, key=lambda link: link is not first)


patch.object(ThroughputMonitor, "track_transfer", track_transfer_by_link).start()
patch.object(Site, "list_sources", list_least_loaded_first).start()
