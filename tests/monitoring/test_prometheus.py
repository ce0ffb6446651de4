"""The shipped configuration, alert rules and dashboard, in a real Prometheus."""

import contextlib
import json
import re
import secrets
import shutil
import subprocess
from pathlib import Path

import pytest
import urllib3

from tests.harness import create_arrays, publish_saved, wait_until

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="needs the Debian package 'prometheus'")

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy" / "monitoring"
RULES = (DEPLOY_DIRECTORY / "alerts.yml").read_text()


@contextlib.contextmanager
def run_prometheus(network, directory):
    """Scrape only the hubs, with short intervals and no pending period. Yield a function that runs a query."""
    token = secrets.token_hex() + "\n"
    for token_directory in (directory, *(hub.directory for hub in network.hubs)):
        (token_directory / "metrics.token").write_text(token)
    shutil.copy(network.hubs[0].directory / "ca.pem", directory)
    targets = json.dumps([hub.channel.url.removeprefix("https://") for hub in network.hubs])
    config = (DEPLOY_DIRECTORY / "prometheus.yml").read_text().replace("30s", "1s")
    (directory / "prometheus.yml").write_text(re.sub("targets: .*", f"targets: {targets}", config))
    (directory / "alerts.yml").write_text(re.sub(" +for: .*\n", "", RULES))
    address = network.allocate_address()

    def run_query(expression):
        try:
            response = urllib3.request("GET", f"http://{address}/api/v1/query", fields={"query": expression})
        except urllib3.exceptions.MaxRetryError:
            return []
        assert response.status in {200, 503}, response.data
        return [item["metric"] for item in response.json()["data"]["result"]] if response.status == 200 else []

    with subprocess.Popen(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"],
        cwd=directory,
    ) as process:
        try:
            yield run_query
        finally:
            process.kill()


def test_queries_have_data_and_alerts_follow_faults(create_network, tmp_path):
    network = create_network(2, 2)
    network.sites[0].update_config(outbox_size="1 MB")
    network.sites[1].update_config(download_rate_limit="1 kB/s")
    network.start_nodes()
    writer = network.open_agent("writer")
    publish_saved(writer, size_bytes=10)
    with run_prometheus(network, tmp_path) as run_query:

        def get_alerts():
            alerts = run_query('ALERTS{alertstate="firing", alertname!~"ReplayhubDisk.*"}')  # They depend on the host.
            return {(alert["alertname"].removeprefix("Replayhub"), alert.get("node")) for alert in alerts}

        panels = json.loads((DEPLOY_DIRECTORY / "dashboard.json").read_text())["panels"]
        expressions = [target["expr"] for panel in panels for target in panel["targets"]]
        expressions += re.findall(r"expr: (.*) (?:<|>|==) ", RULES)
        assert len(expressions) == len(panels) + RULES.count("- alert:")
        for expression in expressions:
            wait_until(lambda expression=expression: run_query(expression))
        wait_until(lambda: not get_alerts())

        publish_saved(writer, size_bytes=700_000)
        network.hubs[1].kill()
        receipt = writer.publish(create_arrays(900_000), "liver")
        slow_site = {("SlowSite", "site-2")}
        outage = {("NodeDown", None), ("HubLinkDown", "hub-1"), ("SingleCopy", "hub-1"), ("OutboxFilling", "site-1")}
        wait_until(lambda: get_alerts() == slow_site | outage)

        network.hubs[1].restart()
        receipt.wait()
        wait_until(lambda: get_alerts() == slow_site)


@pytest.mark.parametrize(
    ("alert", "metric", "healthy_series", "faulty_series"),
    [
        ("NodeNotReady", "ready", "1+0", "0+0"),
        ("SyncLag", "sync_lag_records", "3+0", "0+10"),
        ("CatalogDamaged", "damaged_rows", "0+0", "1+0"),
        ("DiskFilling", "disk_full_seconds", "9000000-60", "900000-60"),
        ("DiskFull", "free_bytes", "9000000000+0", "70000000+0"),
        ("CredentialExpiring", "credential_expiry_timestamp_seconds", "9000000+0", "900000+0"),
        ("SiteSilent", "report_age_seconds", "60+0", "0+60"),
        ("OutboxStalled", "outbox_age_seconds", "2+0", "0+60"),
        ("DownloadLag", "download_lag_seconds", "20+0", "0+60"),
        ("AgentLag", "agent_lag_seconds", "600+0", "80000+60"),
        ("AgentBacklog", "agent_backlog_segments", "40+0", "20000+1"),
        ("Overloaded", "admission_refusals_total", "0+1", "0+600"),
    ],
)
def test_slow_alerts_fire_after_their_pending_period(tmp_path, alert, metric, healthy_series, faulty_series):
    query = f'count by (node) (ALERTS{{alertname="Replayhub{alert}", alertstate="firing"}})'
    test = {
        "interval": "1m",
        "input_series": [
            {"series": f'replayhub_{metric}{{node="{name}"}}', "values": f"{series}x420"}
            for name, series in [("healthy", healthy_series), ("faulty", faulty_series)]
        ],
        "promql_expr_test": [
            {"expr": query, "eval_time": "1m", "exp_samples": []},
            {"expr": query, "eval_time": "7h", "exp_samples": [{"labels": '{node="faulty"}', "value": 1}]},
        ],
    }
    path = tmp_path / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(DEPLOY_DIRECTORY / "alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
