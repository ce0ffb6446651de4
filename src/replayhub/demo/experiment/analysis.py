"""Reduces runs to estimates with confidence intervals over seeds."""

import math
import statistics
from collections.abc import Iterable, Iterator, Mapping

import msgspec
import numpy as np

from replayhub.demo.experiment.conditions import EARLY_TASKS, SLOW_ROUND_COUNT
from replayhub.demo.plan import DemoPlan
from replayhub.demo.records import Evaluation, History, Prune
from replayhub.demo.report import Report, average_errors, create_report
from replayhub.learning.tasks import Array, format_site_name

CONFIDENCE = 0.95
METRIC_LABELS = {
    "mean_error": "All tasks",
    "own_task_error": "Own tasks",
    "worst_task_error": "Worst task",
    "forgetting": "Forgetting",
}


class Estimate(msgspec.Struct):
    mean: float
    margin: float | None  # Half the width of Student's confidence interval. None for a single seed.

    @property
    def lower(self) -> float:
        return self.mean - (self.margin or 0)

    @property
    def upper(self) -> float:
        return self.mean + (self.margin or 0)

    def __str__(self) -> str:
        return f"{self.mean:z.2f}" + ("" if self.margin is None else f" ± {self.margin:.2f}")


class RunResult(msgspec.Struct):
    seed: int
    metrics: dict[str, float]  # In voxels, by the keys of METRIC_LABELS.
    errors_by_step_count: dict[int, float]
    pruned_count: int
    report: Report


class ConditionResult(msgspec.Struct):
    metrics: dict[str, Estimate]
    errors_by_step_count: dict[int, Estimate]
    errors_by_site: dict[str, dict[str, Estimate]]  # By site, then task.
    runs: list[RunResult]


class TargetResult(msgspec.Struct):
    claim: str
    quantity: str
    estimate: Estimate  # Paired by seed.
    is_met: bool


class ExperimentReport(msgspec.Struct, kw_only=True):
    version: int = 1
    passed: bool  # Whether every promise held in every run. Targets do not affect it.
    targets: list[TargetResult]
    conditions: dict[str, ConditionResult]


def compute_t_quantile(degrees_of_freedom: int) -> float:
    """With t = sqrt(n) tan(angle), the density of Student's distribution is proportional to cos(angle) ** (n - 1)."""
    angles = np.linspace(0, math.pi / 2, 10_001)
    masses = (np.cos((angles[1:] + angles[:-1]) / 2) ** (degrees_of_freedom - 1)).cumsum()
    return math.sqrt(degrees_of_freedom) * math.tan(np.interp(CONFIDENCE * masses[-1], masses, angles[1:]))


def estimate_mean(samples: Iterable[float]) -> Estimate:
    values = list(samples)
    if len(values) == 1:
        return Estimate(values[0], None)
    standard_error = statistics.stdev(values) / math.sqrt(len(values))
    return Estimate(statistics.fmean(values), compute_t_quantile(len(values) - 1) * standard_error)


def summarize_run(plan: DemoPlan, history: History) -> RunResult:
    evaluations = history.get_records(Evaluation)
    last_step = plan.agents[0].batch_count * len(plan.agents[0].round_end_times)

    def get_errors(step_count: int) -> dict[tuple[str, str], dict[str, float]]:
        """Return the latest errors of each (agent, site) after at most `step_count` gradient steps."""
        return {(item.agent, item.site): item.errors for item in evaluations if item.step_count <= step_count}

    midpoint_errors, final_errors = get_errors(last_step // 2), get_errors(last_step)
    explored = {
        ((agent.name, format_site_name(source.site_index)), source.task)
        for agent in plan.agents
        for sources in agent.round_sources
        for source in sources
    }
    curve = {
        step_count: statistics.fmean(average_errors(get_errors(step_count).values()).values())
        for step_count in range(0, last_step + 1, last_step // SLOW_ROUND_COUNT)
    }
    metrics = {
        "mean_error": curve[last_step],
        "own_task_error": statistics.fmean(final_errors[key][task] for key, task in explored),
        "worst_task_error": statistics.fmean(max(errors.values()) for errors in final_errors.values()),
        "forgetting": statistics.fmean(
            final_errors[key][task] - midpoint_errors[key][task] for key, task in explored if task in EARLY_TASKS
        ),
    }
    pruned_ids = {prune.segment_id for prune in history.get_records(Prune)}
    return RunResult(plan.learning.dataset_seed, metrics, curve, len(pruned_ids), create_report(plan, history))


def summarize_experiment(runs_by_condition: Mapping[str, list[RunResult]]) -> ExperimentReport:
    """Every list of runs must have the same seeds in the same order."""
    errors = {name: np.array([run.metrics["mean_error"] for run in runs]) for name, runs in runs_by_condition.items()}
    return ExperimentReport(
        passed=all(run.report.passed for runs in runs_by_condition.values() for run in runs),
        targets=list(evaluate_targets(errors)),
        conditions={name: _summarize_condition(runs) for name, runs in runs_by_condition.items()},
    )


def evaluate_targets(errors: Mapping[str, Array]) -> Iterator[TargetResult]:
    """Yield the targets whose conditions were run with several seeds. `errors` has one value for each seed."""
    if len(errors.get("sharing", ())) < 2:
        return
    if "alone" in errors:
        ratio = estimate_mean((errors["sharing"] / errors["alone"]).tolist())
        yield TargetResult("Sharing halves the error of sites alone", "sharing / alone", ratio, ratio.upper <= 0.5)
    if "pooled" in errors:
        gap = estimate_mean((errors["sharing"] - errors["pooled"]).tolist())
        yield TargetResult("Sharing is within one voxel of pooled data", "sharing - pooled", gap, gap.upper <= 1)
    if "faults" in errors:
        loss = estimate_mean((errors["faults"] - errors["sharing"]).tolist())
        yield TargetResult("Faults cause no significant loss", "faults - sharing", loss, loss.lower <= 0)


def _summarize_condition(runs: list[RunResult]) -> ConditionResult:
    return ConditionResult(
        {name: estimate_mean(run.metrics[name] for run in runs) for name in METRIC_LABELS},
        {step: estimate_mean(run.errors_by_step_count[step] for run in runs) for step in runs[0].errors_by_step_count},
        {
            site: {task: estimate_mean(run.report.final_errors_by_site[site][task] for run in runs) for task in tasks}
            for site, tasks in runs[0].report.final_errors_by_site.items()
        },
        runs,
    )
