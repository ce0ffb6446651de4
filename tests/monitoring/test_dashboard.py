"""The dashboard shows a site's newest report, although hubs that the site no longer reaches export older ones."""

import json
import shutil
import subprocess

import pytest

from tests.monitoring.test_prometheus import DEPLOY_DIRECTORY

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="needs the Debian package 'prometheus'")


@pytest.mark.parametrize(
    ("metric", "stale_value", "current_value"),
    [
        ("outbox_age_seconds", 0, 50),
        ("download_lag_seconds", 70, 2),
        ("agent_lag_seconds", 900, 3),
        ("agent_backlog_segments", 1, 90),
        ("output_bytes_per_second", 1, 2),
        ("link_up", 1, 0),
    ],
)
def test_panel_ignores_a_stale_report(tmp_path, metric, stale_value, current_value):
    panels = json.loads((DEPLOY_DIRECTORY / "dashboard.json").read_text())["panels"]
    (expression,) = [target["expr"] for panel in panels for target in panel["targets"] if metric in target["expr"]]
    series = []
    for instance, node, report_age_seconds, value in [
        ("hub-1", "site-1", 4, current_value),
        ("hub-2", "site-1", 70, stale_value),
        ("site-2", "site-2", None, current_value),  # A node that is scraped directly has no report.
    ]:
        values = {metric: value, "download_capacity_bytes_per_second": 1, "report_age_seconds": report_age_seconds}
        series += [
            {"series": f'replayhub_{name}{{instance="{instance}", node="{node}"}}', "values": str(sample)}
            for name, sample in values.items()
            if sample is not None
        ]
    expected = [{"labels": f'{{node="{node}"}}', "value": current_value} for node in ("site-1", "site-2")]
    query_test = {"expr": expression, "eval_time": "0m", "exp_samples": expected}
    path = tmp_path / "test.yml"
    path.write_text(
        json.dumps({"tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query_test]}]})
    )
    subprocess.run(["promtool", "test", "rules", path], check=True)
