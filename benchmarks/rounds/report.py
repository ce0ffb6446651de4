"""Formats the figures as Markdown, JSON or SVG."""

import json
import math
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from benchmarks.rounds.analysis import Run, compute_percentile
from benchmarks.rounds.figures import MIN_ROUND_COUNT, ROUND_FIGURES, Row
from replayhub.demo.charts import Chart

MAX_MESSAGE_COUNT = 5
MESSAGE_TITLES = {
    "violations": "Violations",
    "failed_calls": "Failed calls",
    "hosts_without_records": "Hosts without records",
    "overloaded_sites": "Sites that cannot take the whole load even in the bound, and may end with a backlog",
}
TABLE_TITLES = {
    "runs": "Runs",
    "rounds": "Seconds from the end of a round",
    "segments": "Seconds from a segment's round until it is saved, and then from its save",
    "repairs": "Seconds from a hub's loss until its segments are on two other hubs",
    "time_shares": "The mean node's time with work, until 90% of the sites have a segment",
    "last_sites": "The sites that were most often last, and their time after 90% had a segment",
    "slowest_rounds": "The slowest rounds, in seconds",
    "bytes": "Bytes",
}


def format_cell(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:.3f}" if abs(value) < 1 else f"{value:.2f}" if abs(value) < 10 else f"{value:.1f}"
    return str(value)


def format_table(rows: Sequence[Row]) -> Iterator[str]:
    names = list(dict.fromkeys(name for row in rows for name in row))
    yield f"| {' | '.join(names)} |"
    yield "|---" * len(names) + "|"
    for row in rows:
        yield f"| {' | '.join(format_cell(row.get(name, '')) for name in names)} |"


def format_headline(figures: Row) -> str:
    if figures["violations"]:
        return "p99 round turnaround: VOID"
    row = figures["rounds"][0]
    suffix = f" (provisional: pool {MIN_ROUND_COUNT} rounds)" if figures["is_provisional"] else ""
    bound = f"bound {row['bound p99']:.3f} s"
    if relay_count := figures["workload"].relay_count:
        bound = f"{relay_count} relays, site links' bound {row['site-link bound p99']:.3f} s, without relays {bound}"
    return f"p99 round turnaround: {row['p99']:.3f} s over {row['count']} rounds, {bound}{suffix}"


def format_markdown(figures: Row) -> str:
    """The last line has p99 round turnaround."""
    workload = figures["workload"]
    relays = f" ({workload.relay_count} of them relays)" if workload.relay_count else ""
    lines = [
        f"## {figures['release']}: `{workload.profile}` with `{workload.payload}` payloads",
        "",
        f"{workload.hub_count} hubs, {workload.site_count} sites{relays} and {workload.agent_count} agents, "
        f"at scale {workload.scale:g}.",
    ]
    for key, title in TABLE_TITLES.items():
        if figures[key]:
            lines += ["", f"### {title}", "", *format_table(figures[key])]
    for key, title in MESSAGE_TITLES.items():
        if messages := figures[key]:
            lines += ["", f"### {title}: {len(messages)}", "", *(f"- {text}" for text in messages[:MAX_MESSAGE_COUNT])]
    return "\n".join([*lines, "", format_headline(figures)])


def replace_infinities(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: replace_infinities(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(replace_infinities, value))
    return "inf" if value == math.inf else value


def format_json(figures: Row) -> str:
    """JSON has no infinity, so the time of an unfinished round is the string "inf"."""
    return json.dumps(replace_infinities(figures), indent=1, default=msgspec.to_builtins)


def render_plot(runs: Sequence[Run]) -> str:
    """Return an SVG of the percentiles. Values past `--timeout` are drawn at it."""
    turnarounds, lines = [row for run in runs for row in run.compute_turnarounds()], {}
    for label, field in ROUND_FIGURES.items():
        values = [min(runs[0].plan.workload.timeout_seconds, getattr(row, field)) for row in turnarounds]
        lines[label] = [(percent, compute_percentile(values, percent)) for percent in range(1, 101)]
    chart = Chart("Seconds by percentile", 100, max(points[-1][1] for points in lines.values()), [(99, "p99")], "%")
    for label, points in lines.items():
        chart.add_line(label, points)
    return chart.render_svg()
