"""Presents an experiment as text and as one HTML page."""

from html import escape

from replayhub.demo.charts import Chart
from replayhub.demo.experiment.analysis import CONFIDENCE, METRIC_LABELS, ConditionResult, ExperimentReport
from replayhub.demo.experiment.conditions import CONDITIONS
from replayhub.demo.html_report import (
    render_checks,
    render_document,
    render_error_map,
    render_learning_curves,
    render_table,
    render_turnarounds,
)


def describe_outcome(report: ExperimentReport) -> str:
    return "Every promise held in every run." if report.passed else "A promise check FAILED."


def describe_intervals(report: ExperimentReport) -> str:
    seed_count = len(next(iter(report.conditions.values())).runs)
    return f"{CONFIDENCE:.0%} confidence intervals over {seed_count} seeds" if seed_count > 1 else "one seed"


def format_summary(report: ExperimentReport) -> str:
    lines = [f"Final landmark error in voxels, with {describe_intervals(report)}:"]
    lines.append(f"{'':10}" + "".join(f"{label:>15}" for label in METRIC_LABELS.values()))
    for name, result in report.conditions.items():
        lines.append(f"{name:10}" + "".join(f"{estimate!s:>15}" for estimate in result.metrics.values()))
    lines.append("")
    for target in report.targets:
        lines.append(f"{'met' if target.is_met else 'NOT MET':9}{target.claim}: {target.quantity} = {target.estimate}")
    return "\n".join([*lines, describe_outcome(report)])


def render_page(report: ExperimentReport) -> str:
    body = f"""<p><strong class="{"pass" if report.passed else "fail"}">{describe_outcome(report)}</strong>
Each agent explores one synthetic landmark task, and from the midpoint another. It is tested on all four tasks, on
held-out volumes of its own site. All learners have the same replay budget and number of gradient steps.</p>
<h2>Learning curves</h2>
{render_comparison(report)}
<h2>Final error</h2>
<p>In voxels, with {describe_intervals(report)}. Own tasks are those that the learner explored at that site.
Forgetting is the rise in the error of its first task since the midpoint.</p>
{_render_metrics(report)}
{_render_targets(report)}
{"".join(_render_condition(name, result) for name, result in report.conditions.items())}"""
    return render_document("replayhub experiment", body)


def render_comparison(report: ExperimentReport) -> str:
    curves = {name: result.errors_by_step_count for name, result in report.conditions.items()}
    last_step = max(map(max, curves.values()))
    max_error = max(estimate.upper for curve in curves.values() for estimate in curve.values())
    title = f"Landmark error on all tasks (voxels) by gradient steps, with {describe_intervals(report)}"
    chart = Chart(title, last_step, max_error, [(last_step / 2, "sites change tasks")], x_unit="")
    for name, curve in curves.items():
        outline = [(step, estimate.upper) for step, estimate in curve.items()]
        outline += [(step, max(0, estimate.lower)) for step, estimate in reversed(curve.items())]
        chart.add_line(name, [(step, estimate.mean) for step, estimate in curve.items()], outline)
    return chart.render_svg()


def _render_metrics(report: ExperimentReport) -> str:
    rows = ["".join(f"<th>{label}</th>" for label in ["Condition", *METRIC_LABELS.values()])]
    for name, result in report.conditions.items():
        cells = "".join(f"<td>{estimate}</td>" for estimate in result.metrics.values())
        rows.append(f'<th><a href="#{name}">{name}</a></th>{cells}')
    return render_table(rows)


def _render_targets(report: ExperimentReport) -> str:
    rows = [
        ('<th class="pass">met</th>' if target.is_met else '<th class="fail">not met</th>')
        + f"<td>{target.claim}</td><td>{target.quantity} = {target.estimate}</td>"
        for target in report.targets
    ]
    return f"<h2>Targets</h2>\n<p>On all tasks, paired by seed.</p>\n{render_table(rows)}" if rows else ""


def _render_condition(name: str, result: ConditionResult) -> str:
    run = min(result.runs, key=lambda run: run.report.passed)  # The first run, unless another one failed.
    passed_count = sum(run.report.passed for run in result.runs)
    cells = {
        site: {task: (estimate.mean, str(estimate)) for task, estimate in errors.items()}
        for site, errors in result.errors_by_site.items()
    }
    return f"""<h2 id="{name}">Condition: {name}</h2>
<p>{escape(CONDITIONS[name].description)} Final error by task and site, in voxels:</p>
{render_error_map(cells, run.report.learning_curve[0].errors)}
<details {"open" if run.report.faults or not run.report.passed else ""}>
<summary>The promises held in {passed_count} of {len(result.runs)} runs. Details of seed {run.seed}</summary>
<p>{run.report.describe_size()} Pruned: {run.pruned_count:,}. {run.report.describe_turnaround()}</p>
{render_checks(run.report)}
{render_learning_curves(run.report)}
{render_turnarounds(run.report)}
</details>
"""
