"""`verify --skip-payloads` and `hub check-stop`, with two real files for each segment."""

import json

from benchmarks.scale.network import Scale, create_network, read_cpu_seconds, report_duration, report_figure, require
from benchmarks.scale.payloads import start_with_payloads


def run_scenario(scale: Scale, _duration_seconds: float) -> None:
    with create_network(scale) as network:
        hubs, (site,) = network.list_nodes("hub"), network.list_nodes("site")
        start_with_payloads(hubs, site, scale.segment_count)
        for name in "during the census", "again":
            cpu_seconds = sum(map(read_cpu_seconds, hubs))
            with report_duration(f"verify --skip-payloads, {name}"):
                report = json.loads(network.run_command("verify", "--skip-payloads", "--json"))
            report_figure("all hubs' CPU time meanwhile", sum(map(read_cpu_seconds, hubs)) - cpu_seconds, "s")
            require(report["copies"]["checked_count"] == scale.segment_count, "a count of every segment")
            record_counts = [audit["records"]["checked_count"] for audit in report["hubs"].values()]
            require(len(record_counts) == len(hubs) and min(record_counts) >= scale.segment_count, "complete audits")
        with report_duration("hub check-stop"):
            network.run_command("hub", "check-stop", hubs[1].name)
