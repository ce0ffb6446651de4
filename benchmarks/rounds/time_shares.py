"""Divides the time for which each node had outstanding work among its link, its event loop, its disk and waiting.

A site has work from a segment's save until it has the segment, and a hub from a segment's round until 90% of the sites
have it. What a node did between two samples is attributed to the part of that interval in which it had work.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from benchmarks.rounds.analysis import Run, compute_percentile
from benchmarks.rounds.plan import Node
from benchmarks.rounds.records import Sample

FULL_LINK_UTILIZATION = 0.8
MEASUREMENT_SAMPLE_COUNT = 10  # A hub's measured rate is its highest mean over this many intervals.
WAIT_CAUSES = ("waiting for a core", "waiting for a full hub link", "waiting for a failed node", "other waiting")
ACTIVITIES = ("sending or receiving", "computing", "on disk", *WAIT_CAUSES)

Window = tuple[float, float]


class Interval(NamedTuple):
    """The differences of two consecutive samples."""

    start_time: float
    end_time: float
    sent_bytes: float
    received_bytes: float
    cpu_seconds: float
    loop_seconds: float
    runnable_seconds: float
    agent_cpu_seconds: float
    is_on_disk: bool

    @property
    def seconds(self) -> float:
        return self.end_time - self.start_time


def list_intervals(samples: list[Sample]) -> list[Interval]:
    """A difference is never negative, although a restart resets a process's counters."""
    counter_names = Interval._fields[2:-1]
    return [
        Interval(
            first.time,
            second.time,
            *(max(0, getattr(second, name) - getattr(first, name)) for name in counter_names),
            second.is_on_disk,
        )
        for first, second in itertools.pairwise(samples)
        if second.time > first.time
    ]


def measure_hub_rates(run: Run) -> dict[str, float]:
    """Return each hub's highest sustained egress, in bytes a second. It is the link's rate only if that was full."""
    rates = {}
    for hub in run.plan.hubs:
        samples, hub_count = run.records.samples.get(hub.name, []), len(run.plan.list_nodes(hub.host))
        pairs = zip(samples, samples[MEASUREMENT_SAMPLE_COUNT:], strict=False)
        if means := [(last.sent_bytes - first.sent_bytes) / (last.time - first.time) for first, last in pairs]:
            rates[hub.name] = max(means) / hub_count
    return rates


def merge_windows(windows: Iterable[Window]) -> list[Window]:
    merged: list[Window] = []
    for start_time, end_time in sorted(window for window in windows if window[0] < window[1]):
        if merged and start_time <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end_time)
        else:
            merged.append((start_time, end_time))
    return merged


class TimeShares:
    def __init__(self, run: Run, hub_rate: float) -> None:
        self._plan = run.plan
        self._intervals = {name: list_intervals(samples) for name, samples in run.records.samples.items()}
        self._link_rates = {node.name: run.plan.get_link_rates(node.host) for node in run.plan.nodes}
        for hub in run.plan.hubs:
            egress_rate, ingress_rate = self._link_rates[hub.name]
            self._link_rates[hub.name] = egress_rate * hub_rate / hub.egress_rate, ingress_rate
        if len(run.plan.hosts) == 1:  # The loopback interface is no link.
            self._link_rates = dict.fromkeys(self._link_rates, (math.inf, math.inf))
        self._windows: dict[str, list[Window]] = defaultdict(list)
        self._tail_windows: dict[str, list[Window]] = defaultdict(list)
        for index, saved_time in run.saved_times.items():
            if arrivals := run.list_arrivals(index):
                tail_start_time = compute_percentile([time for time, _ in arrivals], 90)
                for time, site in arrivals:
                    self._windows[site].append((saved_time, min(time, tail_start_time)))
                    self._tail_windows[site].append((tail_start_time, time))
                for hub in run.plan.hubs:
                    self._windows[hub.name].append((run.plan.get_round(index).end_time, tail_start_time))

    def sum_activities(self, nodes: Iterable[Node], start_time: float, end_time: float) -> Counter[str]:
        """Return the seconds of each activity and of "work" in a period, and the totals of its intervals."""
        totals: Counter[str] = Counter()
        for node in nodes:
            windows = [(max(start_time, first), min(end_time, last)) for first, last in self._windows[node.name]]
            for interval, seconds in self._intersect_windows(node, windows):
                if not (node.home_hub is None and self._plan.is_down(node.name, interval.start_time)):
                    totals.update(self._divide_interval(node, interval, seconds))
            for interval in self._intervals.get(node.name, ()):
                if start_time <= interval.start_time < end_time and not self._plan.is_down(
                    node.name, interval.end_time
                ):
                    totals.update(interval._asdict(), seconds=interval.seconds)
        return totals

    def sum_tail_activities(self, site: Node) -> Counter[str]:
        """Return the seconds of each activity and of "work" while `site` lacked a segment that 90% of the sites had."""
        totals: Counter[str] = Counter()
        for interval, seconds in self._intersect_windows(site, self._tail_windows[site.name]):
            totals.update(self._divide_interval(site, interval, seconds))
        return totals

    def _intersect_windows(self, node: Node, windows: list[Window]) -> Iterator[tuple[Interval, float]]:
        windows = merge_windows(windows)
        for interval in self._intervals.get(node.name, ()):
            first = bisect.bisect(windows, interval.start_time, key=lambda window: window[1])
            last = bisect.bisect_left(windows, interval.end_time, key=lambda window: window[0])
            overlaps = (
                min(end, interval.end_time) - max(start, interval.start_time) for start, end in windows[first:last]
            )
            if seconds := sum(overlaps):
                yield interval, seconds

    def _divide_interval(self, node: Node, interval: Interval, seconds: float) -> dict[str, float]:
        """The link, the event loop and the disk work concurrently, so a node waits for what the busiest leaves."""
        egress_rate, ingress_rate = self._link_rates[node.name]
        link_seconds = max(interval.sent_bytes / egress_rate, interval.received_bytes / ingress_rate)
        busy = {
            "sending or receiving": min(seconds, link_seconds),
            "computing": min(seconds, interval.loop_seconds),
            "on disk": seconds * interval.is_on_disk,
        }
        waiting_seconds = seconds - max(busy.values())
        core_seconds = min(waiting_seconds, interval.runnable_seconds)
        cause = self._find_wait_cause(node, (interval.start_time + interval.end_time) / 2)
        return {"work": seconds, **busy, "waiting for a core": core_seconds, cause: waiting_seconds - core_seconds}

    def _find_wait_cause(self, node: Node, time: float) -> str:
        if self._plan.is_down(node.name, time):
            return "waiting for a failed node"
        is_home_down = self._plan.is_down(node.home_hub, time)
        hubs = [hub.name for hub in self._plan.hubs] if is_home_down else [node.home_hub]
        if node.home_hub and any(self._is_egress_full(hub, time) for hub in hubs):
            return "waiting for a full hub link"
        return "waiting for a failed node" if is_home_down else "other waiting"

    def _is_egress_full(self, hub: str, time: float) -> bool:
        intervals = self._intervals.get(hub, [])
        index = bisect.bisect(intervals, time, key=lambda interval: interval.end_time)
        full_rate = FULL_LINK_UTILIZATION * self._link_rates[hub][0]
        return index < len(intervals) and intervals[index].sent_bytes >= full_rate * intervals[index].seconds
