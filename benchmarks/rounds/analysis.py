"""Decides, from the records alone, how long each round took and whether the promises held."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

import click
import msgspec

from benchmarks.rounds.plan import PROPAGATION_SECONDS, WARMUP_PHASE, Round
from benchmarks.rounds.records import Records, RecordsFile

REPLICA_COUNT = 2


class Turnaround(NamedTuple):
    round: Round
    save_seconds: float  # (a)
    delivery_seconds: float  # (b)
    pull_seconds: float  # Until the complete pull was committed.
    site_seconds: float  # The part of (b) until the site had the required segments.

    @property
    def total_seconds(self) -> float:
        return max(self.save_seconds, self.delivery_seconds)


def compute_percentile(values: Sequence[float], percent: int) -> float:
    """Return the nearest-rank percentile. It is never interpolated, so infinite values are handled exactly."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def accumulate_times(times: dict[int, float], indexes: list[int]) -> list[float]:
    """Element n of the result is the time by which the first n of `indexes` had all been reached."""
    return list(itertools.accumulate((times.get(index, math.inf) for index in indexes), max, initial=0.0))


class Run:
    """The merged records of all hosts of one run."""

    def __init__(self, files: Sequence[RecordsFile]) -> None:
        self.plan, self.release = files[0].plan, files[0].release
        self.missing_hosts = self.plan.hosts - {file.host for file in files}
        self.records = Records()
        for file in files:
            self.records.merge_from(file.records)
        self.saves = {row.index: row for row in self.records.saves}
        self.saved_times = {row.index: row.saved_time for row in self.records.saves if row.saved_time is not None}
        self.timed_rounds = [entry for entry in self.plan.rounds if entry.phase != WARMUP_PHASE]

    @cached_property
    def stored_sizes(self) -> list[int]:
        """The size of each segment's smallest replica, or without one that of its columns."""
        hubs = self.records.replica_sizes.values()
        stored_sizes = [segment.size for segment in self.plan.segments]
        for index, save in self.saves.items():
            replica_sizes = (sizes[save.segment_id] for sizes in hubs if save.segment_id in sizes)
            stored_sizes[index] = min(replica_sizes, default=save.size)
        return stored_sizes

    @cached_property
    def arrival_times(self) -> dict[str, dict[int, float]]:
        """By site and segment index: the time of the site's file, or of the first delivery if that is earlier."""
        indexes = {save.segment_id: save.index for save in self.saves.values()}
        times: dict[str, dict[int, float]] = {site.name: {} for site in self.plan.sites}
        for site, file_times in self.records.arrival_times.items():
            times[site] = {indexes[key]: time for key, time in file_times.items() if key in indexes}
        for agent, deliveries in self.records.deliveries.items():
            site_times = times[self.plan.agent_sites[agent]]
            for delivery in deliveries:
                site_times[delivery.index] = min(delivery.time, site_times.get(delivery.index, math.inf))
        return times

    def list_arrivals(self, index: int) -> list[tuple[float, str]]:
        """Return when each site but the publisher's had a segment, in ascending order."""
        sites = self.arrival_times.keys() - {self.plan.get_round(index).site}
        return sorted((self.arrival_times[site].get(index, math.inf), site) for site in sites)

    def list_expected_indexes(self, agent: str) -> list[int]:
        """Return the other agents' saved segments, by save time."""
        indexes = (index for index in self.saved_times if self.plan.get_round(index).agent != agent)
        return sorted(indexes, key=self.saved_times.__getitem__)

    def compute_turnarounds(self, ignored_indexes: Collection[int] = ()) -> Iterator[Turnaround]:
        """Yield the timed rounds, in the order of the plan. No round requires the segments of `ignored_indexes`."""
        pulled_times = {pull.index: pull.end_time for pull in self.records.pulls if pull.end_time is not None}
        agents = {entry.agent for entry in self.timed_rounds}
        progress = {agent: self._compute_progress(agent, ignored_indexes) for agent in agents}
        for entry in self.timed_rounds:
            indexes, handed_times, site_times = progress[entry.agent]
            count = bisect.bisect_right(indexes, entry.end_time - PROPAGATION_SECONDS, key=self.saved_times.__getitem__)
            saved_time = max(self.saved_times.get(index, math.inf) for index in entry.segment_indexes)
            times = saved_time, handed_times[count], pulled_times.get(entry.index, math.inf), site_times[count]
            yield Turnaround(entry, *(self._apply_timeout(time - entry.end_time) for time in times))

    def _compute_progress(
        self, agent: str, ignored_indexes: Collection[int]
    ) -> tuple[list[int], list[float], list[float]]:
        indexes = [index for index in self.list_expected_indexes(agent) if index not in ignored_indexes]
        handed_times = {delivery.index: delivery.time for delivery in self.records.deliveries.get(agent, [])}
        site_times = self.arrival_times[self.plan.agent_sites[agent]]
        return indexes, accumulate_times(handed_times, indexes), accumulate_times(site_times, indexes)

    def _apply_timeout(self, seconds: float) -> float:
        return max(0.0, seconds) if seconds <= self.plan.workload.timeout_seconds else math.inf

    def compute_listing_lags(self) -> Iterator[float]:
        for listed_times, (index, time) in itertools.product(
            self.records.listed_times.values(), self.saved_times.items()
        ):
            yield max(0.0, listed_times.get(self.saves[index].segment_id, math.inf) - time)

    def find_violations(self, overloaded_sites: Collection[str] = ()) -> Iterator[str]:
        """The agents of `overloaded_sites`, whose links cannot carry the load, may end with a backlog."""
        yield from self.records.violations
        for host in sorted(self.missing_hosts & {site.host for site in self.plan.sites}):
            yield f"The records of site host {host} are missing, so its deliveries cannot be verified."
        for agent, deliveries in self.records.deliveries.items():
            for delivery in deliveries:
                if delivery.index not in self.saves or delivery.digest != self.saves[delivery.index].digest:
                    yield f"P4: segment {delivery.index}, as handed to {agent}, matches no recorded publication."
                elif self.plan.get_round(delivery.index).agent == agent:
                    yield f"P3: {agent} was handed its own segment {delivery.index} as unseen."
            counts = Counter(delivery.index for delivery in deliveries)
            if duplicate_count := sum(count > 1 for count in counts.values()):
                yield f"P3: {agent} was handed {duplicate_count} segments more than once."
            missing_count = sum(index not in counts for index in self.list_expected_indexes(agent))
            if missing_count and self.plan.agent_sites[agent] not in overloaded_sites:
                yield f"P2 or P4: {agent} lacked {missing_count} saved segments at the end of the run."
        if len(self.records.replica_sizes) == len(self.plan.hubs):  # The files of a killed hub count.
            counts = Counter(itertools.chain.from_iterable(self.records.replica_sizes.values()))
            for index in self.saved_times:
                if (replica_count := counts[self.saves[index].segment_id]) < REPLICA_COUNT:
                    yield f"P1: the hubs hold {replica_count} replicas of the saved segment {index}."


def group_runs(files: Sequence[RecordsFile]) -> list[Run]:
    if not files:
        raise click.ClickException("No records files were found.")
    if len({msgspec.structs.replace(file.plan.workload, seed=0, topology_seed=0) for file in files}) > 1:
        raise click.ClickException("The records have different workloads. Pooled runs may differ only in their seeds.")
    if len(releases := {file.release for file in files}) > 1:
        raise click.ClickException(f"The records are of different releases: {'; '.join(sorted(releases))}.")
    files_by_run: dict[str, dict[str, RecordsFile]] = defaultdict(dict)
    for file in files:
        if files_by_run[file.plan.run_id].setdefault(file.host, file) is not file:
            raise click.ClickException(
                f"Run {file.plan.run_id} has two records files of {file.host}. Use a new plan for each run."
            )
    if len({(file.plan.run_id, file.start_unix_time) for file in files}) > len(files_by_run):
        raise click.ClickException("The hosts of one run have different start times. Use a new plan for each run.")
    return [Run(list(files_by_host.values())) for files_by_host in files_by_run.values()]
