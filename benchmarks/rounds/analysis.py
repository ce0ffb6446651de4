"""Decides, from the records alone, how long each round took and whether the promises held."""

import bisect
import itertools
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from benchmarks.rounds.load import PROPAGATION_SECONDS
from benchmarks.rounds.records import Records, RecordsFile

REPLICA_COUNT = 2


class Turnaround(NamedTuple):
    end_time: float
    is_fast: bool
    save_seconds: float  # (a)
    delivery_seconds: float  # (b)

    @property
    def total_seconds(self) -> float:
        return max(self.save_seconds, self.delivery_seconds)


def compute_percentile(values: Sequence[float], percent: int) -> float:
    """Return the nearest-rank percentile. It is never interpolated, so infinite values are handled exactly."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


class Run:
    """The merged records of all hosts of one run."""

    def __init__(self, files: Sequence[RecordsFile]) -> None:
        self.plan = files[0].plan
        self.missing_hosts = self.plan.hosts - {file.host for file in files}
        self.records = Records()
        for file in files:
            self.records.merge_from(file.records)
        self.saved_times = {row.index: row.saved_time for row in self.records.rounds if row.saved_time is not None}
        self.agents = sorted({entry.agent for entry in self.plan.rounds})
        warmup_seconds = self.plan.workload.warmup_seconds
        self.timed_rounds = {entry.index: entry for entry in self.plan.rounds if entry.end_time >= warmup_seconds}
        self.timed_records = [row for row in self.records.rounds if row.index in self.timed_rounds]

    def list_expected_indexes(self, agent: str) -> list[int]:
        """Return the other agents' saved segments, by save time."""
        indexes = (index for index in self.saved_times if self.plan.rounds[index].agent != agent)
        return sorted(indexes, key=self.saved_times.__getitem__)

    def compute_turnarounds(self) -> Iterator[Turnaround]:
        for agent in self.agents:
            handed_times = {delivery.index: delivery.time for delivery in self.records.deliveries.get(agent, [])}
            indexes = self.list_expected_indexes(agent)
            # Element n is the time by which the agent had been handed all of the first n saved segments.
            completion_times = list(
                itertools.accumulate((handed_times.get(index, math.inf) for index in indexes), max, initial=0.0)
            )
            for entry in self.timed_rounds.values():
                if entry.agent == agent:
                    cutoff_time = entry.end_time - PROPAGATION_SECONDS
                    required_count = bisect.bisect_right(indexes, cutoff_time, key=self.saved_times.__getitem__)
                    yield Turnaround(
                        entry.end_time,
                        entry.is_fast,
                        self._apply_timeout(self.saved_times.get(entry.index, math.inf) - entry.end_time),
                        self._apply_timeout(completion_times[required_count] - entry.end_time),
                    )

    def _apply_timeout(self, seconds: float) -> float:
        return max(0.0, seconds) if seconds <= self.plan.workload.timeout_seconds else math.inf

    def compute_listing_lags(self) -> Iterator[float]:
        for listed_times, row in itertools.product(self.records.listed_times.values(), self.timed_records):
            if row.saved_time is not None:
                yield max(0.0, listed_times.get(row.segment_id, math.inf) - row.saved_time)

    def compute_download_ratios(self) -> Iterator[float]:
        """Yield, for each site, its downloaded bytes over the payload bytes that the other sites saved."""
        for site, byte_count in self.records.downloaded_bytes.items():
            if segment_count := sum(self.plan.rounds[index].site != site for index in self.saved_times):
                yield byte_count / (segment_count * self.plan.workload.segment_bytes)

    def find_violations(self) -> Iterator[str]:
        yield from self.records.violations
        for host in sorted(self.missing_hosts & {site.host for site in self.plan.sites}):
            yield f"The records of site host {host} are missing, so its deliveries cannot be verified."
        digests = {row.index: row.digest for row in self.records.rounds}
        for agent, deliveries in self.records.deliveries.items():
            for delivery in deliveries:
                if delivery.digest != digests.get(delivery.index):
                    yield f"P4: segment {delivery.index}, as handed to {agent}, matches no recorded publication."
                elif self.plan.rounds[delivery.index].agent == agent:
                    yield f"P3: {agent} was handed its own segment {delivery.index} as unseen."
            counts = Counter(delivery.index for delivery in deliveries)
            if duplicate_count := sum(count > 1 for count in counts.values()):
                yield f"P3: {agent} was handed {duplicate_count} segments more than once."
            if missing_count := sum(index not in counts for index in self.list_expected_indexes(agent)):
                yield f"P2 or P4: {agent} lacked {missing_count} saved segments at the end of the run."
        replica_counts = self.records.replica_counts.values()
        if len(replica_counts) == len(self.plan.hubs) and sum(replica_counts) < REPLICA_COUNT * len(self.saved_times):
            yield f"P1: the hubs hold {sum(replica_counts)} replicas of {len(self.saved_times)} saved segments."
