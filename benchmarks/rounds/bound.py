"""The fluid bound: the times of an ideal system without relays, which only the links limit.

Each site downloads the stored bytes oldest first, at its link's rate or at its max-min fair share of the running hubs'
total egress. A save takes its bytes on the site's link, one round trip in the region and two between regions.
Computing and disks take no time. A measured time can be below the bound, because a later save is due later.
"""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from benchmarks.rounds.analysis import Turnaround
from benchmarks.rounds.payloads import Array
from benchmarks.rounds.plan import PROPAGATION_SECONDS, Plan, Round

STEP_SECONDS = 0.02


def share_fairly(demands: Array, capacity: float) -> Array:
    """Return the max-min fair allocation of `capacity`."""
    if demands.sum() <= capacity:
        return demands
    ordered = np.sort(demands)
    levels = (capacity - (ordered.cumsum() - ordered)) / np.arange(len(ordered), 0, -1)
    return np.minimum(demands, levels.max())


def compute_saved_times(plan: Plan, sizes: Sequence[int]) -> Array:
    latency_seconds = plan.workload.local_round_trip_seconds + 2 * plan.workload.remote_round_trip_seconds
    rates, uplink_free_times, saved_times = {site.name: site.egress_rate for site in plan.sites}, defaultdict(float), []
    for index, size in enumerate(sizes):
        entry = plan.get_round(index)
        uplink_free_times[entry.site] = max(entry.end_time, uplink_free_times[entry.site]) + size / rates[entry.site]
        saved_times.append(uplink_free_times[entry.site] + latency_seconds)
    return np.array(saved_times)


class FluidBound:
    def __init__(self, plan: Plan, sizes: Sequence[int], hub_rate: float) -> None:
        """`sizes` has the stored bytes of each segment, and `hub_rate` the egress of one hub in bytes a second."""
        self._plan = plan
        self._site_indexes = {site.name: index for index, site in enumerate(plan.sites)}
        self.saved_times = compute_saved_times(plan, sizes)
        order = np.argsort(self.saved_times, kind="stable")
        self._ranks, self._ordered_times = np.argsort(order), self.saved_times[order]
        # Row n has the bytes that each site must download for the first n saved segments.
        publishers = np.array([self._site_indexes[plan.get_round(index).site] for index in order])
        downloads = np.array(sizes)[order, None] * (publishers[:, None] != np.arange(len(plan.sites)))
        required_bytes = np.pad(downloads.cumsum(0), ((1, 0), (0, 0)))
        progress = self._simulate_downloads(required_bytes, hub_rate)
        # The start of the step in which a site reaches those bytes, so that rounding does not raise the bound.
        steps = np.array(
            [np.searchsorted(*columns) for columns in zip(progress.T, required_bytes.T - 1, strict=True)]
        ).T
        self._completion_times = np.where(steps < len(progress), steps * STEP_SECONDS, math.inf)

    def _simulate_downloads(self, required_bytes: Array, hub_rate: float) -> Array:
        """Return the bytes that each site has downloaded at the end of each step."""
        plan, site_count = self._plan, len(self._plan.sites)
        times = np.arange(0, plan.load_seconds + plan.workload.timeout_seconds, STEP_SECONDS)
        site_rates = np.tile([site.ingress_rate for site in plan.sites], (len(times), 1))
        hub_counts = np.full(len(times), len(plan.hubs))
        for outage in plan.outages:
            is_down = (times >= outage.start_time) & (times < (outage.end_time or math.inf))
            if outage.node in self._site_indexes:
                site_rates[is_down, self._site_indexes[outage.node]] = 0
            else:
                hub_counts -= is_down
        # The hubs also send each segment to each other.
        capacities = hub_counts * hub_rate * STEP_SECONDS * site_count / (site_count + hub_counts - 1)
        progress, downloaded_bytes = np.empty_like(site_rates, float), np.zeros(site_count)
        for step, saved_count in enumerate(np.searchsorted(self._ordered_times, times, "right")):
            demands = np.minimum(site_rates[step] * STEP_SECONDS, required_bytes[saved_count] - downloaded_bytes)
            progress[step] = downloaded_bytes = downloaded_bytes + share_fairly(demands, capacities[step])
        return progress

    def compute_turnaround(self, entry: Round) -> Turnaround:
        def compute_wait(cutoff_time: float) -> float:
            count = np.searchsorted(self._ordered_times, cutoff_time, "right")
            return max(0.0, float(self._completion_times[count, self._site_indexes[entry.site]]) - entry.end_time)

        save_seconds = float(self.saved_times[entry.segment_indexes[-1]]) - entry.end_time
        delivery_seconds = compute_wait(entry.end_time - PROPAGATION_SECONDS)
        return Turnaround(entry, save_seconds, delivery_seconds, compute_wait(entry.end_time), delivery_seconds)

    def list_lags(self, index: int) -> list[float]:
        """Return the seconds from a segment's save until each other site has it."""
        lags = np.maximum(0, self._completion_times[self._ranks[index] + 1] - self.saved_times[index])
        return np.delete(lags, self._site_indexes[self._plan.get_round(index).site]).tolist()

    def list_overloaded_sites(self) -> list[str]:
        """Return the sites that need over half of the timeout after the load, even in this model."""
        deadline = self._plan.load_seconds + self._plan.workload.timeout_seconds / 2
        return [site for site, index in self._site_indexes.items() if self._completion_times[-1, index] > deadline]
