"""Describes the network conditions that a plan assumes, for whoever applies them to the hosts."""

from collections.abc import Iterator
from typing import Any

from benchmarks.rounds.plan import BYTES_PER_MEGABIT, Plan


def describe_topology(plan: Plan) -> dict[str, Any]:
    workload, hosts = plan.workload, {}
    for host in dict.fromkeys(node.host for node in plan.nodes):
        nodes, (egress_rate, ingress_rate) = plan.list_nodes(host), plan.get_link_rates(host)
        hosts[host] = {
            "nodes": [node.name for node in nodes],
            "region": nodes[0].region,
            "egress_mbit_s": round(egress_rate / BYTES_PER_MEGABIT, 3),
            "ingress_mbit_s": round(ingress_rate / BYTES_PER_MEGABIT, 3),
            "loss_percent": nodes[0].loss_percent,
        }
    return {
        "hosts": hosts,
        "round_trip_ms": {
            "within_region": round(1000 * workload.local_round_trip_seconds),
            "between_regions": round(1000 * workload.remote_round_trip_seconds),
        },
        "mtu": workload.mtu,
        "congestion_control": workload.congestion_control,
        "sysctl_file": "deploy/sysctl/60-replayhub.conf" if workload.has_tuned_buffers else None,
    }


def format_topology(topology: dict[str, Any]) -> Iterator[str]:
    """Yield the hosts grouped by each condition, which is how conditions are applied."""
    descriptions = (
        "{region}",
        "egress {egress_mbit_s:g} Mbit/s, ingress {ingress_mbit_s:g} Mbit/s, loss {loss_percent:g}%",
    )
    for description in descriptions:
        groups: dict[str, list[str]] = {}
        for host, conditions in topology["hosts"].items():
            groups.setdefault(description.format(**conditions), []).append(host)
        yield from (f"{label} ({len(hosts)} hosts): {' '.join(hosts)}" for label, hosts in groups.items())
    yield "round trips: {within_region} ms within a region, {between_regions} ms between regions".format(
        **topology["round_trip_ms"]
    )
    yield (
        f"MTU: {topology['mtu'] or 'any'}; congestion control: {topology['congestion_control']}; "
        f"sysctl: {topology['sysctl_file'] or 'the defaults'}"
    )
