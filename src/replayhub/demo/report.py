"""Reduces a history to the figures of report.json."""

import bisect
import itertools
import math
import statistics
from collections.abc import Collection, Iterator

import msgspec

from replayhub.demo.plan import DemoPlan
from replayhub.demo.promises import CheckResult, PromiseChecker
from replayhub.demo.records import Delivery, Evaluation, Exchange, Fault, History, Prune, Publication, RelayTransfer
from replayhub.learning.tasks import TASKS

REPORT_VERSION = 1
PROPAGATION_ALLOWANCE_SECONDS = 5.0
CURVE_INTERVAL_COUNT = 100

TaskErrors = dict[str, float]  # Mean landmark error in voxels, by task.


class CurvePoint(msgspec.Struct):
    time: float
    errors: TaskErrors


class RoundResult(msgspec.Struct):
    agent: str
    is_fast: bool
    end_time: float
    turnaround_seconds: float  # Infinite, which is null in JSON, for an unfinished round.


class Report(msgspec.Struct, kw_only=True):
    version: int = REPORT_VERSION
    passed: bool
    hub_count: int
    site_count: int
    agent_count: int
    duration_seconds: float
    segment_count: int
    delivery_count: int
    turnaround_seconds: dict[str, float]
    checks: list[CheckResult]
    faults: list[Fault]
    final_errors_by_site: dict[str, TaskErrors]
    learning_curve: list[CurvePoint]
    rounds: list[RoundResult]
    relay_transfer: RelayTransfer | None = None

    def describe_outcome(self) -> str:
        return "Every promise held." if self.passed else "A check FAILED."

    def describe_size(self) -> str:
        return (
            f"{self.hub_count} hubs, {self.site_count} sites, {self.agent_count} agents: {self.segment_count:,} "
            f"segments saved and {self.delivery_count:,} delivered in {self.duration_seconds:g} s."
        )

    def describe_turnaround(self) -> str:
        figures = ", ".join(f"{name} {seconds * 1000:,.0f} ms" for name, seconds in self.turnaround_seconds.items())
        return f"Turnaround of {len(self.rounds):,} rounds: {figures}."


def create_report(plan: DemoPlan, history: History) -> Report:
    checks = PromiseChecker(plan, history).check_promises()
    rounds = list(compute_turnarounds(plan, history))
    turnarounds = sorted(result.turnaround_seconds for result in rounds)
    quantiles = {"median": 0.5, "p99": 0.99, "max": 1} if len(rounds) >= 1000 else {"median": 0.5, "max": 1}
    evaluations = sorted(history.get_records(Evaluation), key=lambda record: record.time)
    final_errors = {(record.agent, record.site): record.errors for record in evaluations}
    return Report(
        passed=all(check.passed for check in checks),
        hub_count=plan.hub_count,
        site_count=plan.site_count,
        agent_count=len(plan.agents),
        duration_seconds=plan.duration_seconds,
        segment_count=len(history.get_records(Publication)),
        delivery_count=len(history.get_records(Delivery)),
        turnaround_seconds={name: turnarounds[math.ceil(rank * len(rounds)) - 1] for name, rank in quantiles.items()},
        checks=checks,
        faults=history.get_records(Fault),
        final_errors_by_site={
            site: average_errors([errors for key, errors in final_errors.items() if key[1] == site])
            for site in sorted({site for _, site in final_errors}, key=lambda name: (len(name), name))
        },
        learning_curve=list(_compute_learning_curve(evaluations)),
        rounds=rounds,
        relay_transfer=history.relay_transfer,
    )


def compute_turnarounds(plan: DemoPlan, history: History) -> Iterator[RoundResult]:
    """Yield, for each round, the time from its scheduled end until its exchange was complete.

    That includes the delivery of every segment that was saved PROPAGATION_ALLOWANCE_SECONDS before the round ended,
    even if only a later pull delivered it.
    """
    pruned_ids = {prune.segment_id for prune in history.get_records(Prune)}
    publications = [record for record in history.get_records(Publication) if record.segment_id not in pruned_ids]
    publications.sort(key=lambda record: record.time)
    save_times = [record.time for record in publications]
    delivery_times = {(record.agent, record.segment_id): record.time for record in history.get_records(Delivery)}
    delivery_times.update(((record.agent, record.segment_id), record.time) for record in publications)
    exchange_times = {(record.agent, record.round_index): record.time for record in history.get_records(Exchange)}
    for agent in plan.agents:
        times = (delivery_times.get((agent.name, record.segment_id), math.inf) for record in publications)
        prefix_delivery_times = list(itertools.accumulate(times, max, initial=0.0))
        for round_index, end_time in enumerate(agent.round_end_times):
            due_count = bisect.bisect_right(save_times, end_time - PROPAGATION_ALLOWANCE_SECONDS)
            finish_time = max(exchange_times.get((agent.name, round_index), math.inf), prefix_delivery_times[due_count])
            yield RoundResult(agent.name, agent.is_fast, end_time, finish_time - end_time)


def average_errors(errors_of_agents: Collection[TaskErrors]) -> TaskErrors:
    return {task: round(statistics.fmean(errors[task] for errors in errors_of_agents), 3) for task in TASKS}


def _compute_learning_curve(evaluations: list[Evaluation]) -> Iterator[CurvePoint]:
    """Yield, at even intervals, the mean over agents of their latest evaluation."""
    for index in range(CURVE_INTERVAL_COUNT + 1):
        time = evaluations[-1].time * (index / CURVE_INTERVAL_COUNT)
        latest_errors = {(record.agent, record.site): record.errors for record in evaluations if record.time <= time}
        yield CurvePoint(time, average_errors(latest_errors.values()))


def format_summary(report: Report) -> str:
    lines = [report.describe_size(), report.describe_turnaround()]
    lines += [str(report.relay_transfer)] if report.relay_transfer else []
    lines += ["", "Landmark error in voxels, before and after:"]
    first_errors, last_errors = report.learning_curve[0].errors, report.learning_curve[-1].errors
    lines += [*(f"  {task:12} {first_errors[task]:5.1f} -> {last_errors[task]:.1f}" for task in TASKS), ""]
    for check in report.checks:
        lines.append(f"{'pass' if check.passed else 'FAIL'}  {check.name:15} {check.claim}")
        lines += [f"        {violation}" for violation in check.violations]
    return "\n".join([*lines, "", report.describe_outcome()])
