"""Repeats the comparison of pull policies with several seeds, and presents it."""

from collections.abc import Callable, Sequence
from html import escape
from pathlib import Path

import msgspec

from replayhub.demo.experiment.analysis import CONFIDENCE, Estimate, estimate_mean
from replayhub.demo.experiment.pace import POLICIES, PacePlan, run_policies
from replayhub.demo.html_report import render_document, render_table

METRIC_LABELS = {
    "median_round_seconds": "Round",
    "max_round_seconds": "Max round",
    "segments_per_second": "Segments/s",
    "median_age_seconds": "Age",
    "max_age_seconds": "Max age",
    "max_group_age_seconds": "Max group age",
    "old_task_error": "Old tasks",
    "new_task_error": "New tasks",
}
LEGEND = f"""Means over seeds, with {CONFIDENCE:.0%} confidence intervals. Times are medians or maxima, in seconds.
Age is that of a segment of the feed when it was learned. Group age is that of the newest learned segment of a task
and site, after a pull. The last two columns are landmark errors in voxels; only the history has the old tasks."""


class PolicyResult(msgspec.Struct):
    metrics: dict[str, Estimate]
    runs: list[dict[str, float]]  # By seed.


class PaceReport(msgspec.Struct, kw_only=True):
    version: int = 1
    bottlenecks: dict[str, dict[str, PolicyResult]]  # By bottleneck, then policy.


def compare_policies(
    plans: Sequence[PacePlan],
    policy_names: Sequence[str],
    seeds: Sequence[int],
    log_directory: Path,
    show_progress: Callable[[str], None],
) -> PaceReport:
    """Networks run one at a time, because the metrics are times."""
    report = PaceReport(bottlenecks={})
    for plan in plans:
        results = []
        for seed in seeds:
            show_progress(f"Slow {plan.bottleneck}, seed {seed}: {plan.round_count} rounds.")
            (run_log_directory := log_directory / f"{plan.bottleneck}-{seed}").mkdir(exist_ok=True)
            results.append(run_policies(plan, policy_names, seed, run_log_directory))
        report.bottlenecks[plan.bottleneck] = {
            name: PolicyResult(
                {metric: estimate_mean(result[name][metric] for result in results) for metric in METRIC_LABELS},
                [result[name] for result in results],
            )
            for name in policy_names
        }
    return report


def _list_rows(report: PaceReport) -> list[list[str]]:
    rows = []
    for bottleneck, policies in report.bottlenecks.items():
        rows.append([f"Slow {bottleneck}", *METRIC_LABELS.values()])
        rows += [[name, *map(str, result.metrics.values())] for name, result in policies.items()]
    return rows


def format_summary(report: PaceReport) -> str:
    lines = [f"{name:12}" + "".join(f"{cell:>14}" for cell in cells) for name, *cells in _list_rows(report)]
    return "\n".join([*lines, "", LEGEND])


def render_page(report: PaceReport) -> str:
    rows = ([f"<th>{name}</th>", *(f"<td>{cell}</td>" for cell in cells)] for name, *cells in _list_rows(report))
    policies = (f"<th>{name}</th><td>{escape(policy.description)}</td>" for name, policy in POLICIES.items())
    body = f"{render_table(map(''.join, rows))}\n<p>{LEGEND}</p>\n<h2>Policies</h2>\n{render_table(policies)}"
    return render_document("replayhub experiment pace", body)
