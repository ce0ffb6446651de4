"""Renders a report as one HTML page with inline SVG, without scripts or external resources."""

import math
from collections.abc import Iterable
from html import escape

from replayhub.demo.charts import SERIES_COLORS, Chart
from replayhub.demo.report import Report, TaskErrors

_STYLE = """
body { font: 16px/1.5 system-ui, sans-serif; color: #1c2430; background: #fff; max-width: 860px; margin: 2rem auto;
  padding: 0 1rem }
h2 { margin: 2.2rem 0 0 } p { margin: .3rem 0 .8rem; color: #4a5565 } svg { width: 100%; margin-top: .8rem }
table { border-collapse: collapse; width: 100% } th { white-space: nowrap }
th, td { padding: .35rem .7rem; text-align: left; border-bottom: 1px solid #e2e6ec }
summary { margin: .8rem 0; cursor: pointer } .pass { color: #08704a } .fail { color: #b3261e }
"""


def render_document(title: str, body: str) -> str:
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{escape(title)}</title>
<style>{_STYLE}</style>
<h1>{escape(title)}</h1>
{body}
</html>
"""


def render_page(report: Report) -> str:
    cells = {
        site: {task: (error, f"{error:.1f}") for task, error in errors.items()}
        for site, errors in report.final_errors_by_site.items()
    }
    body = f"""<p><strong class="{"pass" if report.passed else "fail"}">{report.describe_outcome()}</strong>
{report.describe_size()}</p>
<h2>Promise checks</h2>
<p>From what the agents recorded, and from the listings and copy counts of the hubs.</p>
{render_checks(report)}
<h2>Learning curves</h2>
<p>Each agent explores one task and is tested on all four, on held-out volumes. Lines are means over all agents.</p>
{render_learning_curves(report)}
<h2>Round turnaround</h2>
<p>From a round's scheduled end until its segment is saved and the others' segments are delivered.
{report.describe_turnaround()} Unfinished rounds are not drawn.</p>
{render_turnarounds(report)}
<h2>Final error by task and site</h2>
<p>In voxels. A darker cell is nearer to the error of an untrained agent.</p>
{render_error_map(cells, report.learning_curve[0].errors)}"""
    return render_document("replayhub demo", body)


def render_learning_curves(report: Report) -> str:
    curve = report.learning_curve
    max_error = max(max(point.errors.values()) for point in curve)
    chart = Chart(
        "Landmark error (voxels)", max(curve[-1].time, report.duration_seconds), max_error, _list_markers(report)
    )
    for task in curve[0].errors:
        chart.add_line(task, [(point.time, point.errors[task]) for point in curve])
    return chart.render_svg()


def render_turnarounds(report: Report) -> str:
    rounds = [result for result in report.rounds if math.isfinite(result.turnaround_seconds)]
    max_seconds = max((result.turnaround_seconds for result in rounds), default=0)
    chart = Chart("Round turnaround (ms)", report.duration_seconds, 1000 * max_seconds, _list_markers(report))
    for label, is_fast in (("fast sites", True), ("slow sites", False)):
        points = [(result.end_time, 1000 * result.turnaround_seconds) for result in rounds if result.is_fast == is_fast]
        chart.add_scatter(label, points)
    return chart.render_svg()


def render_table(rows: Iterable[str]) -> str:
    return "<table>\n" + "".join(f"<tr>{row}</tr>\n" for row in rows) + "</table>"


def render_checks(report: Report) -> str:
    rows = []
    for check in report.checks:
        outcome = "pass" if check.passed else "fail"
        details = "<br>".join(map(escape, [check.claim, *check.violations]))
        rows.append(f'<th>{escape(check.name)}</th><th class="{outcome}">{outcome}</th><td>{details}</td>')
    return render_table(rows)


def render_error_map(cells: dict[str, dict[str, tuple[float, str]]], untrained_errors: TaskErrors) -> str:
    """`cells` holds an error and its text for each site and task."""
    rows = ["".join(f"<th>{escape(heading)}</th>" for heading in ["Site", *untrained_errors])]
    for site, site_cells in cells.items():
        row = f"<th>{escape(site)}</th>"
        for task, untrained_error in untrained_errors.items():
            error, text = site_cells[task]
            alpha = round(200 * math.sqrt(min(1, error / untrained_error)))
            row += f'<td style="background: {SERIES_COLORS[1]}{alpha:02x}">{escape(text)}</td>'
        rows.append(row)
    return render_table(rows)


def _list_markers(report: Report) -> list[tuple[float, str]]:
    return [(fault.time, fault.description) for fault in report.faults]
