"""Pools one or more runs into the tables of the report. Each table is a list of rows, and each row a dictionary."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import click

from benchmarks.rounds.analysis import REPLICA_COUNT, Run, Turnaround, compute_percentile
from benchmarks.rounds.bound import FluidBound
from benchmarks.rounds.groups import TINY_GROUP, find_large_indexes, list_groups
from benchmarks.rounds.plan import BYTES_PER_MEGABIT, WARMUP_PHASE
from benchmarks.rounds.time_shares import ACTIVITIES, TimeShares, measure_hub_rates

Row = dict[str, Any]
Window = tuple[float, float]

MIN_ROUND_COUNT = 1000
LISTED_ROW_COUNT = 5
KEEPING_UP_GROUP = "sites that can keep up"
ROUND_FIGURES = {
    "turnaround": "total_seconds",
    "(a) saved": "save_seconds",
    "(b) handed": "delivery_seconds",
    "complete pull": "pull_seconds",
}
SITE_PERCENTS = {"then at half of the sites": 50, "then at 90%": 90, "then at the last": 100}


class AnalyzedRun:
    def __init__(self, run: Run, hub_rate: float | str | None) -> None:
        """`hub_rate` is in bytes a second, "measured" for the busiest hub's rate, or None for the plan's."""
        self.run, self.plan = run, run.plan
        self.measured_hub_rates = measure_hub_rates(run)
        if hub_rate == "measured" and not any(self.measured_hub_rates.values()):
            raise click.ClickException(f"Run {run.plan.run_id} has too few samples to measure a hub's rate.")
        self.hub_rate = max(self.measured_hub_rates.values()) if hub_rate == "measured" else hub_rate
        self.hub_rate = self.hub_rate or run.plan.hubs[0].egress_rate
        self.bound = FluidBound(run.plan, run.stored_sizes, self.hub_rate)
        self.site_bound = FluidBound(run.plan, run.stored_sizes, math.inf)
        self.overloaded_sites = self.bound.list_overloaded_sites()
        self.shares = TimeShares(run, self.hub_rate)
        self.turnarounds = list(run.compute_turnarounds())


class Series:
    """Values by group and figure, in the order of their first use, with the bound's values beside them."""

    def __init__(self, groups: Sequence[str]) -> None:
        self._values: dict[str, dict[str, list[tuple[float, ...]]]] = {group: defaultdict(list) for group in groups}

    def add_values(self, groups: Sequence[str], figure: str, value: float, *bounds: float) -> None:
        for group in groups:
            self._values.setdefault(group, defaultdict(list))[figure].append((value, *bounds))

    def generate_rows(self) -> Iterator[Row]:
        for group, figures in self._values.items():
            for figure, values in figures.items():
                row: Row = {"phase": group, "figure": figure, "count": len(values)}
                for prefix, column in zip(("", "bound ", "site-link bound "), zip(*values, strict=True), strict=False):
                    for name, percent in (("p50", 50), ("p99", 99), ("max", 100))[: 2 if prefix else 3]:
                        row[prefix + name] = compute_percentile(column, percent)
                yield row


def collect_times(runs: Sequence[AnalyzedRun], windows: Sequence[Window]) -> tuple[list[Row], list[Row]]:
    """Return the table of rounds and the table of segments."""
    labels = {f"{start:g} to {end:g} s": (start, end) for start, end in windows}
    phases = [phase.name for phase in runs[0].plan.phases if phase.name != WARMUP_PHASE]
    all_groups = ["all", *(phases if len(phases) > 1 else ()), *labels, KEEPING_UP_GROUP]
    rounds, segments = Series(all_groups), Series(all_groups)
    for item in runs:
        large_indexes = find_large_indexes(item.plan)
        for measured in item.turnarounds:
            entry = measured.round
            groups = ["all", *([entry.phase] if len(phases) > 1 else ())]
            groups += [label for label, (start, end) in labels.items() if start <= entry.end_time < end]
            groups += list_groups(item.plan, entry, large_indexes)
            if item.overloaded_sites and entry.site not in item.overloaded_sites:
                groups.append(KEEPING_UP_GROUP)
            rows = measured, item.bound.compute_turnaround(entry), item.site_bound.compute_turnaround(entry)
            for figure, field in ROUND_FIGURES.items():
                rounds.add_values(groups, figure, *(getattr(row, field) for row in rows))
            rounds.add_values(["all"], "(b) until the site had them", *(row.site_seconds for row in rows))
            for index in entry.segment_indexes:
                for figure, *values in generate_segment_times(item, index):
                    segments.add_values([group for group in groups if group != KEEPING_UP_GROUP], figure, *values)
        for measured in item.run.compute_turnarounds(large_indexes) if large_indexes else ():
            if large_indexes.isdisjoint(measured.round.segment_indexes):
                rounds.add_values([TINY_GROUP], "turnaround without the large", measured.total_seconds)
        for pull in item.run.records.pulls:
            rounds.add_values(["all"], "start delay", pull.start_time - item.plan.rounds[pull.index].end_time)
        for seconds in item.run.compute_listing_lags():
            segments.add_values(["all"], "then listed at a site", seconds)
    return list(rounds.generate_rows()), list(segments.generate_rows())


def generate_segment_times(item: AnalyzedRun, index: int) -> Iterator[tuple[Any, ...]]:
    end_time, save, bounds = (
        item.plan.get_round(index).end_time,
        item.run.saves.get(index),
        (item.bound, item.site_bound),
    )
    if save and save.queued_time is not None:
        yield "queued at its site", save.queued_time - end_time
    saved_time = item.run.saved_times.get(index, math.inf)
    yield "saved", saved_time - end_time, *(float(bound.saved_times[index]) - end_time for bound in bounds)
    if index in item.run.saved_times and (arrivals := item.run.list_arrivals(index)):
        lags = [max(0.0, time - saved_time) for time, _ in arrivals], *(bound.list_lags(index) for bound in bounds)
        for figure, percent in SITE_PERCENTS.items():
            yield figure, *(compute_percentile(values, percent) for values in lags)


def compute_percents(totals: Counter[str]) -> Row:
    return {f"{activity} %": round(100 * totals[activity] / totals["work"]) for activity in ACTIVITIES}


def generate_share_rows(runs: Sequence[AnalyzedRun]) -> Iterator[Row]:
    totals: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for item in runs:
        for role, nodes in (("hubs", item.plan.hubs), ("sites", item.plan.sites)):
            for phase in item.plan.phases:
                if phase.name != WARMUP_PHASE:
                    totals[role, phase.name].update(item.shares.sum_activities(nodes, phase.start_time, phase.end_time))
    for (role, phase), counts in totals.items():
        if counts["work"] and (seconds := counts["seconds"]):
            yield {
                "nodes": role,
                "phase": phase,
                "with work %": min(100, round(100 * counts["work"] / seconds)),
                **compute_percents(counts),
                "out MB/s": counts["sent_bytes"] / seconds / 1e6,
                "in MB/s": counts["received_bytes"] / seconds / 1e6,
                "node cores": counts["cpu_seconds"] / seconds,
                "agent cores": counts["agent_cpu_seconds"] / seconds,
            }


def describe_site(item: AnalyzedRun, name: str) -> Row:
    site = item.plan.get_node(name)
    is_hub_killed = any(outage.node == site.home_hub for outage in item.plan.outages)
    return {
        "seed": item.plan.workload.seed,
        "site": f"{name}{' (relay)' * bool(site.relay_port)}",
        "Mbit/s": round(site.ingress_rate / BYTES_PER_MEGABIT / item.plan.workload.scale),
        "home hub": f"{site.home_hub}{' (killed)' * is_hub_killed}",
        "its sites": sum(other.home_hub == site.home_hub for other in item.plan.sites),
    }


def list_last_sites(runs: Sequence[AnalyzedRun]) -> list[Row]:
    """Return the sites that were most often the last to have a segment."""
    rows = []
    for item in runs:
        arrivals = filter(None, map(item.run.list_arrivals, item.run.saved_times))
        for name, count in Counter(sites[-1][1] for sites in arrivals).most_common(LISTED_ROW_COUNT):
            totals = item.shares.sum_tail_activities(item.plan.get_node(name))
            percents = compute_percents(totals) if totals["work"] else {}
            rows.append(describe_site(item, name) | {"times last": count, "tail seconds": totals["work"], **percents})
    return sorted(rows, key=lambda row: -row["times last"])[:LISTED_ROW_COUNT]


def describe_round(item: AnalyzedRun, row: Turnaround) -> Row:
    end_time, deliveries = row.round.end_time, item.run.records.deliveries.get(row.round.agent, ())
    indexes = (delivery.index for delivery in deliveries if 0 <= delivery.time - end_time <= row.delivery_seconds)
    return describe_site(item, row.round.site) | {
        "phase": row.round.phase,
        "at": end_time,
        "(a)": row.save_seconds,
        "(b)": row.delivery_seconds,
        "site had them": row.site_seconds,
        "segments read": sum(1 for _ in indexes),
        "bound": item.bound.compute_turnaround(row.round).total_seconds,
    }


def generate_byte_rows(runs: Sequence[AnalyzedRun]) -> Iterator[Row]:
    """Raw bytes are those of the saved columns, times the number of copies that the figure needs at least."""
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for item in runs:
        run, plan, records = item.run, item.plan, item.run.records
        raw_bytes = sum(run.saves[index].size for index in run.saved_times)
        if records.replica_sizes:
            stored_bytes = sum(run.stored_sizes[index] for index in run.saved_times)
            replica_bytes = sum(sum(sizes.values()) for sizes in records.replica_sizes.values())
            totals["one stored copy"].update(bytes=stored_bytes, raw=raw_bytes)
            totals["hub disks: replicas, of 2 copies"].update(bytes=replica_bytes, raw=2 * raw_bytes)
            totals["hub disks: caches, of 1 copy"].update(bytes=sum(records.cache_bytes.values()), raw=raw_bytes)
        download_bytes = (len(plan.sites) - 1) * raw_bytes
        for total_bytes, relayed_bytes in records.download_counts.values() if plan.workload.relay_count else ():
            raw = download_bytes / len(records.download_counts)
            totals["sites downloaded from hubs, of 1 copy each"].update(bytes=total_bytes - relayed_bytes, raw=raw)
            totals["sites downloaded from relays, of 1 copy each"].update(bytes=relayed_bytes, raw=raw)
        if {hub.host for hub in plan.hubs} & {site.host for site in plan.sites}:
            continue
        for figure, nodes, counter, expected_bytes in [
            ("WAN: sites received, of 1 copy for each other site", plan.sites, "received_bytes", download_bytes),
            ("WAN: sites sent, of 1 copy", plan.sites, "sent_bytes", raw_bytes),
            ("WAN: hubs sent, of 1 copy for each other site", plan.hubs, "sent_bytes", download_bytes),
        ]:
            host_samples = {node.host: records.samples[node.name] for node in nodes if node.name in records.samples}
            differences = (getattr(rows[-1], counter) - getattr(rows[0], counter) for rows in host_samples.values())
            totals[figure].update(bytes=sum(differences), raw=expected_bytes)
    for figure, counts in totals.items():
        if counts["raw"]:
            yield {"figure": figure, "GB": counts["bytes"] / 1e9, "fraction of raw": counts["bytes"] / counts["raw"]}


def generate_repair_rows(run: Run) -> Iterator[Row]:
    """Time the lost hub's segments from its kill until each is on two other hubs."""
    records = run.records
    for outage in run.plan.outages if run.plan.workload.repair_delay_seconds else ():
        if sizes := records.replica_sizes.get(outage.node):
            other_hubs = [times for hub, times in records.replica_times.items() if hub != outage.node]
            copy_times = (sorted(times.get(key, math.inf) for times in other_hubs) for key in sizes)
            seconds = [max(0.0, times[REPLICA_COUNT - 1] - outage.start_time) for times in copy_times]
            yield {
                "seed": run.plan.workload.seed,
                "lost hub": outage.node,
                "segments": len(sizes),
                "GB": sum(sizes.values()) / 1e9,
                "unrepaired": sum(map(math.isinf, seconds)),
                "first": min(seconds),
                "p50": compute_percentile(seconds, 50),
                "last": max(seconds),
            }


def describe_run(item: AnalyzedRun) -> Row:
    records, seconds = item.run.records, [row.total_seconds for row in item.turnarounds]
    hub_rates = item.measured_hub_rates.values() or [0.0]
    return {
        "run": item.plan.run_id,
        "seed": item.plan.workload.seed,
        "rounds": len(seconds),
        "unfinished": sum(map(math.isinf, seconds)),
        "p50": compute_percentile(seconds, 50),
        "p99": compute_percentile(seconds, 99),
        "verified deliveries": sum(map(len, records.deliveries.values())),
        "hub MB/s in the bound": item.hub_rate / 1e6,
        "measured peak, median hub": statistics.median(hub_rates) / 1e6,
        "busiest hub": max(hub_rates) / 1e6,
        **{
            f"peak {role} memory, MB": max(records.peak_memory_bytes.get(node.name, 0) for node in nodes) / 1e6
            for role, nodes in (("hub", item.plan.hubs), ("site", item.plan.sites))
        },
    }


def collect_figures(runs: Sequence[Run], hub_rate: float | str | None = None, windows: Sequence[Window] = ()) -> Row:
    analyzed_runs = [AnalyzedRun(run, hub_rate) for run in runs]
    round_rows, segment_rows = collect_times(analyzed_runs, windows)
    rounds = [(item, row) for item in analyzed_runs for row in item.turnarounds]
    slowest_rounds = sorted(rounds, key=lambda pair: -pair[1].total_seconds)[:LISTED_ROW_COUNT]
    violations = [text for item in analyzed_runs for text in item.run.find_violations(item.overloaded_sites)]
    return {
        "release": runs[0].release,
        "workload": runs[0].plan.workload,
        "p99_turnaround_seconds": None if violations else round_rows[0]["p99"],
        "is_provisional": len(rounds) < MIN_ROUND_COUNT,
        "violations": violations,
        "failed_calls": [error for run in runs for error in run.records.errors],
        "hosts_without_records": [host for run in runs for host in sorted(run.missing_hosts)],
        "overloaded_sites": [site for item in analyzed_runs for site in item.overloaded_sites],
        "runs": list(map(describe_run, analyzed_runs)),
        "rounds": round_rows,
        "segments": segment_rows,
        "repairs": [row for run in runs for row in generate_repair_rows(run)],
        "time_shares": list(generate_share_rows(analyzed_runs)),
        "last_sites": list_last_sites(analyzed_runs),
        "slowest_rounds": [describe_round(*pair) for pair in slowest_rounds],
        "bytes": list(generate_byte_rows(analyzed_runs)),
    }
